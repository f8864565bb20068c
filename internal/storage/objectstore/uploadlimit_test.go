package objectstore

import (
	"context"
	"io"
	"net/http"
	"sync"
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

const partTimeout = attemptTimeout + PartBytes*uploadTimePerByte

// startPartUploads keeps 64 parts queued until the test ends. Each takes 75% of partTimeout, or times out if shouldTimeOut
// is true for the concurrency shortly after its start. It returns the number of running uploads.
func startPartUploads(t *testing.T, limiter *uploadLimiter, shouldTimeOut func(concurrency int64) bool) *atomic.Int64 {
	var runningCount atomic.Int64
	var uploaders sync.WaitGroup
	t.Cleanup(uploaders.Wait)
	uploadPart := func() error {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		if time.Sleep(time.Millisecond); shouldTimeOut(runningCount.Load()) {
			time.Sleep(partTimeout)
			return errStalled
		}
		time.Sleep(partTimeout * 3 / 4)
		return nil
	}
	for range 64 {
		uploaders.Go(func() {
			for t.Context().Err() == nil {
				_ = limiter.runUpload(t.Context(), PartBytes, partTimeout, uploadPart)
			}
		})
	}
	return &runningCount
}

func TestUploadLimitRecoversFromOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUnavailable atomic.Bool
		runningCount := startPartUploads(t, newUploadLimiter(), func(int64) bool { return isUnavailable.Load() })
		for outageIndex := range 3 {
			isUnavailable.Store(true)
			time.Sleep(30 * time.Second)
			isUnavailable.Store(false)
			if time.Sleep(time.Minute); runningCount.Load() < 16 {
				t.Errorf("outage_index=%d: concurrency=%d after 1 minute, expected at least 16", outageIndex, runningCount.Load())
			}
		}
	})
}

func TestRepeatedTimeoutsStopTheGrowthOfTheUploadLimit(t *testing.T) {
	for _, maxConcurrency := range []int64{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			startPartUploads(t, newUploadLimiter(), func(concurrency int64) bool {
				if elapsed := time.Since(startTime); concurrency > maxConcurrency && elapsed > 3*time.Minute && elapsed < probeBackoff {
					t.Errorf("concurrency=%d after elapsed=%s, expected at most %d", concurrency, elapsed, maxConcurrency)
				}
				return concurrency > maxConcurrency
			})
			time.Sleep(probeBackoff)
		})
	}
}

func TestSmallUploadDoesNotWaitBehindStalledParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newUploadLimiter()
		startPartUploads(t, limiter, func(int64) bool { return true })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, byteCount := range []int{300_000, 2 << 20} {
			if err := limiter.runUpload(ctx, byteCount, attemptTimeout, func() error { return nil }); err != nil {
				t.Errorf("byte_count=%d: error=%v, expected a permit within 1 s", byteCount, err)
			}
		}
	})
}

func TestPriorityUploadsPassTheQueueWithoutMoreConcurrency(t *testing.T) {
	const queuedDuration = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		limiter, running := newUploadLimiter(), make(chan struct{}, initialUploadLimit+1)
		runUpload := func(ctx context.Context, duration time.Duration) error {
			return limiter.runUpload(ctx, MaxReservedUploadBytes, attemptTimeout, func() error {
				if len(running) == cap(running) {
					t.Errorf("running_count exceeds %d", cap(running))
				}
				running <- struct{}{}
				time.Sleep(duration)
				<-running
				return nil
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*queuedDuration)
		defer cancel()
		for range 40 {
			go func() { _ = runUpload(ctx, queuedDuration) }()
		}
		for index := range 5 {
			time.Sleep(time.Second)
			if err := runUpload(WithUploadPriority(ctx), time.Second/2); err != nil {
				t.Errorf("index=%d: error=%v, expected a permit within %s", index, err, 2*queuedDuration)
			}
		}
		time.Sleep(3 * queuedDuration)
	})
}
