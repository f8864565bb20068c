package multiraft

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nerola/logvec/internal/platform/rpc"
)

// A follower lags if its next entry is one that the leader has applied. The Raft library would read and send megabytes of such
// entries per group at once, although usually no request waits for them. So raftStorage withholds them, and the catchUpQueue
// decides when the library may read the next append (catch_up_pacing.go), or whether a snapshot replaces the entries
// (catch_up_snapshot.go). journal/decisions/catch-up.md has the reasons.

// maxPacedAppendBytes takes 1 ms at 1 Gbit/s.
const maxPacedAppendBytes = rpc.MinLargeMessageBytes / 2

// catchUpQueue holds the lagging followers of all groups that this node leads. It is guarded by the loopLock.
type catchUpQueue struct {
	session *session
	// followers is sorted by compareLag, so groups catch up one at a time, and each has to exceed only its own write rate.
	followers []*laggingFollower
	// changedLeaders may have a lagging follower that followers lacks.
	changedLeaders []*Replica
	// busyWindows may have unacknowledged appends.
	busyWindows []*catchUpWindow
	// readLimitBytes is the size of the one append of applied entries that the library may read now, or 0.
	readLimitBytes uint64
	// creditBytes may be sent in addition to the paced rate. See addWriteCredit.
	creditBytes int
	flushes     snapshotFlushSchedule
}

// laggingFollower exists until the follower has been sent every applied entry, or the leader's term ends.
type laggingFollower struct {
	leader   *Replica
	id, term uint64
	remote   *remoteReplica
	// missedBytes is the size of the entries that it has not been sent, as of the last tick. It is math.MaxInt64 if the log lacks some.
	missedBytes int64
	snapshot    snapshotChoice
	// advanceSnapshot has last evaluated the follower at evaluatedTick, in evaluatedState.
	evaluatedTick  int64
	evaluatedState tracker.StateType
}

// markLeaderChanged may be called from within the library.
func (q *catchUpQueue) markLeaderChanged(r *Replica) {
	if !slices.Contains(q.changedLeaders, r) {
		q.changedLeaders = append(q.changedLeaders, r)
	}
}

func (r *Replica) isLagging(progress tracker.Progress) bool {
	return progress.State == tracker.StateSnapshot || progress.Next != 0 && progress.Next <= r.appliedIndex
}

func (q *catchUpQueue) addLaggingFollowers(r *Replica) {
	if !r.isActive || r.leaderID != r.id {
		return
	}
	for _, m := range r.config.Members {
		remote, progress := r.remotes[m.ReplicaID], r.getProgress(m.ReplicaID)
		if remote == nil || !r.isLagging(progress) {
			continue
		}
		if remote.lag == nil {
			remote.lag = &laggingFollower{leader: r, id: m.ReplicaID, term: r.term, remote: remote}
			q.followers = append(q.followers, remote.lag)
			remote.lag.updateMissedBytes(progress)
		}
		if progress.State == tracker.StateSnapshot {
			remote.lag.updateMissedBytes(progress)
			q.advanceSnapshot(remote.lag, progress)
		}
	}
}

func (f *laggingFollower) isLedInTerm() bool {
	r := f.leader
	return r.isActive && r.leaderID == r.id && r.term == f.term && r.remotes[f.id] == f.remote
}

// getAppendState describes an append that ends at lastIndex. f may have left the queue.
func (f *laggingFollower) getAppendState(lastIndex uint64) (isPending, isAcknowledged bool) {
	if !f.isLedInTerm() {
		return false, false
	}
	progress := f.leader.getProgress(f.id)
	isAcknowledged = progress.Match >= lastIndex
	isSent := progress.State == tracker.StateReplicate && progress.Next > lastIndex
	return !isAcknowledged && isSent && f.leader.session.isRecent(f.remote.lastHeardTick), isAcknowledged
}

