package reshard

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// hotPeriod is how long a shard must be hot. Its leader counts the requests of each slot meanwhile.
	hotPeriod = 30 * time.Second
	// minHotSlotGain is the share of its rate by which a move must lower the higher rate of the two shards.
	minHotSlotGain = 0.1
)

// hotShardTracker follows one shard that has more requests than any placement of leaders can balance.
type hotShardTracker struct {
	shardID   statemachine.ShardID
	startTime time.Time
	// move, if not nil, is due until hotPeriod after startTime.
	move *placement.SlotMove
}

// planMove returns the move that separates a busy slot from its neighbors, or nil.
func (t *hotShardTracker) planMove(
	ctx context.Context, shards *shardclient.Client, hot *placement.HotShard, table slottable.Table,
) *placement.SlotMove {
	isPeriodOver := time.Since(t.startTime) >= hotPeriod
	switch {
	case t.move != nil && !isPeriodOver && table.FindRun(t.move.Slots.Start).Owner == t.move.Source:
	case t.move != nil || hot == nil:
		*t = hotShardTracker{}
	case hot.Shard != t.shardID || isPeriodOver:
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		shares, _ := shards.SampleSlotLoads(ctx, hot.Shard, 2*hotPeriod) // The next period repeats it.
		if hot.Shard == t.shardID {
			t.move = selectHotSlot(hot, shares)
		}
		t.shardID, t.startTime = hot.Shard, time.Now()
	}
	return t.move
}

// selectHotSlot returns nil if one slot has nearly all requests, or none has many.
func selectHotSlot(hot *placement.HotShard, shares map[collection.HashSlot]float64) (move *placement.SlotMove) {
	bestRate := (1 - minHotSlotGain) * hot.Rate
	for slot, share := range shares {
		if rate := max((1-share)*hot.Rate, hot.TargetRate+share*hot.Rate); rate < bestRate {
			bestRate = rate
			move = &placement.SlotMove{Slots: slottable.Range{Start: slot, End: slot + 1}, Source: hot.Shard, Target: hot.Target}
		}
	}
	return move
}
