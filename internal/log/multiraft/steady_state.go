package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Most entries only extend equal logs under a stable leader. The Raft library allocates about 140 objects for each one, and
// copies its data. So a replica replicates them in a steady state outside the library (journal/decisions/step-cost.md), with the
// library's messages and WAL records. Each replica decides that by itself.
//
// Invariants:
//
//   - In the steady state the term, the vote, the leader and the configuration are constant, and no entry is replaced.
//   - The library's state is stale meanwhile. getRawNode, the only access to it, first ends the steady state and updates it.

// maxSteadyLag bounds the entries that a follower has not acknowledged or not applied. A longer backlog needs the
// library's flow control.
const maxSteadyLag = 8

type steadyRole uint8

const (
	steadyNone steadyRole = iota
	steadyFollower
	steadyLeader
)

// steadyState is guarded by the loopLock. Only a leader uses the fields after role.
type steadyState struct {
	role steadyRole
	// libraryLastIndex is the last entry that the library knows. isReplaying hides the later ones from its storage.
	libraryLastIndex uint64
	isReplaying      bool
	// members is parallel to the configuration's.
	members []steadyMember
}

// getRawNode returns the library's state machine, which is current until the next proposal or append.
func (r *Replica) getRawNode() *raft.RawNode {
	r.leaveSteadyLeader()
	r.leaveSteadyFollower()
	return r.rawNode
}

// handleSteadyMessage returns false if the library must step m.
func (r *Replica) handleSteadyMessage(m *receivedMessage) bool {
	switch {
	case m.term != r.term:
		return false
	case m.messageType == raftpb.MsgAppResp:
		return !m.isRejected && r.recordSteadyMatch(m.from, m.index)
	case m.from != r.leaderID:
		return false
	case m.messageType == raftpb.MsgApp:
		return r.handleSteadyAppend(m)
	case m.messageType == raftpb.MsgHeartbeat:
		return r.handleSteadyHeartbeat(m)
	}
	return false
}

func (r *Replica) applySteadyEntries() {
	for r.appliedIndex < r.commitIndex {
		r.applyEntry(r.readEntry(r.appliedIndex + 1))
	}
}

// acknowledgment is a successful raftpb.MsgAppResp that needs no allocation.
type acknowledgment struct{ leaderID, term, index uint64 }

// acknowledgeAfterSync confirms the entries up to index to the leader, which may be this replica.
func (r *Replica) acknowledgeAfterSync(index uint64) {
	r.deferUntilSync(deferredMessage{acknowledgment: acknowledgment{r.leaderID, r.term, index}})
}

func (r *Replica) sendAcknowledgment(a acknowledgment) {
	if remote := r.remotes[a.leaderID]; remote != nil {
		r.queueToRemote(remote, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &r.id, To: &a.leaderID, Term: &a.term, Index: &a.index})
	} else if a.leaderID == r.id && a.term == r.term && !r.recordSteadyMatch(r.id, a.index) {
		r.stepAcknowledgment(r.id, a.index)
	}
}

func (r *Replica) stepAcknowledgment(id, index uint64) {
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, To: &r.id, Term: new(r.term), Index: &index})
}
