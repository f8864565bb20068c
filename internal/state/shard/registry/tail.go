package registry

import (
	"slices"
	"sort"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Batch locates one batch of a collection's log.
type Batch struct {
	Location    statemachine.PayloadLocation
	StartOffset collection.Offset
	// startBytes is a running total of lengths, so that any range is measured by one subtraction.
	startBytes uint64
	Time       statemachine.Time
	// movedFingerprint is what the batch had in the shard that first logged it, or 0 if that is this one.
	movedFingerprint uint32
}

// Activity exists while a collection has a tail, compacted history or running tasks.
type Activity struct {
	// batches are consecutive and end at HeadOffset. Elements are never overwritten, so replies may alias them.
	batches []Batch
	// compactedCount batches lie below CompactedOffset. They are not stored, and not retained in the log.
	compactedCount int
	// FirstReadableOffset follows the last compacted batch that was an upload.
	FirstReadableOffset collection.Offset
	tasks               []*shardproto.Task
	FlushRetryTime      statemachine.Time
	idSample            *idSample
}

func (c *Collection) ensureActivity() *Activity {
	if c.Activity == nil {
		c.Activity = &Activity{}
		c.table.active.addCollection(c)
	}
	return c.Activity
}

func (c *Collection) ReleaseActivity() {
	if c.Activity != nil && len(c.Activity.batches) == 0 && len(c.Activity.tasks) == 0 {
		c.Activity = nil
		c.table.active.removeCollection(c.ID)
	}
}

// FindBatches returns the batches from offset to the head, and false if no known batch starts at offset.
func (c *Collection) FindBatches(offset collection.Offset) ([]Batch, bool) {
	if offset == c.Stored.HeadOffset || c.Activity == nil {
		return nil, offset == c.Stored.HeadOffset
	}
	batches := c.Activity.batches
	if offset == c.Stored.CompactedOffset {
		return batches[c.Activity.compactedCount:], true
	}
	index := sort.Search(len(batches), func(index int) bool { return batches[index].StartOffset >= offset })
	if index == len(batches) || batches[index].StartOffset != offset {
		return nil, false
	}
	return batches[index:], true
}

// GetTail returns the batches that are not compacted.
func (c *Collection) GetTail() []Batch {
	batches, _ := c.FindBatches(c.Stored.CompactedOffset)
	return batches
}

// GetTailSize returns the size of the log from offset, a batch boundary of the tail, to the head.
func (c *Collection) GetTailSize(offset collection.Offset) collection.LogSize {
	batches, _ := c.FindBatches(offset)
	return collection.LogSize{Records: uint64(c.Stored.HeadOffset - offset), Bytes: SumBatchBytes(batches)}
}

func SumBatchBytes(batches []Batch) uint64 {
	if len(batches) == 0 {
		return 0
	}
	last := &batches[len(batches)-1]
	return last.startBytes + uint64(last.Location.Length) - batches[0].startBytes
}

// CutBatches shortens the result of FindBatches to the first batch boundary that reaches limit, and returns that
// boundary.
func (c *Collection) CutBatches(batches []Batch, limit collection.LogSize) ([]Batch, collection.Offset) {
	count := sort.Search(len(batches), func(index int) bool {
		batch, first := &batches[index], &batches[0]
		return collection.LogSize{
			Records: uint64(batch.StartOffset - first.StartOffset),
			Bytes:   batch.startBytes - first.startBytes,
		}.ReachesLimit(
			limit,
		)
	})
	if count == len(batches) {
		return batches, c.Stored.HeadOffset
	}
	return batches[:count], batches[count].StartOffset
}

func (r *Registry) addBatch(
	c *Collection,
	location statemachine.PayloadLocation,
	offsetCount collection.Offset,
	now statemachine.Time,
) {
	activity := c.ensureActivity()
	batch := Batch{Location: location, StartOffset: c.Stored.HeadOffset, Time: now}
	if count := len(activity.batches); count > 0 {
		batch.startBytes = activity.batches[count-1].startBytes + uint64(activity.batches[count-1].Location.Length)
	}
	activity.batches = append(activity.batches, batch)
	c.Stored.HeadOffset += offsetCount
	r.countBatches(c, 1, activity.batches[len(activity.batches)-1:])
}

// countBatches adds consecutive batches to the sizes of the tails, or subtracts them if sign is -1.
func (r *Registry) countBatches(c *Collection, sign int64, batches []Batch) {
	tenant, byteCount := c.GetDatabase().Tenant, sign*int64(SumBatchBytes(batches))
	tenant.LogBatchCount += int(sign) * len(batches)
	r.logBytes += uint64(byteCount)
	tenant.LogBytes += uint64(byteCount)
	tenant.usage.StoredBytes += uint64(byteCount)
}

// Compacted batches stay readable while the log has them, so that a reader that is slightly behind does
// not need the object store. Followers never see LogStatus, so the history also has its own bounds.
const (
	maxHistoryBatches = 1 << 19 // 20 MiB per shard
	maxHistoryAge     = statemachine.Time(5 * time.Minute)
)

// historyEntry stands for the batches of one committed flush.
type historyEntry struct {
	id         collection.ID
	lastIndex  statemachine.RaftIndex
	commitTime statemachine.Time
	batchCount int
}

type compactedHistory struct {
	entries    []historyEntry
	batchCount int
}

// HasExpiredHistory reports whether TrimHistory would have an effect.
func (r *Registry) HasExpiredHistory(firstIndex statemachine.RaftIndex, now statemachine.Time) bool {
	h := &r.history
	return len(h.entries) > 0 && (h.batchCount > maxHistoryBatches ||
		h.entries[0].lastIndex < firstIndex || now-h.entries[0].commitTime > maxHistoryAge)
}

// AdvanceCompactedOffset moves the batches below endOffset from the tail to the history.
func (r *Registry) AdvanceCompactedOffset(c *Collection, endOffset collection.Offset, now statemachine.Time) {
	tail, _ := c.FindBatches(c.Stored.CompactedOffset)
	remaining, _ := c.FindBatches(endOffset)
	flushed := tail[:len(tail)-len(remaining)]
	r.countBatches(c, -1, flushed)
	c.Activity.compactedCount += len(flushed)
	c.Activity.idSample = nil
	c.Stored.CompactedOffset, c.Stored.LastFlushTime = endOffset, now
	r.history.batchCount += len(flushed)
	r.history.entries = append(r.history.entries, historyEntry{
		id: c.ID, lastIndex: flushed[len(flushed)-1].Location.Index, commitTime: now, batchCount: len(flushed),
	})
}

// TrimHistory frees at most maxCount expired entries.
func (r *Registry) TrimHistory(firstIndex statemachine.RaftIndex, now statemachine.Time, maxCount int) {
	for ; maxCount > 0 && r.HasExpiredHistory(firstIndex, now); maxCount-- {
		entry := r.history.entries[0]
		r.history.entries = r.history.entries[1:]
		r.history.batchCount -= entry.batchCount
		if c := r.collections.findCollection(entry.id); c != nil && c.hasBatchUpTo(entry.lastIndex) {
			activity := c.Activity
			c.Derived.trimmedFingerprint = activity.batches[entry.batchCount-1].computeFingerprint()
			activity.batches = activity.batches[entry.batchCount:]
			activity.compactedCount -= entry.batchCount
			if len(activity.batches) <= entry.batchCount {
				activity.batches = slices.Clone(activity.batches)
			}
			c.ReleaseActivity()
		}
	}
	if len(r.history.entries) == 0 {
		r.history.entries = nil
	}
}

// hasBatchUpTo is false for a collection that has moved away since index, and has returned.
func (c *Collection) hasBatchUpTo(index statemachine.RaftIndex) bool {
	return c.Activity != nil && len(c.Activity.batches) > 0 && c.Activity.batches[0].Location.Index <= index
}

// FindReadableBatches is FindBatches for a reader: it also fails if this replica's log has deleted the first batch,
// or if a later one was a flushed upload.
func (c *Collection) FindReadableBatches(offset collection.Offset, log statemachine.LogStatus) ([]Batch, bool) {
	batches, isFound := c.FindBatches(offset)
	return batches, isFound &&
		(offset >= c.Stored.CompactedOffset || (batches[0].Location.Index >= log.FirstIndex && offset >= c.Activity.FirstReadableOffset))
}

func (c *Collection) NewCursorError(cursor collection.Offset) error {
	if cursor > c.Stored.HeadOffset {
		// Only a follower or a deposed leader can be behind its caller.
		return errcode.Errorf(
			errcode.Unavailable,
			"read tail: collection_id=%s cursor=%d is above head_offset=%d",
			c.ID,
			cursor,
			c.Stored.HeadOffset,
		)
	}
	return errcode.Errorf(
		errcode.InvalidArgument,
		"read tail: collection_id=%s cursor=%d is not a batch boundary",
		c.ID,
		cursor,
	)
}

// AppendLogRanges appends the ranges that cover offsets, a part of the tail.
func (c *Collection) AppendLogRanges(
	ranges []shardproto.LogRange,
	taskIndex int,
	offsets collection.OffsetRange,
) []shardproto.LogRange {
	for offset := offsets.Start; offset < offsets.End; {
		batches, _ := c.FindBatches(offset)
		batches, nextOffset := c.CutBatches(
			batches,
			collection.LogSize{Records: uint64(offsets.End - offset), Bytes: shardproto.LogPageBytes},
		)
		ranges = append(ranges, shardproto.LogRange{
			TaskIndex: taskIndex, ID: c.ID, ByteCount: int(SumBatchBytes(batches)),
			Offsets: collection.OffsetRange{Start: offset, End: nextOffset},
		})
		offset = nextOffset
	}
	return ranges
}
