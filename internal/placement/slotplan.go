package placement

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// SlotMove is a range of slots that Source should pass to Target.
type SlotMove struct {
	Slots  slottable.Range      `json:"slots"`
	Source statemachine.ShardID `json:"source"`
	Target statemachine.ShardID `json:"target"`
}

// PlanSlotMoves returns the fewest slot moves after which the shards 1 to shardCount differ by at most one slot, and no
// other shard has any. A source passes its last slots first, and its moves are listed in that order.
// A single slot goes last, because it may have come to relieve a HotShard.
func PlanSlotMoves(table slottable.Table, shardCount int) (moves []SlotMove) {
	surpluses, slotCount := table.CountSlotsByOwner(), table.GetAllSlots().GetLength()
	shardIDs := make([]statemachine.ShardID, shardCount)
	for index := range shardIDs {
		shardIDs[index] = statemachine.ShardID(index + 1)
	}
	// The remainder stays with the shards that have the most.
	slices.SortStableFunc(shardIDs, func(left, right statemachine.ShardID) int { return surpluses[right] - surpluses[left] })
	for rank, shardID := range shardIDs {
		if surpluses[shardID] -= slotCount / shardCount; rank < slotCount%shardCount {
			surpluses[shardID]--
		}
	}
	target := statemachine.ShardID(1)
	runs := slices.Clone(table)
	slices.SortStableFunc(runs, func(left, right slottable.Run) int {
		return min(left.GetRange().GetLength(), 2) - min(right.GetRange().GetLength(), 2)
	})
	for _, run := range slices.Backward(runs) {
		for run.End > run.Start && surpluses[run.Owner] > 0 {
			for surpluses[target] >= 0 {
				target++
			}
			movedCount := min(run.GetRange().GetLength(), surpluses[run.Owner], -surpluses[target])
			moved := slottable.Range{Start: run.End - collection.HashSlot(movedCount), End: run.End}
			moves, run.End = append(moves, SlotMove{Slots: moved, Source: run.Owner, Target: target}), moved.Start
			surpluses[run.Owner], surpluses[target] = surpluses[run.Owner]-movedCount, surpluses[target]+movedCount
		}
	}
	return moves
}

const (
	// A shard is hot above hotShardFactor times the mean request rate of a node, and above minHotShardRate per second.
	hotShardFactor  = 1.25
	minHotShardRate = 2000
)

// HotShard has more requests than its leader should have in all. Target has the fewest.
type HotShard struct {
	Shard, Target    statemachine.ShardID
	Rate, TargetRate float64
}

// FindHotShard takes the request rate of each shard with slots, by ShardID - 1. It returns nil if none is hot.
func FindHotShard(rates []float64, nodeCount int) *HotShard {
	var totalRate float64
	for _, rate := range rates {
		totalRate += rate
	}
	if len(rates) < 2 || slices.Max(rates) <= max(minHotShardRate, hotShardFactor*totalRate/float64(nodeCount)) {
		return nil
	}
	hot := &HotShard{Rate: slices.Max(rates), TargetRate: slices.Min(rates)}
	hot.Shard = statemachine.ShardID(slices.Index(rates, hot.Rate) + 1)
	hot.Target = statemachine.ShardID(slices.Index(rates, hot.TargetRate) + 1)
	return hot
}
