package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// followerRead waits until a follower has applied a committed position.
type followerRead struct {
	position  logPosition
	startTick int64
	done      func(isApplied bool)
}

// GetAppliedPosition may be called only from a callback of ReadIndex.
func (r *Replica) GetAppliedPosition() (term, index uint64) { return r.appliedTerm, r.appliedIndex }

// AwaitCommitted calls done at most once, in the Raft loop. The entry at (term, index) must be committed.
func (r *Replica) AwaitCommitted(term, index uint64, done func(isApplied bool)) {
	s := r.session
	s.runLocked(func() {
		if index <= r.appliedIndex {
			done(true)
			return
		}
		r.followerReads = append(r.followerReads, followerRead{logPosition{term, index}, s.tickCount, done})
		r.markDirty()
		s.runIteration()
	})
}

// advanceFollowerReads commits the awaited entries, because the leader announces a commit only with its next message.
func (r *Replica) advanceFollowerReads() {
	r.followerReads = slices.DeleteFunc(r.followerReads, func(read followerRead) bool {
		isApplied := read.position.Index <= r.appliedIndex
		if isApplied || r.session.tickCount-read.startTick > heartbeatTicks {
			read.done(isApplied)
			return true
		}
		if r.leaderID != raft.None && r.leaderID != r.id && read.position.Index > r.commitIndex && r.log.getTerm(read.position.Index) == read.position.Term {
			r.stepMessage(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(r.leaderID), To: &r.id, Term: new(r.term), Commit: new(read.position.Index),
			})
		}
		return false
	})
}
