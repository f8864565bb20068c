package admission

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A conditional delete needs no unchanged head if it commutes with every append that its read may have missed: those
// applied since its head offset, and those in flight at any time before its release. An append commutes with it if it
// names none of its IDs, and cannot make a record match its filter. For a short time after a delete's preparation, the
// leader therefore keeps copies of the collection's small batches. Whatever it has no copy of counts as a conflict.
const (
	watchDuration                               = statemachine.Time(time.Second)
	maxWatchedBatchBytes, MaxWatchedRecordCount = 256 << 10, 1024
	// These bound the applied batches of one watch, and those of a shard.
	maxWatchBytes, maxWatchTableBytes = 256 << 10, 4 << 20
	// maxComparedBytes bounds one admission's work: the size of the compared batches times the terms of the filters.
	maxComparedBytes   = 512 << 10
	watchedRecordBytes = 128
)

// watchedBatch is a copy of what a filter can read of a batch.
type watchedBatch struct {
	operation record.Operation
	// records is in ID order.
	records   []record.Record
	sizeBytes int
	// endOffset is set once the batch is applied. Before that, BatchLength is, and filter for a commuting delete.
	endOffset   collection.Offset
	batchLength int
	filter      *filter.Filter
}

// copyBatch returns nil for a batch that is too large, or that can affect IDs which it does not list.
func copyBatch(decoded *registry.Append) *watchedBatch {
	batch := &decoded.Batch
	if decoded.Chunk != nil || batch.HasFilter() || decoded.BatchLength > maxWatchedBatchBytes ||
		batch.RecordCount > MaxWatchedRecordCount {
		return nil
	}
	copied := &watchedBatch{operation: batch.Operation, batchLength: decoded.BatchLength}
	for _, operand := range batch.IterateRecords() {
		copied.records = append(copied.records, record.Record{
			ID: bytes.Clone(operand.ID), Metadata: bytes.Clone(operand.Metadata), Document: bytes.Clone(operand.Document),
		})
		copied.sizeBytes += watchedRecordBytes + len(operand.ID) + len(operand.Metadata) + len(operand.Document)
	}
	slices.SortFunc(copied.records, compareIDs)
	return copied
}

func compareIDs(left, right record.Record) int { return bytes.Compare(left.ID, right.ID) }

// isCommuting reports whether deletion removes the same records before and after other, which may be nil.
func isCommuting(deletion, other *watchedBatch, comparedBytes *int) bool {
	if other == nil {
		return false
	}
	*comparedBytes += deletion.filter.CountTerms() * other.sizeBytes
	return *comparedBytes <= maxComparedBytes && !slices.ContainsFunc(other.records, func(operand record.Record) bool {
		_, isListed := slices.BinarySearchFunc(deletion.records, operand, compareIDs)
		switch record.GetEffect(other.operation, true) {
		case record.EffectRemove:
			return isListed
		case record.EffectNone:
			return isListed || deletion.filter.MatchRecord(operand.Metadata, operand.Document)
		default:
			return isListed || deletion.filter.CanMatchAfterMerge(operand.Metadata, operand.Document)
		}
	})
}

// watch has the recent batches of one collection. A nil watch has none.
type watch struct {
	endTime statemachine.Time
	// resumeTime is when every append that commuting deletes have delayed has asked again. Further deletes wait for it.
	resumeTime statemachine.Time
	// applied covers the log from StartOffset to the head.
	startOffset  collection.Offset
	applied      []*watchedBatch
	appliedBytes int
	inFlight     []*watchedBatch
}

// acceptsDelete reports whether deletion, which was read at or after headOffset, commutes with all later appends so
// far.
func (w *watch) acceptsDelete(deletion *watchedBatch, headOffset collection.Offset, inFlightBytes int) bool {
	comparedBytes := 0
	for _, other := range w.inFlight {
		if inFlightBytes -= other.batchLength; !isCommuting(deletion, other, &comparedBytes) {
			return false
		}
	}
	for index := len(w.applied) - 1; index >= 0 && w.applied[index].endOffset > headOffset; index-- {
		if !isCommuting(deletion, w.applied[index], &comparedBytes) {
			return false
		}
	}
	return inFlightBytes == 0 && w.startOffset <= headOffset
}

// acceptsAppend reports whether appended, which may be nil, commutes with the deletes in flight.
func (w *watch) acceptsAppend(appended *watchedBatch) bool {
	comparedBytes := 0
	return w == nil || !slices.ContainsFunc(w.inFlight, func(other *watchedBatch) bool {
		return other.filter != nil && !isCommuting(other, appended, &comparedBytes)
	})
}

