package shard

import (
	"cmp"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/log/statemachine"
)

// objectState is a committed blob. It exists until the blob has been deleted.
type objectState struct {
	id         collection.ObjectID
	size       uint64
	createTime statemachine.Time
	// deadRowTime is the earliest time at which a row in the unreferenced part may have been deleted or overwritten.
	deadRowTime  statemachine.Time
	hasDeadBytes bool
	// unreferencedTime is when the last manifest entry left the blob.
	unreferencedTime statemachine.Time

	// Derived from the manifests.
	liveBytes      uint64
	referenceCount int
	// members includes every collection that refers to the blob, and some that no longer do.
	members    []slot
	rewriteKey uint64
}

func isRewrittenBefore(left, right *objectState) bool {
	return cmp.Or(
		cmp.Compare(left.rewriteKey, right.rewriteKey), cmp.Compare(left.id.Epoch, right.id.Epoch), cmp.Compare(left.id.Sequence, right.id.Sequence),
	) < 0
}

func (m *machine) addObject(id collection.ObjectID, size uint64, now statemachine.Time) *objectState {
	object := &objectState{id: id, size: size, createTime: now}
	m.objects[id] = object
	m.changes.objects = append(m.changes.objects, id)
	return object
}

func (m *machine) addReference(c *collectionState, entry *manifestEntry) {
	object := m.objects[entry.Object]
	object.referenceCount++
	object.liveBytes += entry.getByteShare()
	if count := len(object.members); count == 0 || object.members[count-1] != c.slot {
		object.members = append(object.members, c.slot)
	}
}

func (m *machine) removeReference(entry *manifestEntry, deadRowTime, now statemachine.Time) {
	object := m.objects[entry.Object]
	object.referenceCount--
	object.liveBytes -= entry.getByteShare()
	m.reviewObject(object, deadRowTime, now)
}

// reviewObject queues a blob for deletion or for a rewrite after it has lost live bytes.
func (m *machine) reviewObject(object *objectState, deadRowTime, now statemachine.Time) {
	if object.referenceCount == 0 {
		object.members = nil
		m.retireObject(object, now)
	} else if object.liveBytes < object.size && (!object.hasDeadBytes || deadRowTime < object.deadRowTime) {
		object.hasDeadBytes, object.deadRowTime = true, deadRowTime
		m.changes.objects = append(m.changes.objects, object.id)
	}
	m.updateRewriteQueue(object)
}

func (m *machine) updateRewriteQueue(object *objectState) {
	key := notQueued
	if object.referenceCount > 0 && object.hasDeadBytes {
		dueTime := object.deadRowTime + statemachine.Time(m.config.PurgeAge/5*4)
		if object.liveBytes*2 < object.size {
			// Most segments of a young pack are about to be merged, and copying them first would be wasted.
			dueTime = min(dueTime, object.createTime+4*m.config.getIdleDelay())
		}
		key = makeQueueKey(dueTime)
	}
	if key == object.rewriteKey {
		return
	}
	if object.rewriteKey != notQueued {
		m.rewriteQueue.Delete(object)
	}
	if object.rewriteKey = key; key != notQueued {
		m.rewriteQueue.ReplaceOrInsert(object)
	}
}

// deletionScope is what a deletionEntry deletes. The values are stored.
type deletionScope uint8

const (
	// scopeBlob is a committed blob.
	scopeBlob deletionScope = iota + 1
	// scopeOrphan is whatever parts of an uncommitted blob exist.
	scopeOrphan
	// scopeJob is every upload of a revoked job.
	scopeJob
)

type deletionEntry struct {
	Scope  deletionScope
	Object collection.ObjectID
	Time   statemachine.Time
	// NextEpoch was the next epoch when the entry was queued. Earlier jobs may still read the blob.
	NextEpoch collection.FencingEpoch
}

