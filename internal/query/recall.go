package query

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/table"
)

const (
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

// sampleRecall repeats request in the background if the sampler is idle.
func (s *Service) sampleRecall(rows *table.Table, request *table.SearchRequest) {
	sampler := &s.recall
	if sampler.isBusy.Load() || len(request.Vectors) == 0 || request.IDs != nil || rows.GetRowCount() < minRecallRowCount ||
		!sampler.isBusy.CompareAndSwap(false, true) {
		return
	}
	sample := &table.SearchRequest{
		Selector: table.Selector{Filter: request.Filter}, Vectors: [][]float32{slices.Clone(request.Vectors[0])}, ResultCount: request.ResultCount,
	}
	s.views.StartTask(func(ctx context.Context) {
		defer sampler.isBusy.Store(false)
		sampleContext, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
		defer cancel()
		startTime := time.Now()
		if foundCount, expectedCount, err := measureRecall(sampleContext, rows, sample); err == nil && expectedCount > 0 {
			sampler.foundCount.Add(uint64(foundCount))
			sampler.expectedCount.Add(uint64(expectedCount))
			sampler.sampleCount.Add(1)
			s.metrics.recall.Observe(float64(foundCount) / float64(expectedCount))
		}
		select {
		case <-ctx.Done():
		case <-time.After(max(minRecallPause, recallPauseFactor*time.Since(startTime))):
		}
	})
}

// measureRecall runs request approximately and then exactly. It compares distances, so that ties count as
// found, and ignores the rows inserted between the two searches.
func measureRecall(ctx context.Context, rows *table.Table, request *table.SearchRequest) (foundCount, expectedCount int, err error) {
	endOffset := rows.GetOffset()
	approximate, err := rows.Search(ctx, request)
	if err != nil {
		return 0, 0, err
	}
	request.IsExact = true
	exact, err := rows.Search(ctx, request)
	if err != nil {
		return 0, 0, err
	}
	var maxDistance float32
	for row := range exact[0].IterateRows() {
		if row.InsertionOffset < endOffset {
			expectedCount, maxDistance = expectedCount+1, row.Distance
		}
	}
	for row := range approximate[0].IterateRows() {
		if row.Distance <= maxDistance {
			foundCount++
		}
	}
	return min(foundCount, expectedCount), expectedCount, nil
}
