package multiraft

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// steadyMember is the progress of a member, which has been sent every entry.
type steadyMember struct {
	id, matchIndex uint64
	// remote is nil for the leader.
	remote *remoteReplica
	// hasAcknowledged is set by an acknowledgment that the library has not seen.
	hasAcknowledged bool
}

func (s *steadyState) findMember(id uint64) *steadyMember {
	for i := range s.members {
		if s.role == steadyLeader && s.members[i].id == id {
			return &s.members[i]
		}
	}
	return nil
}

// enterSteadyLeader reports whether the replica, which may propose, is now in the steady state.
func (r *Replica) enterSteadyLeader() bool {
	steady := &r.steady
	if steady.role != steadyNone || r.rawNode.HasReady() {
		return steady.role == steadyLeader
	}
	steady.libraryLastIndex, steady.members = r.log.GetLastIndex(), steady.members[:0]
	for _, m := range r.config.Members {
		progress, remote := r.getProgress(m.ReplicaID), r.remotes[m.ReplicaID]
		if remote != nil && (progress.State != tracker.StateReplicate || progress.Next != steady.libraryLastIndex+1) {
			return false
		}
		steady.members = append(steady.members, steadyMember{id: m.ReplicaID, matchIndex: progress.Match, remote: remote})
	}
	steady.role = steadyLeader
	return true
}

// needsFlowControl reports whether an append to m may have to wait, or to use the connection for large frames.
func (r *Replica) needsFlowControl(m steadyMember) bool {
	return m.remote != nil && (m.matchIndex+maxSteadyLag <= r.log.GetLastIndex() ||
		r.session.isRecent(m.remote.lastLargeAppendTick) || m.remote.lacksWALSpace())
}

// proposeSteadyEntry appends a copy of data and sends it to all followers. It returns false if the library must do that.
func (r *Replica) proposeSteadyEntry(data []byte) bool {
	if len(data) >= rpc.MinLargeMessageBytes || r.lacksQuorumContact || !r.enterSteadyLeader() || slices.ContainsFunc(r.steady.members, r.needsFlowControl) {
		return false
	}
	previousIndex := r.log.GetLastIndex()
	previousTerm := r.log.GetTerm(previousIndex)
	entries := [...]*raftpb.Entry{raftstore.NewEntry(r.term, previousIndex+1, raftpb.EntryNormal, bytes.Clone(data))}
	r.appendEntry(entries[0])
	for _, m := range r.steady.members {
		if m.remote != nil {
			m.remote.lastAppendTick = r.session.tickCount
			r.queueToRemote(m.remote, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: &r.id, To: &m.id, Term: &r.term,
				Index: &previousIndex, LogTerm: &previousTerm, Commit: &r.commitIndex, Entries: entries[:],
			})
		}
	}
	r.acknowledgeAfterSync(previousIndex + 1)
	return true
}

// recordSteadyMatch handles an acknowledgment of the current term, and returns false if the library must do that. All
// uncommitted entries have that term, because a leader proposes only after it has applied its first one.
func (r *Replica) recordSteadyMatch(id, index uint64) bool {
	sender := r.steady.findMember(id)
	if sender == nil || index == 0 || index > r.log.GetLastIndex() {
		return false
	}
	sender.matchIndex, sender.hasAcknowledged = max(sender.matchIndex, index), true
	hasNextEntry := func(m member) bool { return r.steady.findMember(m.ReplicaID).matchIndex > r.commitIndex }
	for r.config.HasMajority(hasNextEntry) {
		r.commitIndex++
		r.markDirty()
	}
	return true
}

// leaveSteadyLeader repeats the proposals and the acknowledgments to the library, which must reach the same commit index.
func (r *Replica) leaveSteadyLeader() {
	if r.steady.role != steadyLeader {
		return
	}
	r.steady.role = steadyNone
	r.replayProposals()
	for _, m := range r.steady.members {
		if m.hasAcknowledged {
			r.stepAcknowledgment(m.id, m.matchIndex)
		}
	}
	status := r.rawNode.BasicStatus()
	if status.GetCommit() != r.commitIndex {
		panic(fmt.Sprintf("group=%d has commit_index=%d, but the Raft library has %d", r.group, r.commitIndex, status.GetCommit()))
	}
	if status.Applied < r.appliedIndex {
		r.stepMessage(&raftpb.Message{
			Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{{Index: new(r.appliedIndex)}},
		})
	}
}

// replayProposals proposes an empty entry for each one that the library lacks. It discards their records and appends, and
// reports them as stored, after which the library reads the real ones from the log.
func (r *Replica) replayProposals() {
	entryCount := int(r.log.GetLastIndex() - r.steady.libraryLastIndex)
	if entryCount == 0 {
		return
	}
	r.steady.isReplaying = true
	err := r.rawNode.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: slices.Repeat([]*raftpb.Entry{{}}, entryCount)})
	ready := r.rawNode.Ready()
	r.steady.isReplaying = false
	if err != nil || len(ready.Entries) != entryCount || len(ready.CommittedEntries) > 0 {
		panic(fmt.Sprintf("replay of entry_count=%d in group=%d appended %d entries and committed %d: %v",
			entryCount, r.group, len(ready.Entries), len(ready.CommittedEntries), err))
	}
	for _, m := range ready.Messages {
		for _, response := range m.Responses {
			if response.GetType() == raftpb.MsgStorageAppendResp {
				r.stepMessage(response)
			}
		}
	}
}
