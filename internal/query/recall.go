package query

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// samplerTenant is charged for the samples. No client's tenant has this name.
	samplerTenant = ""
	// After a sample that took d, the sampler pauses for recallPauseFactor * d, so it uses at most 1% of one core.
	recallPauseFactor = 100
	minRecallPause    = 100 * time.Millisecond
	// Smaller tables are searched exactly, so a sample would measure nothing.
	minRecallRowCount = 1024
)

// recallSampler compares a sample of live searches with exact search.
type recallSampler struct {
	// isBusy is true during a sample and the pause after it.
	isBusy                                 atomic.Bool
	sampleCount, foundCount, expectedCount atomic.Uint64
}

// sampleRecall repeats the first search of request, whose decoded filter is node, in the background if the sampler is idle.
func (e *executor) sampleRecall(rows *table.Table, request *plan.Plan, node *filter.Filter) {
	sampler := &e.recall
	if sampler.isBusy.Load() || request.IDs != nil || rows.GetRowCount() < minRecallRowCount ||
		!sampler.isBusy.CompareAndSwap(false, true) {
		return
	}
	vector, resultCount := slices.Clone(request.Vectors[0]), request.Limit
	e.views.StartTask(func(ctx context.Context) {
		defer sampler.isBusy.Store(false)
		sampleContext, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
		defer cancel()
		var meter overload.Meter
		meter.Start(context.WithValue(sampleContext, blobcache.OptionalFetchKey{}, true), e.scheduler, samplerTenant)
		startTime := time.Now()
		if foundCount, expectedCount, err := rows.MeasureRecall(&meter, node, vector, resultCount); err == nil && expectedCount > 0 {
			sampler.foundCount.Add(uint64(foundCount))
			sampler.expectedCount.Add(uint64(expectedCount))
			sampler.sampleCount.Add(1)
			e.metrics.recall.Observe(float64(foundCount) / float64(expectedCount))
		}
		meter.Stop()
		clock.SleepFor(ctx, max(minRecallPause, recallPauseFactor*time.Since(startTime)))
	})
}
