package idempotency

import (
	"encoding/binary"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// The queue is stored in pages of pageLength positions, so that a checkpoint writes few keys. After the format
// version, a page has the uvarint position of its first entry, and then per entry:
//
//	16 bytes  key hash
//	16 bytes  collection ID, or zeros after the key has moved to another shard
//	uint64    generation, request hash
//	uvarint   record count, sequence, shard time
//	boolean   whether it is a cancellation
const pageLength = 64

func (t *Table) markPosition(position uint64) { t.changedPages[position/pageLength] = struct{}{} }

// MarkAllKeysChanged makes the next WriteChanges write every page.
func (t *Table) MarkAllKeysChanged() {
	for position := t.firstPosition; position < t.getEndPosition(); position += pageLength - position%pageLength {
		t.markPosition(position)
	}
}

// WriteChanges writes the pages that have changed since the previous call.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter) {
	var value []byte
	for page := range t.changedPages {
		key := checkpoint.MakeNumberKey(checkpoint.KeyIdempotencyPage, page)
		start, end := max(page*pageLength, t.firstPosition), min((page+1)*pageLength, t.getEndPosition())
		if start >= end {
			writer.DeleteKey(key)
			continue
		}
		value = wire.AppendUvarint(append(value[:0], checkpoint.FormatVersion), start)
		for position := start; position < end; position++ {
			value = t.encodeEntry(value, &t.queue[position-t.firstPosition])
		}
		writer.SetKey(key, value)
	}
	clear(t.changedPages)
}

func (t *Table) encodeEntry(destination []byte, stored *entry) []byte {
	destination = append(append(destination, stored.hash[:]...), stored.collectionID[:]...)
	var generation uint64
	if !stored.isVacant() {
		generation = t.clocks[stored.collectionID].generation
	}
	destination = wire.AppendUint64(destination, generation)
	destination = wire.AppendUint64(destination, stored.result.RequestHash)
	for _, value := range [...]uint64{stored.result.RecordCount, stored.sequence, uint64(stored.storeTime)} {
		destination = wire.AppendUvarint(destination, value)
	}
	return wire.AppendBool(destination, stored.isCanceled)
}

func decodeEntry(reader *wire.Reader) (decoded entry, generation uint64) {
	copy(decoded.hash[:], reader.ReadFixed(len(decoded.hash)))
	decoded.collectionID, generation = shardproto.ReadID(reader), reader.ReadUint64()
	decoded.result = shardproto.WriteResult{RequestHash: reader.ReadUint64(), RecordCount: reader.ReadUvarint()}
	decoded.sequence, decoded.storeTime = reader.ReadUvarint(), statemachine.Time(reader.ReadUvarint())
	decoded.isCanceled = reader.ReadBool()
	return decoded, generation
}

func (t *Table) loadPage(identifier, value []byte) error {
	reader := wire.NewReader(value)
	start := reader.ReadUvarint()
	if len(t.queue) == 0 {
		t.firstPosition = start
	}
	if start != t.getEndPosition() || reader.Len() == 0 {
		return checkpoint.ErrInconsistentKey
	}
	for reader.Len() > 0 {
		loaded, generation := decodeEntry(&reader)
		if t.getEndPosition()/pageLength != binary.BigEndian.Uint64(identifier) || !t.restoreEntry(loaded, generation) {
			return checkpoint.ErrInconsistentKey
		}
	}
	return reader.Err()
}

// restoreEntry appends a decoded entry, and returns false if that does not continue the keys of its collection.
func (t *Table) restoreEntry(decoded entry, generation uint64) bool {
	if decoded.isVacant() {
		t.queue = append(t.queue, decoded)
		return true
	}
	clock := t.clocks[decoded.collectionID]
	_, isDuplicate := t.positions[decoded.hash]
	if isDuplicate || clock != nil && (generation != clock.generation || decoded.sequence != clock.nextSequence) {
		return false
	}
	if clock == nil {
		clock = t.startClock(decoded.collectionID, generation, decoded.sequence)
	}
	t.appendEntry(decoded, clock)
	return true
}
