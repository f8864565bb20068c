package index

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
)

var getLargeSet = sync.OnceValues(func() (*dataset, Part) {
	data := newDataset("uniform", maxInlineCost+3*unitRowCount/2, 16, 24)
	return data, Part{Set: NewSetFromVectors(collection.SpaceL2, data.dimension, data.vectors), RowCount: data.rowCount}
})

// Snapshots of different lengths join one pass at different units, while other searches are cancelled.
func TestSharedPassVisitsEveryRowOnce(t *testing.T) {
	data, part := getLargeSet()
	allRows := data.chooseRows(1)
	synctest.Test(t, func(t *testing.T) {
		searcher := NewSearcher(SearcherConfig{WorkerCount: 3})
		defer searcher.Close()
		recalls := make([]float64, len(data.queries))
		runInParallel(len(data.queries), func(index int) {
			query, snapshot := Query{Vector: data.queries[index], Count: 50}, part
			snapshot.RowCount -= index * tileRowCount
			ctx, cancel := context.WithCancel(t.Context())
			go cancel()
			if _, err := searcher.Search(ctx, query, []Part{part, snapshot}, nil); err != nil && !errors.Is(err, context.Canceled) {
				t.Errorf("cancelled Search: %v", err)
			}
			distances := data.computeAllDistances(collection.SpaceL2, query.Vector)
			recalls[index] = checkResults(t, searchParts(t, searcher, query, snapshot), query.Count, distances, allRows[:snapshot.RowCount])
		})
		for index, recall := range recalls {
			if recall < minRecall {
				t.Errorf("query %d: recall=%.2f", index, recall)
			}
		}
		searcher.mutex.Lock()
		defer searcher.mutex.Unlock()
		if len(searcher.passes)+len(searcher.sharedPasses) > 0 {
			t.Errorf("%d passes remain after all searches returned", len(searcher.passes))
		}
	})
}

func TestConcurrentScansShareUnitsAndCancellationWithdrawsThem(t *testing.T) {
	data, part := getLargeSet()
	synctest.Test(t, func(t *testing.T) {
		searcher := &Searcher{sharedPasses: make(map[*quantizer]*pass)} // no workers: scans stay queued
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for _, values := range data.queries[:3] {
			clients.Go(func() {
				if _, err := searcher.Search(ctx, Query{Vector: values, Count: 1}, []Part{part}, nil); !errors.Is(err, context.Canceled) {
					t.Errorf("Search: error=%v, expected cancellation", err)
				}
			})
		}
		synctest.Wait()
		// A small search does not wait behind the queued scans.
		if results := searchParts(t, searcher, Query{Vector: data.queries[0], Count: 5}, Part{Set: part.Set, RowCount: 5000}); len(results) != 5 {
			t.Errorf("small search: result_count=%d, expected 5", len(results))
		}
		searcher.mutex.Lock()
		_, scans := searcher.takeUnitLocked(nil)
		for _, scan := range scans {
			searcher.finishUnitsLocked(scan.search, 1)
		}
		searcher.mutex.Unlock()
		cancel()
		clients.Wait()
		if len(scans) != 3 || len(searcher.passes) != 0 {
			t.Errorf("%d scans shared the unit, expected 3; %d passes remain", len(scans), len(searcher.passes))
		}
	})
}

func TestClosedSearcherScansOnTheCallingGoroutine(t *testing.T) {
	data, part := getLargeSet()
	searcher := NewSearcher(SearcherConfig{})
	searcher.Close()
	row := uint32(data.rowCount - 1)
	if results := searchParts(t, searcher, Query{Vector: data.getVector(row), Count: 1}, part); len(results) != 1 || results[0].Row != row {
		t.Errorf("results=%v, expected row=%d", results, row)
	}
}

func TestSharedPassesTakeOnlyTheWorkersThatTheirScheduleNeeds(t *testing.T) {
	data, part := getLargeSet()
	synctest.Test(t, func(t *testing.T) {
		searcher := &Searcher{sharedPasses: make(map[*quantizer]*pass), runningWorkerCount: 1} // no workers: scans stay queued
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startSearch := func() {
			go func() { _, _ = searcher.Search(ctx, Query{Vector: data.queries[0], Count: 1}, []Part{part}, nil) }()
			synctest.Wait()
		}
		checkNeed := func(state string, expected bool) {
			searcher.mutex.Lock()
			defer searcher.mutex.Unlock()
			if searcher.needsWorkerLocked(maxLag) != expected {
				t.Errorf("%s: needs_worker=%t", state, !expected)
			}
		}
		startSearch()
		checkNeed("one search", true)
		startSearch()
		checkNeed("a shared pass on schedule", false)
		time.Sleep(cycleDuration)
		checkNeed("a shared pass behind schedule", true)
	})
}
