package mutation

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// feedInterval exceeds the duration of most deletes, whose feed therefore reads nothing.
const feedInterval = 100 * time.Millisecond

// maxFeedEvaluationCount bounds the concurrent calls of evaluateFeed for one feed, each of which copies the changed IDs.
const maxFeedEvaluationCount = 4

// changeFeed reads a collection's log while this node has deletes in it. After a long scan, the log may no longer serve
// the concurrent writes. The feed is only a cache of readChanges, and may have gaps.
type changeFeed struct {
	// subscriberCount is guarded by Coordinator.mutex.
	subscriberCount int
	cancel          context.CancelFunc
	lastEntry       atomic.Pointer[feedEntry]
	evaluationSlots *semaphore.Weighted
}

type feedKey struct {
	reference  collection.Reference
	historyKey shardproto.HistoryKey
}

// feedEntry is an element of a list in offset order. Only a subscriber retains past entries, so its deadline bounds the list.
type feedEntry struct {
	offsets collection.OffsetRange
	changes changeSet // immutable
	next    atomic.Pointer[feedEntry]
}

// subscribeToChanges sets the feed of pending until unsubscribe is called.
func (c *Coordinator) subscribeToChanges(pending *pendingDelete) (unsubscribe func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := feedKey{pending.reference, pending.historyKey}
	feed := c.feeds[key]
	if feed == nil {
		ctx, cancel := context.WithCancel(context.Background())
		feed = &changeFeed{cancel: cancel, evaluationSlots: semaphore.NewWeighted(maxFeedEvaluationCount)}
		feed.lastEntry.Store(&feedEntry{})
		c.feeds[key] = feed
		go func(startOffset collection.Offset) {
			_ = feed.followLog(ctx, c.shards, pending.reference, startOffset) // After a panic, subscribers read the log themselves.
		}(pending.validOffset)
	}
	feed.subscriberCount++
	pending.feed, pending.feedStart = feed, feed.lastEntry.Load()
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if feed.subscriberCount--; feed.subscriberCount == 0 {
			feed.cancel()
			delete(c.feeds, key)
		}
	}
}

func (f *changeFeed) followLog(ctx context.Context, shards *shardclient.Client, reference collection.Reference, cursor collection.Offset) (err error) {
	defer panics.Recover(&err)
	for clock.SleepFor(ctx, feedInterval) {
		tail, err := shards.ReadTail(ctx, shardproto.TailRequest{Reference: reference, OmitManifest: true, OmitBatches: true})
		if err != nil || tail.HeadOffset <= cursor {
			continue
		}
		entry := &feedEntry{offsets: collection.OffsetRange{Start: cursor, End: tail.HeadOffset}}
		if entry.changes, cursor = readChanges(ctx, shards, reference, entry.offsets), tail.HeadOffset; entry.changes != nil {
			f.lastEntry.Load().next.Store(entry)
			f.lastEntry.Store(entry)
		}
	}
	return nil
}

// collectChanges is readChanges that reads only what the feed of pending lacks. maxChangeBytes bounds the IDs.
// The result may also cover offsets before the range.
func (c *Coordinator) collectChanges(ctx context.Context, pending *pendingDelete, offsets collection.OffsetRange) changeSet {
	merged, idBytes := changeSet{}, 0
	mergeChanges := func(changes changeSet) (isMerged bool) {
		for id, isWritten := range changes {
			if _, exists := merged[id]; !exists {
				idBytes += len(id)
			}
			merged[id] = isWritten
		}
		return changes != nil && idBytes <= maxChangeBytes
	}
	for entry := pending.feedStart.next.Load(); entry != nil && entry.offsets.End <= offsets.End; entry = entry.next.Load() {
		if entry.offsets.End <= offsets.Start {
			continue
		}
		gap := collection.OffsetRange{Start: offsets.Start, End: entry.offsets.Start}
		if !mergeChanges(readChanges(ctx, c.shards, pending.reference, gap)) || !mergeChanges(entry.changes) {
			return nil
		}
		offsets.Start = entry.offsets.End
	}
	if !mergeChanges(readChanges(ctx, c.shards, pending.reference, offsets)) {
		return nil
	}
	return merged
}

// evaluateFeed advances pending to the end of its feed without a reservation, which then covers only the latest writes.
// It repeats that while the number of changed records halves.
func (c *Coordinator) evaluateFeed(pending *pendingDelete) {
	if pending.feedStart.next.Load() == nil {
		return
	}
	// A delete whose filter can be combined does not wait for a slot, because its group evaluates the changes in one read.
	slots := pending.feed.evaluationSlots
	if pending.canCombineFilter() {
		if !slots.TryAcquire(1) {
			return
		}
	} else if slots.Acquire(pending.ctx, 1) != nil {
		pending.err = newQueueTimeoutError(pending.reference)
		return
	}
	defer slots.Release(1)
	for maxChangeCount := math.MaxInt; pending.err == nil && pending.getRemainingTime() > commitMargin; {
		startTime, offsets := time.Now(), collection.OffsetRange{Start: pending.validOffset, End: pending.feed.lastEntry.Load().offsets.End}
		changes := c.collectChanges(pending.ctx, pending, offsets)
		if len(changes) == 0 || len(changes) > maxChangeCount {
			return
		}
		// The deletes that wait for a slot hold memory.
		overload.GetRequest(pending.ctx).RunWithMemoryPriority(func() { pending.evaluateChanges(changes, nil, offsets.End) })
		maxChangeCount, pending.feedEvaluationDuration = len(changes)/2, time.Since(startTime)
	}
}
