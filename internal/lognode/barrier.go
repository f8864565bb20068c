package lognode

import (
	"sync"
	"time"

	"github.com/nerola/logvec/internal/errcode"
)

// barrierQueue keeps one ReadIndex in flight. Reads that arrive meanwhile share the next, which is
// issued after their arrival (I9). Node.readBytes bounds it.
type barrierQueue struct {
	mutex   sync.Mutex // guards the fields below
	waiting []*read
	// isBusy promises a later call of issueBarrier.
	isBusy bool
}

func (l *leadership) joinBarrier(pending *read) {
	l.barriers.mutex.Lock()
	wasBusy := l.barriers.isBusy
	l.barriers.waiting, l.barriers.isBusy = append(l.barriers.waiting, pending), true
	l.barriers.mutex.Unlock()
	if !wasBusy {
		l.issueBarrier()
	}
}

// issueBarrier starts a ReadIndex for the waiting reads, if there are any.
func (l *leadership) issueBarrier() {
	l.barriers.mutex.Lock()
	batch := l.barriers.waiting
	l.barriers.waiting, l.barriers.isBusy = nil, len(batch) > 0
	l.barriers.mutex.Unlock()
	if len(batch) == 0 {
		return
	}
	issueTime := time.Now()
	l.replica.handle.ReadIndex(func(err error) {
		for _, pending := range batch {
			switch {
			case err == nil:
				l.enqueueRead(pending)
			case errcode.GetCode(err) == errcode.Overloaded:
				l.finishRead(pending, nil, err)
			default:
				l.redirectRead(pending)
			}
		}
		// A barrier with one read suggests a sequential client, for which waiting gains nothing.
		if delay := l.replica.node.config.BarrierInterval - time.Since(issueTime); delay > 0 && len(batch) > 1 && err == nil {
			time.AfterFunc(delay, l.issueBarrier)
		} else {
			l.issueBarrier()
		}
	})
}
