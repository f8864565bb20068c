package objectstore

import (
	"context"
	"sync"
	"time"
)

const (
	// A smaller upload is outside uploadLimiter.limit, so that it never waits behind the parts of blobs.
	minLimitedUploadBytes = 256 << 10
	// MaxReservedUploadBytes is the size of the largest upload that can take the reserved permit.
	MaxReservedUploadBytes = PartBytes / 4
	// After an upload with priority, the reserved permit waits for the next one during a commit and an acquisition.
	priorityHoldDuration = 2 * time.Second
	// maxUploadLimit exceeds the parts of all jobs of a compactor.
	minUploadLimit, initialUploadLimit, maxUploadLimit = 2, 4, 1024
	// An upload within maxSlowdown of the baseline was limited by its connection. A third upload on a saturated link causes 1.5.
	maxSlowdown = 1.25
	// probeStep changes the limit by half in each round of uploads.
	probeStep = 0.5
	// probeBackoff follows a repeated timeout. In it the limit exceeds recoveryLimit only if the next round would not time out on a saturated link.
	probeBackoff = 5 * time.Minute
	// A timeout is repeated if uploads have recovered from another one within repeatedTimeoutInterval.
	repeatedTimeoutInterval = 2 * probeBackoff
)

// uploadLimiter adapts the number of concurrent uploads, so that each takes a third of its timeout, or as long as at the
// minimum limit. On a saturated link, more would all time out while their bytes are in buffers, where the sender sees no progress.
type uploadLimiter struct {
	window congestionWindow
	// permits has one element per upload that may start. Waiting uploads start in order.
	permits chan struct{}
	// reservedPermit keeps small flushes running while large parts hold all permits. It is outside the limit.
	reservedPermit chan struct{}
	// priorityPermit is unbuffered, and passes the reserved permit to an upload with priority.
	priorityPermit chan struct{}
	mutex          sync.Mutex // guards the fields below
	// The integer part of limit is the number of permits.
	limit float64
	// baselineSecondsPerByte is from the last upload that ran at minUploadLimit, or 0 after a repeated timeout.
	baselineSecondsPerByte float64
	probeResumeTime        time.Time
	// timeoutTime is that of the first timeout of the last fault. recoveryTime is that of the first success after it, or zero.
	timeoutTime, recoveryTime time.Time
	// maxSuccessfulConcurrency is the highest runningCount at the start of an upload that has succeeded since timeoutTime.
	runningCount, maxSuccessfulConcurrency int
	// Up to recoveryLimit, uploads at the baseline rate double the limit in each round, because a fault leaves a backlog.
	recoveryLimit int
}

func newUploadLimiter() *uploadLimiter {
	l := &uploadLimiter{
		permits: make(chan struct{}, maxUploadLimit), reservedPermit: make(chan struct{}, 1), priorityPermit: make(chan struct{}), limit: initialUploadLimit,
	}
	l.reservedPermit <- struct{}{}
	for range initialUploadLimit {
		l.permits <- struct{}{}
	}
	return l
}

type uploadPriorityKey struct{}

// WithUploadPriority returns a context whose uploads get the reserved permit before other waiting uploads.
func WithUploadPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadPriorityKey{}, true)
}

func (l *uploadLimiter) releaseReservedPermit(hadPriority bool) {
	if hadPriority {
		go func() {
			select {
			case l.priorityPermit <- struct{}{}:
			case <-time.After(priorityHoldDuration):
				l.reservedPermit <- struct{}{}
			}
		}()
		return
	}
	select {
	case l.priorityPermit <- struct{}{}:
	default:
		l.reservedPermit <- struct{}{}
	}
}

// runUpload waits for a permit, and then calls upload, whose attempts have timeout.
func (l *uploadLimiter) runUpload(ctx context.Context, byteCount int, timeout time.Duration, upload func() error) error {
	runLimited := func() error { return l.runWithinLimit(ctx, byteCount, timeout, upload) }
	if byteCount < minWindowUploadBytes || byteCount > MaxReservedUploadBytes {
		return runLimited()
	}
	return l.window.runUpload(ctx, timeout, runLimited)
}

