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
	"github.com/nerola/logvec/internal/log/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/state/shard"
)

// slowReader matches the records from firstMatch on, and takes a second to scan them.
type slowReader struct {
	Reader
	firstMatch atomic.Int64
}

func (r *slowReader) NotifyWrite(collection.Reference, int) {}

func (r *slowReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, limit int) (rows table.Rows, _ error) {
	if selector.IDs != nil {
		return nil, nil
	}
	for first, index := r.firstMatch.Load(), int64(0); index < int64(limit); index++ {
		rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: fmt.Append(nil, first+index)}, InsertionOffset: collection.Offset(first + index)})
	}
	time.Sleep(time.Second)
	return rows, nil
}

func TestScanForFurtherMatchesBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
		defer log.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		shards, reader, reference := shard.NewClient(log), &slowReader{}, collection.Reference{ID: collection.ID{1}, Tenant: "tenant", Database: "database"}
		pattern, _ := filter.NewDocumentRegex([]byte("a+b"))
		if err := shards.CreateCollection(ctx, shard.CollectionSpec{Reference: reference}); err != nil {
			t.Fatal(err)
		}
		var deletes sync.WaitGroup
		defer deletes.Wait()
		deletes.Go(func() {
			count, err := NewCoordinator(shards, reader).DeleteMatches(ctx, reference, Selector{Filter: filter.AppendFilter(nil, pattern)}, 10)
			if err != nil || count != 10 || reader.firstMatch.Load() > 15 {
				t.Errorf("count=%d error = %v after write_count=%d, expected 10 within two scans", count, err, reader.firstMatch.Load())
			}
		})
		for index := range 30 {
			time.Sleep(190 * time.Millisecond)
			builder, startTime := record.StartBatch(nil, record.OperationDelete, nil), time.Now()
			builder.AddRecord(&record.Record{ID: fmt.Append(nil, index)})
			if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Fatalf("write %d: duration=%v error = %v, expected at most 100ms", index, time.Since(startTime), err)
			}
			reader.firstMatch.Add(1)
		}
	})
}
