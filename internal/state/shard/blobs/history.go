package blobs

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// GetHistory returns the latest history that the shard has started.
func (t *Table) GetHistory() statemachine.HistoryNumber { return t.history.Number }

// GetHistorySalt returns checkpoint.History.Salt.
func (t *Table) GetHistorySalt() uint64 { return t.history.Salt }

// SetHistorySalt sets checkpoint.History.Salt.
func (t *Table) SetHistorySalt(salt uint64) { t.history.Salt, t.changes.isHeaderDirty = salt, true }

// StartHistory holds every existing blob, including the queued ones, until the backup service releases the hold.
// No job may be running. The orphan sweep finds the queued uploads again after that release.
func (t *Table) StartHistory(history statemachine.HistoryNumber, salt uint64, now statemachine.Time) {
	t.history = checkpoint.History{Number: history, FirstEpoch: t.jobs.GetNextEpoch(), Salt: salt}
	hold := holdRecord{ID: shardproto.GetHistoryHoldID(history), OpenTime: now, SealTime: now, IsSealed: true}
	t.holds = append(t.holds, hold)
	t.changes.isHeaderDirty, t.changes.areHoldsDirty = true, true
	for _, object := range t.heldObjects {
		t.retireObject(object, now) // A hold covers only the blobs that are retired after it has opened.
	}
	for _, object := range t.lentObjects {
		if object.referenceCount == 0 {
			t.retireObject(object, now)
		}
	}
	for _, entry := range t.deletions.entries {
		if object := t.findQueuedObject(entry, t.deletions.firstSequence); object != nil {
			t.retireObject(object, now)
		}
		t.changes.deletions = append(t.changes.deletions, t.deletions.firstSequence)
		t.deletions.firstSequence++
	}
	t.deletions.entries = nil
}

// NeedsReconciliation returns checkpoint.History.NeedsReconciliation.
func (t *Table) NeedsReconciliation() bool { return t.history.NeedsReconciliation }

// SetNeedsReconciliation sets checkpoint.History.NeedsReconciliation.
func (t *Table) SetNeedsReconciliation(needsReconciliation bool) {
	t.history.NeedsReconciliation, t.changes.isHeaderDirty = needsReconciliation, true
}

// ResetHistory prepares the state for a new cluster, which starts in history 0.
func (t *Table) ResetHistory() { t.history, t.changes.isHeaderDirty = checkpoint.History{}, true }

// isHeldByHistory also applies to a blob that the table lacks, because the entry that committed it may be lost.
func (t *Table) isHeldByHistory(id collection.ObjectID) bool {
	return id.Epoch < t.history.FirstEpoch && t.findHold(shardproto.GetHistoryHoldID(t.history.Number)) >= 0
}
