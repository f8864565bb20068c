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
	for _, run := range slices.Backward(table) {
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
