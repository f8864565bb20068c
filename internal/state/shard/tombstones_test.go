package shard

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestTombstonesExpireAndDelayedCreationsStayRefused(t *testing.T) {
	const collectionCount = 100
	getSpec := func(number int) shardproto.CollectionSpec {
		spec := makeSpec(number, "a")
		spec.Position = shardproto.IntentPosition{Catalog: 1, Sequence: uint64(2*number + 1)}
		return spec
	}
	driver, keys := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}, storedKeys{}
	// The create intent of collection n is 2n, and its delete intent 2n+1. The creation of collection 90 never arrives.
	for number := 1; number <= collectionCount; number++ {
		spec := getSpec(number)
		if number != 90 {
			driver.applyCommand(shardproto.CommandCreateCollection, wire.Marshal(spec))
		}
		intent := shardproto.DeleteIntent{ID: spec.Reference.ID, Position: spec.Position, FinishedBefore: uint64(2 * min(number, 90))}
		driver.applyCommand(shardproto.CommandExecuteDeleteIntent, wire.Marshal(intent))
		driver.WriteChanges(keys)
	}
	for _, m := range []*Machine{driver.Machine, requireResult(loadMachine(Config{}, keys))} {
		tombstoneCount := 0
		for number := 1; number <= collectionCount; number++ {
			// Only a tombstone refuses a creation without a Position.
			if m.registry.IsCollectionDeleted(new(makeSpec(number, "a"))) {
				tombstoneCount++
			}
		}
		if tombstoneCount != 11 {
			t.Errorf("tombstone_count=%d, expected the 11 from the unfinished intent on", tombstoneCount)
		}
		for number := 1; number <= collectionCount; number++ {
			if _, err := m.registry.CreateCollection(getSpec(number), 0); errcode.GetCode(err) != errcode.NotFound {
				t.Errorf("the delayed creation of collection %d returned %v", number, err)
			}
		}
		requireResult(m.registry.CreateCollection(getSpec(collectionCount+1), 0))
		other := makeSpec(collectionCount+2, "a")
		other.Position = shardproto.IntentPosition{Catalog: 2, Sequence: 1}
		requireResult(m.registry.CreateCollection(other, 0))
	}
}
