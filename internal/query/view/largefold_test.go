package view

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestLargeFoldsOfOneTenantTakeTurns(t *testing.T) {
	const forkCount, recordCount, batchCount = 8, 5000, 3
	runCacheTest(t, 64<<20, func(t *testing.T, f *fixture) {
		f.insertIDs("0")
		updates := make([]record.Record, recordCount)
		for index := range updates {
			updates[index] = record.Record{ID: fmt.Append(nil, index), Document: make([]byte, 120)}
		}
		for range batchCount {
			f.appendRecords(record.OperationUpdate, updates...)
		}
		specs := make([]shardproto.ForkSpec, forkCount)
		for index := range specs {
			specs[index].Source, specs[index].Reference = f.reference.ID, f.reference
			specs[index].Reference.ID = collection.ID{2, byte(index)}
		}
		f.requireNoError(f.shards.ForkCollections(t.Context(), specs))
		// The first page has two batches. A view reads the last one while it folds those.
		var runningCount, pageCount atomic.Int64
		f.log.Load().SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			reply, err := execute()
			if firstPageBytes/2 < len(reply) && len(reply) < firstPageBytes {
				if pageCount.Add(1); runningCount.Add(1) >= maxFoldCostDivisor {
					t.Error("the folds of one tenant exceeded its share")
				}
				time.Sleep(10 * time.Millisecond)
				runningCount.Add(-1)
			}
			return reply, err
		})
		var reads sync.WaitGroup
		for index := range specs {
			reads.Go(func() {
				view := f.cache.AcquireView(Key{Collection: specs[index].Reference})
				defer view.Release()
				if state, err := view.Synchronize(t.Context()); err != nil || state.Table.GetOffset() != 1+batchCount*recordCount {
					t.Errorf("fork=%d: head_offset=%d error=%v", index, state.HeadOffset, err)
				}
			})
		}
		reads.Wait()
		if f.log.Load().SetInterceptor(nil); pageCount.Load() != forkCount {
			t.Errorf("page_count=%d, expected %d", pageCount.Load(), forkCount)
		}
	})
}

func TestColdFoldsDoNotBlockOtherFoldsDuringAStoreOutage(t *testing.T) {
	const recordCount = 5000
	runCacheTest(t, 64<<20, func(t *testing.T, f *fixture) {
		f.insertMappedSegment()
		outageContext, endOutage := context.WithCancel(t.Context())
		f.store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, execute func() error) error {
			select {
			case <-outageContext.Done():
				return execute()
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		ids := make([]string, recordCount)
		for index := range ids {
			ids[index] = fmt.Sprint(index)
		}
		f.insertIDs(ids...)
		specs := make([]shardproto.ForkSpec, maxFoldCostDivisor)
		for index := range specs {
			specs[index].Source, specs[index].Reference = f.reference.ID, f.reference
			specs[index].Reference.ID = collection.ID{2, byte(index)}
		}
		f.requireNoError(f.shards.ForkCollections(t.Context(), specs))
		var reads sync.WaitGroup
		defer reads.Wait()
		defer endOutage()
		for index := range specs {
			reads.Go(func() {
				view := f.cache.AcquireView(Key{Collection: specs[index].Reference})
				defer view.Release()
				if _, err := view.Synchronize(t.Context()); err != nil {
					t.Errorf("fork=%d: error=%v", index, err)
				}
			})
		}
		synctest.Wait()

		f.reference.ID = collection.ID{3}
		f.requireNoError(f.shards.CreateCollection(t.Context(), shardproto.CollectionSpec{Reference: f.reference}))
		f.insertIDs(ids...)
		if rowCount := f.synchronizeRoot().Table.GetRowCount(); rowCount != recordCount {
			t.Errorf("row_count=%d, expected %d", rowCount, recordCount)
		}
	})
}

func TestPartitionsOfACollectionAreAdmittedTogether(t *testing.T) {
	const collectionCount, partitionCount, foldDuration = 6, 8, time.Second
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := newFoldLimiter(overload.NewScheduler(overload.Config{}, nil), "large folds", 1<<30), time.Now()
		var folds sync.WaitGroup
		for index := range partitionCount * collectionCount {
			// The first partitions of the later collections time out while the others wait for them.
			collectionIndex, timeout := index%collectionCount, time.Minute
			isAbandoned := 3 <= index && index < collectionCount
			if isAbandoned {
				timeout = foldDuration / 2
			}
			folds.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				release, err := limiter.acquireCapacity(ctx, collection.Reference{ID: collection.ID{byte(collectionIndex)}, Tenant: "tenant"}, 1<<30)
				if (err != nil) != isAbandoned {
					t.Errorf("index=%d: error=%v", index, err)
				}
				if err == nil {
					time.Sleep(foldDuration)
					release()
				}
			})
			synctest.Wait()
		}
		// The first partitions of three collections run, and then two sets of three groups.
		if folds.Wait(); time.Since(startTime) != 3*foldDuration || len(limiter.groups) > 0 {
			t.Errorf("duration=%v group_count=%d, expected %v and 0", time.Since(startTime), len(limiter.groups), 3*foldDuration)
		}
	})
}

