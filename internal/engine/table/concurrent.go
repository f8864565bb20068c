package table

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// A read of minConcurrentRowCount rows uses up to maxTaskWorkerCount goroutines, within its tenant's share of the CPU.
const minConcurrentRowCount, maxTaskWorkerCount = 1 << 17, 8

// runTasks calls runTask for each index below taskCount, concurrently if the version is large. A task may use its scratch
// only until it returns. After an error no further task starts.
func (v *version) runTasks(ctx context.Context, taskCount int, runTask func(ctx context.Context, s *scratch, index int) error) error {
	var nextIndex atomic.Int64
	runWorker := func(ctx context.Context) (err error) {
		defer nextIndex.Store(int64(taskCount))
		defer pagefault.Recover(pagefault.Enable(), &err)
		s := acquireScratch()
		defer s.releaseScratch()
		s.meter = overload.GetMeter(ctx)
		for index := nextIndex.Add(1) - 1; index < int64(taskCount) && err == nil; index = nextIndex.Add(1) - 1 {
			err = runTask(ctx, s, int(index))
			s.freeAllocations(allocationMark{})
		}
		return err
	}
	workerCount := min(taskCount, maxTaskWorkerCount, runtime.GOMAXPROCS(0))
	if workerCount < 2 || v.getRowCount() < minConcurrentRowCount {
		return runWorker(ctx)
	}
	return overload.RunWorkers(ctx, workerCount, func(ctx context.Context) error { return runWorker(segment.ForkBypassContext(ctx)) })
}

// shouldFilterConcurrently reports whether the filter of selector may read many stored values.
func (v *version) shouldFilterConcurrently(selector *Selector) bool {
	node := selector.Filter
	return len(v.parts) > 1 && node != nil && selector.IDs == nil && !v.isCompaction &&
		(node.NeedsDocument() || node.HasStringRange()) && v.getRowCount() >= minConcurrentRowCount
}

// applyFilterConcurrently is part.applyFilter for all parts.
func (v *version) applyFilterConcurrently(ctx context.Context, outer *scratch, node *filter.Filter) error {
	return v.runTasks(ctx, len(v.parts), func(ctx context.Context, s *scratch, partIndex int) error {
		selection := &outer.selections[partIndex]
		s.allowsSuperset = outer.allowsSuperset
		err := v.parts[partIndex].applyFilter(ctx, s, selection, node)
		selection.list, selection.bitmap = slices.Clone(selection.list), slices.Clone(selection.bitmap)
		return err
	})
}
