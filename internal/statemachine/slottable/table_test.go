package slottable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestMergesAndDeltasMatchPerSlotModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table := NewFoundingTable(7)
	model := make([]Run, table.GetAllSlots().GetLength())
	for slot := range model {
		model[slot].Owner = statemachine.ShardID(slot*7/len(model) + 1)
	}
	for range 200 {
		start := random.IntN(len(model))
		slots := Range{Start: collection.HashSlot(start), End: collection.HashSlot(start + 1 + random.IntN(min(500, len(model)-start)))}
		run := NewRun(slots, statemachine.ShardID(1+random.IntN(3)), Epoch(random.IntN(6)))
		for slot := run.Start; slot < run.End; slot++ {
			if model[slot].Epoch < run.Epoch {
				model[slot] = run
			}
		}
		merged := table.MergeRuns([]Run{run})
		if err := merged.ValidateRuns(); err != nil {
			t.Fatal(err)
		}
		for _, base := range []Table{nil, table} {
			if patched := base.ReplaceRuns(base.ListChangedRuns(merged)); !slices.Equal(patched, merged) {
				t.Fatalf("the delta gives %v, expected %v", patched, merged)
			}
		}
		table = merged
	}
	for slot, expected := range model {
		if run := table.FindRun(collection.HashSlot(slot)); run.Owner != expected.Owner || run.Epoch != expected.Epoch {
			t.Fatalf("slot=%d has run=%+v, expected the owner and epoch of %+v", slot, run, expected)
		}
	}
}

func TestFoundingTableKeepsEveryCollectionInItsShard(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, shardCount := range []int{1, 3, 30, 1000, 1024} {
		table := NewFoundingTable(shardCount)
		for range 5000 {
			var id collection.ID
			_, _ = random.Read(id[:])
			if expected := statemachine.SelectShard(xxhash.Sum64(id[:]), shardCount); table.FindOwner(id) != expected {
				t.Fatalf("collection_id=%s has shard=%d of %d, expected %d", id, table.FindOwner(id), shardCount, expected)
			}
		}
	}
}
