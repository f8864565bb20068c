package lazy

import (
	"sync"
	"time"
)

// sweepInterval is several times the duration of a write or a barrier on a busy node.
const sweepInterval = 25 * time.Millisecond

// MinDelay is the shortest delay for which a Timer starts without a runtime timer.
const MinDelay = 2 * sweepInterval

// TimeoutHandler is the target of a Timer.
type TimeoutHandler interface{ HandleTimeout() }

// Sweeper shares one runtime timer among its Timers. A Timer that is still running at its second sweep gets a runtime
// timer for its remaining delay, so it is as exact as time.AfterFunc. The zero value is ready, and an idle Sweeper has
// no timer and no goroutine.
type Sweeper struct {
	mutex sync.Mutex // guards the fields below and those of the Timers
	// generations[current] holds the Timers that started since the last sweep. A stopped Timer leaves nil.
	generations [2][]*Timer
	current     uint8
	isScheduled bool
}

// Timer calls a TimeoutHandler on its own goroutine. It may be started again after Stop.
type Timer struct {
	sweeper    *Sweeper
	handler    TimeoutHandler
	dueTime    time.Time
	standard   *time.Timer
	index      int32
	generation uint8
}

// StartTimer makes timer call handler after delay.
func (s *Sweeper) StartTimer(timer *Timer, delay time.Duration, handler TimeoutHandler) {
	*timer = Timer{sweeper: s, handler: handler, dueTime: time.Now().Add(delay)}
	if delay < MinDelay {
		timer.standard = time.AfterFunc(delay, handler.HandleTimeout)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timer.generation, timer.index = s.current, int32(len(s.generations[s.current]))
	s.generations[s.current] = append(s.generations[s.current], timer)
	if !s.isScheduled {
		s.isScheduled = true
		s.scheduleSweep()
	}
}

// Stop reports whether it has prevented the call of the handler. It must be called exactly once after StartTimer.
func (t *Timer) Stop() bool {
	t.sweeper.mutex.Lock()
	defer t.sweeper.mutex.Unlock()
	if t.standard != nil {
		return t.standard.Stop()
	}
	t.sweeper.generations[t.generation][t.index] = nil
	return true
}

// scheduleSweep uses a multiple of sweepInterval, so that all Sweepers of a process share one thread wake-up.
func (s *Sweeper) scheduleSweep() {
	time.AfterFunc(sweepInterval-time.Duration(time.Now().Nanosecond())%sweepInterval, s.sweepTimers)
}

func (s *Sweeper) sweepTimers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isScheduled = len(s.generations[s.current]) > 0
	if s.isScheduled {
		s.scheduleSweep()
	}
	s.current ^= 1
	oldest := s.generations[s.current]
	for _, timer := range oldest {
		if timer != nil {
			timer.standard = time.AfterFunc(time.Until(timer.dueTime), timer.handler.HandleTimeout)
		}
	}
	clear(oldest)
	s.generations[s.current] = oldest[:0]
}
