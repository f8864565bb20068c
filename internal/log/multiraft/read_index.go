package multiraft

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// maxPendingReadCount bounds the reads of one group, which accumulate while its quorum is silent.
const maxPendingReadCount = 1 << 16

// issuedRead belongs to a ReadIndex round. index is 0 until a quorum has confirmed the round.
type issuedRead struct {
	round, index uint64
	issueTime    time.Time
	done         func(error)
}

// readQueue holds the reads of a leader.
type readQueue struct {
	hasWaiting atomic.Bool

	mutex        sync.Mutex // guards the next three fields
	isOpen       bool
	waiting      []func(error) // for the next round
	pendingCount int           // waiting and issued

	// The loopLock guards the rest.
	round          uint64
	issued         []issuedRead
	confirmedCount int // the leading reads of issued that have an index
}

// ReadIndex calls done exactly once. It passes nil after a quorum has confirmed leadership in a round that
// started after this call, and the commit index of that round is applied. Otherwise it passes ErrNotLeader,
// at the latest two election timeouts after the quorum was lost, or errcode.Overloaded. done runs in the
// Raft loop, or before ReadIndex returns for an immediate error.
func (r *Replica) ReadIndex(done func(error)) {
	if err := r.reads.add(done); err != nil {
		done(err)
		return
	}
	r.notifyLoop()
}

func (q *readQueue) add(done func(error)) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return ErrNotLeader
	}
	if q.pendingCount >= maxPendingReadCount {
		return errcode.Errorf(errcode.Overloaded, "read barrier: pending_count=%d has reached the limit", q.pendingCount)
	}
	q.waiting = append(q.waiting, done)
	q.pendingCount++
	q.hasWaiting.Store(true)
	return nil
}

// reset empties the queue and returns the callbacks of its reads.
func (q *readQueue) reset(isOpen bool) []func(error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	callbacks := q.waiting
	for _, read := range q.issued {
		callbacks = append(callbacks, read.done)
	}
	q.isOpen, q.waiting, q.pendingCount, q.issued, q.confirmedCount = isOpen, nil, 0, nil, 0
	return callbacks
}

// issueReads starts one round for all waiting reads.
func (r *Replica) issueReads() {
	q := &r.reads
	if !q.hasWaiting.Load() || !r.session.tryEnterGate(&r.session.readGate) {
		return
	}
	issueTime := time.Now()
	q.mutex.Lock()
	q.hasWaiting.Store(false)
	readCount := len(q.waiting)
	for _, done := range q.waiting {
		q.issued = append(q.issued, issuedRead{round: q.round + 1, issueTime: issueTime, done: done})
	}
	clear(q.waiting)
	q.waiting = q.waiting[:0]
	q.mutex.Unlock()
	if readCount > 0 {
		q.round++
		r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, q.round))
		r.session.host.metrics.readRounds.Inc()
	}
}

// completeReads records the confirmed rounds, and completes the reads whose index is applied.
func (r *Replica) completeReads(states []raft.ReadState) {
	q := &r.reads
	for _, state := range states {
		r.session.readGate.open()
		round := binary.LittleEndian.Uint64(state.RequestCtx)
		for ; q.confirmedCount < len(q.issued) && q.issued[q.confirmedCount].round <= round; q.confirmedCount++ {
			q.issued[q.confirmedCount].index = state.Index
		}
	}
	completedCount := 0
	for ; completedCount < q.confirmedCount && q.issued[completedCount].index <= r.appliedIndex; completedCount++ {
		q.issued[completedCount].done(nil)
	}
	if completedCount > 0 {
		q.issued, q.confirmedCount = slices.Delete(q.issued, 0, completedCount), q.confirmedCount-completedCount
		q.mutex.Lock()
		q.pendingCount -= completedCount
		q.mutex.Unlock()
	}
}