func TestDeltasAreEstimatedByTheRowsThatTheyCopy(t *testing.T) {
	half := collection.HashRange{Bits: 1}
	delta := collection.Segment{Kind: collection.SegmentDelta, Length: 100, RowCount: 1000, Offsets: collection.OffsetRange{Start: 10, End: 1010}}
	for _, testCase := range []struct {
		indexedBytes  uint64
		tableOffset   collection.Offset
		expectedBytes int
	}{{1 << 30, 0, 500 * inheritedRowBytes}, {4000, 0, 4000}, {1 << 30, 1010, 0}} {
		segments := []collection.Segment{{Kind: collection.SegmentIndexed, Length: testCase.indexedBytes, Hashes: half}, delta}
		if sizeBytes := estimateDeltaBytes(segments, half, testCase.tableOffset); sizeBytes != testCase.expectedBytes {
			t.Errorf("case=%+v: size_bytes=%d", testCase, sizeBytes)
		}
	}
}

func TestFoldsOfUncachedRowsDoNotBlockOtherFoldsDuringAStoreOutage(t *testing.T) {
	const recordCount = 6000
	runCacheTest(t, 64<<20, func(t *testing.T, f *fixture) {
		config := f.cache.config
		config.IsPartial = func(collection.ID, collection.HashRange) bool { return true } // The documents stay in the store.
		f.cache = NewCache(config)
		t.Cleanup(f.cache.Close)
		ids, inserts, updates := make([]string, recordCount), make([]record.Record, recordCount), make([]record.Record, recordCount)
		for index := range ids {
			ids[index] = fmt.Sprint(index)
			updates[index] = record.Record{ID: []byte(ids[index]), URI: []byte("updated")}
			inserts[index] = record.Record{ID: []byte(ids[index]), Vector: []float32{1, 2}, Document: make([]byte, 1000)}
		}
		f.appendRecords(record.OperationUpsert, inserts...)
		time.Sleep(5 * time.Second)
		f.log.Load().Truncate()
		specs := make([]shardproto.ForkSpec, maxFoldCostDivisor)
		for index := range specs {
			specs[index].Source, specs[index].Reference = f.reference.ID, f.reference
			specs[index].Reference.ID = collection.ID{2, byte(index)}
		}
		f.requireNoError(f.shards.ForkCollections(t.Context(), specs))
		var views []*View
		for index := range specs {
			f.reference = specs[index].Reference
			views = append(views, f.cache.AcquireView(Key{Collection: f.reference}))
			defer views[index].Release()
			f.synchronizeRoot()
		}
		outageContext, endOutage := context.WithCancel(t.Context())
		f.store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, execute func() error) error {
			select {
			case <-outageContext.Done():
				return execute()
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		var reads sync.WaitGroup
		defer reads.Wait()
		defer endOutage()
		var finishedCount atomic.Int32
		for index := range specs {
			f.reference = specs[index].Reference
			f.appendRecords(record.OperationUpdate, updates...)
			reads.Go(func() {
				_, _ = views[index].Synchronize(t.Context())
				finishedCount.Add(1)
			})
		}
		synctest.Wait()

		f.reference.ID = collection.ID{3}
		f.requireNoError(f.shards.CreateCollection(t.Context(), shardproto.CollectionSpec{Reference: f.reference}))
		f.insertIDs(ids...)
		if rowCount := f.synchronizeRoot().Table.GetRowCount(); rowCount != recordCount || finishedCount.Load() > 0 {
			t.Errorf("row_count=%d after %d other folds had ended, expected %d and 0", rowCount, finishedCount.Load(), recordCount)
		}
	})
}
