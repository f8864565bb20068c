package tracking

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// After the format version, the value of checkpoint.KeyTrackedWrites has the uvarint end time and start offset, and then
// per batch the uvarint offset count and key count, and the uint64 keys.

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	table.AddLoader(checkpoint.KeyTrackedWrites, version.ConditionalWrites, len(collection.ID{}), t.loadHistory)
}

// MarkAllKeysChanged makes the next WriteChanges write every history.
func (t *Table) MarkAllKeysChanged() {
	for id := range t.histories {
		t.changedIDs[id] = struct{}{}
	}
}

// WriteChanges writes the histories that have changed since the previous call.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter) {
	var value []byte
	for id := range t.changedIDs {
		key := checkpoint.MakeKey(checkpoint.KeyTrackedWrites, id[:])
		if h := t.histories[id]; h != nil {
			value = appendHistory(append(value[:0], checkpoint.FormatVersion), h)
			writer.SetKey(key, value)
		} else {
			writer.DeleteKey(key)
		}
	}
	clear(t.changedIDs)
}

func appendHistory(destination []byte, h *history) []byte {
	destination = wire.AppendUvarint(wire.AppendUvarint(destination, uint64(h.endTime)), uint64(h.startOffset))
	startOffset := h.startOffset
	for _, batch := range h.batches {
		destination = wire.AppendUvarint(destination, uint64(batch.endOffset-startOffset))
		destination, startOffset = wire.AppendUvarint(destination, uint64(len(batch.keys))), batch.endOffset
		for _, key := range batch.keys {
			destination = wire.AppendUint64(destination, uint64(key))
		}
	}
	return destination
}

func (t *Table) loadHistory(identifier, value []byte) error {
	reader := wire.NewReader(value)
	h := &history{endTime: statemachine.Time(reader.ReadUvarint()), startOffset: collection.Offset(reader.ReadUvarint())}
	for reader.Len() > 0 {
		batch := trackedBatch{endOffset: h.getEndOffset() + collection.Offset(reader.ReadUvarint())}
		batch.keys = make([]shardproto.ConflictKey, reader.ReadCount())
		for index := range batch.keys {
			batch.keys[index] = shardproto.ConflictKey(reader.ReadUint64())
		}
		if batch.endOffset <= h.getEndOffset() || len(batch.keys) == 0 {
			return checkpoint.ErrInconsistentKey
		}
		t.addBatch(h, batch)
	}
	t.histories[collection.ID(identifier)] = h
	return reader.Err()
}
