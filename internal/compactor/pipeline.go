package compactor

import (
	"context"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// Indexed flushes of consecutive ranges build in parallel, so each must resolve its operations against the
// uncommitted ranges before it. A shard gives such a flush only to the compactor that holds those ranges
// in memory, and the log is therefore read once (journal/decisions/bulk-flushes.md).

const (
	// flushMemoryBytesPerSlot holds a flush of mostly vectors at a fifth of the default backlog limit.
	flushMemoryBytesPerSlot = 256 << 20
	// valueExpansionFactor is the memory per logged byte that is not a vector: the log, its copies for the memtable and for
	// later flushes, and the postings.
	valueExpansionFactor = 5
	// minAliasedLogBytes is the size below which a copy of earlier records is cheaper than keeping their buffers from reuse.
	minAliasedLogBytes = 1 << 20
)

// heldRange is the log input of a running indexed flush.
type heldRange struct {
	id      collection.ID
	offsets collection.OffsetRange
	// batches is set before isRead is closed, and stays nil if the read failed.
	batches []record.IndexedBatch
	isRead  chan struct{}
	// buffer holds batches. It is reused when its own flush and all later ones that read it have released it.
	buffer []byte
	// memory owns buffer, unless that is too large for the pool.
	memory    shardclient.LogMemory
	userCount int // guarded by heldRanges.mutex
}

// heldRanges has at most one element per ClassDrain slot.
type heldRanges struct {
	mutex  sync.Mutex // guards the fields below
	ranges []*heldRange
	// spareBuffer saves the page faults of 100 MB per flush. It is kept only while a flush runs.
	spareBuffer []byte
}

func (h *heldRanges) addRange(task *shardproto.Task) (held *heldRange, spareBuffer []byte) {
	held = &heldRange{id: task.ID, offsets: task.Offsets, isRead: make(chan struct{}), userCount: 1}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ranges = append(h.ranges, held)
	spareBuffer, h.spareBuffer = h.spareBuffer, nil
	return held, spareBuffer
}

func (h *heldRanges) removeRange(held *heldRange) {
	h.mutex.Lock()
	h.ranges = slices.DeleteFunc(h.ranges, func(other *heldRange) bool { return other == held })
	h.mutex.Unlock()
	h.releaseRanges(held)
}

func (h *heldRanges) releaseRanges(ranges ...*heldRange) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range ranges {
		if held.userCount--; held.userCount == 0 && len(held.memory) > 0 {
			held.memory.Release()
		} else if held.userCount == 0 {
			h.spareBuffer = held.buffer
		}
	}
	if len(h.ranges) == 0 {
		h.spareBuffer = nil
	}
}

func (h *heldRanges) listEnds() []shardproto.HeldLog {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var ends []shardproto.HeldLog
	for _, held := range h.ranges {
		ends = append(ends, shardproto.HeldLog{ID: held.id, EndOffset: held.offsets.End})
	}
	return ends
}

// findPredecessors returns the ranges from the compacted offset to the start of a flush, oldest first. The caller releases them.
func (h *heldRanges) findPredecessors(input *shardclient.Input) ([]*heldRange, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var chain []*heldRange
	offset := input.Offsets.Start
	for _, held := range slices.Backward(h.ranges) {
		if held.id == input.ID && held.offsets.End == offset && held.offsets.Start >= input.Manifest.CompactedOffset {
			chain, offset = append(chain, held), held.offsets.Start
		}
	}
	if offset != input.Manifest.CompactedOffset {
		return nil, errcode.Errorf(errcode.Truncated, "collection_id=%s: no running flush ends at offset=%d", input.ID, offset)
	}
	for _, held := range chain {
		held.userCount++
	}
	slices.Reverse(chain)
	return chain, nil
}

// readPipelinedFlush reads the log of a large indexed flush, offers it to later flushes, and sets r.earlierBatches.
func (r *jobRun) readPipelinedFlush(ctx context.Context) error {
	predecessors, err := r.held.findPredecessors(&r.job.Inputs[0])
	// A predecessor that has just committed is in the next manifest.
	for attempt := 1; err != nil && attempt < shardproto.MaxParallelFlushes; attempt++ {
		if err := r.shards.ReadJob(ctx, r.job); err != nil || r.job.Inputs[0].Err != nil {
			return err
		}
		predecessors, err = r.held.findPredecessors(&r.job.Inputs[0])
	}
	if err != nil {
		return err
	}
	defer func() { r.held.releaseRanges(predecessors...) }()
	input := &r.job.Inputs[0]
	r.ownRange, r.job.LogBuffer = r.held.addRange(&input.Task)
	finishRead := sync.OnceFunc(func() { close(r.ownRange.isRead) })
	defer finishRead()
	// The segments that are new since the previous flush take two rounds of GETs to open.
	var preload sync.WaitGroup
	defer preload.Wait()
	preload.Go(func() {
		r.openSegments.PreloadSegments(ctx, table.CacheFetcher{Cache: r.config.Cache}, input.Manifest.Segments, 0)
	})
	// Flushes that shared the network would all finish late, and they commit in order.
	earlier, err := waitForRanges(ctx, predecessors)
	if err == nil {
		err = r.reserveFlushMemory(ctx)
	}
	if err == nil {
		err = r.shards.ReadJobLog(ctx, r.job)
	}
	if err == nil && input.Err == nil {
		r.ownRange.buffer, r.ownRange.memory = input.Batches, r.job.LogMemory
		r.ownRange.batches, err = record.IndexBatches(input.Batches)
	}
	finishRead()
	if r.ownRange.batches != nil && len(earlier) > 0 {
		var isAliased bool
		if r.earlierBatches, isAliased, err = selectRelatedRecords(earlier, r.ownRange.batches); isAliased {
			r.aliasedRanges, predecessors = predecessors, nil
		}
	}
	return err
}

