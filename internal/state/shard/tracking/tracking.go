// Package tracking validates conditional appends against the keys that recent batches wrote. It tracks a collection
// only for a few seconds after a request for that. See journal/decisions/conditional-writes.md.
//
// Invariants:
//
//  1. The batches of a history are consecutive from its startOffset, and have every key that they wrote.
//  2. A condition holds only if no batch follows its offset, or a history has all that do. Losing or shortening a
//     history therefore causes only conflicts.
package tracking

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// These constants are part of Apply.
const (
	// trackingDuration outlasts the request that started the tracking.
	trackingDuration = statemachine.Time(statemachine.RequestTimeout + 2*time.Second)
	// MaxHistoryKeyCount bounds the keys of one collection, and thereby the work of one check and of one checkpoint.
	MaxHistoryKeyCount = 1 << 14
	// A history that exceeds minHistoryKeyCount is shortened while the table exceeds maxTableKeyCount.
	minHistoryKeyCount, maxTableKeyCount = 64, 1 << 18
	maxHistoryCount                      = 1 << 13
)

// trackedBatch has at least one key.
type trackedBatch struct {
	endOffset collection.Offset
	keys      []shardproto.ConflictKey
}

// history has the latest batches of one collection.
type history struct {
	endTime     statemachine.Time
	startOffset collection.Offset
	batches     []trackedBatch
	keyCount    int
}

func (h *history) getEndOffset() collection.Offset {
	if len(h.batches) == 0 {
		return h.startOffset
	}
	return h.batches[len(h.batches)-1].endOffset
}

// Table holds the histories of one shard.
type Table struct {
	histories  map[collection.ID]*history
	keyCount   int
	changedIDs map[collection.ID]struct{}
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{histories: map[collection.ID]*history{}, changedIDs: map[collection.ID]struct{}{}}
}

// TrackCollection records the writes of c for trackingDuration, unless the table is full.
func (t *Table) TrackCollection(c *registry.Collection, now statemachine.Time) {
	if t.histories[c.ID] == nil {
		if len(t.histories) >= maxHistoryCount {
			return
		}
		t.histories[c.ID] = &history{startOffset: c.Stored.HeadOffset}
	}
	t.histories[c.ID].endTime, t.changedIDs[c.ID] = now+trackingDuration, struct{}{}
}

// RecordBatch follows the Apply of every batch that takes offsets.
func (t *Table) RecordBatch(decoded *registry.Append, offsets collection.OffsetRange) {
	h := t.histories[decoded.Target.ID]
	if h == nil {
		return
	}
	t.changedIDs[decoded.Target.ID] = struct{}{}
	keys := listWrittenKeys(decoded)
	if len(keys) == 0 || h.getEndOffset() != offsets.Start {
		t.keyCount -= h.keyCount
		*h = history{endTime: h.endTime, startOffset: offsets.End}
		return
	}
	t.addBatch(h, trackedBatch{offsets.End, keys})
	for h.keyCount > MaxHistoryKeyCount || h.keyCount > minHistoryKeyCount && t.keyCount > maxTableKeyCount {
		oldest := h.batches[0]
		h.batches[0] = trackedBatch{}
		h.batches, h.startOffset = h.batches[1:], oldest.endOffset
		h.keyCount, t.keyCount = h.keyCount-len(oldest.keys), t.keyCount-len(oldest.keys)
	}
}

func (t *Table) addBatch(h *history, batch trackedBatch) {
	h.batches = append(h.batches, batch)
	h.keyCount, t.keyCount = h.keyCount+len(batch.keys), t.keyCount+len(batch.keys)
}

// listWrittenKeys returns nil for a batch that counts as writing every key.
func listWrittenKeys(decoded *registry.Append) (keys []shardproto.ConflictKey) {
	if decoded.Chunk != nil || decoded.Batch.HasFilter() {
		return nil
	}
	batch := decoded.Batch // The iterator would move every decoded append to the heap.
	for _, operand := range batch.IterateRecords() {
		keys = append(keys, shardproto.HashRecordID(operand.ID))
		for name, value := range operand.Metadata.IterateFields() {
			keys = append(keys, shardproto.HashField(name, value))
		}
		if len(keys) > MaxHistoryKeyCount {
			return nil
		}
	}
	return keys
}

// CheckCondition returns errcode.Conflict unless condition is known to hold at the head of c.
func (t *Table) CheckCondition(c *registry.Collection, condition *shardproto.AppendCondition) error {
	headOffset := c.Stored.HeadOffset
	if condition.ReadOffset == headOffset || t.histories[c.ID].excludesKeys(condition, headOffset) {
		return nil
	}
	return errcode.Errorf(errcode.Conflict,
		"append: collection_id=%s has conflicting writes from read_offset=%d", c.ID, condition.ReadOffset)
}

// excludesKeys reports whether h, which may be nil, proves that no batch from the offset of condition wrote its keys.
func (h *history) excludesKeys(condition *shardproto.AppendCondition, headOffset collection.Offset) bool {
	if h == nil || len(condition.Keys) == 0 || h.getEndOffset() != headOffset ||
		condition.ReadOffset < h.startOffset || condition.ReadOffset > headOffset {
		return false
	}
	for index := len(h.batches) - 1; index >= 0 && h.batches[index].endOffset > condition.ReadOffset; index-- {
		for _, key := range h.batches[index].keys {
			if _, isFound := slices.BinarySearch(condition.Keys, key); isFound {
				return false
			}
		}
	}
	return true
}

// RemoveCollection ends the tracking of a collection.
func (t *Table) RemoveCollection(id collection.ID) {
	if h := t.histories[id]; h != nil {
		t.keyCount, t.changedIDs[id] = t.keyCount-h.keyCount, struct{}{}
		delete(t.histories, id)
	}
}

// HasExpiredHistory reports whether RemoveExpiredHistories would have an effect.
func (t *Table) HasExpiredHistory(now statemachine.Time) bool {
	for _, h := range t.histories {
		if now >= h.endTime {
			return true
		}
	}
	return false
}

// RemoveExpiredHistories ends the tracking that no request has needed for trackingDuration.
func (t *Table) RemoveExpiredHistories(now statemachine.Time) {
	for id, h := range t.histories {
		if now >= h.endTime {
			t.RemoveCollection(id)
		}
	}
}
