package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// openSession loads the checkpoint and the WAL. It returns errcode.Corruption if they are damaged or do
// not belong together.
func openSession(h *Host, lostIncarnation incarnation) (*session, error) {
	s := newSession(h, lostIncarnation)
	if err := s.recoverState(); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *session) recoverState() (err error) {
	checkpointPath, walPath := s.host.getPath(stateDirectoryName, checkpointDirectoryName), s.host.getPath(stateDirectoryName, "wal")
	if err := cmp.Or(atomicfile.CreateDirectory(s.config.FS, checkpointPath), atomicfile.CreateDirectory(s.config.FS, walPath)); err != nil {
		return err
	}
	s.store, err = raftstore.OpenCheckpointStore(
		s.ctx, pacedFS{s.config.FS, s.ctx, s.config.Controller}, checkpointPath, s.logger, s.fail, s.checkpointer.wakeSignal.send)
	if err == nil {
		err = s.store.VerifyTables()
	}
	var encodedState []byte
	if err == nil {
		encodedState, err = s.store.ReadNodeState()
	}
	if err == nil {
		s.checkpointer.state, err = decodeNodeState(encodedState)
	}
	if err != nil {
		return markCheckpointDamage(err)
	}
	for _, state := range s.checkpointer.state.Replicas {
		if own := state.Config.FindMember(state.ReplicaID); own != nil && own.Name != s.config.Node.Name {
			return errcode.Errorf(errcode.InvalidArgument, "the directory belongs to node=%s, but --name=%s; correct --data-dir or --name, or use an empty directory",
				own.Name, s.config.Node.Name)
		}
	}
	s.incarnation.Store(uint64(s.checkpointer.state.Incarnation))
	s.host.isRejoining.Store(s.checkpointer.state.IsRejoining)
	s.setHistory(s.checkpointer.state.History, s.checkpointer.state.RecordID)
	maps.Copy(s.destroyedReplicas, s.checkpointer.state.DestroyedReplicas)
	for name, record := range s.checkpointer.state.Peers {
		s.transport.peers[name] = &peer{name: name, peerRecord: record}
	}
	maps.Copy(s.poller.learnedConfigs, s.checkpointer.state.LearnedConfigs)
	maps.Copy(s.poller.skipRecords, s.checkpointer.state.SkipRecords)
	s.poller.storedSkipRecords = s.checkpointer.state.SkipRecords
	maps.Copy(s.poller.uncheckedRestarts, s.checkpointer.state.UncheckedRestarts)
	s.poller.capturedRestarts = s.checkpointer.state.UncheckedRestarts
	// Release 49a45f1 wrote these files.
	for _, name := range []string{"witness", "unchecked-start"} {
		if err := s.config.FS.RemoveAll(s.host.getPath(stateDirectoryName, name)); err != nil {
			return err
		}
	}
	// A newly configured address overrides a stored one: if every node has moved, none can announce its new address.
	for _, nodes := range s.config.InitialGroups {
		for _, node := range nodes {
			if node.Name == s.config.Node.Name {
				continue
			}
			if p := s.transport.getPeer(node); p.ConfiguredAddress != node.Address {
				p.Address, p.ConfiguredAddress = node.Address, node.Address
			}
		}
	}
	instances := map[raftstore.InstanceID]*Replica{}
	for group, state := range s.checkpointer.state.Replicas {
		s.replicas[group] = s.newReplica(group, state)
		instances[state.Instance] = s.replicas[group]
	}

	var loaders errgroup.Group
	loaders.SetLimit(runtime.GOMAXPROCS(0) + 1)
	loaders.Go(func() error { return s.recoverWAL(walPath, instances) })
	for _, r := range s.replicas {
		loaders.Go(r.loadApplication)
	}
	if err := loaders.Wait(); err != nil {
		return err
	}
	for _, r := range s.replicas {
		if err := r.log.FinishRecovery(r.checkpoint.getNeededEntries()); err != nil {
			return s.host.markStaleCheckpoint(&s.checkpointer.state, fmt.Errorf("recover group=%d: %w", r.group, err))
		}
		r.commitIndex, r.restart.Rule = min(r.commitIndex, r.log.GetLastIndex()), restart.NewUnconfirmedRule()
	}
	return s.store.DeleteOrphanKeys(maps.Keys(instances))
}

