package query

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// A search of less than minSharedScanBytes runs on its own goroutine, where a Meter sees it. Larger ones share passes
	// on the Searcher's workers. Beyond searchesPerCore of them, sharing gains nothing and all would miss their deadlines.
	minSharedScanBytes = 16 << 20
	searchesPerCore    = 64
	maxScanQueueLength = 2048
	scanQueueTimeout   = 2 * time.Second
	// searchWorkerSlotCount reranks add at most two rounds of fetches to the queue in which other tenants' reads wait.
	searchWorkerSlotCount = 32
)

func newScanLimiter(scheduler *overload.Scheduler) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: "large searches", Capacity: searchesPerCore * runtime.GOMAXPROCS(0),
		MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// readTables answers op from tables, which belong to views.
func (e *executor) readTables(ctx context.Context, views []*view.View, tables table.Group, op *operation) (answered answer, err error) {
	selector := table.Selector{
		IDs: op.IDs, InsertionOffsets: op.InsertionOffsets, AtOffset: op.snapshot.HeadOffset, HasOffset: len(op.snapshot.Partitions) > 0,
	}
	if op.token != 0 {
		selector.AtOffset, selector.HasOffset = op.token.GetOffset(), true
	}
	tableBytes, rowCount := int64(0), 0
	for _, rows := range tables {
		tableBytes, rowCount = tableBytes+rows.GetMemoryBytes(), rowCount+rows.GetRowCount()
	}
	if len(op.Vectors) > 0 && op.IDs == nil && tableBytes >= minSharedScanBytes {
		release, err := e.scanLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, 1)
		if err != nil {
			return answer{}, err
		}
		defer release()
	}
	metered := e.startMeteredRead(ctx, op)
	defer metered.finishRead()
	bypass := &metered.bypass
	bypass.Context, ctx = &metered.Meter, bypass
	if selector.Filter, err = metered.prepareRead(rowCount); err != nil {
		return answer{}, err
	}
	// Partitions may return four times their even share, which bounds the coordinator's memory. Named rows may all be on one node.
	maxResultBytes := cmp.Or(e.config.maxNodeResultBytes, MaxResultBytes)
	if len(op.snapshot.Partitions) > 0 && op.IDs == nil {
		maxResultBytes = min(maxResultBytes, max(maxResultBytes/8, 4*maxResultBytes*len(op.snapshot.Partitions)>>op.snapshot.PartitionBits))
	}
	metered.input = plan.Input{
		Tables: append(metered.onlyTable[:0], tables...), Selector: selector, MaxResultBytes: maxResultBytes,
		AdmitResult: metered.admitResult, WorkerSlots: e.searchWorkerSlots,
	}
	answered.Output, err = op.ReadTables(ctx, &metered.input)
	terms := cmp.Or(op.Terms, op.CountedTerms)
	readsText := terms != nil || selector.Filter != nil && selector.Filter.NeedsDocument()
	if readsText && slices.ContainsFunc(tables, (*table.Table).NeedsTextIndex) {
		views[0].RequestTextIndex(terms != nil && terms.Analyzer == text.AnalyzerCaseFold)
	}
	if bypass.NeedsCacheSpace() {
		views[0].FreeCacheSpace()
	}
	if err != nil && metered.isRefused() {
		return answer{}, err // ConvertTableError would evict a view, which does not help.
	}
	if err != nil {
		return answer{}, convertTableError(views, err)
	}
	if len(op.Vectors) > 0 && !op.isOnSnapshot {
		e.sampleRecall(tables[rand.IntN(len(tables))], &op.Plan, selector.Filter)
	}
	answered.heldRowCount = rowCount
	return answered, nil
}

// convertTableError is View.ConvertTableError for an error that any of views may have caused.
func convertTableError(views []*view.View, err error) error {
	if errcode.GetCode(err) != errcode.Overloaded { // One eviction is enough.
		for _, cached := range views[1:] {
			_ = cached.ConvertTableError(err)
		}
	}
	return views[0].ConvertTableError(err)
}
