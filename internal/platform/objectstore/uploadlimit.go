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
)

// uploadLimiter adapts the number of concurrent uploads, so that each takes less than half of its timeout. On a saturated
// link, more would all time out while their bytes are in buffers, where the sender sees no progress.
type uploadLimiter struct {
	// permits has one element per upload that may start. Waiting uploads start in order.
	permits chan struct{}
	mutex   sync.Mutex // guards limit
	limit   int
}

func newUploadLimiter() *uploadLimiter {
	l := &uploadLimiter{permits: make(chan struct{}, maxUploadLimit), limit: initialUploadLimit}
	for range l.limit {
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
	startTime := time.Now()
	err := upload()
	duration := time.Since(startTime)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if duration > timeout/2 && l.limit > minUploadLimit {
		l.limit--
		return err
	}
	if err == nil && duration < timeout/3 && len(l.permits) == 0 && l.limit < maxUploadLimit {
		l.limit++
		l.permits <- struct{}{}
	}
	l.permits <- struct{}{}
	return err
}
