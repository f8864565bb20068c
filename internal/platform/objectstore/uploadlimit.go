package objectstore

import (
	"context"
	"sync"
	"time"
)

const (
	// A smaller upload is not limited, so that it never waits behind the parts of blobs.
	minLimitedUploadBytes = 256 << 10
	// maxUploadLimit exceeds the parts of all jobs of a compactor.
	minUploadLimit, initialUploadLimit, maxUploadLimit = 2, 4, 1024
	// An upload within maxSlowdown of the baseline was limited by its connection. A third upload on a saturated link causes 1.5.
	maxSlowdown = 1.25
	// probeStep changes the limit by half in each round of uploads.
	probeStep = 0.5
	// probeBackoff follows a timeout. In it the limit grows only if the next round would not time out on a saturated link.
	probeBackoff = 5 * time.Minute
)

// uploadLimiter adapts the number of concurrent uploads, so that each takes a third of its timeout, or as long as at the
// minimum limit. On a saturated link, more would all time out while their bytes are in buffers, where the sender sees no progress.
type uploadLimiter struct {
	// permits has one element per upload that may start. Waiting uploads start in order.
	permits chan struct{}
	mutex   sync.Mutex // guards the fields below
	// The integer part of limit is the number of permits.
	limit float64
	// baselineSecondsPerByte is from the last upload that ran at minUploadLimit, or 0 after a timeout.
	baselineSecondsPerByte float64
	probeResumeTime        time.Time
}

func newUploadLimiter() *uploadLimiter {
	l := &uploadLimiter{permits: make(chan struct{}, maxUploadLimit), limit: initialUploadLimit}
	for range initialUploadLimit {
		l.permits <- struct{}{}
	}
	return l
}

// runUpload waits for a permit, and then calls upload, whose attempts have timeout.
func (l *uploadLimiter) runUpload(ctx context.Context, byteCount int, timeout time.Duration, upload func() error) error {
	if byteCount < minLimitedUploadBytes {
		return upload()
	}
	select {
	case <-l.permits:
	case <-ctx.Done():
		return ctx.Err()
	}
	l.mutex.Lock()
	isBaseline := int(l.limit) == minUploadLimit
	l.mutex.Unlock()
	startTime := time.Now()
	err := upload()
	duration := time.Since(startTime)
	secondsPerByte := duration.Seconds() / float64(byteCount)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil && duration >= timeout {
		l.baselineSecondsPerByte, l.probeResumeTime = 0, time.Now().Add(probeBackoff)
	} else if err == nil && isBaseline && int(l.limit) == minUploadLimit {
		l.baselineSecondsPerByte = secondsPerByte
	}
	canProbe := duration < timeout*2/3 || time.Now().After(l.probeResumeTime)
	var step float64
	switch {
	case err == nil && duration < timeout/3:
		step = 1
	case err == nil && canProbe && secondsPerByte <= maxSlowdown*l.baselineSecondsPerByte:
		step = probeStep
	case duration > timeout/2:
		step = -1
	case duration >= timeout/3:
		step = -probeStep
	}
	l.releasePermit(step)
	return err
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
