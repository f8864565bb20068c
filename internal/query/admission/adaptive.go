package admission

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	probeInterval = 10 * time.Millisecond
	// A timer that fires maxWakeupDelay late shows that goroutines wait for a core.
	maxWakeupDelay = 3 * time.Millisecond
	// minCapacityDivisor keeps a share of the capacity on a node that is busy with other work.
	minCapacityDivisor = 12
)

// RunAdaptation lowers the capacity while goroutines wait for a core, and raises it again when they do not, so
// that the limited work yields the CPU to other requests. It has no timer while the Limiter is nearly idle, and
// returns when ctx is canceled.
func (l *Limiter) RunAdaptation(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.becameBusy:
		}
		for isBusy := true; isBusy; {
			startTime := time.Now()
			isBusy = clock.SleepFor(ctx, probeInterval) && l.adaptCapacity(time.Since(startTime)-probeInterval)
		}
	}
}

func (l *Limiter) getMinCapacity() int { return max(1, l.config.Capacity/minCapacityDivisor) }

// adaptCapacity is an additive increase and a multiplicative decrease. It reports whether the next probe is needed.
func (l *Limiter) adaptCapacity(wakeupDelay time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if wakeupDelay >= maxWakeupDelay {
		l.capacity = max(l.getMinCapacity(), l.capacity*7/8)
	} else {
		l.capacity = min(l.config.Capacity, l.capacity+1)
		l.admitWaitersLocked()
	}
	if l.runningCost == 0 {
		l.capacity = l.config.Capacity
	}
	return l.runningCost > 0
}
