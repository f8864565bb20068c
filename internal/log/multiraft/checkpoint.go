package multiraft

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/statemachine"
)

// checkpointer changes the stored checkpoint.
type checkpointer struct {
	session    *session
	wakeSignal signal
	// obsoleteInstances is guarded by the loopLock. The next checkpoint deletes their keys.
	obsoleteInstances []raftstore.InstanceID

	storageLock semaphore // serializes changes of the stored checkpoint
	state       nodeState // what is stored
	// capturingBatch is the argument of the current call of Application.WriteChanges.
	capturingBatch *raftstore.Batch
	// hasDroppedChanges is set if the store lacks changes that an Application has written. Only a rebuild clears it.
	hasDroppedChanges bool
	nextRebuildTime   time.Time
	// hasRebuildFailed makes the node refuse leadership, because its snapshots and reads can fail.
	hasRebuildFailed atomic.Bool
}

// runCheckpoints checkpoints periodically and on wakeSignal, and destroys removed replicas.
func (c *checkpointer) runCheckpoints() error {
	ticker := time.NewTicker(c.session.config.CheckpointInterval)
	defer ticker.Stop()
	for {
		c.storageLock.acquire()
		err := c.destroyRemovedReplicas()
		if err == nil {
			err = c.writeCheckpoint()
		}
		c.storageLock.release()
		if err != nil && !errors.Is(err, raftstore.ErrValueUnreadable) {
			return err
		}
		select {
		case <-ticker.C:
		case <-c.wakeSignal:
		case <-c.session.ctx.Done():
			return nil
		}
	}
}

// writeCheckpoint stores the changes of every replica. The caller holds the storageLock. Any failure except
// raftstore.ErrValueUnreadable ends the session.
//
// A crash before the commit leaves the previous checkpoint, whose WAL files are released only after it.
func (c *checkpointer) writeCheckpoint() (err error) {
	s := c.session
	storedState := c.state
	c.state.Replicas = maps.Clone(c.state.Replicas)
	defer func() {
		if errors.Is(err, raftstore.ErrValueUnreadable) {
			c.state = storedState
		} else if err != nil {
			s.fail(err)
		}
	}()
	start := time.Now()
	// Every record that the capture below does not cover comes after this point of the WAL.
	replayFile := s.wal.GetSyncedFile()
	replaySequence := s.wal.GetSyncedSequence()
	isChanged := replaySequence != c.state.ReplaySequence

	batch := s.store.NewBatch()
	var image *raftstore.Batch
	if c.isRebuildDue() {
		image, isChanged = s.store.NewBatch(), true
	}
	replicas, slice := *s.host.replicas.Load(), s.config.Controller.GetFlow(overload.ClassUrgent).NewTimeSlice()
	for _, r := range replicas {
		slice.YieldIfDue()
		// The loop runs between groups, so it waits for one group's changes at a time.
		s.runLocked(func() {
			state := r.adoptReleasePoint(r.captureState(batch))
			isChanged = isChanged || state.AppliedIndex != r.checkpoint.AppliedIndex || state.RetainedIndex != r.checkpoint.RetainedIndex
			c.state.Replicas[r.group] = state
			if image != nil {
				r.captureAllKeys(image)
			}
		})
	}
	var capturedRestarts uncheckedRestarts
	s.runLocked(func() {
		var hasNewRestarts bool
		capturedRestarts, hasNewRestarts = c.captureUncheckedRestarts()
		peers := map[string]peerRecord{}
		for name, p := range s.transport.peers {
			peers[name] = p.peerRecord
		}
		isChanged = isChanged || hasNewRestarts || len(c.obsoleteInstances) > 0 || !maps.Equal(peers, c.state.Peers)
		for _, instance := range c.obsoleteInstances {
			batch.DeleteInstance(instance)
		}
		c.state.Peers, c.obsoleteInstances = peers, nil
		if !maps.EqualFunc(s.poller.skipRecords, c.state.SkipRecords, slices.Equal) {
			c.state.SkipRecords, isChanged = maps.Clone(s.poller.skipRecords), true
		}
	})
	if current := s.getIncarnation(); current > c.state.Incarnation {
		c.state.Incarnation, isChanged = current, true
	}
	if isRejoining := s.host.isRejoining.Load(); isRejoining != c.state.IsRejoining {
		c.state.IsRejoining, isChanged = isRejoining, true
	}
	guard := s.guard.Load()
	if recordID := guard.recorder.GetRecordID(); recordID != c.state.RecordID || guard.history != c.state.History {
		c.state.History, c.state.RecordID, isChanged = guard.history, recordID, true
	}
	if isChanged {
		c.state.ReplaySequence = replaySequence
		if c.state.SyncedSequence, err = s.wal.Sync(s.ctx); err != nil {
			return err
		}
		if err := c.commitCheckpoint(batch, image); err != nil {
			return err
		}
		s.host.metrics.checkpointSeconds.Observe(time.Since(start).Seconds())
	}
	s.runLocked(func() {
		for _, r := range replicas {
			if isChanged {
				r.checkpoint = c.state.Replicas[r.group]
			}
		}
		s.retention.replayFile, s.poller.storedSkipRecords = replayFile, c.state.SkipRecords
		s.poller.capturedRestarts = capturedRestarts
	})
	return context.Cause(s.ctx)
}