// removeFinishedFollowers leaves only followers of active leaders.
func (q *catchUpQueue) removeFinishedFollowers() {
	q.followers = slices.DeleteFunc(q.followers, func(f *laggingFollower) bool {
		if f.isLedInTerm() && f.leader.isLagging(f.leader.getProgress(f.id)) {
			return false
		}
		f.remote.lag = nil
		return true
	})
}

func (f *laggingFollower) updateMissedBytes(progress tracker.Progress) {
	if log := &f.leader.log; progress.State == tracker.StateSnapshot || progress.Next < log.GetFirstIndex() {
		f.missedBytes = math.MaxInt64
	} else {
		f.missedBytes = f.leader.sumLogBytes(progress.Next, log.GetLastIndex()+1)
	}
}

// sumLogBytes returns the size of those entries in [startIndex, endIndex) that the log has.
func (r *Replica) sumLogBytes(startIndex, endIndex uint64) int64 {
	startIndex, endIndex = max(startIndex, r.log.GetFirstIndex()), min(endIndex, r.log.GetLastIndex()+1)
	if startIndex >= endIndex {
		return 0
	}
	return sumSlotBytes(r.log.GetSlots(startIndex)[:endIndex-startIndex])
}

// compareLag orders replicas by the time that they need to acknowledge a new entry.
func compareLag(a, b *remoteReplica) int {
	getRank := func(remote *remoteReplica) (rank int, missedBytes int64) {
		if remote.lacksWALSpace() {
			rank += 2
		}
		if remote.lag != nil {
			rank, missedBytes = rank+1, remote.lag.missedBytes
		}
		return rank, missedBytes
	}
	rankA, bytesA := getRank(a)
	rankB, bytesB := getRank(b)
	return cmp.Or(cmp.Compare(rankA, rankB), cmp.Compare(bytesA, bytesB), cmp.Compare(a.peer.name, b.peer.name))
}

// areRequestsWaitingFor reports whether remote is the successor in a handover, or a voter that the soonest quorum includes.
// Late commits alone do not show that: on a saturated link, unpaced transfers would make them later still.
func (r *Replica) areRequestsWaitingFor(remote *remoteReplica) bool {
	s := r.session
	isVoter := slices.ContainsFunc(r.config.Members, func(m member) bool { return !m.IsLearner && r.remotes[m.ReplicaID] == remote })
	isSooner := func(other *remoteReplica) bool {
		return s.isRecent(other.lastHeardTick) && s.tickCount-other.peer.lastRefusalTick > heartbeatTicks &&
			(other.lag == nil && !other.lacksWALSpace() || compareLag(other, remote) < 0)
	}
	return isVoter && !r.hasQuorum(isSooner) || r.remotes[r.policy.GetAwaitedSuccessor(s.tickCount)] == remote ||
		r.steady.role == steadyNone && r.remotes[r.rawNode.BasicStatus().LeadTransferee] == remote
}

// lacksWALSpace reports whether the replica's node has used its WAL budget, and only entries of other groups can release it.
func (r *remoteReplica) lacksWALSpace() bool {
	return r.peer.diskUsage >= 1 && r.report.reclaimIndex == 0
}

// mustWaitForWALSpace reports whether remote must get no entries.
func (r *Replica) mustWaitForWALSpace(remote *remoteReplica) bool {
	return remote.lacksWALSpace() && !r.areRequestsWaitingFor(remote)
}

// admitAppend reports whether to send an append that the library has built.
func (r *Replica) admitAppend(remote *remoteReplica, m *raftpb.Message) bool {
	if len(m.Entries) == 0 {
		// sendNextAppend probes a lagging follower with an entry, by which the follower notices that it has diverged.
		return m.GetIndex() >= r.appliedIndex || r.getProgress(m.GetTo()).State != tracker.StateProbe
	}
	if r.mustWaitForWALSpace(remote) {
		r.getRawNode().ReportUnreachable(m.GetTo()) // The next append starts at the follower's last answer.
		return false
	}
	return true
}

func getLastAppendedIndex(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.Entries)) }

