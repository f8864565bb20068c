package backup

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Hold is the open hold of an export on one shard.
type Hold struct {
	cluster Cluster
	request checkpointRequest
}

// WriteCheckpoint stores a checkpoint that has every command from before the hold. Its objects are deleted with the hold.
func (h Hold) WriteCheckpoint(ctx context.Context) (Checkpoint, error) {
	replicas, err := h.cluster.connectToReplicas(ctx)
	if err != nil {
		return Checkpoint{}, err
	}
	defer replicas.Close()
	return replicas.requestCheckpoint(ctx, h.request)
}

// ReadCopy passes a client of the result of WriteCheckpoint. The client supports only ReadTail with IsBulk.
func (h Hold) ReadCopy(ctx context.Context, checkpoint Checkpoint, read func(*shardclient.Client) error) error {
	return checkpoint.Entries.readPayloads(ctx, h.cluster.Store, func(payloads statemachine.PayloadReader) error {
		return h.readImage(ctx, h.cluster.Store, checkpoint.Keys, payloads, read)
	})
}

func (h Hold) readImage(ctx context.Context, store objectstore.Store, keys File, payloads statemachine.PayloadReader, read func(*shardclient.Client) error) error {
	image, err := loadShardImage(h.request.Shard, func(visit visitFunc) error { return keys.readPairs(ctx, store, visit) }, time.Time{})
	if err != nil {
		return err
	}
	return read(shardclient.NewClient(checkpointLog{Client: h.cluster.Log, machine: image.collections, payloads: payloads}))
}

// checkpointLog answers ReadBulk from a loaded checkpoint.
type checkpointLog struct {
	statemachine.Client
	machine  statemachine.Machine
	payloads statemachine.PayloadReader
}

func (l checkpointLog) ReadBulk(_ context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	result, err := l.machine.Read(&statemachine.Query{Kind: address.Kind, Body: body})
	if errcode.GetCode(err) == errcode.Moved {
		return nil, errConcurrentMove
	}
	if err != nil || result.Complete == nil {
		return result.Body, err
	}
	return result.Complete(result.Body, l.payloads)
}
