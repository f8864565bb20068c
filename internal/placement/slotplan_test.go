package placement_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

func TestSlotMovesBalanceShardsAndMoveEachSlotOnce(t *testing.T) {
	table, previousCount := slottable.NewFoundingTable(30), 30
	slotCount := table.GetAllSlots().GetLength()
	for round, shardCount := range []int{30, 31, 96, 4096, 4000, 30, 1, 7} {
		movedCount := 0
		for _, move := range placement.PlanSlotMoves(table, shardCount) {
			if run := table.FindRun(move.Slots.Start); run.Owner != move.Source || run.End < move.Slots.End {
				t.Fatalf("move=%+v is not within run=%+v", move, run)
			}
			movedCount += move.Slots.GetLength()
			table = table.MergeRuns([]slottable.Run{slottable.NewRun(move.Slots, move.Target, slottable.Epoch(round+1))})
		}
		counts := slices.Collect(maps.Values(table.CountSlotsByOwner()))
		if len(counts) != shardCount || slices.Max(counts)-slices.Min(counts) > 1 || int(slices.Max(table.ListOwners())) != shardCount {
			t.Fatalf("shard_count=%d has slot_counts=%v", shardCount, counts)
		}
		smallCount, largeCount := min(shardCount, previousCount), max(shardCount, previousCount)
		if maxMovedCount := (largeCount - smallCount) * (slotCount/largeCount + 1); movedCount > maxMovedCount {
			t.Errorf("%d slots moved from %d to %d shards, expected at most %d", movedCount, previousCount, shardCount, maxMovedCount)
		}
		if moves := placement.PlanSlotMoves(table, shardCount); len(moves) > 0 {
			t.Errorf("a balanced table has moves=%v", moves)
		}
		previousCount = shardCount
	}
}
