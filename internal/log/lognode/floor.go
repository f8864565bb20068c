package lognode

// No shard serves below version.Floor. A shard is below it when it is new, or when it has the data of an earlier release, also
// from a backup or a rolled-back disk. Its elected leader has applied the whole existing log by the rules of that version. It
// then appends the command that raises the version, and starts its leadership once that is applied. Until then the shard has no
// leader for its clients, and no service runs its leader task.

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// peerCheckTimeout delays the first start after an upgrade if a replica of the system shard is silent.
	peerCheckTimeout = time.Second
	// versionRetryInterval follows a failed read of the system shard's version.
	versionRetryInterval = 100 * time.Millisecond
)

// floorRaise is one Raft term of a leader below version.Floor.
type floorRaise struct {
	term   uint64
	cancel context.CancelFunc
	// target is the version.Version that the next entry raises the shard to, or 0 while none is due.
	target atomic.Uint32
}

func (r *replica) startFloorRaise(term uint64) {
	ctx, cancel := context.WithCancel(r.node.ctx)
	raise := &floorRaise{term: term, cancel: cancel}
	r.floorRaise = raise
	r.node.goroutines.Go(func() {
		select {
		case <-r.node.connected:
		case <-ctx.Done():
			return
		}
		if target, isAllowed := r.waitForRaiseTarget(ctx); isAllowed {
			raise.target.Store(uint32(target))
			r.handle.NotifyProposal()
		}
	})
}

// waitForRaiseTarget lets a data shard follow the system shard, so that only the system shard's leader decides that no earlier
// release runs the cluster.
func (r *replica) waitForRaiseTarget(ctx context.Context) (_ version.Version, isAllowed bool) {
	if r.handle.GetGroup() == statemachine.SystemShard {
		if err := r.checkPeerReleases(ctx); err != nil {
			r.node.setFailure(err)
			return 0, false
		}
		return version.Floor, ctx.Err() == nil
	}
	for {
		if target, err := statemachine.ReadVersion(ctx, r.node.client, statemachine.SystemShard); err == nil {
			return target, true
		}
		if !clock.SleepFor(ctx, versionRetryInterval) {
			return 0, false
		}
	}
}

// checkPeerReleases returns version.ErrBelowFloor if a replica answers with an earlier release. The raise would stop that
// node, and could not be undone. A silent replica is safe, because it stops at the raise and keeps its data.
func (r *replica) checkPeerReleases(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	request := logproto.AppendRequestHeader(nil, statemachine.Address{Shard: statemachine.SystemShard})
	var probes errgroup.Group
	for _, member := range r.handle.GetStatus().Members {
		if member.Name == r.node.config.Name {
			continue
		}
		probes.Go(func() error {
			var route logproto.Route
			reply, err := r.node.relayTransport.Call(ctx, rpc.FormatTarget(member.Name, member.Address), logproto.MethodGetRoute, request)
			if err == nil && wire.Unmarshal(reply, &route) == nil && route.BinaryVersion < version.Floor {
				return version.ErrBelowFloor
			}
			return nil
		})
	}
	return probes.Wait()
}

// buildFloorEntry returns the entry that raises the version once per term, and otherwise nil.
func (r *replica) buildFloorEntry(term uint64) []byte {
	if r.floorRaise == nil || r.floorRaise.term != term {
		return nil
	}
	target := version.Version(r.floorRaise.target.Swap(0))
	if target == 0 {
		return nil
	}
	r.node.config.Logger.Info("raising the version of a shard before it serves",
		"shard", r.handle.GetGroup(), "previous_version", r.versions.GetVersion(), "version", target)
	entry := appendShardHeader(nil, shardHeader{time: r.header.time, shardCount: int(r.node.shardCount.Load())})
	return appendLoggedCommand(entry, loggedCommand{
		id: logproto.NewRequestID(), bucket: getBucketNumber(r.header.time),
		service: statemachine.ServiceVersion, kind: statemachine.CommandRaiseVersion, body: wire.Marshal(target),
	})
}

// finishFloorRaise follows each applied entry.
func (r *replica) finishFloorRaise() {
	if raise := r.floorRaise; raise != nil && r.versions.GetVersion() >= version.Floor {
		r.stopFloorRaise()
		r.startServing(raise.term)
	}
}

func (r *replica) stopFloorRaise() {
	if r.floorRaise != nil {
		r.floorRaise.cancel()
		r.floorRaise = nil
	}
}
