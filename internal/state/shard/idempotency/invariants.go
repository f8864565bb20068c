package idempotency

import (
	"fmt"

	"github.com/nerola/logvec/internal/model/collection"
)

// CheckInvariants compares the derived state with the queue, in which the sequences of each collection are consecutive.
func (t *Table) CheckInvariants() error {
	keyCounts, totalCount := map[collection.ID]int{}, 0
	for index := range t.queue {
		stored := &t.queue[index]
		if stored.isVacant() {
			continue
		}
		id, position := stored.collectionID, t.firstPosition+uint64(index)
		clock := t.clocks[id]
		if clock == nil || stored.sequence != clock.firstSequence+uint64(keyCounts[id]) || t.positions[stored.hash] != position {
			return fmt.Errorf("the key at position=%d with sequence=%d of collection_id=%s is a duplicate or out of order: clock=%+v",
				position, stored.sequence, id, clock)
		}
		keyCounts[id]++
		totalCount++
	}
	for id := range t.clocks {
		if t.CountKeys(id) != keyCounts[id] {
			return fmt.Errorf("collection_id=%s has key_count=%d, expected %d", id, t.CountKeys(id), keyCounts[id])
		}
	}
	if len(t.positions) != totalCount {
		return fmt.Errorf("the index has key_count=%d, expected %d", len(t.positions), totalCount)
	}
	return nil
}