// deletionQueue is in time order. entries[0] has the sequence number firstSequence.
type deletionQueue struct {
	entries       []deletionEntry
	firstSequence uint64
}

func (q *deletionQueue) getEndSequence() uint64 { return q.firstSequence + uint64(len(q.entries)) }

func (m *machine) queueDeletion(entry deletionEntry, now statemachine.Time) {
	entry.Time, entry.NextEpoch = now, m.nextEpoch
	m.changes.deletions = append(m.changes.deletions, m.deletions.getEndSequence())
	m.changes.isHeaderDirty = true
	m.deletions.entries = append(m.deletions.entries, entry)
}

// canDeleteBefore is the only gate between the queue and the object store. One job deletes at a time.
func (m *machine) canDeleteBefore(sequence uint64) bool {
	for _, job := range m.jobs {
		if job.Plan.Class == ClassDelete {
			return false
		}
	}
	return m.deletions.firstSequence < sequence && sequence <= m.deletions.getEndSequence()
}

// maxJobDeletions bounds the work that a failed deletion job repeats.
const maxJobDeletions = 512

// planDeletions returns the sequence number after the due entries, or 0 if there are none.
func (m *machine) planDeletions(now statemachine.Time) uint64 {
	oldestReader := m.nextEpoch
	for epoch, job := range m.jobs {
		if job.Plan.Class != ClassFlush {
			oldestReader = min(oldestReader, epoch)
		}
	}
	sequence := m.deletions.firstSequence
	for _, entry := range m.deletions.entries[:min(len(m.deletions.entries), maxJobDeletions)] {
		if now-entry.Time < statemachine.Time(m.config.DeletionDelay) || entry.NextEpoch > oldestReader {
			break
		}
		sequence++
	}
	if !m.canDeleteBefore(sequence) {
		return 0
	}
	return sequence
}

func (m *machine) listDeletions(deleteBefore uint64) []Deletion {
	var deletions []Deletion
	for sequence := m.deletions.firstSequence; sequence < deleteBefore; sequence++ {
		entry := m.deletions.entries[sequence-m.deletions.firstSequence]
		deletion := Deletion{Key: entry.Object.FormatKey(), IsPrefix: entry.Scope != scopeBlob}
		switch entry.Scope {
		case scopeBlob:
			deletion.Size = int64(m.objects[entry.Object].size)
		case scopeJob:
			deletion.Key = collection.FormatJobPrefix(entry.Object.Shard, entry.Object.Epoch)
		case scopeOrphan:
		}
		deletions = append(deletions, deletion)
	}
	return deletions
}

func (m *machine) finishDeletions(deleteBefore uint64) {
	for queue := &m.deletions; queue.firstSequence < deleteBefore; queue.firstSequence++ {
		if entry := queue.entries[0]; entry.Scope == scopeBlob {
			delete(m.objects, entry.Object)
			m.publishDeletedBlob(entry.Object)
			m.changes.objects = append(m.changes.objects, entry.Object)
		}
		m.changes.deletions = append(m.changes.deletions, queue.firstSequence)
		queue.entries = queue.entries[1:]
	}
}

// queueOrphans accepts only blobs that no commit can ever publish. An epoch that this shard has not issued
// is not an orphan: missing state must not cause a deletion.
func (m *machine) queueOrphans(objects []collection.ObjectID, now statemachine.Time) (int, error) {
	queued := map[collection.ObjectID]bool{}
	for _, entry := range m.deletions.entries {
		if entry.Scope == scopeOrphan {
			queued[entry.Object] = true
		}
	}
	orphanCount := 0
	for _, id := range objects {
		if id.Shard == uint32(m.shardID) && id.Epoch < m.nextEpoch && m.jobs[id.Epoch] == nil && m.objects[id] == nil && !queued[id] {
			m.queueDeletion(deletionEntry{Scope: scopeOrphan, Object: id}, now)
			queued[id] = true
			orphanCount++
		}
	}
	return orphanCount, nil
}
