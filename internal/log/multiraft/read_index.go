package multiraft

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// A read round is a heartbeat whose context is the round's number, which a follower of the same term returns. This is
// Raft's ReadIndex, but outside the library, where each round would cost a Ready on every replica.

const (
	// maxPendingReadCount bounds the reads of one group, which accumulate while its quorum is silent.
	maxPendingReadCount = 1 << 16
	// maxAnswerDelay is how long the answers to rounds may wait for a follower's sync, unless a round trip is longer.
	// Beyond it they are worth their own frame (journal/decisions/step-cost.md).
	maxAnswerDelay = 1500 * time.Microsecond
)

// Read is the receiver of StartRead. Its methods must not block.
type Read interface {
	// BeginRound precedes the read's round, and the choice of the commit index that it waits for.
	BeginRound()
	// FinishRound is the callback of ReadIndex.
	FinishRound(err error)
}

type readCallback func(error)

func (readCallback) BeginRound()             {}
func (c readCallback) FinishRound(err error) { c(err) }

// issuedRead waits until a quorum has answered round, and index is applied.
type issuedRead struct {
	round, index uint64
	Read
}

// readQueue holds the reads of a leader.
type readQueue struct {
	hasWaiting atomic.Bool

	mutex        sync.Mutex // guards the next three fields
	isOpen       bool
	waiting      []Read // for the next round
	pendingCount int    // waiting and issued

	// The loopLock guards the rest.
	round        uint64
	issued       []issuedRead
	lastSendTick int64
}

// ReadIndex calls done exactly once. It passes nil after a quorum has confirmed leadership in a round that
// started after this call, and the commit index of that round is applied. Otherwise it passes ErrNotLeader,
// at the latest two election timeouts after the quorum was lost, or errcode.Overloaded. done runs in the
// Raft loop, or before ReadIndex returns for an immediate error.
func (r *Replica) ReadIndex(done func(error)) { r.StartRead(readCallback(done)) }

// StartRead is ReadIndex that also reports the start of the round.
func (r *Replica) StartRead(read Read) {
	if err := r.reads.add(read); err != nil {
		read.FinishRound(err)
		return
	}
	r.CountArrival()
	r.notifyLoop()
}

func (q *readQueue) add(read Read) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return ErrNotLeader
	}
	if q.pendingCount >= maxPendingReadCount {
		return errcode.Errorf(errcode.Overloaded, "read barrier: pending_count=%d has reached the limit", q.pendingCount)
	}
	q.waiting = append(q.waiting, read)
	q.pendingCount++
	q.hasWaiting.Store(true)
	return nil
}

// reset empties the queue and returns its reads.
func (q *readQueue) reset(isOpen bool) []Read {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reads := q.waiting
	for _, read := range q.issued {
		reads = append(reads, read.Read)
	}
	q.isOpen, q.waiting, q.pendingCount, q.issued = isOpen, nil, 0, nil
	return reads
}

// issueReads starts one round for all waiting reads, and returns their number.
func (r *Replica) issueReads() int {
	q := &r.reads
	if !q.hasWaiting.Load() {
		return 0
	}
	q.mutex.Lock()
	q.hasWaiting.Store(false)
	readCount := len(q.waiting)
	for _, read := range q.waiting {
		read.BeginRound()
		q.issued = append(q.issued, issuedRead{round: q.round + 1, index: r.commitIndex, Read: read})
	}
	q.waiting = slices.Delete(q.waiting, 0, readCount)
	q.mutex.Unlock()
	if readCount > 0 {
		q.round++
		r.sendReadRound()
		r.session.host.metrics.readRounds.Inc()
	}
	return readCount
}

// sendReadRound asks every voter, so that a slow one delays nothing.
func (r *Replica) sendReadRound() {
	r.reads.lastSendTick = r.session.tickCount
	var context [8]byte
	binary.LittleEndian.PutUint64(context[:], r.reads.round)
	for i := range r.config.Members {
		if m := &r.config.Members[i]; !m.IsLearner && m.ReplicaID != r.id && !r.lacksQuorumContact {
			r.queueToRemote(r.remotes[m.ReplicaID], &raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: &r.id, To: &m.ReplicaID, Term: &r.term, Context: context[:],
			})
		}
	}
}

// repeatLostReadRound runs at each tick.
func (r *Replica) repeatLostReadRound() {
	if len(r.reads.issued) > 0 && r.session.tickCount-r.reads.lastSendTick >= heartbeatTicks {
		r.sendReadRound()
	}
}

// handleReadMessage reports whether m is a read round of the replica's term, or an answer to one. The library handles
// those of other terms. A later term that it holds before the next Ready has not left this node yet.
func (r *Replica) handleReadMessage(remote *remoteReplica, m *receivedMessage) bool {
	switch context := m.message.Context; {
	case len(context) != 8 || m.term != r.term:
		return false
	case m.messageType == raftpb.MsgHeartbeat && m.commitIndex == 0:
		answer := raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &r.id, To: &m.from, Term: &r.term, Context: context}
		t := &r.session.transport
		t.deferAnswer(remote.peer, r.group, &answer, r.getReport())
		if t.answerDelay > max(maxAnswerDelay, r.session.batcher.roundTrip) && r.isPreferredAnswerer(remote.peer.name) {
			t.queuePeer(remote.peer, 0)
		}
	case m.messageType == raftpb.MsgHeartbeatResp:
		remote.answeredRound = max(remote.answeredRound, binary.LittleEndian.Uint64(context))
		r.markDirty()
	default:
		return false
	}
	return true
}

// isPreferredAnswerer reports whether this replica may answer the rounds of leaderName before its sync. Those are the
// voters that follow the leader in the cyclic order of names and complete its quorum, so that the groups of a cell
// share one additional frame per batch. It affects only latency.
func (r *Replica) isPreferredAnswerer(leaderName string) bool {
	ownName, voterCount, precedingCount := r.session.config.Node.Name, 0, 0
	for i := range r.config.Members {
		if m := &r.config.Members[i]; !m.IsLearner {
			voterCount++
			isAfterLeader, isBeforeSelf := m.Name > leaderName, m.Name < ownName
			if isAfterLeader && isBeforeSelf || ownName < leaderName && (isAfterLeader || isBeforeSelf) {
				precedingCount++
			}
		}
	}
	return precedingCount < voterCount/2
}

// completeReads completes the reads whose round is confirmed and whose index is applied.
func (r *Replica) completeReads() {
	q := &r.reads
	completedCount, confirmedRound := 0, uint64(0)
	for _, read := range q.issued {
		hasAnswered := func(remote *remoteReplica) bool { return remote.answeredRound >= read.round }
		if read.index > r.appliedIndex || read.round > confirmedRound && !r.hasQuorum(hasAnswered) {
			break
		}
		read.FinishRound(nil)
		completedCount, confirmedRound = completedCount+1, read.round
	}
	if completedCount > 0 {
		q.issued = slices.Delete(q.issued, 0, completedCount)
		q.mutex.Lock()
		q.pendingCount -= completedCount
		q.mutex.Unlock()
	}
}