func (l *uploadLimiter) runWithinLimit(ctx context.Context, byteCount int, timeout time.Duration, upload func() error) error {
	if byteCount < minLimitedUploadBytes {
		return upload()
	}
	var reservedPermit, priorityPermit chan struct{}
	if byteCount <= MaxReservedUploadBytes {
		reservedPermit = l.reservedPermit
		if ctx.Value(uploadPriorityKey{}) != nil {
			priorityPermit = l.priorityPermit
		}
	}
	select {
	case <-l.permits:
	case <-reservedPermit:
		defer l.releaseReservedPermit(priorityPermit != nil)
		return upload()
	case <-priorityPermit:
		defer l.releaseReservedPermit(true)
		return upload()
	case <-ctx.Done():
		return ctx.Err()
	}
	l.mutex.Lock()
	l.runningCount++
	isBaseline, concurrency := int(l.limit) == minUploadLimit, l.runningCount
	l.mutex.Unlock()
	startTime := time.Now()
	err := upload()
	duration := time.Since(startTime)
	secondsPerByte := duration.Seconds() / float64(byteCount)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	if err == nil {
		l.recordSuccess(startTime, concurrency)
		if isBaseline && int(l.limit) == minUploadLimit {
			l.baselineSecondsPerByte = secondsPerByte
		}
	} else if duration >= timeout {
		l.recordTimeout(startTime)
	}
	hasBaselineRate := err == nil && secondsPerByte <= maxSlowdown*l.baselineSecondsPerByte
	var step float64
	switch {
	case err == nil && duration < timeout/3, hasBaselineRate && int(l.limit) < l.recoveryLimit:
		step = 1
	case hasBaselineRate:
		if duration < timeout*2/3 || time.Now().After(l.probeResumeTime) {
			step = probeStep
		}
	case duration > timeout/2:
		step = -1
	case duration >= timeout/3:
		step = -probeStep
	}
	if err == nil && step < 0 && l.baselineSecondsPerByte > 0 && l.recoveryLimit == maxUploadLimit {
		l.recoveryLimit = 0 // The link is saturated.
	}
	l.releasePermit(step)
	return err
}

func (l *uploadLimiter) recordSuccess(startTime time.Time, concurrency int) {
	if startTime.Before(l.timeoutTime) {
		return
	}
	l.maxSuccessfulConcurrency = max(l.maxSuccessfulConcurrency, concurrency)
	if l.recoveryTime.IsZero() {
		l.recoveryTime = time.Now()
	}
}

// recordTimeout treats a first timeout as an outage. Saturation looks the same, but recurs when the limit has grown again.
func (l *uploadLimiter) recordTimeout(startTime time.Time) {
	if !l.timeoutTime.IsZero() && (l.recoveryTime.IsZero() || startTime.Before(l.recoveryTime)) {
		return // The upload belongs to the recorded fault.
	}
	l.recoveryLimit = maxUploadLimit
	if time.Since(l.timeoutTime) < repeatedTimeoutInterval {
		l.recoveryLimit, l.baselineSecondsPerByte, l.probeResumeTime = l.maxSuccessfulConcurrency, 0, time.Now().Add(probeBackoff)
	}
	l.timeoutTime, l.recoveryTime, l.maxSuccessfulConcurrency = time.Now(), time.Time{}, 0
}

// releasePermit adds step, from -1 to 1, to the limit. The limit grows only while all permits are in use.
func (l *uploadLimiter) releasePermit(step float64) {
	previousCount := int(l.limit)
	if step < 0 || len(l.permits) == 0 {
		l.limit = min(max(l.limit+step, minUploadLimit), maxUploadLimit)
	}
	for range 1 + int(l.limit) - previousCount {
		l.permits <- struct{}{}
	}
}
