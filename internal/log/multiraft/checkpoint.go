package multiraft

import (
	"context"
	"maps"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
)

// runCheckpoints checkpoints periodically and on checkpointSignal, and destroys removed replicas.
func (s *session) runCheckpoints() error {
	ticker := time.NewTicker(s.config.CheckpointInterval)
	defer ticker.Stop()
	for {
		s.storageLock.acquire()
		err := s.destroyRemovedReplicas()
		if err == nil {
			err = s.writeCheckpoint()
		}
		s.storageLock.release()
		if err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-s.checkpointSignal:
		case <-s.ctx.Done():
			return nil
		}
	}
}

// writeCheckpoint stores the changes of every replica. The caller holds the storageLock. A failure ends the
// session, because the Applications have already handed over their changes.
//
// A crash before the commit leaves the previous checkpoint, whose WAL files are released only after it.
func (s *session) writeCheckpoint() (err error) {
	defer func() {
		if err != nil {
			s.fail(err)
		}
	}()
	start := time.Now()
	// Every record that the capture below does not cover comes after this point of the WAL.
	replayFile := s.wal.GetSyncedFile()
	replaySequence := s.wal.GetSyncedSequence()
	isChanged := replaySequence != s.state.ReplaySequence

	batch := s.store.newBatch()
	replicas := *s.host.replicas.Load()
	for _, r := range replicas {
		// The loop runs between groups, so it waits for one group's changes at a time.
		s.runLocked(func() {
			isChanged = isChanged || r.appliedIndex != r.checkpoint.AppliedIndex
			s.state.Replicas[r.group] = r.captureState(batch)
		})
	}
	s.runLocked(func() {
		peers := map[string]peerRecord{}
		for name, p := range s.peers {
			peers[name] = p.peerRecord
		}
		isChanged = isChanged || len(s.obsoleteInstances) > 0 || !maps.Equal(peers, s.state.Peers)
		for _, instance := range s.obsoleteInstances {
			batch.deleteInstance(instance)
		}
		s.state.Peers, s.obsoleteInstances = peers, nil
	})
	if isChanged {
		s.state.ReplaySequence = replaySequence
		if s.state.SyncedSequence, err = s.wal.Sync(s.ctx); err != nil {
			return err
		}
		if err := s.store.commitBatch(batch, &s.state); err != nil {
			return err
		}
		s.host.metrics.checkpointSeconds.Observe(time.Since(start).Seconds())
	}
	s.runLocked(func() {
		for _, r := range replicas {
			if isChanged {
				r.checkpoint = s.state.Replicas[r.group]
			}
		}
		s.retention.replayFile = replayFile
	})
	return context.Cause(s.ctx)
}

// captureState writes the Application's changes to batch, and returns the Raft state that belongs to them.
func (r *Replica) captureState(batch *checkpointBatch) replicaState {
	state := r.checkpoint
	state.Term, state.Vote = r.term, r.vote
	if r.appliedIndex == state.AppliedIndex {
		return state
	}
	batch.selectInstance(r.instance)
	r.application.WriteChanges(batch)
	state.AppliedIndex, state.AppliedTerm, state.Config = r.appliedIndex, r.appliedTerm, r.config
	state.RetainedIndex = r.appliedIndex + 1
	if index, ok := r.application.GetRetainedIndex(); ok {
		// What an earlier checkpoint has released may be deleted already.
		state.RetainedIndex = max(r.checkpoint.RetainedIndex, min(state.RetainedIndex, uint64(index)))
	}
	return state
}

func (s *session) destroyRemovedReplicas() error {
	for _, r := range *s.host.replicas.Load() {
		isRemoved := false
		s.runLocked(func() {
			if isRemoved = r.isRemoved; isRemoved {
				s.destroyedReplicas[r.group] = r.id
				s.learnConfig(r.group, r.getCommittedConfig())
				s.state.DestroyedReplicas, s.state.LearnedConfigs = maps.Clone(s.destroyedReplicas), maps.Clone(s.learnedConfigs)
				s.beginReplacement(r.group)
			}
		})
		if isRemoved {
			s.logger.Info("destroying removed replica", "group", r.group, "replica_id", r.id)
			if err := s.commitReplacement(r.group, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// beginReplacement stops the group's replica, if any. The caller holds both locks, and keeps the
// storageLock until commitReplacement returns. No WAL file is deleted in between.
func (s *session) beginReplacement(group statemachine.ShardID) {
	s.replacedReplicas[group] = s.replicas[group]
	if previous := s.replicas[group]; previous != nil {
		delete(s.replicas, group)
		s.publishReplicas()
		previous.stop()
	}
}

// commitReplacement atomically replaces the group's stored replica with next, or with nothing, and starts next.
func (s *session) commitReplacement(group statemachine.ShardID, next *Replica) (err error) {
	defer func() {
		if err != nil {
			s.fail(err)
		}
	}()
	batch := s.store.newBatch()
	if previous, ok := s.state.Replicas[group]; ok {
		batch.deleteInstance(previous.Instance)
	}
	delete(s.state.Replicas, group)
	if next != nil {
		s.state.Replicas[group] = next.checkpoint
	}
	s.state.Generation++
	if s.state.SyncedSequence, err = s.wal.Sync(s.ctx); err != nil {
		return err
	}
	if err := s.store.commitBatch(batch, &s.state); err != nil {
		return err
	}
	record := walRecord{kind: recordGeneration, generation: s.state.Generation}
	s.wal.Append(record.appendPrefix(nil), nil)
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
