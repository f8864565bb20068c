package blobs

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// GetDeletionCount returns the length of the deletion queue.
func (t *Table) GetDeletionCount() int { return len(t.deletions.entries) }

// QueueJobUploads queues every upload of a revoked job for deletion.
func (t *Table) QueueJobUploads(epoch collection.FencingEpoch, now statemachine.Time) {
	prefix := collection.ObjectID{Shard: uint32(t.shardID), Epoch: epoch}
	t.queueDeletion(deletionEntry{Scope: scopeJob, Object: prefix}, now)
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

func (t *Table) queueDeletion(entry deletionEntry, now statemachine.Time) {
	entry.Time, entry.NextEpoch = now, t.jobs.GetNextEpoch()
	t.changes.deletions = append(t.changes.deletions, t.deletions.getEndSequence())
	t.changes.isHeaderDirty = true
	t.deletions.entries = append(t.deletions.entries, entry)
	if object := t.objects[entry.Object]; entry.Scope == scopeBlob && object.isBorrowed() {
		object.deletionEnd, t.changes.objects = t.deletions.getEndSequence(), append(t.changes.objects, object.ID)
	}
}

// findQueuedObject returns the committed blob that the entry at sequence removes, or nil.
func (t *Table) findQueuedObject(entry deletionEntry, sequence uint64) *Object {
	object := t.objects[entry.Object]
	if entry.Scope != scopeBlob || object == nil || object.isBorrowed() && object.deletionEnd != sequence+1 {
		return nil
	}
	return object
}

// CanDeleteBefore is the only gate between the queue and the object store. One job deletes at a time.
func (t *Table) CanDeleteBefore(sequence uint64) bool {
	for _, job := range t.jobs.IterateJobs() {
		if job.Plan.Class == shardproto.ClassDelete {
			return false
		}
	}
	return t.deletions.firstSequence < sequence && sequence <= t.deletions.getEndSequence()
}

// maxJobDeletions bounds the work that a failed deletion job repeats.
const maxJobDeletions = 512

// PlanDeletions returns the sequence number after the due entries, or 0 if there are none.
func (t *Table) PlanDeletions(now statemachine.Time) uint64 {
	oldestReader := t.jobs.GetNextEpoch()
	for epoch, job := range t.jobs.IterateJobs() {
		if job.Plan.Class != shardproto.ClassFlush {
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
	if !t.CanDeleteBefore(sequence) {
		return 0
	}
	return sequence
}

func (t *Table) ListDeletions(deleteBefore uint64) []shardproto.Deletion {
	var deletions []shardproto.Deletion
	for sequence := t.deletions.firstSequence; sequence < deleteBefore; sequence++ {
		entry := t.deletions.entries[sequence-t.deletions.firstSequence]
		if entry.Object.Shard != uint32(t.shardID) {
			continue // Only the shard in its key deletes a blob.
		}
		deletion := shardproto.Deletion{Key: entry.Object.FormatKey(), IsPrefix: entry.Scope != scopeBlob}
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

func (t *Table) FinishDeletions(deleteBefore uint64) {
	for queue := &t.deletions; queue.firstSequence < deleteBefore; queue.firstSequence++ {
		if object := t.findQueuedObject(queue.entries[0], queue.firstSequence); object != nil {
			if delete(t.objects, object.ID); !object.isBorrowed() {
				t.feed.PublishDeletedBlob(object.ID)
			}
			t.changes.objects = append(t.changes.objects, object.ID)
		}
		t.changes.deletions = append(t.changes.deletions, queue.firstSequence)
		queue.entries = queue.entries[1:]
	}
}

// queueOrphans accepts only blobs that no commit can ever publish. An epoch that this shard has not issued
// is not an orphan: missing state must not cause a deletion.
func (t *Table) queueOrphans(objects []collection.ObjectID, now statemachine.Time) (int, error) {
	queued := map[collection.ObjectID]bool{}
	for _, entry := range t.deletions.entries {
		if entry.Scope == scopeOrphan {
			queued[entry.Object] = true
		}
	}
	orphanCount := 0
	for _, id := range objects {
		if id.Shard == uint32(t.shardID) && id.Epoch < t.jobs.GetNextEpoch() && t.jobs.FindJob(id.Epoch) == nil &&
			t.objects[id] == nil &&
			!queued[id] && !t.isHeldByHistory(id) {
			t.queueDeletion(deletionEntry{Scope: scopeOrphan, Object: id}, now)
			queued[id] = true
			orphanCount++
		}
	}
	return orphanCount, nil
}