func (s *session) recoverWAL(path string, instances map[raftstore.InstanceID]*Replica) (err error) {
	s.wal, err = wal.Open(wal.Config{
		FS: s.config.FS, Directory: path, FileBytes: int(s.config.getWALFileBytes()),
		OnSync: s.runIterationOrSignal, OnFailure: s.fail, SyncSeconds: prometheus.ObserverFunc(s.latency.recordSyncSeconds),
	}, func(location wal.Location, prefix []byte) error {
		record, err := raftstore.DecodeRecord(prefix)
		if err != nil {
			return err
		}
		if record.Kind == raftstore.RecordGeneration && record.Generation > s.checkpointer.state.Generation {
			return markCheckpointDamage(errcode.Errorf(errcode.Corruption,
				"checkpoint has generation=%d, but the WAL has recorded generation=%d",
				s.checkpointer.state.Generation, record.Generation))
		}
		if r := instances[record.Instance]; r != nil && record.Kind != raftstore.RecordGeneration {
			return r.recoverRecord(&record, location)
		}
		return nil
	})
	if err != nil {
		return err
	}
	firstSequence, lastSequence := s.wal.GetFirstSequence(), s.wal.GetSyncedSequence()
	if s.checkpointer.state.Incarnation == 0 && lastSequence > 0 {
		return markCheckpointDamage(errcode.Errorf(errcode.Corruption,
			"WAL has sequence=%d, but there is no checkpoint", lastSequence))
	}
	if lastSequence < s.checkpointer.state.SyncedSequence || firstSequence > s.checkpointer.state.ReplaySequence+1 {
		return s.host.markStaleCheckpoint(&s.checkpointer.state, errcode.Errorf(errcode.Corruption,
			"WAL has sequences %d to %d, but the checkpoint needs %d to %d",
			firstSequence, lastSequence, s.checkpointer.state.ReplaySequence+1, s.checkpointer.state.SyncedSequence))
	}
	return nil
}

func (r *Replica) recoverRecord(record *raftstore.Record, location wal.Location) error {
	r.commitIndex = max(r.commitIndex, record.CommitIndex)
	if record.Kind != raftstore.RecordVote {
		return r.log.RecoverRecord(record, location)
	}
	if record.Term > r.term || (record.Term == r.term && r.vote == 0) {
		r.term, r.vote = record.Term, record.Vote
	}
	return nil
}

func (r *Replica) loadApplication() error {
	r.application = r.session.config.NewApplication(r)
	iterator, err := r.session.store.NewKeyIterator(r.checkpoint.Instance)
	if err == nil {
		err = iterator.VisitAndClose(func(key, value []byte) error {
			if string(key) == missingKeysMarker {
				return errMissingKeys
			}
			return r.application.LoadKey(key, value)
		})
	}
	if errors.Is(err, errMissingKeys) {
		r.application, r.restart.lacksKeys = missingApplication{}, true
		return nil
	}
	if err == nil {
		err = r.application.FinishLoad()
	}
	if err != nil {
		return markCheckpointDamage(fmt.Errorf("load checkpoint of group=%d: %w", r.group, err))
	}
	return nil
}

// createInitialReplicas adds this node's replicas of a new cluster to state.
func (s *session) createInitialReplicas() (map[statemachine.ShardID]*Replica, error) {
	replicas := map[statemachine.ShardID]*Replica{}
	for group, nodes := range s.config.InitialGroups {
		var members []member
		for _, node := range nodes {
			members = append(members, member{Node: node, Incarnation: initialIncarnation})
		}
		state := s.newInitialState(members)
		if state.ReplicaID == 0 {
			continue
		}
		if err := s.storeInitialKeys(group, state.Instance); err != nil {
			return nil, err
		}
		r, err := s.loadInitialReplica(group, state)
		if err != nil {
			return nil, err
		}
		replicas[group], s.checkpointer.state.Replicas[group] = r, state
	}
	return replicas, nil
}
