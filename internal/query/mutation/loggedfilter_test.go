package mutation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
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
			if count, err := NewCoordinator(shards, reader).DeleteMatches(ctx, reference, selector, table.NoLimit, nil); err != nil || count != reader.countAtCommit {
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

// timedReader has matchCount matches, none of which a test writes. Its reads fail at their deadline.
type timedReader struct {
	matchCount   int
	scanDuration time.Duration
	// listDelay is added to a list without a limit.
	listDelay time.Duration
}

func (*timedReader) NotifyWrite(collection.Reference, int) {}

func simulateScan(ctx context.Context, duration time.Duration) error {
	if !clock.SleepFor(ctx, duration) {
		return errcode.Errorf(errcode.Overloaded, "a scan of duration=%v reached its deadline", duration)
	}
	return nil
}

func (r *timedReader) CountMatches(ctx context.Context, _ collection.Reference, selector Selector) (int, error) {
	if selector.Filter == nil {
		return r.matchCount + 1, nil
	}
	return r.matchCount, simulateScan(ctx, r.scanDuration)
}

func (r *timedReader) ListMatches(ctx context.Context, _ collection.Reference, selector Selector, limit int) (table.Rows, error) {
	if selector.IDs != nil {
		return nil, nil
	}
	duration := r.scanDuration
	if limit == table.NoLimit {
		limit, duration = r.matchCount, duration+r.listDelay
	}
	if err := simulateScan(ctx, duration); err != nil {
		return nil, err
	}
	return slices.Repeat(table.AppendRow(nil, &table.Row{Record: record.Record{ID: []byte("match")}}), limit), nil
}

func TestLargeDeleteSucceedsBesideWrites(t *testing.T) {
	const shortWait = 100 * time.Millisecond
	for name, testCase := range map[string]struct {
		reader           timedReader
		maxWriteDuration time.Duration
	}{
		"over a million matches":    {timedReader{matchCount: 1_100_000, scanDuration: time.Second}, shortWait},
		"time for only two scans":   {timedReader{matchCount: 70_000, scanDuration: 4 * time.Second}, shortWait},
		"list that never ends":      {timedReader{matchCount: 70_000, scanDuration: time.Second, listDelay: time.Hour}, time.Second + shortWait},
		"too many matches to track": {timedReader{matchCount: 100_000_000, scanDuration: 4 * time.Second, listDelay: time.Hour}, 4*time.Second + shortWait},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, shards, _ := startShard(t)
				selector := Selector{Filter: filter.AppendFilter(nil, filter.NewDocumentContains([]byte("a")))}
				var isFinished atomic.Bool
				go func() {
					defer isFinished.Store(true)
					if count, err := NewCoordinator(shards, &testCase.reader).DeleteMatches(ctx, reference, selector, table.NoLimit, nil); err != nil || count != testCase.reader.matchCount {
						t.Errorf("count=%d error = %v, expected %d", count, err, testCase.reader.matchCount)
					}
				}()
				for !isFinished.Load() {
					time.Sleep(190 * time.Millisecond)
					builder, startTime := record.StartBatch(nil, record.OperationUpsert, nil), time.Now()
					builder.AddRecord(&record.Record{ID: []byte("other"), Vector: []float32{1}})
					if _, err := shards.Append(t.Context(), reference, builder.FinishBatch()); err != nil || time.Since(startTime) > testCase.maxWriteDuration {
						t.Errorf("write: duration=%v error = %v, expected at most %v", time.Since(startTime), err, testCase.maxWriteDuration)
					}
				}
			})
		})
	}
}
