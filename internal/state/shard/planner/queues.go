package planner

import (
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

// queueID names an ordered set of collections. A collection enters one only through a command that changes it.
type queueID int

const (
	// queueRetention holds every collection with a tail, by the Raft index of its oldest batch.
	queueRetention queueID = iota
	// queueFlush is the part of queueRetention without a running flush. Index order is age order. Requested flushes are first.
	queueFlush
	// queueLargeTail holds collections whose unclaimed tail deserves its own job, by that part's Raft index.
	queueLargeTail
	// The merge queues are ordered by the time at which a collection's next task of that class is due.
	queueDrain
	queuePackMerge
	queueLargeMerge
	queueCount
)

// Each collection has one key per queue.
var _ [queueCount]uint64 = registry.ScheduleState{}.QueueKeys

// notQueued is the key of a collection that is not in a queue. Other keys are an index or a time, plus one.
const notQueued uint64 = 0

func makeQueueKey[T statemachine.Time | statemachine.RaftIndex](value T) uint64 {
	return uint64(value) + 1
}

type queueEntry struct {
	key  uint64
	slot registry.Slot
}

func isQueuedBefore(left, right queueEntry) bool {
	return left.key < right.key || (left.key == right.key && left.slot < right.slot)
}

// Queues orders the collections by the time at which they need a job. It is derived, and not stored.
type Queues struct {
	policy   mergePolicy
	registry *registry.Registry
	queues   [queueCount]*btree.BTreeG[queueEntry]
}

// NewQueues returns empty queues for the members of collections.
func NewQueues(config *policy.Config, collections *registry.Registry) *Queues {
	q := &Queues{policy: mergePolicy{config}, registry: collections}
	for queue := range q.queues {
		q.queues[queue] = btree.NewG(registry.BtreeDegree, isQueuedBefore)
	}
	return q
}

// setQueueKeys sets the keys of consecutive queues, from firstQueue on.
func (q *Queues) setQueueKeys(c *registry.Collection, firstQueue queueID, keys ...uint64) {
	schedule, hasChanged := c.GetSchedule(), false
	for index, key := range keys {
		queue := firstQueue + queueID(index)
		oldKey := schedule.QueueKeys[queue]
		if key == oldKey {
			continue
		}
		if oldKey != notQueued {
			q.queues[queue].Delete(queueEntry{oldKey, c.Slot})
		}
		if key != notQueued {
			q.queues[queue].ReplaceOrInsert(queueEntry{key, c.Slot})
		}
		schedule.QueueKeys[queue], hasChanged = key, true
	}
	if hasChanged {
		c.SetSchedule(schedule)
	}
}

// visitQueue calls visit for the visible collections with keys up to maxKey, in order, until it returns false.
func (q *Queues) visitQueue(queue queueID, maxKey uint64, visit func(*registry.Collection) bool) {
	q.queues[queue].Ascend(func(entry queueEntry) bool {
		c := q.registry.GetSlot(entry.slot)
		return entry.key <= maxKey && (!c.IsVisible() || visit(c))
	})
}

// UpdateTailQueues runs on every append. It touches a tree only if a key changes.
func (q *Queues) UpdateTailQueues(c *registry.Collection) {
	retentionKey, flushKey, largeTailKey := notQueued, notQueued, notQueued
	if tail, _ := c.FindBatches(c.Stored.CompactedOffset); len(tail) > 0 {
		retentionKey = makeQueueKey(tail[0].Location.Index)
		offset, flushCount, isExtensible := c.GetFlushProgress()
		if flushCount == 0 && c.GetSchedule().IsFlushRequested {
			flushKey = makeQueueKey(statemachine.RaftIndex(0))
		} else if flushCount == 0 {
			flushKey = retentionKey
		}
		size := c.GetTailSize(offset)
		if isExtensible &&
			(size.Bytes >= uint64(q.policy.config.LargeBytes) || size.ReachesLimit(q.policy.config.GetDrainSize())) {
			unclaimed, _ := c.FindBatches(offset)
			largeTailKey = makeQueueKey(unclaimed[0].Location.Index)
		}
	}
	q.setQueueKeys(c, queueRetention, retentionKey, flushKey, largeTailKey)
}

// UpdateQueues runs when a collection's entries or claims have changed.
func (q *Queues) UpdateQueues(c *registry.Collection, entries []manifest.Entry) {
	q.UpdateTailQueues(c)
	q.UpdateMergeQueues(c, entries)
}

func (q *Queues) UpdateMergeQueues(c *registry.Collection, entries []manifest.Entry) {
	var keys [queueCount]uint64
	for _, merge := range q.policy.listMerges(c, entries) {
		if key := makeQueueKey(merge.dueTime); keys[merge.queue] == notQueued || key < keys[merge.queue] {
			keys[merge.queue] = key
		}
	}
	q.setQueueKeys(c, queueDrain, keys[queueDrain:]...)
}

// RemoveCollection takes c out of every queue.
func (q *Queues) RemoveCollection(c *registry.Collection) {
	var keys [queueCount]uint64
	q.setQueueKeys(c, queueRetention, keys[:]...)
}

// VisitTails calls visit for the visible collections that have a tail, oldest first, until it returns false.
func (q *Queues) VisitTails(visit func(*registry.Collection) bool) {
	q.visitQueue(queueRetention, math.MaxUint64, visit)
}

// FindOldestBatch returns the first batch of the oldest tail, or nil if no collection has a tail.
func (q *Queues) FindOldestBatch() *registry.Batch {
	oldest, exists := q.queues[queueRetention].Min()
	if !exists {
		return nil
	}
	c := q.registry.GetSlot(oldest.slot)
	batches, _ := c.FindBatches(c.Stored.CompactedOffset)
	return &batches[0]
}

// GetMergeLag returns the time for which the most overdue merge has waited.
func (q *Queues) GetMergeLag(now statemachine.Time) (lag statemachine.Time) {
	for queue := queueDrain; queue < queueCount; queue++ {
		if oldest, exists := q.queues[queue].Min(); exists {
			lag = max(lag, now-statemachine.Time(oldest.key-1))
		}
	}
	return lag
}

// FindOldestIndex returns the Raft index of the oldest tail's first batch, and false if no collection has a tail.
func (q *Queues) FindOldestIndex() (statemachine.RaftIndex, bool) {
	oldest, exists := q.queues[queueRetention].Min()
	return statemachine.RaftIndex(oldest.key - 1), exists
}

// HasMerge reports whether any collection needs a merge, now or later.
func (q *Queues) HasMerge() bool {
	return slices.ContainsFunc(
		q.queues[queueDrain:],
		func(queue *btree.BTreeG[queueEntry]) bool { return queue.Len() > 0 },
	)
}
