package objectstore

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
)

// sharedLink buffers each request's body, and divides bytesPerSecond among the running requests.
type sharedLink struct {
	bytesPerSecond int64
	requestCount   atomic.Int64
}

func (l *sharedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	const stepsPerSecond = 10
	l.requestCount.Add(1)
	defer l.requestCount.Add(-1)
	byteCount, err := io.Copy(io.Discard, request.Body)
	for ; byteCount > 0; byteCount -= l.bytesPerSecond / stepsPerSecond / l.requestCount.Load() {
		if !clock.SleepFor(request.Context(), time.Second/stepsPerSecond) {
			return nil, request.Context().Err()
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}, err
}

func TestUploadsUseTheLinkWithoutTimeouts(t *testing.T) {
	const uploadCount, uploadBytes = 200, 500_000
	for bytesPerSecond, maxDuration := range map[int64]time.Duration{1e6: 120 * time.Second, 1e9: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store := createStoreWithTransport(&sharedLink{bytesPerSecond: bytesPerSecond})
			var uploads errgroup.Group
			startTime, data := time.Now(), make([]byte, uploadBytes)
			for range uploadCount {
				uploads.Go(func() error { return store.PutObject(t.Context(), "key", data) })
			}
			if err := uploads.Wait(); err != nil || time.Since(startTime) > maxDuration {
				t.Errorf("bytes_per_second=%d: error=%v after duration=%s, expected success within %s", bytesPerSecond, err, time.Since(startTime), maxDuration)
			}
		})
	}
}

func TestUploadLimitGrowsOnSlowConnections(t *testing.T) {
	const uploadCount, maxRoundCount, timeout = 200, 15, attemptTimeout + PartBytes*uploadTimePerByte
	for _, uploadDuration := range []time.Duration{timeout * 4 / 10, timeout * 6 / 10, timeout * 9 / 10} {
		synctest.Test(t, func(t *testing.T) {
			var uploads errgroup.Group
			limiter, startTime := newUploadLimiter(), time.Now()
			for range uploadCount {
				uploads.Go(func() error {
					return limiter.runUpload(t.Context(), PartBytes, timeout, func() error {
						time.Sleep(uploadDuration)
						return nil
					})
				})
			}
			err := uploads.Wait()
			if roundCount := int(time.Since(startTime) / uploadDuration); err != nil || roundCount > maxRoundCount {
				t.Errorf("upload_duration=%s: error=%v round_count=%d, expected at most %d", uploadDuration, err, roundCount, maxRoundCount)
			}
		})
	}
}
