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
			path, startTime := new(uploadPath), time.Now()
			for range uploadCount {
				uploads.Go(func() error {
					return path.runUpload(t.Context(), PartBytes, func() error {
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
func startPartUploads(t *testing.T, path *uploadPath, shouldTimeOut func(concurrency int64) bool) *atomic.Int64 {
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
				_ = path.runUpload(t.Context(), PartBytes, uploadPart)
			}
		})
	}
	return &runningCount
}

func TestUploadLimitRecoversFromOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUnavailable atomic.Bool
		runningCount := startPartUploads(t, new(uploadPath), func(int64) bool { return isUnavailable.Load() })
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
			startPartUploads(t, new(uploadPath), func(concurrency int64) bool {
				if elapsed := time.Since(startTime); concurrency > maxConcurrency && elapsed > 3*time.Minute && elapsed < 5*time.Minute {
					t.Errorf("concurrency=%d after elapsed=%s, expected at most %d", concurrency, elapsed, maxConcurrency)
				}
				return concurrency > maxConcurrency
			})
			time.Sleep(5 * time.Minute)
		})
	}
}

func TestSmallUploadDoesNotWaitBehindStalledParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := new(uploadPath)
		startPartUploads(t, path, func(int64) bool { return true })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, byteCount := range []int{300_000, 2 << 20} {
			if err := path.runUpload(ctx, byteCount, func() error { return nil }); err != nil {
				t.Errorf("byte_count=%d: error=%v, expected a permit within 1 s", byteCount, err)
			}
		}
	})
}

func TestSmallUploadsPassAQueueOfMediumOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var path uploadPath
		var uploads sync.WaitGroup
		defer uploads.Wait()
		var startedCount atomic.Int64
		runUpload := func(byteCount int, duration time.Duration) {
			_ = path.runUpload(t.Context(), byteCount, func() error {
				startedCount.Add(1)
				time.Sleep(duration)
				return nil
			})
		}
		for range 40 {
			uploads.Go(func() { runUpload(2<<20, 10*time.Second) })
		}
		synctest.Wait()
		startTime := time.Now()
		if runUpload(300_000, time.Second); time.Since(startTime) > time.Second {
			t.Errorf("duration=%s, expected no wait", time.Since(startTime))
		}
		if count := startedCount.Load(); count > 5 {
			t.Errorf("started_count=%d, expected at most 4 medium uploads and the small one", count)
		}
	})
}

func TestPartsCompleteBehindASlowBufferingProxy(t *testing.T) {
	const uploadCount, bytesPerSecond = 4, 400_000
	synctest.Test(t, func(t *testing.T) {
		checkRepeatedUploads(t, uploadCount, PartBytes, bytesPerSecond, 2)
	})
}
