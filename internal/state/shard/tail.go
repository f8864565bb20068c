package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// tailBatch locates one batch of a collection's log.
type tailBatch struct {
	location    statemachine.PayloadLocation
	startOffset collection.Offset
	// startBytes is a running total of lengths, so that any range is measured by one subtraction.
	startBytes uint64
	time       statemachine.Time
}

// activityState exists while a collection has a tail, compacted history or running tasks.
type activityState struct {
	// batches are consecutive and end at headOffset. Elements are never overwritten, so replies may alias them.
	batches []tailBatch
	// compactedCount batches lie below compactedOffset. They are not stored, and not retained in the log.
	compactedCount int
	// firstReadableOffset follows the last compacted batch that was an upload.
	firstReadableOffset collection.Offset
	tasks               []*Task
	flushRetryTime      statemachine.Time
}

func (c *collectionState) ensureActivity() *activityState {
	if c.activity == nil {
		c.activity = &activityState{}
		c.table.active.addCollection(c)
	}
	return c.activity
}

func (c *collectionState) releaseActivity() {
	if c.activity != nil && len(c.activity.batches) == 0 && len(c.activity.tasks) == 0 {
		c.activity = nil
		c.table.active.removeCollection(c.id)
	}
}

// findBatches returns the batches from offset to the head, and false if no known batch starts at offset.
func (c *collectionState) findBatches(offset collection.Offset) ([]tailBatch, bool) {
	if offset == c.headOffset || c.activity == nil {
		return nil, offset == c.headOffset
	}
	batches := c.activity.batches
	if offset == c.compactedOffset {
		return batches[c.activity.compactedCount:], true
	}
	index := sort.Search(len(batches), func(index int) bool { return batches[index].startOffset >= offset })
	if index == len(batches) || batches[index].startOffset != offset {
		return nil, false
	}
	return batches[index:], true
}

// getTailSize returns the size of the log from offset, a batch boundary of the tail, to the head.
func (c *collectionState) getTailSize(offset collection.Offset) logSize {
	batches, _ := c.findBatches(offset)
	return logSize{uint64(c.headOffset - offset), sumBatchBytes(batches)}
}

func sumBatchBytes(batches []tailBatch) uint64 {
	if len(batches) == 0 {
		return 0
	}
	last := &batches[len(batches)-1]
	return last.startBytes + uint64(last.location.Length) - batches[0].startBytes
}

// cutBatches shortens the result of findBatches to the first batch boundary that reaches limit, and returns that boundary.
func (c *collectionState) cutBatches(batches []tailBatch, limit logSize) ([]tailBatch, collection.Offset) {
	count := sort.Search(len(batches), func(index int) bool {
		batch, first := &batches[index], &batches[0]
		return logSize{uint64(batch.startOffset - first.startOffset), batch.startBytes - first.startBytes}.reachesLimit(limit)
	})
	if count == len(batches) {
		return batches, c.headOffset
	}
	return batches[:count], batches[count].startOffset
}

func (r *registry) addBatch(c *collectionState, location statemachine.PayloadLocation, offsetCount collection.Offset, now statemachine.Time) {
	activity := c.ensureActivity()
	batch := tailBatch{location: location, startOffset: c.headOffset, time: now}
	if count := len(activity.batches); count > 0 {
		batch.startBytes = activity.batches[count-1].startBytes + uint64(activity.batches[count-1].location.Length)
	}
	activity.batches = append(activity.batches, batch)
	c.headOffset += offsetCount
	r.addLogBytes(c, int64(location.Length))
}

func (r *registry) addLogBytes(c *collectionState, byteCount int64) {
	tenant := c.getDatabase().tenant
	r.logBytes += uint64(byteCount)
	tenant.logBytes += uint64(byteCount)
	tenant.usage.StoredBytes += uint64(byteCount)
}

// appendCommand is one record batch followed by a reference. The batch comes first, so that the client
// adds the reference without moving it.
type appendCommand struct {
	target      *collectionState
	batch       record.Batch
	batchLength int
	isChecked   bool
	// chunk is nil unless the command is part of an upload. batch then has no filter and no records.
	chunk *chunkHeader
}

func isAppend(kind statemachine.Kind) bool {
	return kind == commandAppend || kind == commandAppendChecked || kind == commandAppendChunk
}

// decodeWholeBatch returns an appendCommand without its target.
func decodeWholeBatch(command *statemachine.Command) (appendCommand, encodedReference, error) {
	batch, trailer, err := record.ReadBatch(command.Body)
	if err != nil {
		return appendCommand{}, encodedReference{}, errcode.Errorf(errcode.InvalidArgument, "append: %v", err)
	}
	reader := wire.NewReader(trailer)
	reference := readReference(&reader)
	if reader.Err() != nil || reader.Len() > 0 {
		return appendCommand{}, reference, errcode.Errorf(errcode.InvalidArgument, "append: the %d bytes after the batch are not a reference", len(trailer))
	}
	return appendCommand{batch: batch, batchLength: len(command.Body) - len(trailer), isChecked: command.Kind == commandAppendChecked}, reference, nil
}

