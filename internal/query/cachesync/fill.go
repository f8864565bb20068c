package cachesync

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// windowBytes bounds the bytes in flight, so that the fill slows down on a congested network instead of queueing
	// in front of barriers. It sustains about 100 MiB/s with the latency of S3 (journal/decisions/cache-fill.md).
	windowBytes = 2 * collection.MaxRunBytes
	// maxGapBytes is read and discarded instead of starting another GET. It is small, because the gaps belong to
	// other nodes, which read them too.
	maxGapBytes = 32 << 10
	// maxFillUsage is the share of the disk cache above which a speculative fill would only evict what queries have read.
	maxFillUsage = 0.9
	// standbyRateDivisor leaves a standby 2 MiB/s per core by default, a little more than a server ingests at the full load. No query
	// waits for its segments, so it spreads a backlog over minutes.
	standbyRateDivisor = 16
	// minReplacementPeriod limits the downloads of a full cache to 0.6 MB/s for each GB of its secondary copies.
	minReplacementPeriod = 30 * time.Minute
)

// filler fetches segments within limits that all shards share.
type filler struct {
	blobs                       *blobcache.Cache
	rateLimit, standbyRateLimit overload.RateLimit
	window                      *semaphore.Weighted
	fetchCount, fetchedBytes    prometheus.Counter
	standbyBytes                prometheus.Counter

	mutex               sync.Mutex // guards nextReplacementTime
	nextReplacementTime time.Time
}

func newFiller(config *Config, metrics promauto.Factory) *filler {
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_cache_fill_rate_limit_bytes", Help: "Bytes per second that the background fill may fetch now."},
		func() float64 {
			return min(float64(config.FillRate), config.Controller.GetFlow(overload.ClassCacheFill).GetRate())
		})
	return &filler{
		blobs: config.Blobs, rateLimit: overload.RateLimit{BytesPerSecond: config.FillRate}, window: semaphore.NewWeighted(windowBytes),
		standbyRateLimit: overload.RateLimit{BytesPerSecond: max(1, config.FillRate/standbyRateDivisor)},
		standbyBytes:     metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_cache_fill_standby_bytes_total", Help: "Bytes that the background fill has fetched for a standby."}),
		fetchCount:       metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_cache_fill_fetches_total", Help: "Runs of segments fetched by the background fill."}),
		fetchedBytes:     metrics.NewCounter(prometheus.CounterOpts{Name: "logvec_cache_fill_bytes_total", Help: "Bytes fetched by the background fill."}),
	}
}

func (f *filler) isCached(entry collection.Segment) bool {
	return f.blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length))
}

func (f *filler) hasFreeSpace(sizeBytes uint64) bool {
	usedBytes, capacityBytes := f.blobs.GetUsage()
	return float64(usedBytes)+float64(sizeBytes) < maxFillUsage*float64(capacityBytes)
}

// admitRun reports whether the cache has room for sizeBytes at priority.
func (f *filler) admitRun(sizeBytes uint64, priority fillPriority) bool {
	occupancy := f.blobs.GetOccupancy()
	switch {
	case priority == priorityRecent, f.hasFreeSpace(sizeBytes):
		return true
	case priority == prioritySpeculative:
		return float64(occupancy.PrimaryBytes)+float64(sizeBytes) < maxFillUsage*float64(occupancy.CapacityBytes)
	}
	roomBytes := occupancy.CapacityBytes - occupancy.PrimaryBytes
	return roomBytes > 2*int64(sizeBytes) && f.admitReplacement(float64(sizeBytes)/float64(roomBytes))
}

// admitReplacement lets a standby's segment replace roomShare of the other secondary copies, at most all of them in each
// minReplacementPeriod. A cache that cannot hold all of them thus keeps a sample of the recently changed collections.
func (f *filler) admitReplacement(roomShare float64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if now.Before(f.nextReplacementTime) {
		return false
	}
	// Segments arrive once per poll, so the budget of that interval is available at once.
	if startTime := now.Add(-pollInterval); f.nextReplacementTime.Before(startTime) {
		f.nextReplacementTime = startTime
	}
	f.nextReplacementTime = f.nextReplacementTime.Add(time.Duration(roomShare * float64(minReplacementPeriod)))
	return true
}

// waitForRate fails only if ctx ends.
func (f *filler) waitForRate(ctx context.Context, sizeBytes uint64, isThrottled bool) error {
	if isThrottled {
		if err := f.standbyRateLimit.WaitForBytes(ctx, int(sizeBytes)); err != nil {
			return err
		}
	}
	return f.rateLimit.WaitForBytes(ctx, int(sizeBytes))
}

// fetchSegments starts fetches until deadline, and returns the segments to try again. It skips those that a merge has
// deleted, and those that do not fit at priority. isThrottled applies standbyRateDivisor.
func (f *filler) fetchSegments(
	ctx context.Context, segments []collection.Segment, priority fillPriority, isThrottled bool, deadline time.Time,
) (remaining []collection.Segment, lastErr error) {
	var mutex sync.Mutex // guards remaining and lastErr
	postponeRun := func(run collection.SegmentRun, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if remaining = append(remaining, run...); err != nil {
			lastErr = err
		}
	}
	var fetches sync.WaitGroup
	for run := range collection.CoalesceSegments(segments, maxGapBytes) {
		chargedBytes := max(run.GetLength(), overload.MinReadBytes)
		windowShare := int64(min(chargedBytes, collection.MaxRunBytes))
		switch {
		case time.Now().After(deadline):
			postponeRun(run, nil)
		case (len(run) == 1 && f.isCached(run[0])) || !f.admitRun(run.GetLength(), priority):
		case f.waitForRate(ctx, chargedBytes, isThrottled) == nil && f.window.Acquire(ctx, windowShare) == nil:
			fetches.Go(func() {
				defer f.window.Release(windowShare)
				err := f.fetchRun(ctx, run)
				if priority == priorityStandby {
					f.standbyBytes.Add(float64(run.GetLength()))
					for _, entry := range run {
						f.blobs.SetSecondary(entry.Object, int64(entry.Position), int64(entry.Length), true)
					}
				}
				if code := errcode.GetCode(err); err != nil && code != errcode.NotFound && code != errcode.Corruption && !errors.Is(err, blobcache.ErrFull) {
					postponeRun(run, err)
				}
			})
		}
	}
	fetches.Wait()
	return remaining, lastErr
}

// fetchRun stores each segment in the form in which a table reads it.
func (f *filler) fetchRun(ctx context.Context, run collection.SegmentRun) error {
	ctx = f.blobs.WithPacing(ctx)
	// The transfer charges only its bytes, and not the fixed cost of a GET.
	if err := overload.GetFlow(ctx).AcquireBytes(ctx, max(0, overload.MinReadBytes-int(run.GetLength()))); err != nil {
		return err
	}
	f.fetchCount.Inc()
	f.fetchedBytes.Add(float64(run.GetLength()))
	for len(run) > 0 {
		smallCount := 0
		for smallCount < len(run) && segment.IsSmall(&run[smallCount]) {
			smallCount++
		}
		var err error
		if smallCount > 0 {
			err = f.blobs.FetchRun(ctx, run[:smallCount], segment.Verify)
		} else {
			err = f.blobs.FetchFile(ctx, run[0].Object, int64(run[0].Position), int64(run[0].Length))
		}
		if err != nil {
			return err
		}
		run = run[max(1, smallCount):]
	}
	return nil
}