// commitCheckpoint stores batch and c.state, and then rebuilds the store from image unless that is nil. A rebuild that
// lacks a value fails alone, so that the WAL is still released while no replica has that value.
func (c *checkpointer) commitCheckpoint(batch, image *raftstore.Batch) error {
	if err := context.Cause(c.session.ctx); err != nil {
		return err // The capture may have skipped replicas.
	}
	err := raftstore.ErrValueUnreadable
	if !c.hasDroppedChanges {
		err = c.commitBatch(batch)
	}
	if image != nil && (err == nil || errors.Is(err, raftstore.ErrValueUnreadable)) {
		rebuildErr := c.rebuildStore(image)
		if !errors.Is(rebuildErr, raftstore.ErrValueUnreadable) {
			err = rebuildErr
		}
	}
	c.hasDroppedChanges = err != nil
	return err
}

func (r *Replica) writeChanges(batch *raftstore.Batch) {
	batch.SelectInstance(r.instance)
	r.session.checkpointer.capturingBatch = batch
	r.application.WriteChanges(batch)
	r.session.checkpointer.capturingBatch = nil
}

// captureState writes the Application's changes to batch, and returns the Raft state that belongs to them.
func (r *Replica) captureState(batch *raftstore.Batch) replicaState {
	state := r.checkpoint
	state.Term, state.Vote = r.term, r.vote
	if r.appliedIndex == state.AppliedIndex || r.restart.lacksKeys {
		return state
	}
	r.writeChanges(batch)
	state.AppliedIndex, state.AppliedTerm, state.Config = r.appliedIndex, r.appliedTerm, r.config
	state.RetainedIndex, state.TermChanges = r.getRetainedIndex(), *r.termChanges.Load()
	return state
}

func (c *checkpointer) destroyRemovedReplicas() error {
	s := c.session
	for _, r := range *s.host.replicas.Load() {
		isRemoved := false
		s.runLocked(func() {
			if isRemoved = r.isRemoved; isRemoved {
				s.destroyedReplicas[r.group] = r.id
				s.poller.learnConfig(r.group, r.getCommittedConfig())
				c.state.DestroyedReplicas, c.state.LearnedConfigs = maps.Clone(s.destroyedReplicas), maps.Clone(s.poller.learnedConfigs)
				c.beginReplacement(r.group)
			}
		})
		if isRemoved {
			s.logger.Info("destroying removed replica", "group", r.group, "replica_id", r.id)
			if err := c.commitReplacement(r.group, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// beginReplacement stops the group's replica, if any. The caller holds both locks, and keeps the
// storageLock until commitReplacement returns. The stopped replica retains its WAL files until then.
func (c *checkpointer) beginReplacement(group statemachine.ShardID) {
	s := c.session
	s.replacedReplicas[group] = s.replicas[group]
	if previous := s.replicas[group]; previous != nil {
		delete(s.replicas, group)
		s.publishReplicas()
		previous.stop()
	}
}

// commitReplacement atomically replaces the group's stored replica with next, or with nothing, and starts next.
func (c *checkpointer) commitReplacement(group statemachine.ShardID, next *Replica) (err error) {
	s := c.session
	defer func() {
		if err != nil {
			s.fail(err)
		}
	}()
	batch := s.store.NewBatch()
	if previous, ok := c.state.Replicas[group]; ok {
		batch.DeleteInstance(previous.Instance)
	}
	delete(c.state.Replicas, group)
	if next != nil {
		c.state.Replicas[group] = next.checkpoint
	}
	c.state.Generation++
	if c.state.SyncedSequence, err = s.wal.Sync(s.ctx); err != nil {
		return err
	}
	if err := c.commitBatch(batch); err != nil {
		return err
	}
	record := raftstore.Record{Kind: raftstore.RecordGeneration, Generation: c.state.Generation}
	s.wal.Append(record.AppendPrefix(nil), nil)
	if _, err := s.wal.Sync(s.ctx); err != nil {
		return err
	}
	s.runLocked(func() {
		delete(s.replacedReplicas, group)
		if next != nil {
			s.replicas[group] = next
			next.start()
			s.publishReplicas()
		}
	})
	return context.Cause(s.ctx)
}
