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
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/log/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/state/shard"
)

// slowReader matches the records from firstMatch on, and takes a second to scan them.
type slowReader struct {
	Reader
	firstMatch     atomic.Int64
	hasReadChanges atomic.Bool
}

func (r *slowReader) NotifyWrite(collection.Reference, int) {}

func (r *slowReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, limit int) (rows table.Rows, _ error) {
	if selector.IDs != nil {
		r.hasReadChanges.Store(true)
		return nil, nil
	}
	for first, index := r.firstMatch.Load(), int64(0); index < int64(limit); index++ {
		rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: fmt.Append(nil, first+index)}, InsertionOffset: collection.Offset(first + index)})
	}
	time.Sleep(time.Second)
	return rows, nil
}

var reference = collection.Reference{ID: collection.ID{1}, Tenant: "tenant", Database: "database"}

// startShard creates the collection, and returns a selector with which every write conflicts.
func startShard(t *testing.T) (context.Context, *shard.Client, Selector) {
	log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
	t.Cleanup(log.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	t.Cleanup(cancel)
	shards := shard.NewClient(log)
	pattern, _ := filter.NewDocumentRegex([]byte("a+b"))
	if err := shards.CreateCollection(ctx, shard.CollectionSpec{Reference: reference}); err != nil {
		t.Fatal(err)
	}
	return ctx, shards, Selector{Filter: filter.AppendFilter(nil, pattern)}
}

func TestAbandonedDeleteEndsItsReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, selector := startShard(t)
		reader := &slowReader{}
		upsertRecord := func() {
			builder, startTime := record.StartBatch(nil, record.OperationUpsert, nil), time.Now()
			builder.AddRecord(&record.Record{ID: []byte("other"), Vector: []float32{1}})
			if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Errorf("duration=%v error = %v, expected at most 100ms", time.Since(startTime), err)
			}
		}
		time.AfterFunc(time.Second/2, upsertRecord)
		callerContext := statemachine.AttachCallerCheck(ctx, func() error {
			if reader.hasReadChanges.Load() {
				return context.Canceled
			}
			return nil
		})
		if _, err := NewCoordinator(shards, reader).DeleteMatches(callerContext, reference, selector, 10); err == nil {
			t.Error("the abandoned delete succeeded")
		}
		upsertRecord()
	})
}

func TestScanForFurtherMatchesBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shards, selector := startShard(t)
		reader := &slowReader{}
		var deletes sync.WaitGroup
		defer deletes.Wait()
		deletes.Go(func() {
			count, err := NewCoordinator(shards, reader).DeleteMatches(ctx, reference, selector, 10)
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
