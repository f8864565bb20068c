package blobcache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/platform/objectstore"
)

const (
	// A second request starts after twice the median latency. With S3's spread (p99 three times the
	// median), that repeats about 7% of the requests.
	hedgeMedianMultiple = 2
	minHedgeDelay       = 5 * time.Millisecond
	initialMedian       = 25 * time.Millisecond
	// medianStepDivisor sets how far one sample moves the estimate of the median.
	medianStepDivisor = 32
	// transferTimePerByte corresponds to 80 MiB/s for one request.
	transferTimePerByte = 12 * time.Nanosecond
)

// hedgedFetcher reads small ranges with bounded concurrency, and repeats a slow request once.
type hedgedFetcher struct {
	store    objectstore.Store
	requests *semaphore.Weighted
	// medianLatency estimates the time to first byte, in nanoseconds.
	medianLatency atomic.Int64
	hedges        prometheus.Counter
}

func newHedgedFetcher(config Config, metrics promauto.Factory) *hedgedFetcher {
	fetcher := &hedgedFetcher{
		store: config.Store, requests: semaphore.NewWeighted(int64(config.FetchConcurrency)),
		hedges: metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_blob_cache_hedges_total", Help: "Slow range reads that were repeated."}),
	}
	fetcher.medianLatency.Store(int64(initialMedian))
	return fetcher
}

type fetchResult struct {
	data []byte
	err  error
}

func (f *hedgedFetcher) fetchRange(ctx context.Context, key rangeKey) ([]byte, error) {
	if f.requests.Acquire(ctx, 1) != nil {
		return nil, createCanceledError(ctx, key)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan fetchResult, 2)
	sendRequest := func(ctx context.Context) {
		defer f.requests.Release(1)
		data := make([]byte, key.length)
		results <- fetchResult{data, objectstore.ReadBlobRange(ctx, f.store, key.object.FormatKey(), key.position, data)}
	}
	go sendRequest(ctx)

	startTime, median := time.Now(), time.Duration(f.medianLatency.Load())
	transferTime := time.Duration(key.length) * transferTimePerByte
	hedgeTimer := time.NewTimer(max(hedgeMedianMultiple*median, minHedgeDelay) + transferTime)
	defer hedgeTimer.Stop()
	for pendingCount := 1; ; {
		select {
		case <-hedgeTimer.C:
			if f.requests.TryAcquire(1) {
				pendingCount++
				f.hedges.Inc()
				go sendRequest(objectstore.WithoutRetries(ctx))
			}
		case result := <-results:
			if result.err == nil {
				f.updateMedian(time.Since(startTime) - transferTime)
				return result.data, nil
			}
			if pendingCount--; pendingCount == 0 {
				return nil, result.err
			}
		}
	}
}

func (f *hedgedFetcher) updateMedian(sample time.Duration) {
	median := f.medianLatency.Load()
	step := median / medianStepDivisor
	if int64(sample) < median {
		step = -step
	}
	f.medianLatency.Store(max(median+step, int64(time.Millisecond)))
}
