package mutation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

// modelReader matches matchingIDs. A scan takes 4 s and returns the state at its start, and a lookup takes 5 ms per ID.
type modelReader struct {
	Reader
	mutex       sync.Mutex // guards the fields below
	matchingIDs map[string]bool
	scanCount   int
}

func (*modelReader) NotifyWrite(collection.Reference, int) {}

func (r *modelReader) ListMatches(ctx context.Context, _ collection.Reference, selector Selector, _ int) (rows table.Rows, _ error) {
	r.mutex.Lock()
	for _, id := range slices.Sorted(maps.Keys(r.matchingIDs)) {
		if r.matchingIDs[id] && (selector.IDs == nil || slices.ContainsFunc(selector.IDs, func(selected []byte) bool { return string(selected) == id })) {
			rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: []byte(id)}})
		}
	}
	duration := time.Duration(len(selector.IDs)) * 5 * time.Millisecond
	if selector.IDs == nil {
		duration = 4 * time.Second
		r.scanCount++
	}
	r.mutex.Unlock()
	return rows, simulateScan(ctx, duration)
}

func TestDeleteDuringABulkLoadScansOnceAndBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, largeWriteCount = 120, 70
		ctx, shards, selector := startShard(t)
		// Write 10 ends a match, and write 20 adds one.
		reader := &modelReader{matchingIDs: map[string]bool{"unchanged": true, "10": true}}
		var deletes sync.WaitGroup
		deletes.Go(func() {
			if count, err := NewCoordinator(shards, reader).DeleteMatches(ctx, reference, selector, table.NoLimit, nil); err != nil || count != 2 || reader.scanCount != 1 {
				t.Errorf("count=%d error=%v scan_count=%d, expected count=2 after one scan", count, err, reader.scanCount)
			}
		})
		document := make([]byte, maxChangeBytes/64)
		for index := range writeCount {
			time.Sleep(47 * time.Millisecond)
			if index == largeWriteCount {
				document = nil
			}
			id, builder, startTime := fmt.Sprint(index), record.StartBatch(nil, record.OperationUpsert, nil), time.Now()
			builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{1}, Document: document})
			if _, err := shards.Append(t.Context(), reference, builder.FinishBatch()); err != nil || time.Since(startTime) > 100*time.Millisecond {
				t.Errorf("write %d: duration=%v error=%v, expected at most 100ms", index, time.Since(startTime), err)
			}
			reader.mutex.Lock()
			reader.matchingIDs[id] = index == 20
			reader.mutex.Unlock()
		}
		deletes.Wait()
		changes := readChanges(t.Context(), shards, reference, collection.OffsetRange{Start: largeWriteCount, End: writeCount})
		maps.DeleteFunc(changes, func(_ string, isWritten bool) bool { return isWritten })
		if deletedIDs, expected := slices.Sorted(maps.Keys(changes)), []string{"20", "unchanged"}; !slices.Equal(deletedIDs, expected) {
			t.Errorf("deleted_ids=%v, expected %v", deletedIDs, expected)
		}
	})
}

func TestCollectedChangesIncludeTheGapsOfTheFeed(t *testing.T) {
	ctx, shards, _ := startShard(t)
	for _, id := range []string{"before", "gap", "cached", "rewritten", "after"} {
		builder := record.StartBatch(nil, record.OperationUpsert, nil)
		builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{1}})
		if _, err := shards.Append(ctx, reference, builder.FinishBatch()); err != nil {
			t.Fatal(err)
		}
	}
	pending := &pendingDelete{reference: reference, feedStart: &feedEntry{}}
	entry := &feedEntry{offsets: collection.OffsetRange{Start: 2, End: 3}, changes: changeSet{"deleted": false, "rewritten": false}}
	entry.next.Store(&feedEntry{offsets: collection.OffsetRange{Start: 3, End: 5}, changes: changeSet{"after": true}})
	pending.feedStart.next.Store(entry)
	actual := NewCoordinator(shards, nil).collectChanges(ctx, pending, collection.OffsetRange{Start: 1, End: 4})
	if expected := (changeSet{"gap": true, "deleted": false, "rewritten": true}); !maps.Equal(actual, expected) {
		t.Errorf("changes=%v, expected %v", actual, expected)
	}
}
