package blobs

import (
	"fmt"

	"github.com/nerola/logvec/internal/model/collection"
)

// CheckInvariants takes the number of manifest entries that refer to each blob. hasMovedSlots is false for a shard that
// has taken part in no move since its creation or its restore, and so can have no grant.
func (t *Table) CheckInvariants(referenceCounts map[collection.ObjectID]int, hasMovedSlots bool) error {
	for id := range referenceCounts {
		if t.objects[id] == nil {
			return fmt.Errorf("a manifest refers to the unknown blob=%s", id.FormatKey())
		}
	}
	queueCounts := map[collection.ObjectID]int{}
	for index, entry := range t.deletions.entries {
		if t.findQueuedObject(entry, t.deletions.firstSequence+uint64(index)) != nil {
			queueCounts[entry.Object]++
		} else if entry.Scope == scopeOrphan && t.objects[entry.Object] != nil {
			return fmt.Errorf("the committed blob=%s is queued as an orphan", entry.Object.FormatKey())
		}
	}
	for id, object := range t.objects {
		isLent, stateCount := len(object.borrowers) > 0, queueCounts[id]
		if t.heldObjects[id] != nil {
			stateCount++
		}
		if object.referenceCount > 0 || isLent {
			stateCount++
		}
		switch {
		case object.referenceCount != referenceCounts[id]:
			return fmt.Errorf("blob=%s has reference_count=%d, expected %d", id.FormatKey(), object.referenceCount, referenceCounts[id])
		case stateCount != 1:
			return fmt.Errorf("blob=%s is not exactly one of used, held and queued: reference_count=%d is_lent=%t is_held=%t queue_count=%d",
				id.FormatKey(), object.referenceCount, isLent, t.heldObjects[id] != nil, queueCounts[id])
		case object.isBorrowed() != (id.Shard != uint32(t.shardID)) || object.isBorrowed() && !hasMovedSlots:
			return fmt.Errorf("blob=%s has lender=%d with has_moved_slots=%t", id.FormatKey(), object.lender, hasMovedSlots)
		case isLent != (t.lentObjects[id] != nil):
			return fmt.Errorf("blob=%s has borrowers=%v, but the index of lent blobs differs", id.FormatKey(), object.borrowers)
		case !object.isBorrowed() && object.referenceCount > 0 && id.Epoch >= t.jobs.GetNextEpoch():
			return fmt.Errorf("blob=%s is not below next_epoch=%d", id.FormatKey(), t.jobs.GetNextEpoch())
		}
	}
	return nil
}
