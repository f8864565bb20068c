package backup

// A cut is one checkpoint of every shard, all from an interval in which no catalog has renamed, swapped, deleted or
// undeleted anything. So each name has the records that it had at one instant of that interval. The replicas only pin
// their checkpoints during the interval, and upload them afterwards.
//
// The catalogs' marks prove that a cut is valid. The pause of name changes only makes that likely.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/catalog"
)

const (
	// minNamePause bounds the pause of a cut that stalls, or whose caller crashes. Each further attempt doubles it.
	minNamePause       = 2 * time.Second
	maxCutAttemptCount = 5
	// cutRetryDelay lets the delayed commands pass.
	cutRetryDelay = 500 * time.Millisecond
	// minorityPinTimeout is the wait for the other replicas once a majority has pinned.
	minorityPinTimeout = 100 * time.Millisecond
)

var errConcurrentNameChange = errcode.Errorf(errcode.Unavailable,
	"a catalog changed a name or its leader during each of attempt_count=%d to pin the checkpoints", maxCutAttemptCount)

var errUnpinnedReplica = errcode.Errorf(errcode.Unavailable, "the shard's other replicas have pinned no checkpoint")

type cut struct {
	id       uint64
	replicas replicaClient
	// shards is indexed by statemachine.ShardID.
	shards []cutShard
	calls  sync.WaitGroup
}

type cutShard struct {
	// addresses has the replicas that pinned within the interval. They keep their pins until release ends ctx.
	addresses []string
	ctx       context.Context
	release   context.CancelFunc
}

// pinCut pins a checkpoint of each shard. The caller calls releasePins on the result.
func (c Cluster) pinCut(ctx context.Context, replicas replicaClient, manifest *Manifest, pause catalog.ForkPause) (*cut, error) {
	// Nothing is paused while this waits for a shard without a leader.
	if err := c.openHolds(ctx, manifest, nil); err != nil {
		return nil, err
	}
	for attempt := 0; ; attempt++ {
		pinned := &cut{id: rand.Uint64(), replicas: replicas, shards: make([]cutShard, len(manifest.Checkpoints))}
		for index := range pinned.shards {
			pinned.shards[index].ctx, pinned.shards[index].release = context.WithCancel(ctx)
		}
		err := c.pinBetweenNameChanges(ctx, pinned, manifest, pause, minNamePause<<attempt)
		if err == nil {
			return pinned, nil
		}
		pinned.releasePins()
		if !errors.Is(err, errConcurrentNameChange) || attempt+1 == maxCutAttemptCount || !clock.SleepFor(ctx, cutRetryDelay) {
			return nil, err
		}
	}
}

func (c Cluster) pinBetweenNameChanges(
	ctx context.Context, pinned *cut, manifest *Manifest, pause catalog.ForkPause, nameDuration time.Duration,
) error {
	namePause := pause
	namePause.NameDuration = nameDuration
	initialMarks, err := catalog.ReadReplacementMarks(ctx, c.Log, namePause)
	if err == nil {
		err = c.openHolds(ctx, manifest, nil) // These commands follow those that were admitted before the pause.
	}
	if err == nil {
		initialMarks, err = catalog.ReadReplacementMarks(ctx, c.Log, namePause)
	}
	if err == nil {
		err = c.takeCheckpoints(ctx, manifest, pinned.pinCheckpoint)
	}
	finalMarks, finalErr := catalog.ReadReplacementMarks(context.WithoutCancel(ctx), c.Log, pause)
	switch {
	case err != nil:
		return err
	case finalErr != nil:
		return finalErr
	case finalMarks.HasReplacementSince(initialMarks):
		return errConcurrentReplacement
	case finalMarks.HasNameChangeSince(initialMarks):
		return errConcurrentNameChange
	default:
		return nil
	}
}

// pinCheckpoint asks all replicas, because one that pins may be unable to upload. If none pins, it asks those to which
// the shard has moved.
func (c *cut) pinCheckpoint(ctx context.Context, arguments checkpointRequest) error {
	arguments.CutID = c.id
	_, err := c.replicas.followMoves(ctx, arguments.Shard, func(addresses []string) ([]byte, error) {
		return nil, c.pinReplicas(ctx, addresses, arguments)
	})
	return err
}

func (c *cut) pinReplicas(ctx context.Context, addresses []string, arguments checkpointRequest) error {
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	type pinResult struct {
		address string
		err     error
	}
	shard, body, results := &c.shards[arguments.Shard], wire.Marshal(arguments), make(chan pinResult, len(addresses))
	for _, address := range addresses {
		c.calls.Go(func() {
			_, err := c.replicas.Call(ctx, address, methodPinCutCheckpoint, body)
			if results <- (pinResult{address, err}); err == nil {
				_, _ = c.replicas.Call(shard.ctx, address, methodKeepCutCheckpoint, body) // The upload reports a lost pin.
			}
		})
	}
	err, isPinned := fmt.Errorf("no replica of shard=%d has pinned a checkpoint", arguments.Shard), map[string]bool{}
	for range addresses {
		result := <-results
		if result.err != nil {
			err = errors.Join(err, fmt.Errorf("address=%s: %w", result.address, result.err))
		} else if isPinned[result.address] = true; len(isPinned) == len(addresses)/2+1 {
			time.AfterFunc(minorityPinTimeout, cancel)
		}
	}
	if shard.addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !isPinned[address] }); len(isPinned) > 0 {
		return nil
	}
	return err
}

// writeCheckpoint uploads the checkpoint of one shard, and releases its pins. It returns errUnpinnedReplica if that
// fails and the shard has a further replica, as after its move to other nodes.
func (c *cut) writeCheckpoint(ctx context.Context, arguments checkpointRequest) (Checkpoint, error) {
	shard := &c.shards[arguments.Shard]
	defer shard.release()
	arguments.CutID = c.id
	replicas, addresses := c.replicas, c.replicas.moveSlowAddressesLast(shard.addresses)
	result, err := replicas.callListedReplicas(ctx, arguments.Shard, addresses, methodWriteCutCheckpoint, wire.Marshal(arguments))
	if err != nil && replicas.findFurtherReplica(ctx, arguments.Shard, addresses) {
		err = errors.Join(err, errUnpinnedReplica)
	}
	return decodeCheckpoint(result, err)
}

func (c *cut) releasePins() {
	for _, shard := range c.shards {
		shard.release()
	}
	c.calls.Wait()
}
