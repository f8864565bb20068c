package overload

import "sync"

// LimiterSet has one Limiter per destination, so that work which waits for an unavailable destination holds no
// capacity of the others. It never removes a destination.
type LimiterSet struct {
	scheduler *Scheduler
	config    LimiterConfig

	mutex    sync.Mutex // guards limiters
	limiters map[int]*Limiter
}

// NewLimiterSet adds a resource to the scheduler. config.Name must be unique.
func (s *Scheduler) NewLimiterSet(config LimiterConfig) *LimiterSet {
	set := &LimiterSet{scheduler: s, config: config, limiters: map[int]*Limiter{}}
	s.registerQueue(config.Name, set)
	return set
}

// GetLimiter returns the Limiter of destination.
func (s *LimiterSet) GetLimiter(destination int) *Limiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limiters[destination] == nil {
		s.limiters[destination] = s.scheduler.createLimiter(s.config)
	}
	return s.limiters[destination]
}

func (s *LimiterSet) getWaiterCount() (waiterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, limiter := range s.limiters {
		waiterCount += limiter.queue.getWaiterCount()
	}
	return waiterCount
}
