package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A running node replaces a damaged checkpoint store with the keys of its Applications, and needs no quorum for that
// (journal/decisions/checkpoint-repair.md). It writes them to one table, which replaces all others in one change of
// Pebble's manifest. A crash before that change leaves the damaged store, which checkpoint_fetch.go handles.

// captureAllKeys writes the state of a replica to image. It follows captureState without another applied entry.
func (r *Replica) captureAllKeys(image *raftstore.Batch) {
	r.application.MarkAllKeysChanged()
	r.writeChanges(image)
}

// isRebuildDue limits the rate of attempts, because each one pauses the Raft loop for all keys of each group.
func (c *checkpointer) isRebuildDue() bool {
	return c.session.store.GetDamage() != nil && !time.Now().Before(c.nextRebuildTime)
}

// rebuildStore replaces the content of the store with image and c.state. The caller holds the storageLock.
func (c *checkpointer) rebuildStore(image *raftstore.Batch) error {
	s := c.session
	damage := s.store.GetDamage()
	c.nextRebuildTime = time.Now().Add(s.config.CheckpointInterval)
	s.host.metrics.checkpointRepairs.Inc()
	err := s.store.ReplaceContent(image, wire.Marshal(&c.state))
	c.hasRebuildFailed.Store(err != nil)
	if err != nil {
		s.logger.Error("rebuilding the damaged checkpoint store failed", "damage", damage, "error", err)
		return err
	}
	s.runLocked(func() {
		for _, staged := range s.snapshots.stagedSnapshots {
			staged.pin.isCanceled = true // Its keys were not in image.
		}
	})
	s.logger.Error("rebuilt the damaged checkpoint store from memory", "damage", damage)
	return nil
}