// updateFollowers runs in each tick.
func (q *catchUpQueue) updateFollowers() {
	q.removeFinishedFollowers()
	for _, f := range q.followers {
		f.updateMissedBytes(f.leader.getProgress(f.id))
	}
	q.sortFollowers()
	for _, f := range q.followers {
		q.advanceSnapshot(f, f.leader.getProgress(f.id))
	}
}

func (q *catchUpQueue) sortFollowers() {
	slices.SortStableFunc(q.followers, func(a, b *laggingFollower) int { return compareLag(a.remote, b.remote) })
}

// sendAppends runs in each iteration.
func (q *catchUpQueue) sendAppends() {
	q.busyWindows = slices.DeleteFunc(q.busyWindows, func(window *catchUpWindow) bool {
		window.finishAppends()
		return len(window.transfers) == 0
	})
	q.removeFinishedFollowers()
	for _, r := range q.changedLeaders {
		q.addLaggingFollowers(r)
	}
	q.changedLeaders = slices.Delete(q.changedLeaders, 0, len(q.changedLeaders))
	q.sortFollowers()
	for _, f := range q.followers {
		for isSent := true; isSent; {
			isSent = q.sendNextAppend(f)
		}
	}
}

// sendNextAppend reports whether another append may follow.
func (q *catchUpQueue) sendNextAppend(f *laggingFollower) bool {
	r, remote := f.leader, f.remote
	progress := r.getProgress(f.id)
	if progress.IsPaused() || !r.isLagging(progress) || !q.session.isRecent(remote.lastHeardTick) || r.mustWaitForWALSpace(remote) {
		return false
	}
	window := &remote.peer.catchUpWindow
	limitBytes := 1 // A probe has one entry.
	if progress.State == tracker.StateReplicate {
		if q.advanceSnapshot(f, progress); f.isAwaitingSnapshot() {
			return false
		}
		pacing := q.getPacing(r, remote)
		if limitBytes = maxPacedAppendBytes; pacing == pacingNone {
			limitBytes = maxMessageBytes
		}
		limitBytes = min(limitBytes, window.getLimitBytes()/2)
		if !q.tryReserveBytes(r, remote, pacing, r.getAppendBytes(progress.Next, limitBytes)) {
			return false
		}
	}
	status := r.getRawNode().BasicStatus()
	if status.RaftState != raft.StateLeader {
		return false
	}
	// The library answers this message with one append.
	q.readLimitBytes = uint64(limitBytes)
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &f.id, To: &r.id, Term: new(status.GetTerm())})
	q.readLimitBytes = 0
	r.processReady()
	nextIndex := r.getProgress(f.id).Next
	if nextIndex <= progress.Next {
		return false
	}
	window.startTransfer(&transfer{remote: remote, follower: f, lastIndex: nextIndex - 1, byteCount: int(r.sumLogBytes(progress.Next, nextIndex))})
	if !slices.Contains(q.busyWindows, window) {
		q.busyWindows = append(q.busyWindows, window)
	}
	return true
}

// countAppendEntries returns how many of the entries in [startIndex, endIndex) fit limitBytes, and at least one.
func (r *Replica) countAppendEntries(startIndex, endIndex, limitBytes uint64) (entryCount uint64) {
	var byteCount uint64
	for _, slot := range r.log.GetSlots(startIndex)[:endIndex-startIndex] {
		// The record prefix is longer than the fields that the library counts.
		if byteCount += uint64(slot.Location.Length); byteCount > limitBytes && entryCount > 0 {
			break
		}
		entryCount++
	}
	return entryCount
}

// getAppendBytes returns the size of the append that starts at startIndex, or 0 if the log lacks that entry.
func (r *Replica) getAppendBytes(startIndex uint64, limitBytes int) int {
	if startIndex < r.log.GetFirstIndex() {
		return 0
	}
	return int(r.sumLogBytes(startIndex, startIndex+r.countAppendEntries(startIndex, r.log.GetLastIndex()+1, uint64(limitBytes))))
}
