package index

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

var getLargeSet = sync.OnceValues(func() (*dataset, Part) {
	data := newDataset("uniform", minSharedCost+3*unitRowCount/2, 16, 24)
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
		if len(searcher.queue.tenants)+len(searcher.queue.sharedPasses) > 0 {
			t.Errorf("%d tenants with passes remain after all searches returned", len(searcher.queue.tenants))
		}
	})
}

func TestConcurrentScansShareUnitsAndCancellationWithdrawsThem(t *testing.T) {
	data, part := getLargeSet()
	synctest.Test(t, func(t *testing.T) {
		searcher := newSearcherWithoutWorkers()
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
		var unit workUnit
		searcher.queue.takeUnit(&unit, 0)
		searcher.queue.finishUnit(&unit)
		searcher.mutex.Unlock()
		cancel()
		clients.Wait()
		if len(unit.scans) != 3 || len(searcher.queue.tenants) != 0 {
			t.Errorf("%d scans shared the unit, expected 3; %d tenants with passes remain", len(unit.scans), len(searcher.queue.tenants))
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

func TestWorkerCountFollowsTheSchedule(t *testing.T) {
	data, part := getLargeSet()
	synctest.Test(t, func(t *testing.T) {
		searcher := newSearcherWithoutWorkers()
		defer searcher.Close()
		var clients sync.WaitGroup
		startSearch := func(ctx context.Context) {
			clients.Go(func() { _, _ = searcher.Search(ctx, Query{Vector: data.queries[0], Count: 10}, []Part{part}, nil) })
			synctest.Wait()
		}
		checkWorkerCount := func(state string, minCount, maxCount int) {
			searcher.mutex.Lock()
			defer searcher.mutex.Unlock()
			for searcher.needsWorkerLocked(0) {
				searcher.runningWorkerCount++
			}
			if count := searcher.runningWorkerCount; count < minCount || count > maxCount {
				t.Errorf("%s: worker_count=%d, expected %d to %d", state, count, minCount, maxCount)
			}
			searcher.runningWorkerCount = 0
		}
		ctx, cancel := context.WithCancel(t.Context())
		for range minPacedMemberCount {
			startSearch(ctx)
		}
		checkWorkerCount("eager searches on schedule", 1, 1)
		time.Sleep(5 * workerLag)
		checkWorkerCount("searches behind schedule", 4, 6)
		startTime := time.Now()
		startSearch(t.Context())
		cancel()
		synctest.Wait()
		checkWorkerCount("a paced search on schedule", 0, 0)
		searcher.workers.Go(searcher.runWorker)
		if clients.Wait(); time.Since(startTime) == 0 || time.Since(startTime) > minCycle {
			t.Errorf("the paced search took %v of virtual time, expected more than 0 and at most %v", time.Since(startTime), minCycle)
		}
	})
}

func TestUnsharedScansFormFewUnitsInArrivalOrder(t *testing.T) {
	const scanCount, scansPerUnit = 256, 64
	var queue passQueue
	searches := make([]search, 3)
	for index := range searches {
		state := &searches[index]
		for range scanCount {
			state.addScan(scanTarget{search: state, method: gatherAllowedRows, cost: maxUnsharedCost / scansPerUnit})
		}
		queue.addSearch(state, nil, state.scans, time.Duration(index))
	}
	queue.withdrawSearch(&searches[1])
	for _, expected := range []*search{&searches[0], &searches[2]} {
		for remainingCount := scanCount / scansPerUnit; remainingCount > 0; remainingCount-- {
			var unit workUnit
			if queue.takeUnit(&unit, 0); len(unit.scans) != scansPerUnit || unit.scans[0].search != expected || queue.finishUnit(&unit) != (remainingCount == 1) {
				t.Fatalf("with remaining_count=%d, a unit has %d scans, or belongs to another search", remainingCount, len(unit.scans))
			}
		}
	}
	if len(queue.tenants) > 0 || queue.unsharedPassCount != 0 {
		t.Errorf("tenant_count=%d unshared_pass_count=%d, expected 0", len(queue.tenants), queue.unsharedPassCount)
	}
}

func TestWorkerTimeEndsALimitedMeterAtItsNextSearch(t *testing.T) {
	data, part := getLargeSet()
	synctest.Test(t, func(t *testing.T) {
		searcher, query := newSearcherWithoutWorkers(), Query{Vector: data.queries[0], Count: 1}
		var meter overload.Meter
		meter.Start(t.Context(), overload.NewScheduler(overload.Config{}, nil), "tenant")
		defer meter.Stop()
		meter.LimitTime(time.Second)
		var client sync.WaitGroup
		client.Go(func() {
			if results, err := searcher.Search(&meter, query, []Part{part}, nil); err != nil || len(results) != 1 {
				t.Errorf("result_count=%d error=%v after a complete scan, expected 1", len(results), err)
			}
		})
		synctest.Wait()
		searcher.mutex.Lock()
		for scratch := new(scanScratch); searcher.queue.getEarliestPass() != nil; {
			var unit workUnit
			searcher.queue.takeUnit(&unit, 0)
			if err := unit.runScans(scratch); err != nil {
				t.Error(err)
			}
			unit.duration = time.Second
			searcher.queue.finishUnit(&unit)
		}
		searcher.mutex.Unlock()
		searcher.Close()
		client.Wait()
		if _, err := searcher.Search(&meter, query, []Part{part}, nil); err == nil || meter.GetUsedTime() < time.Second {
			t.Errorf("error=%v used_time=%v, expected an error after at least 1s", err, meter.GetUsedTime())
		}
	})
}

func TestWaitForTheWorkersEndsAsOverloadedBeforeTheDeadline(t *testing.T) {
	data, part := getLargeSet()
	synctest.Test(t, func(t *testing.T) {
		searcher := newSearcherWithoutWorkers()
		defer searcher.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var meter overload.Meter
		meter.Start(ctx, overload.NewScheduler(overload.Config{}, nil), "tenant")
		defer meter.Stop()
		_, err := searcher.Search(&meter, Query{Vector: data.queries[0], Count: 1}, []Part{part}, nil)
		if errcode.GetCode(err) != errcode.Overloaded || meter.GetError() == nil || ctx.Err() != nil || len(searcher.queue.tenants) > 0 {
			t.Errorf("error=%v meter_error=%v context_error=%v tenant_count=%d, expected Overloaded before the deadline and an empty queue",
				err, meter.GetError(), ctx.Err(), len(searcher.queue.tenants))
		}
	})
}

func TestCycleOfALargeSearchFollowsAllRunningPasses(t *testing.T) {
	queue, keys := passQueue{sharedPasses: map[*quantizer]*pass{}}, make([]quantizer, 3)
	var states []*search
	expectCycle := func(partIndex, rowCount int, expected time.Duration) {
		t.Helper()
		state := new(search)
		scan := &codeScan{scanTarget: scanTarget{search: state, quantizer: &keys[partIndex], cost: rowCount, filter: rowFilter{rowCount: rowCount}}}
		state.scans, states = []*codeScan{scan}, append(states, state)
		queue.addSearch(state, state.scans, nil, 0)
		if cycle := (scan.unitInterval * time.Duration(scan.getUnitCount())).Round(time.Microsecond); cycle != expected {
			t.Errorf("search %d of row_count=%d: cycle=%v, expected %v", len(states), rowCount, cycle, expected)
		}
	}
	// The first search of each part has half of the cycle.
	expectCycle(0, 2<<20, 6*time.Millisecond)
	expectCycle(0, 2<<20, 12*time.Millisecond)
	expectCycle(1, 7<<20, 12*time.Millisecond)
	expectCycle(0, 2<<20, 24*time.Millisecond)
	expectCycle(2, 1<<18, minCycle/2)
	queue.withdrawSearch(states[2])
	expectCycle(0, 2<<20, 12*time.Millisecond)
}
