package idempotency

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// One collection can have megabytes of keys, so a target receives them before the move freezes their slot. The copy of
// the frozen slot then has only the keys after the target's shardproto.KeyCursors. A table may therefore have keys of a
// collection that is in another shard. No request reads those, and they expire like others.

// isVacant is true for the position of a key that was removed early. It expires like a key.
func (e *entry) isVacant() bool {
	return e.collectionID == collection.ID{} && e.hash == shardproto.KeyHash{}
}

// listPositions returns the positions of the keys of clock from firstSequence on, oldest first.
func (t *Table) listPositions(clock *collectionClock, firstSequence uint64) []uint64 {
	positions := make([]uint64, clock.nextSequence-firstSequence)
	for index, position := len(positions)-1, clock.lastPosition; index >= 0; index-- {
		positions[index], position = position, t.queue[position-t.firstPosition].previousPosition
	}
	return positions
}

// CountKeys returns the number of stored keys of a collection.
func (t *Table) CountKeys(id collection.ID) int {
	if clock := t.clocks[id]; clock != nil {
		return int(clock.nextSequence - clock.firstSequence)
	}
	return 0
}

// ListCursors describes the keys of the collections for which isSelected is true.
func (t *Table) ListCursors(isSelected func(collection.ID) bool) shardproto.KeyCursors {
	cursors := shardproto.KeyCursors{}
	for id, clock := range t.clocks {
		if isSelected(id) {
			cursors[id] = clock.getCursor()
		}
	}
	return cursors
}

func (c *collectionClock) getCursor() shardproto.KeyCursor {
	return shardproto.KeyCursor{Generation: c.generation, FirstSequence: c.firstSequence, NextSequence: c.nextSequence}
}

// ExportKeys adds to moved up to maxKeyCount of the keys of a collection that a target with cursors lacks, and returns
// their number.
func (t *Table) ExportKeys(
	moved *shardproto.MovedKeys, id collection.ID, cursors shardproto.KeyCursors, maxKeyCount int, now statemachine.Time,
) int {
	clock := t.clocks[id]
	if clock == nil {
		return 0
	}
	firstSequence := clock.firstSequence
	if cursor := cursors[id]; t.canContinue(clock, cursor, now) {
		if moved.Cursors == nil {
			moved.Cursors = shardproto.KeyCursors{}
		}
		moved.Cursors[id], firstSequence = cursor, cursor.NextSequence
		if cursor.FirstSequence < clock.firstSequence {
			if moved.FirstSequences == nil {
				moved.FirstSequences = map[collection.ID]uint64{}
			}
			moved.FirstSequences[id] = clock.firstSequence
		}
	}
	positions := t.listPositions(clock, firstSequence)
	positions = positions[:min(len(positions), maxKeyCount)]
	for _, position := range positions {
		moved.Entries = t.encodeEntry(moved.Entries, &t.queue[position-t.firstPosition])
	}
	return len(positions)
}

// canContinue reports whether cursor has a prefix of the keys of clock, apart from keys whose retention has ended.
func (t *Table) canContinue(clock *collectionClock, cursor shardproto.KeyCursor, now statemachine.Time) bool {
	if cursor.Generation != clock.generation || cursor.FirstSequence >= cursor.NextSequence ||
		cursor.NextSequence < clock.firstSequence || cursor.NextSequence > clock.nextSequence {
		return false
	}
	if cursor.FirstSequence <= clock.firstSequence {
		return true
	}
	lastMissing := &t.queue[t.listPositions(clock, cursor.FirstSequence-1)[0]-t.firstPosition]
	return time.Duration(now-lastMissing.storeTime) >= t.config.IdempotencyAge
}

// ValidateImport returns an error unless ImportKeys can store all of moved, the keys of the collections ids.
func (t *Table) ValidateImport(moved *shardproto.MovedKeys, ids []collection.ID) error {
	if err := t.CheckCursors(moved); err != nil {
		return err
	}
	// positions has the generation and the next sequence of each collection, or zeros before its first key.
	positions := make(map[collection.ID]shardproto.KeyCursor, len(ids))
	for _, id := range ids {
		positions[id] = moved.Cursors[id]
	}
	isImported := map[shardproto.KeyHash]bool{}
	for reader := wire.NewReader(moved.Entries); reader.Len() > 0; {
		imported, generation := decodeEntry(&reader)
		position, isListed := positions[imported.collectionID]
		isConsecutive := position.Generation == 0 || position.Generation == generation && position.NextSequence == imported.sequence
		if reader.Err() != nil || !isListed || imported.isVacant() || generation == 0 || !isConsecutive ||
			isImported[imported.hash] || t.isKeptByImport(&imported, moved) {
			return errcode.Errorf(errcode.InvalidArgument,
				"the moved idempotency key with sequence=%d of collection_id=%s is malformed, out of order or a duplicate",
				imported.sequence, imported.collectionID)
		}
		positions[imported.collectionID] = shardproto.KeyCursor{Generation: generation, NextSequence: imported.sequence + 1}
		isImported[imported.hash] = true
	}
	return nil
}

