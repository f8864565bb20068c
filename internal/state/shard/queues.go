package shard

import (
	"github.com/google/btree"

	"github.com/nerola/logvec/internal/statemachine"
)

// queueID names an ordered set of collections. A collection enters one only through a command that changes it.
type queueID int

const (
	// queueRetention holds every collection with a tail, by the Raft index of its oldest batch.
	queueRetention queueID = iota
	// queueFlush is the part of queueRetention without a running flush. Index order is age order.
	queueFlush
	// queueLargeTail holds collections whose unclaimed tail deserves its own job, by that part's Raft index.
	queueLargeTail
	// The merge queues are ordered by the time at which a collection's next task of that class is due.
	queueDrain
	queuePackMerge
	queueLargeMerge
	queueCount
)

// notQueued is the key of a collection that is not in a queue. Other keys are an index or a time, plus one.
const notQueued uint64 = 0

func makeQueueKey[T statemachine.Time | statemachine.RaftIndex](value T) uint64 {
	return uint64(value) + 1
}

type queueEntry struct {
	key  uint64
	slot slot
}

func isQueuedBefore(left, right queueEntry) bool {
	return left.key < right.key || (left.key == right.key && left.slot < right.slot)
}

// workQueues orders the collections by the time at which they need a job. It is derived, and not stored.
type workQueues struct {
	policy mergePolicy
	table  *collectionTable
	queues [queueCount]*btree.BTreeG[queueEntry]
}

func newWorkQueues(config *Config, table *collectionTable) *workQueues {
	q := &workQueues{policy: mergePolicy{config}, table: table}
	for queue := range q.queues {
		q.queues[queue] = btree.NewG(btreeDegree, isQueuedBefore)
	}
	return q
}

func (q *workQueues) setQueueKey(c *collectionState, queue queueID, key uint64) {
	oldKey := c.queueKeys[queue]
	if key == oldKey {
		return
	}
	if oldKey != notQueued {
		q.queues[queue].Delete(queueEntry{oldKey, c.slot})
	}
	if key != notQueued {
		q.queues[queue].ReplaceOrInsert(queueEntry{key, c.slot})
	}
	c.queueKeys[queue] = key
}

// visitQueue calls visit for the visible collections with keys up to maxKey, in order, until it returns false.
func (q *workQueues) visitQueue(queue queueID, maxKey uint64, visit func(*collectionState) bool) {
	q.queues[queue].Ascend(func(entry queueEntry) bool {
		c := q.table.getSlot(entry.slot)
		return entry.key <= maxKey && (!c.isVisible() || visit(c))
	})
}

// updateTailQueues runs on every append. It touches a tree only if a key changes.
func (q *workQueues) updateTailQueues(c *collectionState) {
	retentionKey, flushKey, largeTailKey := notQueued, notQueued, notQueued
	if tail, _ := c.findBatches(c.compactedOffset); len(tail) > 0 {
		retentionKey = makeQueueKey(tail[0].location.Index)
		offset, flushCount, isExtensible := c.getFlushProgress()
		if flushCount == 0 {
			flushKey = retentionKey
		}
		size := c.getTailSize(offset)
		if isExtensible && (size.bytes >= uint64(q.policy.config.LargeBytes) || size.reachesLimit(q.policy.config.getDrainSize())) {
			unclaimed, _ := c.findBatches(offset)
			largeTailKey = makeQueueKey(unclaimed[0].location.Index)
		}
	}
	q.setQueueKey(c, queueRetention, retentionKey)
	q.setQueueKey(c, queueFlush, flushKey)
	q.setQueueKey(c, queueLargeTail, largeTailKey)
}

// updateQueues runs when a collection's entries or claims have changed.
func (q *workQueues) updateQueues(c *collectionState, entries []manifestEntry) {
	q.updateTailQueues(c)
	q.updateMergeQueues(c, entries)
}

func (q *workQueues) updateMergeQueues(c *collectionState, entries []manifestEntry) {
	var keys [queueCount]uint64
	for _, merge := range q.policy.listMerges(c, entries) {
		if key := makeQueueKey(merge.dueTime); keys[merge.queue] == notQueued || key < keys[merge.queue] {
			keys[merge.queue] = key
		}
	}
	for queue := queueDrain; queue < queueCount; queue++ {
		q.setQueueKey(c, queue, keys[queue])
	}
}
