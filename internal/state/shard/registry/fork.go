package registry

import (
	"slices"

	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// InsertFork adds a collection with the offsets and the tail of source, or an empty one if source is nil. The caller
// adds the manifest entries. The database may have been hidden since the catalog accepted the fork.
func (r *Registry) InsertFork(spec *shardproto.ForkSpec, source *Collection, now statemachine.Time) *Collection {
	database := spec.GetDatabaseSpec()
	if spec.StaysHidden {
		hideTime := now
		if source != nil {
			hideTime = source.GetDeleteTime(now)
		}
		_, _ = r.HideDatabase(database, hideTime) // It cannot fail.
	}
	fork := r.collections.insertCollection(spec.Reference.ID, r.ensureDatabase(database))
	fork.Stored.Space = spec.Space
	r.MarkCollection(fork)
	r.setOrigin(fork.ID, spec.Origin)
	r.Locks.RemoveLock(deletelock.Target{ID: fork.ID})
	if source == nil {
		return fork
	}
	stored := source.Stored
	stored.Entries, stored.databaseIndex = fork.Stored.Entries, fork.Stored.databaseIndex
	tail, _ := source.FindBatches(stored.CompactedOffset)
	fork.Stored, fork.Derived.trimmedFingerprint = stored, source.GetFingerprint(len(tail))
	if len(tail) > 0 {
		fork.ensureActivity().batches = slices.Clone(tail)
		r.countBatches(fork, 1, tail)
	}
	return fork
}
