package idempotency

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// isVacant is true for the position of a key that has moved to another shard. It expires like a key.
func (e *entry) isVacant() bool {
	return e.collectionID == collection.ID{} && e.hash == shardproto.KeyHash{}
}

// listPositions returns the positions of the keys of a collection, oldest first.
func (t *Table) listPositions(id collection.ID) []uint64 {
	clock := t.clocks[id]
	if clock == nil {
		return nil
	}
	positions := make([]uint64, t.CountKeys(id))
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

// ExportKeys appends the keys of a collection for a slot move.
func (t *Table) ExportKeys(destination []byte, id collection.ID) []byte {
	for _, position := range t.listPositions(id) {
		destination = t.encodeEntry(destination, &t.queue[position-t.firstPosition])
	}
	return destination
}

// ImportKeys adds the result of ExportKeys, after their collections. The keys join the end of the queue, so they may
// outlast their retention by as much again.
func (t *Table) ImportKeys(encoded []byte, shift shardproto.TimeShift) {
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		imported, generation := decodeEntry(&reader)
		imported.storeTime = shift.ConvertTime(imported.storeTime)
		t.markPosition(t.getEndPosition())
		if reader.Err() != nil || !t.restoreEntry(imported, generation) {
			return
		}
	}
}

// RemoveKeys drops the keys of a collection that has moved, so that they cannot conflict with those of its return.
func (t *Table) RemoveKeys(id collection.ID) {
	for _, position := range t.listPositions(id) {
		removed := &t.queue[position-t.firstPosition]
		t.forgetEntry(removed)
		*removed = entry{storeTime: removed.storeTime}
		t.markPosition(position)
	}
}
