package overload

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	initialWindowLimit = 4
	// A transfer within maxSlowdown of the baseline was limited by its connection, not by the other transfers.
	maxSlowdown = 1.25
	// probeStep changes the limit by half in each round of transfers.
	probeStep = 0.5
	// A first timeout may be an outage. After a repeated one, slow transfers keep the concurrency that has succeeded for probeBackoff.
	probeBackoff = 5 * time.Minute
)

// Window adapts the number of concurrent transfers of similar size to one server, so that they fill its link without
// queueing. The limit grows while transfers are fast, or no slower than one that runs alone. It is safe for concurrent
// use, and its zero value is ready.
type Window struct {
	mutex sync.Mutex // guards the fields below
	// The integer part of limit bounds runningCount. It is 0 before the first transfer.
	limit        float64
	runningCount int
	// waiters is in starting order. A channel is closed when its transfer is added to runningCount.
	waiters []chan struct{}
	// baselineSecondsPerByte is from the last transfer that ran alone under a limit of 1, or 0.
	baselineSecondsPerByte float64
	// maxSuccessfulCount is the highest concurrency of a successful transfer that has started since timeoutTime.
	maxSuccessfulCount int
	timeoutTime        time.Time
	// maxLimit applies until probeResumeTime.
	maxLimit        float64
	probeResumeTime time.Time
}

// RunTransfer waits for its turn, and then calls transfer, which is fast if it takes less than targetDuration.
func (w *Window) RunTransfer(ctx context.Context, byteCount int, targetDuration time.Duration, transfer func() error) error {
	concurrency, isExclusive, err := w.acquirePermit(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = transfer()
	duration := time.Since(startTime)
	secondsPerByte := duration.Seconds() / float64(byteCount)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil && isExclusive {
		w.baselineSecondsPerByte = secondsPerByte
	}
	hasTimedOut := err != nil && duration >= targetDuration && ctx.Err() == nil
	if hasTimedOut {
		w.recordTimeoutLocked()
	} else if err == nil && !startTime.Before(w.timeoutTime) {
		w.maxSuccessfulCount = max(w.maxSuccessfulCount, concurrency)
	}
	var step float64
	switch {
	case hasTimedOut && isExclusive:
		step = float64(len(w.waiters)) // Concurrency is not the cause, and the waiters must not time out one after another.
	case hasTimedOut:
		step = -w.limit
	case err != nil:
	case duration < targetDuration, secondsPerByte <= maxSlowdown*w.baselineSecondsPerByte:
		step = 1
	case w.baselineSecondsPerByte == 0:
		step = -1
	default:
		step = -probeStep
	}
	if step < 0 || w.runningCount >= int(w.limit) {
		w.limit = max(1, w.limit+step)
	}
	if duration >= targetDuration && time.Now().Before(w.probeResumeTime) {
		w.limit = min(w.limit, w.maxLimit)
	}
	w.runningCount--
	w.grantPermitsLocked()
	return err
}

func (w *Window) recordTimeoutLocked() {
	now := time.Now()
	if w.maxSuccessfulCount > 0 && now.Sub(w.timeoutTime) < 2*probeBackoff {
		w.maxLimit, w.probeResumeTime = float64(w.maxSuccessfulCount), now.Add(probeBackoff)
	}
	w.timeoutTime, w.maxSuccessfulCount = now, 0
}

// acquirePermit returns the number of running transfers, and whether this one runs alone under a limit of 1.
func (w *Window) acquirePermit(ctx context.Context) (concurrency int, isExclusive bool, _ error) {
	permit := make(chan struct{})
	w.mutex.Lock()
	if w.waiters = append(w.waiters, permit); w.limit == 0 {
		w.limit = initialWindowLimit
	}
	w.grantPermitsLocked()
	w.mutex.Unlock()
	select {
	case <-permit:
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.waiters, permit); index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
		return 0, false, ctx.Err()
	}
	return w.runningCount, int(w.limit) == 1 && w.runningCount == 1, nil
}

func (w *Window) grantPermitsLocked() {
	for len(w.waiters) > 0 && w.runningCount < int(w.limit) {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
		w.runningCount++
	}
}
