package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// maxStagedSnapshotCount bounds the snapshots that a node receives at once.
const maxStagedSnapshotCount = 16

// stagedSnapshot is a Replica under construction. Its keys and entries are stored under an instance that
// no checkpoint names yet, so a crash leaves only garbage.
type stagedSnapshot struct {
	replica         *Replica
	pin             *filePin
	nextChunkNumber int
	// idleSince is zero while a handler owns the snapshot.
	idleSince time.Time
}

// snapshotReceiver builds replicas from snapshots.
type snapshotReceiver struct {
	session         *session
	stagedSnapshots map[raftstore.InstanceID]*stagedSnapshot // guarded by the loopLock
}

func (receiver *snapshotReceiver) handleSnapshotChunk(body []byte) ([]byte, error) {
	s := receiver.session
	reader := wire.NewReader(body)
	var header snapshotHeader
	if err := wire.Unmarshal(reader.ReadBytes(), &header); err != nil {
		return nil, err
	}
	if err := header.validateState(); err != nil {
		return nil, err
	}
	if header.ChunkNumber == 0 {
		s.quarantineSignal.send() // The quarantine may be what fills the disk.
	}
	var staged *stagedSnapshot
	var err error = errHostClosed
	s.runLocked(func() { staged, err = receiver.claimSnapshot(&header) })
	if err != nil {
		return nil, err
	}
	r := staged.replica
	slotCount := len(r.log.GetSlots(r.log.GetFirstIndex()))
	if header.ChunkNumber == 0 {
		r.application = s.config.NewApplication(r)
	}
	err = receiver.stageItems(r, &reader)
	if err == nil && header.IsLast {
		err = receiver.installSnapshot(r, &header)
	}
	s.runLocked(func() {
		staged.nextChunkNumber, staged.idleSince = header.ChunkNumber+1, time.Now()
		slots := r.log.GetSlots(r.log.GetFirstIndex())
		for _, added := range slots[min(slotCount, len(slots)):] {
			staged.pin.stagedBytes += int64(added.Location.Length)
		}
		if err != nil || header.IsLast {
			receiver.releaseSnapshot(staged)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("receive snapshot: group=%d chunk=%d: %w", header.Group, header.ChunkNumber, err)
	}
	return nil, nil
}

// validateState refuses what no leader sends. Installing it would make the Raft library panic, at every start.
func (h *snapshotHeader) validateState() error {
	isInRange := func(value, limit uint64) bool { return value >= 1 && value <= limit }
	state, config := &h.State, &h.State.Config
	isValid := isInRange(state.Term, math.MaxInt64) && isInRange(state.AppliedTerm, state.Term) &&
		isInRange(state.AppliedIndex, math.MaxInt64) && isInRange(state.RetainedIndex, state.AppliedIndex+1) &&
		isInRange(config.NextReplicaID, math.MaxInt64) && isInRange(h.LeaderID, math.MaxInt64) && h.LeaderID != state.ReplicaID
	hasVoter := false
	for i := range config.Members {
		m := &config.Members[i]
		isValid = isValid && isInRange(m.ReplicaID, config.NextReplicaID-1) && config.FindMember(m.ReplicaID) == m
		hasVoter = hasVoter || !m.IsLearner
	}
	if !isValid || !hasVoter {
		return errcode.Errorf(errcode.InvalidArgument, "refused snapshot for group=%d: leader_id=%d state=%+v is inconsistent", h.Group, h.LeaderID, *state)
	}
	return nil
}

// checkSnapshot returns an error if this node must not accept the snapshot.
func (receiver *snapshotReceiver) checkSnapshot(header *snapshotHeader) error {
	s := receiver.session
	if s.isRunning.Load() && s.isDiskFull() {
		return errcode.Errorf(errcode.Unavailable, "refused snapshot for group=%d: the node's disk is full", header.Group)
	}
	state, current := &header.State, s.replicas[header.Group]
	own := state.Config.FindMember(state.ReplicaID)
	isExisting := current != nil && current.id == state.ReplicaID
	staged := receiver.stagedSnapshots[state.Instance]
	var reason string
	switch {
	case !s.isRunning.Load():
		reason = "the node is not running"
	case staged != nil && staged.pin.isCanceled:
		reason = "the WAL needed its space, or the checkpoint store was rebuilt"
	case own == nil || own.Name != s.config.Node.Name || !own.Incarnation.IsSameDisk(s.getIncarnation()):
		reason = "the replica belongs to another node or incarnation"
	case state.ReplicaID <= s.destroyedReplicas[header.Group] || (current != nil && state.ReplicaID < current.id):
		reason = "the replica was removed"
	case header.IsRequested && (!isExisting || !current.mayFetchKeys()):
		reason = "the replica has not requested it"
	case !isExisting && own.BootID != s.bootID:
		reason = "an earlier process may have created the replica"
	case !isExisting && current != nil && !state.Config.IsRemoved(current.id):
		reason = "the node's previous replica is still a member"
	case current != nil && current.restart.checker.HoldsLostEntries():
		reason = "the node's replica has committed entries that the leader lacks"
	case isExisting && !header.IsRequested && state.Term < current.term:
		reason = "the replica has a later term"
	case isExisting && !header.IsRequested && current.restart.isExcludedFromRaft():
		reason = "the replica is unconfirmed, diverged or without keys"
	case current != nil && current.instance == state.Instance:
		reason = "the snapshot is already installed"
	case !s.transport.getPeer(header.Sender).acceptIdentity(header.Identity):
		reason = "the sender's disk is superseded"
	case !isExisting && current != nil && current.needsAnswersBeforeReplacement(header.Sender.Name):
		reason = "the node's previous replica has not compared its log with those of the members"
		if current.restart.GetRound() != nil { // The round's configuration may lack the sender.
			s.poller.queuePoll(s.transport.getPeer(header.Sender), current)
		}
	default:
		return nil
	}
	return errcode.Errorf(errcode.Unavailable, "refused snapshot for group=%d replica_id=%d term=%d: %s",
		header.Group, state.ReplicaID, state.Term, reason)
}

func (receiver *snapshotReceiver) claimSnapshot(header *snapshotHeader) (*stagedSnapshot, error) {
	s := receiver.session
	if err := receiver.checkSnapshot(header); err != nil {
		return nil, err
	}
	s.poller.addSkipRecords(header.Group, header.SkipRecords)
	if current := s.replicas[header.Group]; current != nil {
		current.recordReleasePoint(header.State.getReleasePoint())
	}
	staged := receiver.stagedSnapshots[header.State.Instance]
	if staged == nil && header.ChunkNumber == 0 {
		for _, other := range receiver.stagedSnapshots {
			if other.replica.group == header.Group && !other.idleSince.IsZero() {
				receiver.releaseSnapshot(other)
			}
		}
		if len(receiver.stagedSnapshots) >= maxStagedSnapshotCount {
			return nil, errcode.Errorf(errcode.Overloaded, "refused snapshot: staged_count=%d has reached the limit", len(receiver.stagedSnapshots))
		}
		if s.retention.diskUsage >= 1 {
			return nil, errcode.Errorf(errcode.Overloaded, "refused snapshot: the WAL needs its whole budget of %d bytes", s.disk.budgetBytes.Load())
		}
		staged = &stagedSnapshot{replica: s.newReplica(header.Group, header.State), pin: s.retention.pinFiles(s.wal.GetSyncedFile())}
		receiver.stagedSnapshots[header.State.Instance] = staged
		return staged, nil
	}
	if staged == nil || staged.idleSince.IsZero() || staged.nextChunkNumber != header.ChunkNumber ||
		staged.replica.group != header.Group || !reflect.DeepEqual(staged.replica.checkpoint, header.State) {
		return nil, errcode.Errorf(errcode.Unavailable, "refused snapshot for group=%d: chunk=%d is unexpected", header.Group, header.ChunkNumber)
	}
	staged.idleSince = time.Time{}
	return staged, nil
}

func (receiver *snapshotReceiver) releaseSnapshot(staged *stagedSnapshot) {
	s := receiver.session
	r := staged.replica
	delete(receiver.stagedSnapshots, r.instance)
	delete(s.retention.pins, staged.pin)
	if r.rawNode == nil { // never installed
		s.checkpointer.obsoleteInstances = append(s.checkpointer.obsoleteInstances, r.instance)
	}
}

func (receiver *snapshotReceiver) expireStagedSnapshots() {
	for _, staged := range receiver.stagedSnapshots {
		if !staged.idleSince.IsZero() && (staged.pin.isCanceled || time.Since(staged.idleSince) > snapshotChunkTimeout) {
			receiver.releaseSnapshot(staged)
		}
	}
}

func (receiver *snapshotReceiver) stageItems(r *Replica, reader *wire.Reader) error {
	s := receiver.session
	batch := s.store.NewBatch()
	batch.SelectInstance(r.instance)
	for reader.Len() > 0 {
		var err error
		switch reader.ReadUint8() {
		case itemKey:
			if key, value := reader.ReadBytes(), reader.ReadBytes(); reader.Err() == nil {
				batch.SetKey(key, value)
				err = r.application.LoadKey(key, value)
			}
		case itemEntry:
			if entry := readEntry(reader); reader.Err() == nil {
				err = r.stageEntry(entry)
			}
		default:
			reader.Fail()
		}
		if err = cmp.Or(err, reader.Err()); err != nil {
			return err
		}
	}
	if err := s.store.StageBatch(batch); err != nil {
		return err
	}
	_, err := s.wal.Sync(s.ctx)
	return err
}

// stageEntry accepts the entries from RetainedIndex to AppliedIndex, in order.
func (r *Replica) stageEntry(entry *raftpb.Entry) error {
	state, index, term := &r.checkpoint, entry.GetIndex(), entry.GetTerm()
	expectedIndex, minTerm := state.RetainedIndex, uint64(1)
	if slots := r.log.GetSlots(r.log.GetFirstIndex()); len(slots) > 0 {
		expectedIndex, minTerm = r.log.GetLastIndex()+1, slots[len(slots)-1].Term
	}
	if index != expectedIndex || index > state.AppliedIndex || term < minTerm || term > state.AppliedTerm {
		return errcode.Errorf(errcode.InvalidArgument, "entry index=%d term=%d is out of order: expected_index=%d applied_index=%d applied_term=%d",
			index, term, expectedIndex, state.AppliedIndex, state.AppliedTerm)
	}
	return r.log.RecoverSlot(index, raftstore.NewSlot(entry, r.writeEntry(entry)))
}

// installSnapshot makes next the group's replica, durably, and then acknowledges its index to the leader.
func (receiver *snapshotReceiver) installSnapshot(next *Replica, header *snapshotHeader) error {
	s := receiver.session
	state := &next.checkpoint
	if err := cmp.Or(next.application.FinishLoad(), next.log.FinishRecovery(state.getNeededEntries())); err != nil {
		return err
	}
	s.checkpointer.storageLock.acquire()
	defer s.checkpointer.storageLock.release()
	var requester *Replica
	s.runLocked(func() { requester = s.replicas[header.Group] })
	if header.IsRequested && requester != nil {
		if err := s.copyLogSuffix(requester, next); err != nil {
			return err
		}
	}
	var err error = errHostClosed
	isNeeded := true
	s.runLocked(func() {
		s.runIteration() // brings the term, the vote and the log of the current replica up to date
		if err = receiver.checkSnapshot(header); err != nil {
			return
		}
		if current := s.replicas[header.Group]; current != nil && current.id == next.id {
			// A log that has the snapshot's last entry may have acknowledged later ones, and must keep them.
			isNeeded = header.IsRequested ||
				current.commitIndex < state.AppliedIndex && current.log.GetTerm(state.AppliedIndex) != state.AppliedTerm
			next.restart = current.restart
			next.restart.lacksKeys, next.restart.hasFetchFailed = false, false
			if current.term >= state.Term {
				state.Term, state.Vote, next.term, next.vote = current.term, current.vote, current.term, current.vote
			}
		}
		if isNeeded {
			s.checkpointer.beginReplacement(header.Group)
		}
	})
	if err = cmp.Or(err, context.Cause(s.ctx)); err != nil {
		return err
	}
	if isNeeded {
		if err := s.checkpointer.commitReplacement(header.Group, next); err != nil {
			return err
		}
		s.host.metrics.snapshotsInstalled.Inc()
		s.logger.Info("installed snapshot", "group", header.Group, "replica_id", next.id, "index", header.State.AppliedIndex)
	}
	if len(header.UncheckedRestarts) > 0 {
		// This follows the installation, because a node without replicas does not know the cluster version.
		s.runLocked(func() {
			s.poller.addUncheckedRestarts(header.Group, header.UncheckedRestarts...)
			s.replicas[header.Group].stopIfRecordedEntryIsLost() // The node may have checked them already.
		})
		if err := s.checkpointer.writeCheckpoint(); err != nil && !errors.Is(err, raftstore.ErrValueUnreadable) {
			return err
		}
	}
	if header.IsRequested {
		return nil
	}
	s.runLocked(func() {
		// The response to this empty append is the acknowledgement.
		r, sent := s.replicas[header.Group], &header.State
		r.getRemote(header.LeaderID, s.transport.getPeer(header.Sender))
		r.stepMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &header.LeaderID, To: &sent.ReplicaID, Term: &sent.Term,
			Index: &sent.AppliedIndex, LogTerm: &sent.AppliedTerm, Commit: &sent.AppliedIndex,
		})
		s.runIteration()
	})
	return nil
}
