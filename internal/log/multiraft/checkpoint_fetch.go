package multiraft

import (
	"cmp"
	"errors"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A replica whose keys were lost at a start keeps its ID, term, vote and log. It answers polls, takes no other part in
// Raft, and asks the other replicas for a snapshot. A checkpoint holds only committed entries, so any replica may send
// one, without a leader or a quorum. The receiver appends the rest of its own log to it, and so loses no entry that it
// has acknowledged (journal/decisions/checkpoint-repair.md).

const (
	// missingKeysMarker is the only key of such a replica. No Application may use it. Release 52382ff takes it for a
	// damaged key of the deduplication table, and rejoins.
	missingKeysMarker = "\xffmissing"
	// After maxFetchDuration without a snapshot, a leader may replace the replica. It has a quorum without it.
	maxFetchDuration = 10 * time.Second
)

var errMissingKeys = errors.New("the checkpoint lacks the keys of the replica")

// missingApplication is the Application of a replica without keys.
type missingApplication struct{}

func (missingApplication) LoadKey(_, _ []byte) error                           { return nil }
func (missingApplication) FinishLoad() error                                   { return nil }
func (missingApplication) Start()                                              {}
func (missingApplication) Apply(Entry)                                         {}
func (missingApplication) BuildProposal(uint64, statemachine.RaftIndex) []byte { return nil }
func (missingApplication) SetLeadership(Leadership)                            {}
func (missingApplication) MarkAllKeysChanged()                                 {}
func (missingApplication) GetRetainedIndex() (statemachine.RaftIndex, bool)    { return 0, true }
func (missingApplication) Stop()                                               {}

func (missingApplication) WriteChanges(writer statemachine.ChangeWriter) {
	writer.SetKey([]byte(missingKeysMarker), nil)
}

// snapshotRequest asks for a snapshot whose applied index is at least MinIndex. The reply follows its installation.
type snapshotRequest struct {
	Group               statemachine.ShardID
	ReplicaID, MinIndex uint64
	// MinIndexTerm is the term of the committed entry at MinIndex, or 0 if it is unknown.
	MinIndexTerm uint64 `cbor:",omitempty"`
}

// mayFetchKeys waits for the confirmation, which compares the history of this log with those of the others.
func (r *Replica) mayFetchKeys() bool {
	return r.restart.lacksKeys && !r.restart.IsUnconfirmed() && !r.restart.checker.IsDiverged()
}

// getAppliedTerm returns the term of an applied entry, also of a deleted one, or 0 if it is unknown.
func (r *Replica) getAppliedTerm(index uint64) uint64 {
	return r.termChanges.Load().FindTerm(index, logPosition{Term: r.appliedTerm, Index: r.appliedIndex})
}

// adoptCommittedEntry commits the log up to entry, which another replica has applied, if the log has it. Without a
// leader nothing else would, because the commit index reaches a follower only after the entry.
func (r *Replica) adoptCommittedEntry(entry logPosition) {
	if entry.Index > r.commitIndex && entry.Term != 0 && r.log.GetTerm(entry.Index) == entry.Term &&
		r.isActive && !r.restart.isExcludedFromRaft() && !r.hasLiveLeader() {
		r.commitIndex, r.leaderID = entry.Index, raft.None
		r.createRawNode()
		r.markDirty()
	}
}

// fetchMissingKeys returns once r is stopped, as the installation of a snapshot does.
func (s *session) fetchMissingKeys(r *Replica) {
	deadline := time.Now().Add(maxFetchDuration)
	for clock.SleepFor(s.ctx, snapshotRetryDelay) {
		request, isActive, mayFetch := snapshotRequest{Group: r.group, ReplicaID: r.id}, false, false
		s.runLocked(func() {
			isActive, mayFetch, request.MinIndex = r.isActive, r.mayFetchKeys(), r.log.GetFirstIndex()-1
			request.MinIndexTerm = r.getAppliedTerm(request.MinIndex)
		})
		if !isActive {
			return
		}
		if !mayFetch {
			deadline = time.Now().Add(maxFetchDuration)
			continue
		}
		var failures error
		for _, target := range s.listLiveTargets(r) {
			_, err := s.host.snapshotClient.Call(s.ctx, target, methodRequestSnapshot, wire.Marshal(request))
			if err == nil {
				return
			}
			failures = errors.Join(failures, err)
		}
		if time.Now().After(deadline) {
			deadline = time.Now().Add(maxFetchDuration)
			s.runLocked(func() { r.restart.hasFetchFailed = true })
			s.logger.Error("no other replica has sent a checkpoint", "group", r.group, "error", failures)
		}
	}
}

func (s *session) handleSnapshotRequest(body []byte) ([]byte, error) {
	var request snapshotRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	var sender *snapshotSender
	s.runLocked(func() {
		r := s.replicas[request.Group]
		if r != nil {
			r.adoptCommittedEntry(logPosition{Term: request.MinIndexTerm, Index: request.MinIndex})
		}
		if r != nil && r.isActive && r.remotes[request.ReplicaID] != nil && r.appliedIndex >= request.MinIndex &&
			!r.restart.lacksKeys && !r.restart.checker.IsDiverged() {
			sender = r.newSnapshotSender(r.remotes[request.ReplicaID])
		}
	})
	if sender == nil {
		return nil, errcode.Errorf(errcode.Unavailable, "node=%s has no checkpoint of group=%d with min_index=%d",
			s.config.Node.Name, request.Group, request.MinIndex)
	}
	sender.header.IsRequested = true
	return nil, sender.sendSnapshot(request.ReplicaID, 0)
}

// copyLogSuffix appends the entries after the checkpoint of next from the log of current, which lacks its keys. That
// log cannot grow, and the caller's storageLock keeps it retained.
func (s *session) copyLogSuffix(current, next *Replica) error {
	state := &next.checkpoint
	var term, firstIndex, lastIndex, commitIndex uint64
	s.runLocked(func() {
		term, commitIndex = current.log.GetTerm(state.AppliedIndex), current.commitIndex
		firstIndex, lastIndex = current.log.GetFirstIndex(), current.log.GetLastIndex()
	})
	if term == 0 && state.AppliedIndex+1 == firstIndex {
		term = state.AppliedTerm // The WAL lacks that term, but the entry at firstIndex is committed too.
	}
	if term != state.AppliedTerm && state.AppliedIndex <= commitIndex {
		return errcode.Errorf(errcode.Unavailable, "the log with entries %d to %d does not continue index=%d term=%d",
			firstIndex, lastIndex, state.AppliedIndex, state.AppliedTerm)
	}
	if term != state.AppliedTerm {
		return nil // Its later entries, if it has any, conflict with a committed one.
	}
	next.commitIndex = max(next.commitIndex, commitIndex)
	for index := state.AppliedIndex + 1; index <= lastIndex; index++ {
		entry, err := current.log.ReadEntry(s.wal, index)
		if err != nil {
			return err
		}
		err = next.log.RecoverSlot(index, raftstore.NewSlot(entry, next.writeEntry(entry)))
		if s.wal.GetPendingBytes() >= snapshotChunkBytes {
			_, syncErr := s.wal.Sync(s.ctx)
			err = cmp.Or(err, syncErr)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