func (r *registry) decodeAppend(command *statemachine.Command) (decoded appendCommand, err error) {
	var reference encodedReference
	if command.Kind == commandAppendChunk {
		decoded, reference, err = decodeChunk(command.Body)
	} else {
		decoded, reference, err = decodeWholeBatch(command)
	}
	if err != nil {
		return appendCommand{}, err
	}
	batch := &decoded.batch
	c, err := r.resolveReference(&reference)
	if err != nil {
		return appendCommand{}, err
	}
	if c.dimension != 0 && batch.Dimension != 0 && batch.Dimension != int(c.dimension) {
		return appendCommand{}, errcode.Errorf(errcode.InvalidArgument,
			"Collection expecting embedding with dimension of %d, got %d (dimension mismatch)", c.dimension, batch.Dimension)
	}
	decoded.target = c
	return decoded, nil
}

func (m *machine) applyAppend(command *statemachine.Command) ([]byte, error) {
	decoded, err := m.decodeAppend(command)
	if err != nil {
		return nil, err
	}
	location := command.Location
	location.Length = uint32(decoded.batchLength)
	if decoded.chunk != nil {
		if location, err = m.addChunk(command, &decoded); err != nil || !decoded.isFinal() {
			return nil, err
		}
	}
	c, offsetCount := decoded.target, decoded.batch.GetOffsetCount()
	result := appendOffsets(make([]byte, 0, 8), collection.OffsetRange{Start: c.headOffset, End: c.headOffset + offsetCount})
	if offsetCount == 0 {
		return result, nil
	}
	if c.dimension == 0 {
		c.dimension = uint32(decoded.batch.Dimension)
	}
	m.addBatch(c, location, offsetCount, command.Time)
	m.observeAppend(&decoded, command.Time)
	c.getDatabase().tenant.usage.RecordsWritten += uint64(offsetCount)
	m.markTenant(c.getDatabase().tenant)
	m.markCollection(c)
	m.updateTailQueues(c)
	return result, nil
}

// GetRetainedIndex implements statemachine.Retainer.
func (m *machine) GetRetainedIndex() (statemachine.RaftIndex, bool) {
	oldest, exists := m.queues[queueRetention].Min()
	index := statemachine.RaftIndex(oldest.key - 1)
	// Uploads are in the order of their first chunks.
	if len(m.uploads) > 0 && (!exists || m.uploads[0].Chunks[0].Index < index) {
		return m.uploads[0].Chunks[0].Index, true
	}
	return index, exists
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

func (h *compactedHistory) isOldestExpired(firstIndex statemachine.RaftIndex, now statemachine.Time) bool {
	return len(h.entries) > 0 && (h.batchCount > maxHistoryBatches ||
		h.entries[0].lastIndex < firstIndex || now-h.entries[0].commitTime > maxHistoryAge)
}

// advanceCompactedOffset moves the batches below endOffset from the tail to the history.
func (m *machine) advanceCompactedOffset(c *collectionState, endOffset collection.Offset, now statemachine.Time) {
	tail, _ := c.findBatches(c.compactedOffset)
	remaining, _ := c.findBatches(endOffset)
	flushed := tail[:len(tail)-len(remaining)]
	m.addLogBytes(c, -int64(sumBatchBytes(flushed)))
	c.activity.compactedCount += len(flushed)
	c.compactedOffset, c.lastFlushTime = endOffset, now
	m.removeFlushedUploads(c)
	m.history.batchCount += len(flushed)
	m.history.entries = append(m.history.entries, historyEntry{
		id: c.id, lastIndex: flushed[len(flushed)-1].location.Index, commitTime: now, batchCount: len(flushed),
	})
}

// trimHistory frees at most maxCount expired entries.
func (m *machine) trimHistory(firstIndex statemachine.RaftIndex, now statemachine.Time, maxCount int) {
	for ; maxCount > 0 && m.history.isOldestExpired(firstIndex, now); maxCount-- {
		entry := m.history.entries[0]
		m.history.entries = m.history.entries[1:]
		m.history.batchCount -= entry.batchCount
		if c := m.collections.findCollection(entry.id); c != nil {
			activity := c.activity
			c.trimmedFingerprint = activity.batches[entry.batchCount-1].computeFingerprint()
			activity.batches = activity.batches[entry.batchCount:]
			activity.compactedCount -= entry.batchCount
			if len(activity.batches) <= entry.batchCount {
				activity.batches = slices.Clone(activity.batches)
			}
			c.releaseActivity()
		}
	}
	if len(m.history.entries) == 0 {
		m.history.entries = nil
	}
}
