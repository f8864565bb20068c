package deletion

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

const initialMatchCount = 70_000

// countingReader scans in 1 s. Its matches are the numbers from deletedCount up to initialMatchCount+addedCount.
type countingReader struct {
	deletedCount, addedCount atomic.Int64
	countAtCommit            int
}

func (r *countingReader) getMatchCount() int {
	return int(initialMatchCount + r.addedCount.Load() - r.deletedCount.Load())
}

func (r *countingReader) NotifyWrite(collection.Reference, int) { r.countAtCommit = r.getMatchCount() }

func (r *countingReader) CountMatches(context.Context, collection.Reference, Selector) (int, error) {
	defer time.Sleep(time.Second)
	return r.getMatchCount(), nil
}

func (r *countingReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, limit int) (rows table.Rows, _ error) {
	ids := selector.IDs
	if ids == nil {
		defer time.Sleep(time.Second)
		for index := r.deletedCount.Load(); index < initialMatchCount+r.addedCount.Load() && len(ids) != limit; index++ {
			ids = append(ids, fmt.Append(nil, index))
		}
	}
	for _, id := range ids {
		rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: id}})
	}
	return rows, nil
}

func TestCountOfALoggedFilterBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, _ := startShard(t)
		reader, selector := &countingReader{}, Selector{Filter: filter.AppendFilter(nil, filter.Negate(filter.NewDocumentContains([]byte("a"))))}
		var deletes sync.WaitGroup
		defer deletes.Wait()
		deletes.Go(func() {
			if count, err := NewCoordinator(shards, reader).DeleteMatches(ctx, reference, selector, table.NoLimit); err != nil || count != reader.countAtCommit {
				t.Errorf("count=%d error = %v, expected %d", count, err, reader.countAtCommit)
			}
		})
		for index := range 30 {
			time.Sleep(190 * time.Millisecond)
			operation, counter := record.OperationUpsert, &reader.addedCount
			written := record.Record{ID: fmt.Append(nil, initialMatchCount+counter.Load()), Vector: []float32{1}}
			if index%3 == 0 {
				operation, counter, written = record.OperationDelete, &reader.deletedCount, record.Record{ID: fmt.Append(nil, reader.deletedCount.Load())}
			}
			builder, startTime := record.StartBatch(nil, operation, nil), time.Now()
			builder.AddRecord(&written)
			if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Fatalf("write %d: duration=%v error = %v, expected at most 100ms", index, time.Since(startTime), err)
			}
			counter.Add(1)
		}
	})
}
