package shard

import (
	"cmp"

	"github.com/google/btree"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// objectTable follows each blob from its commit to its deletion: its references, holds, rewrite and deletion queue.
type objectTable struct {
	// The running jobs may upload or read a blob. The table only reads them.
	*jobTable
	shardID statemachine.ShardID
	config  *Config
	feed    *segmentFeed
	changes *changeSet

	objects map[collection.ObjectID]*objectState
	// heldObjects are the blobs that only holds refer to.
	heldObjects  map[collection.ObjectID]*objectState
	holds        []holdRecord
	rewriteQueue *btree.BTreeG[*objectState]
	deletions    deletionQueue
}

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

func (t *objectTable) addObject(id collection.ObjectID, size uint64, now statemachine.Time) *objectState {
	object := &objectState{id: id, size: size, createTime: now}
	t.objects[id] = object
	t.changes.objects = append(t.changes.objects, id)
	return object
}

func (t *objectTable) addReference(c *collectionState, entry *manifestEntry) {
	object := t.objects[entry.Object]
	object.referenceCount++
	object.liveBytes += entry.getByteShare()
	if count := len(object.members); count == 0 || object.members[count-1] != c.slot {
		object.members = append(object.members, c.slot)
	}
}

func (t *objectTable) removeReference(entry *manifestEntry, deadRowTime, now statemachine.Time) {
	object := t.objects[entry.Object]
	object.referenceCount--
	object.liveBytes -= entry.getByteShare()
	t.reviewObject(object, deadRowTime, now)
}

// reviewObject queues a blob for deletion or for a rewrite after it has lost live bytes.
func (t *objectTable) reviewObject(object *objectState, deadRowTime, now statemachine.Time) {
	if object.referenceCount == 0 {
		object.members = nil
		t.retireObject(object, now)
	} else if object.liveBytes < object.size && (!object.hasDeadBytes || deadRowTime < object.deadRowTime) {
		object.hasDeadBytes, object.deadRowTime = true, deadRowTime
		t.changes.objects = append(t.changes.objects, object.id)
	}
	t.updateRewriteQueue(object)
}

// getPackPurgeTime returns when a blob with dead bytes must be rewritten to meet Config.PurgeAge.
func (t *objectTable) getPackPurgeTime(object *objectState) statemachine.Time {
	return object.deadRowTime + statemachine.Time(t.config.PurgeAge/5*4)
}

func (t *objectTable) updateRewriteQueue(object *objectState) {
	key := notQueued
	if object.referenceCount > 0 && object.hasDeadBytes {
		dueTime := t.getPackPurgeTime(object)
		// Most segments of a young pack are about to be merged, and copying them first would be wasted.
		if object.liveBytes*4 < object.size {
			dueTime = min(dueTime, object.createTime+4*t.config.getIdleDelay())
		} else if object.liveBytes*2 < object.size {
			dueTime = min(dueTime, object.createTime+3*t.config.getIdleDelay()+t.config.getSmallIdleDelay())
		}
		key = makeQueueKey(dueTime)
	}
	if key == object.rewriteKey {
		return
	}
	if object.rewriteKey != notQueued {
		t.rewriteQueue.Delete(object)
	}
	if object.rewriteKey = key; key != notQueued {
		t.rewriteQueue.ReplaceOrInsert(object)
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

func (t *objectTable) queueDeletion(entry deletionEntry, now statemachine.Time) {
	entry.Time, entry.NextEpoch = now, t.nextEpoch
	t.changes.deletions = append(t.changes.deletions, t.deletions.getEndSequence())
	t.changes.isHeaderDirty = true
	t.deletions.entries = append(t.deletions.entries, entry)
}

// canDeleteBefore is the only gate between the queue and the object store. One job deletes at a time.
func (t *objectTable) canDeleteBefore(sequence uint64) bool {
	for _, job := range t.jobs {
		if job.Plan.Class == ClassDelete {
			return false
		}
	}
	return t.deletions.firstSequence < sequence && sequence <= t.deletions.getEndSequence()
}

// maxJobDeletions bounds the work that a failed deletion job repeats.
const maxJobDeletions = 512

// planDeletions returns the sequence number after the due entries, or 0 if there are none.
func (t *objectTable) planDeletions(now statemachine.Time) uint64 {
	oldestReader := t.nextEpoch
	for epoch, job := range t.jobs {
		if job.Plan.Class != ClassFlush {
			oldestReader = min(oldestReader, epoch)
		}
	}
	sequence := t.deletions.firstSequence
	for _, entry := range t.deletions.entries[:min(len(t.deletions.entries), maxJobDeletions)] {
		if now-entry.Time < statemachine.Time(t.config.DeletionDelay) || entry.NextEpoch > oldestReader {
			break
		}
		sequence++
	}
	if !t.canDeleteBefore(sequence) {
		return 0
	}
	return sequence
}

func (t *objectTable) listDeletions(deleteBefore uint64) []Deletion {
	var deletions []Deletion
	for sequence := t.deletions.firstSequence; sequence < deleteBefore; sequence++ {
		entry := t.deletions.entries[sequence-t.deletions.firstSequence]
		deletion := Deletion{Key: entry.Object.FormatKey(), IsPrefix: entry.Scope != scopeBlob}
		switch entry.Scope {
		case scopeBlob:
			deletion.Size = int64(t.objects[entry.Object].size)
		case scopeJob:
			deletion.Key = collection.FormatJobPrefix(entry.Object.Shard, entry.Object.Epoch)
		case scopeOrphan:
		}
		deletions = append(deletions, deletion)
	}
	return deletions
}

func (t *objectTable) finishDeletions(deleteBefore uint64) {
	for queue := &t.deletions; queue.firstSequence < deleteBefore; queue.firstSequence++ {
		if entry := queue.entries[0]; entry.Scope == scopeBlob {
			delete(t.objects, entry.Object)
			t.feed.publishDeletedBlob(entry.Object)
			t.changes.objects = append(t.changes.objects, entry.Object)
		}
		t.changes.deletions = append(t.changes.deletions, queue.firstSequence)
		queue.entries = queue.entries[1:]
	}
}

// queueOrphans accepts only blobs that no commit can ever publish. An epoch that this shard has not issued
// is not an orphan: missing state must not cause a deletion.
func (t *objectTable) queueOrphans(objects []collection.ObjectID, now statemachine.Time) (int, error) {
	queued := map[collection.ObjectID]bool{}
	for _, entry := range t.deletions.entries {
		if entry.Scope == scopeOrphan {
			queued[entry.Object] = true
		}
	}
	orphanCount := 0
	for _, id := range objects {
		if id.Shard == uint32(t.shardID) && id.Epoch < t.nextEpoch && t.jobs[id.Epoch] == nil && t.objects[id] == nil && !queued[id] {
			t.queueDeletion(deletionEntry{Scope: scopeOrphan, Object: id}, now)
			queued[id] = true
			orphanCount++
		}
	}
	return orphanCount, nil
}
