package multiraft

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// repeatedAppendTicks is the least interval between two copies of an append in peer.largeFrame. It doubles twice.
const repeatedAppendTicks = electionTicks

// staleRejectionTicks bounds the wait for a third copy of an append, if the second is lost too and no other follows it.
const staleRejectionTicks = 2 * electionTicks

// queuedAppend is the term of an append, the index that precedes its entries, and when it was queued.
type queuedAppend struct {
	term, index uint64
	tick        int64
}

// remoteReplica is another replica of a group. It is guarded by the loopLock.
type remoteReplica struct {
	peer                          *peer
	report                        replicaReport
	lastHeardTick, lastAppendTick int64
	isReceivingSnapshot           bool
	// hasChunkFailed describes the last chunk of a snapshot. Its sender sets it without the loopLock.
	hasChunkFailed atomic.Bool
	// isMissing is set if the node lacks the replica, and may not create it.
	isMissing bool
	// While lastLargeAppendTick is recent, all appends use peer.largeFrame, which keeps them in order.
	lastLargeAppendTick int64
	lastQueuedAppend    queuedAppend
	repeatCount         int // of lastQueuedAppend
	// resentAppend follows the last entry that was in flight when a rejection made the leader send them again.
	resentAppend queuedAppend
	// lag is its element of the catchUpQueue, or nil.
	lag *laggingFollower
	// answeredRound is the latest read round that it has answered.
	answeredRound   uint64
	learnerProgress learnerProgress
}

// getRemote returns the route to a replica, which a lagging configuration may not have yet.
func (r *Replica) getRemote(id uint64, p *peer) *remoteReplica {
	remote := r.remotes[id]
	if remote == nil {
		remote = &remoteReplica{peer: p}
		r.remotes[id] = remote
	}
	return remote
}

func (r *Replica) receiveMessage(p *peer, m *receivedMessage) {
	s := r.session
	sender := r.config.FindMember(m.from)
	if sender != nil && (sender.Name != p.name || !sender.Incarnation.IsSameDisk(p.Incarnation)) {
		// After acceptReturnedDisk, p answers for a member that is on its later disk. Only a later incarnation replaces that member.
		if sender.Name == p.name && sender.Incarnation > p.Incarnation {
			s.transport.sendRejection(p.name, p.Address, sender.Incarnation, p.bootID)
		}
		return
	}
	remote := r.getRemote(m.from, p)
	// Only requestSnapshot sends a report without an applied index.
	if remote.isMissing = m.report.appliedIndex == 0 && sender != nil && sender.BootID != p.bootID; remote.isMissing {
		return
	}
	remote.report, remote.lastHeardTick = m.report, s.tickCount
	if !r.admitMessage(m) || r.handleReadMessage(remote, m) || r.handleSteadyMessage(m) {
		return
	}
	m = m.cloneMessage() // The library retains it.
	switch m.messageType {
	case raftpb.MsgHeartbeat:
		if m.term >= r.term && m.commitIndex > r.log.GetLastIndex() {
			s.fail(errcode.Errorf(errcode.Corruption, "group=%d has last_index=%d, but has acknowledged index=%d to node=%s",
				r.group, r.log.GetLastIndex(), m.commitIndex, p.name))
			return
		}
	case raftpb.MsgApp:
		if !s.admitAppend(&m.message) {
			return
		}
		trimCommittedEntries(&m.message, r.getRawNode().BasicStatus().GetCommit())
	case raftpb.MsgPreVote:
		if r.contestPreVote(m) {
			return
		}
	case raftpb.MsgAppResp:
		// The answer to a message of an earlier term has index 0. A reelected leader would send its whole log again.
		answersEarlierTerm := !m.message.GetReject() && m.index == 0 && m.term <= r.term
		if answersEarlierTerm || m.message.GetReject() && r.isStaleRejection(remote, m) {
			return
		}
	case raftpb.MsgHeartbeatResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
	default:
		return
	}
	r.stepMessage(&m.message)
}

// trimCommittedEntries removes the entries up to commitIndex from the append m, if it has later ones. The library ignores a whole
// append that starts below commitIndex. The follower would then reject all appends in flight, and the leader would send them again.
func trimCommittedEntries(m *raftpb.Message, commitIndex uint64) {
	if m.GetIndex() < commitIndex && commitIndex < getLastAppendedIndex(m) {
		committedCount := commitIndex - m.GetIndex()
		previous := m.Entries[committedCount-1]
		m.Index, m.LogTerm, m.Entries = new(commitIndex), new(previous.GetTerm()), m.Entries[committedCount:]
	}
}

