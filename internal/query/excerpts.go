package query

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/excerpt"
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// maxExcerptFilterBytes bounds the filters that run on excerpts, where no Meter sees them.
	maxExcerptFilterBytes = 4 << 10
	// excerptCapacity searches keep about as many requests in flight as blobcache.DefaultFetchConcurrency allows.
	excerptCapacity = 8
)

func newExcerptLimiter(scheduler *overload.Scheduler) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: "searches of partitions that are not loaded", Capacity: excerptCapacity, MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// shouldSearchExcerpts reports whether op would wait for a load, and package excerpt may be able to answer it.
func shouldSearchExcerpts(views []*view.View, op *operation) bool {
	return len(op.Vectors) == 1 && op.IDs == nil && len(op.Filter) > 0 && len(op.Filter) <= maxExcerptFilterBytes &&
		!op.isHedge && op.Include&table.IncludeVersion == 0 && op.snapshot.HeadOffset >= excerpt.MinRecordCount &&
		slices.ContainsFunc(views, func(partition *view.View) bool { return !partition.IsServing() }) &&
		filter.EstimateRegexBytes(op.Filter) == 0
}

// searchExcerpts answers op without loading views. If isAnswered is false the caller loads them, which also handles the
// failures that they share: a replaced manifest, a split, a full disk cache.
func (e *executor) searchExcerpts(ctx context.Context, views []*view.View, op *operation) (_ answer, isAnswered bool, _ error) {
	release, err := e.excerptLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, 1)
	if err != nil {
		return answer{}, false, ctx.Err()
	}
	defer release()
	tables, err := loadExcerpts(ctx, views, op)
	if err != nil {
		return answer{}, false, ctx.Err()
	}
	for index, partition := range views {
		defer tables[index].Close()
		defer partition.RecordExcerptSearch()
	}
	e.metrics.excerptSearchCount.Inc()
	temporary := *op
	temporary.isOnSnapshot = true
	answered, err := e.readTables(ctx, views, tables, &temporary)
	answered.tier = TierCold
	return answered, true, err
}

func loadExcerpts(ctx context.Context, views []*view.View, op *operation) (table.Group, error) {
	decoded, err := filter.Decode(op.Filter)
	hasSeveralValues := func(equality *filter.Filter) bool { return len(equality.Values) > 1 }
	// The views may have finished loading during the wait for the limiter.
	if err != nil || decoded.VisitImpliedEqualities(hasSeveralValues) || !shouldSearchExcerpts(views, op) {
		return nil, segment.ErrNoExcerpt
	}
	sources := make([]excerpt.Source, len(views))
	logReads, readContext := errgroup.WithContext(ctx)
	for index, partition := range views {
		logReads.Go(func() (err error) {
			defer panics.Recover(&err)
			sources[index], err = partition.ReadExcerptSource(readContext, op.snapshot.HeadOffset)
			return err
		})
	}
	if err := logReads.Wait(); err != nil {
		return nil, err
	}
	if op.MergeHints.IsCopyLookup() && sources[0].Config.Space == collection.SpaceInnerProduct {
		return nil, segment.ErrNoExcerpt // The copies of a vector need not be its nearest rows.
	}
	return excerpt.LoadTables(ctx, sources, &excerpt.Query{Filter: decoded, Vector: op.Vectors[0], ResultCount: op.Limit, Offset: op.snapshot.HeadOffset})
}