// isKeptByImport reports whether the table has a key with the hash of imported that the import of moved does not remove.
func (t *Table) isKeptByImport(imported *entry, moved *shardproto.MovedKeys) bool {
	position, isStored := t.positions[imported.hash]
	if !isStored {
		return false
	}
	stored := &t.queue[position-t.firstPosition]
	_, isContinued := moved.Cursors[stored.collectionID]
	return stored.collectionID != imported.collectionID || isContinued && stored.sequence >= moved.FirstSequences[stored.collectionID]
}

// CheckCursors returns errcode.Fenced unless the table still has exactly the keys that moved omits.
func (t *Table) CheckCursors(moved *shardproto.MovedKeys) error {
	for id, cursor := range moved.Cursors {
		if clock := t.clocks[id]; clock == nil || clock.getCursor() != cursor {
			return errcode.Errorf(errcode.Fenced, "the idempotency keys of a moving collection have changed in its target")
		}
	}
	return nil
}

// ImportKeys follows ValidateImport. It replaces the keys of each of ids, unless moved continues them. The keys join the
// end of the queue, so they may outlast their retention by as much again. keepsGenerations is false only in the replay of an old log.
func (t *Table) ImportKeys(moved *shardproto.MovedKeys, ids []collection.ID, shift shardproto.TimeShift, keepsGenerations bool) {
	for _, id := range ids {
		if _, isContinued := moved.Cursors[id]; isContinued {
			t.removeKeysBelow(id, moved.FirstSequences[id])
		} else {
			t.removeKeysBelow(id, math.MaxUint64)
		}
		t.UpdateTenant(id)
	}
	for reader := wire.NewReader(moved.Entries); reader.Len() > 0; {
		imported, generation := decodeEntry(&reader)
		imported.storeTime = shift.ConvertTime(imported.storeTime)
		if clock := t.clocks[imported.collectionID]; clock != nil && keepsGenerations {
			generation = clock.generation // RenewGenerations may have followed the validation.
		}
		t.markPosition(t.getEndPosition())
		if reader.Err() != nil || !t.restoreEntry(imported, generation) {
			return // Only a copy that an earlier release has installed can fail.
		}
	}
}

// RenewGenerations follows an accepted loss, after which the sequences of the lost keys are issued again. It invalidates
// the issue times of the collections ids, and keeps their keys from matching those in any other shard.
func (t *Table) RenewGenerations(ids []collection.ID, shardID statemachine.ShardID, history statemachine.HistoryNumber) {
	for _, id := range ids {
		clock := t.clocks[id]
		if clock == nil {
			continue
		}
		seed := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(nil, clock.generation), uint64(shardID)), uint64(history))
		clock.generation = xxhash.Sum64(seed) | 1
		for _, position := range t.listPositions(clock, clock.firstSequence) {
			t.markPosition(position)
		}
	}
}

// ListCollectionIDs returns the collections with keys, also those in other shards, in an unspecified order.
func (t *Table) ListCollectionIDs() []collection.ID { return slices.Collect(maps.Keys(t.clocks)) }

// UpdateTenant charges the keys of a collection to its tenant, or to none if the collection has left the shard.
func (t *Table) UpdateTenant(id collection.ID) {
	previous := t.clocks[id]
	if previous == nil {
		return
	}
	if t.countsByTenant[previous.tenantName] -= t.CountKeys(id); t.countsByTenant[previous.tenantName] == 0 {
		delete(t.countsByTenant, previous.tenantName)
	}
	clock := t.startClock(id, previous.generation, previous.firstSequence)
	clock.nextSequence, clock.lastPosition = previous.nextSequence, previous.lastPosition
	t.countsByTenant[clock.tenantName] += t.CountKeys(id)
}

func (t *Table) removeKeysBelow(id collection.ID, endSequence uint64) {
	clock := t.clocks[id]
	if clock == nil || endSequence <= clock.firstSequence {
		return
	}
	for _, position := range t.listPositions(clock, clock.firstSequence) {
		removed := &t.queue[position-t.firstPosition]
		if removed.sequence >= endSequence {
			return
		}
		t.forgetEntry(removed)
		*removed = entry{storeTime: removed.storeTime}
		t.markPosition(position)
	}
}