// isStaleRejection reports whether m rejects an append that was already sent again. One gap makes a follower reject every
// append in flight, and the library would repeat all of them for each rejection that arrives after it has resumed.
func (r *Replica) isStaleRejection(remote *remoteReplica, m *receivedMessage) bool {
	progress, resent := r.getProgress(m.from), &remote.resentAppend
	if !r.leadership.IsLeader || m.term != r.term || progress.State != tracker.StateReplicate {
		return false
	}
	if resent.term == m.term && m.index <= resent.index && r.session.tickCount-resent.tick < staleRejectionTicks {
		return true
	}
	*resent = queuedAppend{m.term, progress.Next - 1, r.session.tickCount}
	return false
}

func (r *Replica) sendMessage(m *raftpb.Message) {
	s := r.session
	if m.GetTo() == r.id {
		r.stepMessage(m)
		return
	}
	remote := r.remotes[m.GetTo()]
	if remote == nil || r.lacksQuorumContact && isFromLeader(m.GetType()) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote:
		r.election.ObserveSentPreVote(s.tickCount)
	case raftpb.MsgSnap:
		s.catchUp.markLeaderChanged(r)
		return
	case raftpb.MsgApp:
		if r.admitAppend(remote, m) {
			r.sendAppend(remote, m)
		}
		return
	default:
	}
	r.queueToRemote(remote, m)
}

func (r *Replica) sendAppend(remote *remoteReplica, m *raftpb.Message) {
	s := r.session
	if !r.selectConnection(remote, m) {
		return
	}
	r.markElectionAppend(m)
	if s.isRecent(remote.lastLargeAppendTick) {
		r.queueToLargeFrame(remote, m)
		return
	}
	// The library follows each commit with an empty append, which would double the frames per entry.
	// The next append or heartbeat carries the commit index instead. An empty append still passes once
	// per heartbeat interval, because it detects that the last append was lost.
	if len(m.Entries) == 0 && remote.lastAppendTick != 0 && s.tickCount-remote.lastAppendTick < heartbeatTicks {
		return
	}
	remote.lastAppendTick = s.tickCount
	r.queueToRemote(remote, m)
}

// selectConnection updates remote.lastLargeAppendTick, and reports whether to send the append m. An append must not
// overtake those that are queued on the other connection: it would be rejected, and each rejection resends all of them.
func (r *Replica) selectConnection(remote *remoteReplica, m *raftpb.Message) bool {
	wasLarge, isLarge := r.session.isRecent(remote.lastLargeAppendTick), sumEntryBytes(m) >= rpc.MinLargeMessageBytes
	hasQueue := wasLarge != isLarge && (!r.policy.HasRecentEntries(r.getProgress(m.GetTo()).Match) ||
		isLarge && r.uncommittedBytes-sumEntryBytes(m) >= rpc.MinLargeMessageBytes/2)
	if isLarge || hasQueue {
		remote.lastLargeAppendTick = r.session.tickCount
	}
	if !isLarge {
		return true
	}
	progress := r.getProgress(m.GetTo())
	if hasQueue && progress.State == tracker.StateReplicate && progress.Match < m.GetIndex() {
		r.getRawNode().ReportUnreachable(m.GetTo()) // The next append starts at the follower's last answer.
		return false
	}
	return m.GetIndex() < progress.Next // The library may have built m before it started again.
}

func (r *Replica) queueToRemote(remote *remoteReplica, m *raftpb.Message) {
	r.session.transport.queueMessage(remote.peer, r.group, m, r.getReport())
}

// queueToLargeFrame passes every empty append: during a bulk load, readers need the follower's commit index to be current.
func (r *Replica) queueToLargeFrame(remote *remoteReplica, m *raftpb.Message) {
	s := r.session
	if len(m.Entries) > 0 {
		// The library repeats a probe after each heartbeat response, and heartbeats overtake it. With frequent
		// barriers, the copies would fill the connection faster than it drains.
		last := &remote.lastQueuedAppend
		switch {
		case last.term != m.GetTerm() || last.index != m.GetIndex() || r.getProgress(m.GetTo()).State == tracker.StateReplicate:
			remote.repeatCount = 0
		case s.tickCount-last.tick < repeatedAppendTicks<<min(remote.repeatCount, 2):
			return
		default:
			remote.repeatCount++
		}
		*last = queuedAppend{m.GetTerm(), m.GetIndex(), s.tickCount}
	}
	remote.lastAppendTick, r.lastLargeAppendTick = s.tickCount, s.tickCount
	remote.peer.largeFrame.appendMessage(r.group, m, r.getReport())
	s.transport.queuePeer(remote.peer, 0)
}

func (r *Replica) getReport() replicaReport {
	if r.isYieldingWAL {
		return replicaReport{appliedIndex: r.appliedIndex} // See remoteReplica.lacksWALSpace.
	}
	return replicaReport{reclaimIndex: r.reclaimIndex, appliedIndex: r.appliedIndex}
}

func sumEntryBytes(m *raftpb.Message) int {
	byteCount := 0
	for _, entry := range m.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}
