package blobcache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// A second request starts after hedgeMedianPercent of the median latency. With S3's spread (p99 three times the
	// median), that repeats about 3% of the requests.
	hedgeMedianPercent = 250
	// A read that is still pending after twice that delay indicates a queue or throttling at the store, which a hedge
	// makes worse. It suspends all hedges for hedgeSuspension (journal/decisions/cold-bursts.md).
	hedgeSuspension = 2 * time.Second
	minHedgeDelay   = 5 * time.Millisecond
	initialMedian   = 25 * time.Millisecond
	// medianStepDivisor sets how far one sample moves the estimate of the median.
	medianStepDivisor = 32
	// transferTimePerByte corresponds to 80 MiB/s for one request.
	transferTimePerByte = 12 * time.Nanosecond
)

// hedgedFetcher reads small ranges with bounded concurrency, and repeats a slow request once.
type hedgedFetcher struct {
	store      objectstore.Store
	controller *overload.Controller
	requests   *semaphore.Weighted
	// medianLatency estimates the time to first byte, in nanoseconds.
	medianLatency atomic.Int64
	// hedgeResumeTime is in Unix nanoseconds.
	hedgeResumeTime atomic.Int64
	hedges          prometheus.Counter
	durations       prometheus.Histogram
}

func newHedgedFetcher(config Config, metrics promauto.Factory) *hedgedFetcher {
	fetcher := &hedgedFetcher{
		store: config.Store, controller: config.Controller, requests: semaphore.NewWeighted(int64(config.FetchConcurrency)),
		hedges: metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_blob_cache_hedges_total", Help: "Slow range reads that were repeated."}),
		durations: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "logvec_blob_cache_fetch_seconds", Help: "Duration of the range reads that requests wait for, with retries and hedges.",
			Buckets: []float64{0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10},
		}),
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

	controller := f.controller
	if overload.GetFlow(ctx) != nil {
		controller = nil // The duration includes the pacing.
	}
	startTime, median := time.Now(), time.Duration(f.medianLatency.Load())
	transferTime := time.Duration(key.length) * transferTimePerByte
	hedgeTicker := time.NewTicker(max(median*hedgeMedianPercent/100, minHedgeDelay) + transferTime)
	defer hedgeTicker.Stop()
	for pendingCount, tickCount := 1, 0; ; {
		select {
		case now := <-hedgeTicker.C:
			if tickCount++; tickCount > 1 {
				controller.ReportLatency(overload.ResourceStore, now.Sub(startTime)-transferTime)
				f.hedgeResumeTime.Store(now.Add(hedgeSuspension).UnixNano())
			} else if now.UnixNano() >= f.hedgeResumeTime.Load() && f.requests.TryAcquire(1) {
				pendingCount++
				f.hedges.Inc()
				go sendRequest(objectstore.WithoutRetries(ctx))
			}
		case result := <-results:
			if result.err == nil {
				f.durations.Observe(time.Since(startTime).Seconds())
				controller.ReportLatency(overload.ResourceStore, max(0, time.Since(startTime)-transferTime))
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
