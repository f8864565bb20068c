package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// isolationTimeout exceeds the longest failover of a shard.
	isolationTimeout = 3 * time.Second
	// Other shards are probed once the system shard has not answered for probeDelay.
	probeDelay, probeInterval = time.Second, 250 * time.Millisecond
	// probeShardCount bounds the reads of one round.
	probeShardCount = 8
)

// reachability tells a query node that is cut off from every quorum, and so can serve nothing, from one that has lost only
// some shards. A server's own log node answers in either case, so only a linearizable read counts.
type reachability struct {
	// getSystemReadAge returns the time since the last periodic read of the system shard.
	getSystemReadAge func() time.Duration
	getShardCount    func() int
	readShard        func(context.Context, statemachine.ShardID) error
	// lastAnswer is nil until a probe has succeeded.
	lastAnswer atomic.Pointer[probeAnswer]
}

type probeAnswer struct {
	shard statemachine.ShardID
	time  time.Time
}

func (r *reachability) hasRecentAnswer() bool {
	answer := r.lastAnswer.Load()
	return r.getSystemReadAge() < isolationTimeout || answer != nil && time.Since(answer.time) < isolationTimeout
}

// runProbes sends nothing while the system shard answers. It repeats the read of a shard that has just answered, and otherwise
// tries shards from the whole range of IDs.
func (r *reachability) runProbes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	startProbe := func(shard statemachine.ShardID) {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, isolationTimeout)
			defer cancel()
			if r.readShard(ctx, shard) == nil {
				r.lastAnswer.Store(&probeAnswer{shard, time.Now()})
			}
		})
	}
	for roundIndex := 0; clock.SleepFor(ctx, probeInterval); roundIndex++ {
		switch answer, shardCount := r.lastAnswer.Load(), r.getShardCount(); {
		case r.getSystemReadAge() < probeDelay:
		case answer != nil && time.Since(answer.time) < probeDelay:
			startProbe(answer.shard)
		default:
			probeCount := min(shardCount, probeShardCount)
			for index := range probeCount {
				// Data shards have the IDs from 1.
				startProbe(statemachine.ShardID(1 + (roundIndex+index*shardCount/probeCount)%shardCount))
			}
		}
	}
}
