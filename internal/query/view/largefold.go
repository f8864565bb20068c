package view

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// inheritedRowBytes estimates what an update or an upsert copies from the row that it replaces, whatever its own size.
	inheritedRowBytes = 8 << 10
	// A fold that is expected to add minLargeFoldBytes to its collection takes one unit of the foldLimiter per loadUnitBytes.
	minLargeFoldBytes = 8 << 20
	// foldBudgetDivisor is the ratio of Config.MemoryBytes to the expected size of the running folds of one foldLimiter.
	foldBudgetDivisor = 2
	minFoldCapacity   = 64
	// maxFoldCostDivisor caps the cost of one collection, so that a slow one does not stop all others.
	maxFoldCostDivisor = 4
)

// foldLimiter bounds the memory of large folds. Their views are pinned, and are charged to the budget only afterwards.
type foldLimiter struct {
	limiter *overload.Limiter
	maxCost int

	mutex sync.Mutex // guards groups and their fields
	// groups has the latest group of each collection.
	groups map[collection.ID]*foldGroup
}

// foldGroup is one admission for the views of a collection. A read pins all its partitions until the last one is ready, so
// admitting them separately would keep a part of every waiting collection in memory.
type foldGroup struct {
	// isDone is closed once the first member has its result. release is nil until then, and after an error.
	isDone      chan struct{}
	release     func()
	memberCount int
}

func newFoldLimiter(scheduler *overload.Scheduler, name string, memoryBytes int64) *foldLimiter {
	capacity := max(minFoldCapacity, int(memoryBytes/foldBudgetDivisor/loadUnitBytes))
	return &foldLimiter{groups: map[collection.ID]*foldGroup{}, maxCost: capacity / maxFoldCostDivisor, limiter: scheduler.NewLimiter(overload.LimiterConfig{
		Name: name, Capacity: capacity, MaxQueueLength: maxLargeLoadQueueLength, QueueTimeout: loadTimeout / 2,
	})}
}

// joinGroup adds a member to the waiting group of id, or to its running one unless others wait, or else to a new one.
func (l *foldLimiter) joinGroup(id collection.ID) (group *foldGroup, isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group = l.groups[id]
	if isNew = group == nil || group.release != nil && l.limiter.HasWaiters(); isNew {
		group = &foldGroup{isDone: make(chan struct{})}
		l.groups[id] = group
	}
	group.memberCount++
	return group, isNew
}

func (l *foldLimiter) leaveGroup(id collection.ID, group *foldGroup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if group.memberCount--; group.memberCount > 0 {
		return
	}
	if l.groups[id] == group {
		delete(l.groups, id)
	}
	if group.release != nil {
		group.release()
	}
}

// acquireCapacity waits until a view of reference may fold. sizeBytes is the estimate for all its partitions.
func (l *foldLimiter) acquireCapacity(ctx context.Context, reference collection.Reference, sizeBytes int) (release func(), err error) {
	for err == nil {
		group, isNew := l.joinGroup(reference.ID)
		if isNew {
			release, err = l.limiter.AcquireCapacity(ctx, reference.Tenant, min(sizeBytes/loadUnitBytes, l.maxCost))
			l.mutex.Lock()
			if group.release = release; err != nil {
				delete(l.groups, reference.ID) // The other members try again with their own deadlines.
			}
			l.mutex.Unlock()
			close(group.isDone)
		}
		select {
		case <-group.isDone:
			if group.release != nil {
				return func() { l.leaveGroup(reference.ID, group) }, nil
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
		l.leaveGroup(reference.ID, group)
	}
	return nil, err
}

// estimateFoldBytes extrapolates the memory for the log from startOffset to headOffset from its first page, tail. If the view
// skips that page, it assumes updates.
func (v *View) estimateFoldBytes(tail *shardproto.Tail, startOffset, headOffset collection.Offset) int {
	if startOffset >= headOffset {
		return 0
	}
	if tail.Offsets.End <= max(startOffset, tail.Offsets.Start) {
		return int(headOffset-startOffset) * inheritedRowBytes >> v.key.Hashes.Bits
	}
	pageBytes := len(tail.Batches)
	for remaining := tail.Batches; len(remaining) > 0; {
		batch, rest, err := record.ReadBatch(remaining)
		if err != nil {
			break // The fold reports it.
		}
		if remaining = rest; batch.Operation != record.OperationAdd && !batch.Operation.IsDelete() {
			pageBytes += int(batch.GetOffsetCount()) * inheritedRowBytes >> v.key.Hashes.Bits
		}
	}
	return int(float64(pageBytes) * float64(headOffset-startOffset) / float64(tail.Offsets.End-tail.Offsets.Start))
}

// estimateDeltaBytes returns what the fold of the delta segments after tableOffset copies from the indexed ones.
func estimateDeltaBytes(segments []collection.Segment, hashes collection.HashRange, tableOffset collection.Offset) int {
	var inheritedBytes, indexedBytes int
	for index := range segments {
		switch entry := &segments[index]; {
		case !entry.Hashes.OverlapsRange(hashes):
		case entry.Kind == collection.SegmentIndexed:
			indexedBytes += int(entry.Length) >> max(0, int(hashes.Bits)-int(entry.Hashes.Bits))
		case entry.Offsets.End > tableOffset:
			inheritedBytes += int(entry.RowCount) * inheritedRowBytes >> max(0, int(hashes.Bits)-int(entry.Hashes.Bits))
		}
	}
	return min(inheritedBytes, indexedBytes)
}

// admitFold waits until the view may fold the log into rows up to headOffset, or with needsSegments the deltas of tail.Manifest
// and the log after them. release is nil for a small fold, and after an error.
func (v *View) admitFold(
	ctx context.Context, tail *shardproto.Tail, rows *table.Table, headOffset collection.Offset, needsSegments bool,
) (release func(), _ error) {
	tableOffset := rows.GetOffset()
	sizeBytes, startOffset := 0, tableOffset
	if needsSegments {
		sizeBytes, startOffset = estimateDeltaBytes(tail.Manifest.Segments, v.key.Hashes, tableOffset), max(tableOffset, tail.CompactedOffset)
	}
	if sizeBytes = (sizeBytes + v.estimateFoldBytes(tail, startOffset, headOffset)) << v.key.Hashes.Bits; sizeBytes < minLargeFoldBytes {
		return nil, nil
	}
	limiter := v.cache.foldLimiter
	if rows.HasUncachedSegment() || needsSegments && v.findLoadTier(tail.Manifest.SelectSegments(v.key.Hashes), tableOffset) == TierCold {
		limiter = v.cache.coldFoldLimiter
	}
	return limiter.acquireCapacity(ctx, v.key.Collection, sizeBytes)
}