// vectorBytesPerIndexByte is the ratio of float32 vectors to the memory of index.Build.
const vectorBytesPerIndexByte = 6

// estimateOutputVectorBytes bounds the vectors that a drain indexes. An update inherits one that is not in the log.
func (r *jobRun) estimateOutputVectorBytes() int64 {
	input := &r.job.Inputs[0]
	startOffset := input.Offsets.Start
	for _, entry := range input.Manifest.Segments {
		if entry.Kind == collection.SegmentDelta && input.Offsets.Start == input.Manifest.CompactedOffset {
			startOffset = min(startOffset, entry.Offsets.Start)
		}
	}
	return 4 * int64(input.Dimension) * int64(input.Offsets.End-startOffset)
}

// reserveFlushMemory must follow the reservations of the flush's predecessors, because it cannot commit before them.
func (r *jobRun) reserveFlushMemory(ctx context.Context) error {
	input, logBytes := &r.job.Inputs[0], r.job.GetLogBytes()
	vectorBytes := min(logBytes, 4*int64(input.Dimension)*int64(input.Offsets.End-input.Offsets.Start))
	indexBytes := r.estimateOutputVectorBytes() / vectorBytesPerIndexByte
	sizeBytes := min(vectorBytes+valueExpansionFactor*(logBytes-vectorBytes)+indexBytes+r.estimateUncachedBytes(), r.config.FlushMemoryBytes)
	if err := r.flushMemory.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	r.reservedBytes = sizeBytes
	return nil
}

// waitForRanges returns the batches of ranges once their flushes have read them.
func waitForRanges(ctx context.Context, ranges []*heldRange) (batches []record.IndexedBatch, err error) {
	for _, held := range ranges {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-held.isRead:
		}
		if held.batches == nil {
			return nil, errcode.Errorf(errcode.Truncated, "collection_id=%s: the flush of offsets=%v could not read the log", held.id, held.offsets)
		}
		batches = append(batches, held.batches...)
	}
	return batches, nil
}

// selectRelatedRecords returns the batches of earlier with only the IDs that batches names. They are copies, unless they
// are most of earlier: then isAliased is set, and the caller must keep the buffers of earlier.
func selectRelatedRecords(earlier, batches []record.IndexedBatch) (selected [][]byte, isAliased bool, err error) {
	selected, err = filterRelatedRecords(earlier, batches)
	earlierBytes, selectedBytes := 0, 0
	for _, batch := range earlier {
		earlierBytes += len(batch.Data)
	}
	for _, data := range selected {
		selectedBytes += len(data)
	}
	if selectedBytes >= max(minAliasedLogBytes, earlierBytes/2) {
		return selected, true, err
	}
	for index, data := range selected {
		selected[index] = slices.Clone(data)
	}
	return selected, false, err
}

// filterRelatedRecords aliases the batches that it keeps whole. A delete by filter alone may affect any ID, so it keeps everything.
func filterRelatedRecords(earlier, batches []record.IndexedBatch) (selected [][]byte, err error) {
	recordCount := 0
	for _, batch := range batches {
		if recordCount += len(batch.Hashes); len(batch.Hashes) == 0 {
			for _, kept := range earlier {
				selected = append(selected, kept.Data)
			}
			return selected, nil
		}
	}
	hashes := make(map[uint64]struct{}, recordCount)
	for _, batch := range batches {
		for _, hash := range batch.Hashes {
			hashes[hash] = struct{}{}
		}
	}
	isNamed := func(hash uint64) bool {
		_, isFound := hashes[hash]
		return isFound
	}
	var joined []byte
	for _, batch := range earlier {
		switch {
		case !slices.ContainsFunc(batch.Hashes, func(hash uint64) bool { return !isNamed(hash) }):
			selected, joined = append(selected, joined, batch.Data), nil
		case slices.ContainsFunc(batch.Hashes, isNamed):
			joined, err = record.SelectRecords(joined, batch.Data, isNamed)
		default:
			// Parsing the batch again would cost a cache miss per record.
			joined, err = record.RemoveRecords(joined, batch.Data)
		}
		if err != nil {
			return nil, err
		}
	}
	return append(selected, joined), nil
}
