package table_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

// checkOneGeneration reports an error unless a read sees rowCount rows of a single generation.
func checkOneGeneration(ctx context.Context, source *table.Table, ids [][]byte, rowCount int) error {
	results, err := source.Search(ctx, &table.SearchRequest{
		Selector: table.Selector{IDs: ids, Filter: filter.Negate(selectGeneration(-1).Filter)},
		Vectors:  [][]float32{{0, 1}}, ResultCount: rowCount + 1, Include: table.IncludeMetadata,
	})
	if err != nil {
		return err
	}
	generations := map[string]bool{}
	for row := range results[0].IterateRows() {
		generations[string(row.Metadata)] = true
	}
	if len(generations) != 1 || results[0].CountRows() != rowCount {
		return fmt.Errorf("read saw %d rows of %d generations, expected %d of 1", results[0].CountRows(), len(generations), rowCount)
	}
	return nil
}

func TestReadersSeeWholeBatchesDuringManifestChangesAndClose(t *testing.T) {
	const rowCount = 40
	stored := newStoredCollection()
	stored.config.SetMaxWholeReadBytes(1)
	stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, 0, rowCount, 0))
	serving := stored.loadTable(t)
	var allIDs [][]byte
	for number := range rowCount {
		allIDs = append(allIDs, formatID(number))
	}
	var goroutines sync.WaitGroup
	var readCount atomic.Int64
	for _, ids := range [][][]byte{nil, allIDs} {
		goroutines.Go(func() {
			for ; ; readCount.Add(1) {
				if err := checkOneGeneration(t.Context(), serving, ids, rowCount); err != nil {
					if !errors.Is(err, table.ErrClosed) {
						t.Error(err)
					}
					return
				}
			}
		})
	}
	var unflushed []byte
	for generation := 1; (generation < 200 || readCount.Load() < 200) && !t.Failed(); generation++ {
		batch := appendWrite(nil, record.OperationUpsert, 0, rowCount, generation)
		applyAtEnd(t, serving, batch)
		if unflushed = append(unflushed, batch...); generation%10 == 0 {
			stored.compactSegments(t, min(1, generation%50), len(stored.manifest.Segments), unflushed)
			manifest := stored.manifest
			unflushed = nil
			goroutines.Go(func() {
				if err := serving.ApplyManifest(t.Context(), &manifest); err != nil && !errors.Is(err, table.ErrClosed) {
					t.Error(err)
				}
			})
		}
	}
	serving.Close()
	goroutines.Wait()
	if openCount := stored.store.OpenFileCount.Load(); openCount != 0 {
		t.Errorf("open_file_count=%d after Close, expected 0", openCount)
	}
}

func TestWaitingReadKeepsItsSnapshotAndBlocksNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 3000
		stored := newStoredCollection()
		stored.config.SetMaxWholeReadBytes(1)
		stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, 0, rowCount, 0))
		serving := stored.loadTable(t)
		applyAtEnd(t, serving, appendWrite(nil, record.OperationDelete, rowCount-1, rowCount, 0))
		var reader sync.WaitGroup
		reader.Go(func() {
			selector := selectGeneration(0)
			if count, err := serving.Count(withFetchDelay(t.Context()), &selector); err != nil || count != rowCount-1 {
				t.Errorf("count=%d error=%v, expected %d", count, err, rowCount-1)
			}
		})
		synctest.Wait()
		startTime := time.Now()
		applyAtEnd(t, serving, appendWrite(nil, record.OperationDelete, 0, 10, 0))
		serving.Close()
		if elapsed, openCount := time.Since(startTime), stored.store.OpenFileCount.Load(); elapsed != 0 || openCount != 1 {
			t.Errorf("a write and Close took %v and left open_file_count=%d during a read, expected 0s and 1", elapsed, openCount)
		}
		reader.Wait()
	})
}

func TestManifestIsSkippedIfLaterDeletionsAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 5000
		stored, inserts := newStoredCollection(), appendWrite(nil, record.OperationAdd, 0, rowCount, 0)
		serving := stored.loadTable(t)
		applyAtEnd(t, serving, inserts)
		stored.flushIndexed(t, inserts)
		result := make(chan error)
		go func() { result <- serving.ApplyManifest(withFetchDelay(t.Context()), &stored.manifest) }()
		synctest.Wait()
		applyAtEnd(t, serving, appendWrite(nil, record.OperationDelete, 1, rowCount, 0))
		requireNoError(t, <-result)
		if count := countRows(t, serving, table.Selector{}); count != 1 {
			t.Errorf("count=%d, expected 1", count)
		}
	})
}
