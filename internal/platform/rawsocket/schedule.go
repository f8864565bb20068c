package rawsocket

import (
	"sync"
	"time"
)

const (
	// pollAdvance is the time between a poll and the next batch, in which the requests are parsed and reach the log.
	pollAdvance = time.Millisecond
	// minSynchronizedDuration is the batch duration from which the polls follow the batches. A shorter batch, and one
	// that is overdue, has unsynchronizedPollCount polls.
	minSynchronizedDuration = 4 * time.Millisecond
	unsynchronizedPollCount = 3
	// maxOverdueFactor times the duration of a batch without a successor ends all delays.
	maxOverdueFactor = 3
)

// PollSchedule synchronizes the polls of a server's client sockets with the batches of its log. A request waits for the
// next batch anyway, so it stays in its socket until just before that batch, and one thread wake-up serves all of them
// (journal/decisions/step-cost.md). It affects only latency. The zero value and nil poll without delay.
type PollSchedule struct {
	mutex         sync.Mutex // guards the fields below
	batchEndTime  time.Time
	batchDuration time.Duration
	lastPollTime  time.Time
	// pollSockets wakes the ready sockets, and returns their number.
	pollSockets func() int
	// setPollDelay moves the next delayed poll.
	setPollDelay func(time.Duration)
}

// SetBatch announces a batch that the next one follows after duration.
func (s *PollSchedule) SetBatch(startTime time.Time, duration time.Duration) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchEndTime, s.batchDuration = startTime.Add(duration), duration
	// The previous poll could only estimate the start of this batch, which is usually later.
	if s.setPollDelay != nil && duration >= minSynchronizedDuration {
		s.setPollDelay(time.Until(s.batchEndTime) - pollAdvance)
	}
}

// PollEarly polls now if the polls follow the batches. It returns the number of sockets that became ready within elapsed.
func (s *PollSchedule) PollEarly() (readyCount int, elapsed time.Duration) {
	if s == nil {
		return 0, 0
	}
	s.mutex.Lock()
	pollSockets, duration, lastPollTime := s.pollSockets, s.batchDuration, s.lastPollTime
	s.mutex.Unlock()
	if pollSockets == nil || duration < minSynchronizedDuration {
		return 0, 0
	}
	return pollSockets(), time.Since(lastPollTime)
}

func (s *PollSchedule) setPoller(pollSockets func() int, setPollDelay func(time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pollSockets, s.setPollDelay = pollSockets, setPollDelay
}

// finishPoll returns the delay between a poll at now and the next one. With zero, the next ready socket causes it.
func (s *PollSchedule) finishPoll(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastPollTime = now
	switch remaining := s.batchEndTime.Sub(now); {
	case remaining < -maxOverdueFactor*s.batchDuration:
		return 0
	case s.batchDuration < minSynchronizedDuration || remaining < -2*pollAdvance:
		return s.batchDuration / unsynchronizedPollCount
	case remaining > 3*pollAdvance:
		return remaining - pollAdvance
	default:
		return remaining + s.batchDuration - pollAdvance // This poll has filled the next batch.
	}
}
