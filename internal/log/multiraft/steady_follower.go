package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// enterSteadyFollower reports whether the replica is now a follower in the steady state.
func (r *Replica) enterSteadyFollower() bool {
	if r.steady.role != steadyNone {
		return r.steady.role == steadyFollower
	}
	isConfigChange := func(slot raftstore.Slot) bool { return slot.EntryType != raftpb.EntryNormal }
	// Without a Ready, the replica's term, vote, leader, log and commit index equal the library's.
	if r.rawNode.HasReady() || r.rawNode.BasicStatus().RaftState != raft.StateFollower ||
		slices.ContainsFunc(r.log.GetSlots(r.appliedIndex+1), isConfigChange) {
		return false
	}
	r.steady.role = steadyFollower
	return true
}

// leaveSteadyFollower restarts the library from the log. A heartbeat, whose answer is discarded, tells it the leader.
func (r *Replica) leaveSteadyFollower() {
	if r.steady.role == steadyFollower {
		r.applySteadyEntries() // The discarded Ready would have them.
		r.loadRawNode()
		_ = r.rawNode.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(r.leaderID), To: &r.id, Term: new(r.term)}) // never fails
		r.rawNode.Ready()
	}
}

// handleSteadyAppend takes an append of the current leader that directly follows the last entry.
func (r *Replica) handleSteadyAppend(m *receivedMessage) bool {
	entries, lastIndex := m.message.Entries, m.index+uint64(len(m.message.Entries))
	if m.index != r.log.GetLastIndex() || m.logTerm != r.log.GetTerm(m.index) || lastIndex > r.appliedIndex+maxSteadyLag ||
		sumEntryBytes(&m.message) >= rpc.MinLargeMessageBytes || r.session.isWALBlocked() {
		return false
	}
	for i, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || entry.GetIndex() != m.index+1+uint64(i) {
			return false
		}
	}
	// The empty appends between the large ones of a bulk load do not start a steady state.
	if len(entries) == 0 && r.steady.role == steadyNone || !r.enterSteadyFollower() {
		return false
	}
	r.followCommitIndex(min(m.commitIndex, lastIndex))
	for _, entry := range entries {
		r.appendEntry(entry)
	}
	r.acknowledgeAfterSync(lastIndex)
	return true
}

func (r *Replica) handleSteadyHeartbeat(m *receivedMessage) bool {
	if r.steady.role != steadyFollower || m.commitIndex > r.log.GetLastIndex() {
		return false
	}
	r.followCommitIndex(m.commitIndex)
	r.queueToRemote(r.remotes[m.from], &raftpb.Message{
		Type: raftpb.MsgHeartbeatResp.Enum(), From: &r.id, To: &m.from, Term: &r.term, Context: m.message.Context,
	})
	return true
}

func (r *Replica) followCommitIndex(commitIndex uint64) {
	r.election.ObserveLeaderMessage(r.session.tickCount)
	r.commitIndex = max(r.commitIndex, commitIndex)
	r.markDirty()
}