// inspectAppend returns the copy that w must hold while the append is in flight, or nil. The copy has a filter if the
// append is a commuting delete.
func (w *watch) inspectAppend(
	decoded *registry.Append,
	condition *shardproto.AppendCondition,
	writer *writerState,
	now statemachine.Time,
) *watchedBatch {
	if w == nil || now >= w.endTime {
		return nil
	}
	copied := copyBatch(decoded)
	if copied != nil && condition != nil {
		// A malformed filter decodes to nil, like an absent one.
		copied.filter, _ = filter.Decode(
			condition.Filter,
		)
		if copied.filter != nil &&
			!w.acceptsDelete(copied, condition.HeadOffset, int(writer.inFlight.Bytes)) {
			copied.filter = nil
		}
	}
	return copied
}

// watchTable is guarded by admitter.mutex. Only Admit and Apply change watches.
type watchTable struct {
	watches   map[collection.ID]*watch
	sizeBytes int
}

// startWatch also visits more watches than it adds, which bounds the table.
func (t *watchTable) startWatch(c *registry.Collection, now statemachine.Time) {
	remainingCount := 4
	for id := range t.watches {
		if t.removeIfExpired(id, now); remainingCount == 0 {
			break
		}
		remainingCount--
	}
	if t.watches == nil {
		t.watches = map[collection.ID]*watch{}
	}
	if t.watches[c.ID] == nil {
		t.watches[c.ID] = &watch{startOffset: c.Stored.HeadOffset}
	}
	t.watches[c.ID].endTime = now + watchDuration
}

func (t *watchTable) removeIfExpired(id collection.ID, now statemachine.Time) (isRemoved bool) {
	w := t.watches[id]
	if isRemoved = now >= w.endTime && len(w.inFlight) == 0; isRemoved {
		t.sizeBytes -= w.appliedBytes
		delete(t.watches, id)
	}
	return isRemoved
}

// ObserveAppend follows the Apply of every batch that takes an offset.
func (a *Admitter) ObserveAppend(decoded *registry.Append, now statemachine.Time) {
	t, c := &a.watchTable, decoded.Target
	w := t.watches[c.ID]
	if w == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if t.removeIfExpired(c.ID, now) {
		return
	}
	// A batch without a copy displaces itself and all earlier ones.
	copied := cmp.Or(copyBatch(decoded), &watchedBatch{sizeBytes: maxWatchBytes + 1})
	copied.endOffset = c.Stored.HeadOffset
	w.applied, w.appliedBytes, t.sizeBytes = append(
		w.applied,
		copied,
	), w.appliedBytes+copied.sizeBytes, t.sizeBytes+copied.sizeBytes
	for w.appliedBytes > maxWatchBytes || t.sizeBytes > maxWatchTableBytes {
		oldest := w.applied[0]
		w.applied[0] = nil
		w.applied, w.startOffset = w.applied[1:], oldest.endOffset
		w.appliedBytes, t.sizeBytes = w.appliedBytes-oldest.sizeBytes, t.sizeBytes-oldest.sizeBytes
	}
}

// holdCopyLocked adds copied to the appends in flight, and returns release extended by its removal. The removal comes
// first: a missing copy is a conflict, but a remaining one could be taken for an append without a copy.
func (a *Admitter) holdCopyLocked(w *watch, copied *watchedBatch, release func()) func() {
	w.inFlight = append(w.inFlight, copied)
	return func() {
		defer release()
		a.mutex.Lock()
		defer a.mutex.Unlock()
		w.inFlight = slices.DeleteFunc(w.inFlight, func(other *watchedBatch) bool { return other == copied })
	}
}

// orderAppendLocked delays or refuses an append that conflicts with another. It clears the condition of a commuting
// delete, and returns the copy for holdCopyLocked, or nil.
func (a *Admitter) orderAppendLocked(
	decoded *registry.Append, condition **shardproto.AppendCondition, writer *writerState, now statemachine.Time,
) (*watchedBatch, statemachine.Admission, error) {
	id := decoded.Target.ID
	watched := a.watchTable.watches[id]
	copied := watched.inspectAppend(decoded, *condition, writer, now)
	if copied != nil && copied.filter != nil {
		if now < watched.resumeTime {
			return nil, statemachine.Admission{Retry: true, Delay: time.Duration(watched.resumeTime - now)}, nil
		}
		*condition = nil
	}
	isAccepted := watched.acceptsAppend(copied)
	admission, err := a.reservations.checkAppend(
		decoded.Target,
		writer,
		*condition,
		isAccepted,
		now,
	)
	if admission.Retry ||
		err != nil {
		if !isAccepted {
			watched.resumeTime = a.reservations[id].resumeTime
		}
		return nil, admission, err
	}
	return copied, statemachine.Admission{}, nil
}
