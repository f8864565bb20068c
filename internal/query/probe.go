package query

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/attempt"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// isStalled reports whether this node's reads of the collection's shard, or of the object store, make no progress, or its disk is full.
func (e *executor) isStalled(ctx context.Context, reference collection.Reference) bool {
	if e.config.Blobs.IsStoreStalled() || e.config.Blobs.IsDiskFull() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, attempt.ProbeTimeout)
	defer cancel()
	_, err := e.config.Shards.ReadTail(ctx, shardproto.TailRequest{Reference: reference, OmitManifest: true, OmitBatches: true})
	return attempt.IsNodeFailure(err)
}

func (e *executor) handleProbe(ctx context.Context, body []byte) (_ []byte, err error) {
	defer panics.Recover(&err)
	var reference collection.Reference
	if err := wire.Unmarshal(body, &reference); err != nil {
		return nil, err
	}
	return wire.AppendBool(nil, e.isStalled(ctx, reference)), nil
}

// probeNode reports whether node answers that it is not stalled.
func (f *forwarder) probeNode(ctx context.Context, node *routing.Node, reference collection.Reference) (isHealthy bool) {
	if node.IsLocal {
		return !f.isLocallyStalled(ctx, reference)
	}
	reply, err := f.peers.Call(ctx, node.Address, methodProbe, wire.Marshal(&reference))
	reader := wire.NewReader(reply)
	return err == nil && !reader.ReadBool()
}
