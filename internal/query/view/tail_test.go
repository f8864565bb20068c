package view

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/push"
)

func TestViewThatIsNotAPrefixOfTheLogIsDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		batches      [][]string
		idleDuration time.Duration
		isBulkLoad   bool
		isRestarted  bool
	}{
		"shorter log":                  {batches: [][]string{{"a"}}},
		"shorter log in a bulk load":   {batches: [][]string{{"a"}}, isBulkLoad: true},
		"equal length":                 {batches: [][]string{{"a", "b"}}},
		"longer log":                   {batches: [][]string{{"a", "b"}, {"c"}}},
		"cursor inside a batch":        {batches: [][]string{{"a", "b", "c"}}},
		"equal length, history pruned": {batches: [][]string{{"a", "b"}}, idleDuration: 3 * time.Second},
		"longer log, history pruned":   {batches: [][]string{{"a", "b"}, {"c"}}, idleDuration: 3 * time.Second},
		"equal length, restarted":      {batches: [][]string{{"a", "b"}}, idleDuration: 3 * time.Second, isRestarted: true},
		"longer log, merged":           {batches: [][]string{{"a", "b"}, {"c"}}, idleDuration: 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, 0, func(_ *testing.T, f *fixture) {
				f.insertIDs("lost1", "lost2")
				f.requireIDs(f.advanceHalves(), "lost1", "lost2")
				f.replaceLog()
				for _, ids := range test.batches {
					f.insertIDs(ids...)
				}
				time.Sleep(test.idleDuration)
				f.log.Load().Truncate()
				time.Sleep(test.idleDuration)
				if test.isRestarted {
					f.log.Load().Restart()
				}
				if test.isBulkLoad {
					f.cache.views[Key{Collection: f.reference}].lastLargePageTime = time.Now()
				}
				f.requireIDs(table.Group{f.synchronizeRoot().Table}, slices.Concat(test.batches...)...)
				f.requireIDs(f.advanceHalves(), slices.Concat(test.batches...)...)
			})
		})
	}
}

func TestViewKeepsNoLostDeletionInAnUnchangedSegment(t *testing.T) {
	makeIDs := func(prefix string, count int) (ids []string) {
		for index := range count {
			ids = append(ids, fmt.Sprint(prefix, index))
		}
		return ids
	}
	for name, test := range map[string]struct {
		laterCount int
		isBulkLoad bool
	}{"newer indexed segment": {laterCount: 26_000}, "newer delta in a bulk load": {laterCount: 3, isBulkLoad: true}} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, 0, func(t *testing.T, f *fixture) {
				flushIDs := func(ids []string) {
					f.insertIDs(ids...)
					time.Sleep(3 * time.Second)
					f.log.Load().Truncate()
					time.Sleep(time.Second)
				}
				first := makeIDs("first", 60_000)
				flushIDs(first)
				f.appendRecords(record.OperationDelete, record.Record{ID: []byte(first[0])})
				f.synchronizeRoot()
				// The disk cache's first scan must precede the rollback, or it makes the view discard itself before the read.
				time.Sleep(2500 * time.Millisecond)
				f.replaceLog()
				flushIDs(first)
				flushIDs(makeIDs("later", test.laterCount))
				if test.isBulkLoad {
					f.cache.views[Key{Collection: f.reference}].lastLargePageTime = time.Now()
				}
				if rowCount := f.synchronizeRoot().Table.GetRowCount(); rowCount != len(first)+test.laterCount {
					t.Errorf("row_count=%d, expected %d", rowCount, len(first)+test.laterCount)
				}
			})
		})
	}
}

func TestViewWithAClosedTableIsLoadedAgain(t *testing.T) {
	runCacheTest(t, 0, func(_ *testing.T, f *fixture) {
		f.insertIDs("a")
		f.synchronizeRoot().Table.Close() // As after a page fault in a fold that no request waits for.
		f.insertIDs("b")
		f.requireIDs(table.Group{f.synchronizeRoot().Table}, "a", "b")
	})
}

func TestViewSurvivesFlushesAndRestartsOfAnIntactLog(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		f.insertIDs("a")
		root, halves := f.synchronizeRoot().Table, f.advanceHalves()
		for index, step := range []func(){
			f.log.Load().Restart, func() { time.Sleep(10 * time.Minute) }, f.log.Load().Truncate, f.log.Load().Restart,
			func() { f.insertIDs("b") }, f.log.Load().Restart,
		} {
			if step(); f.synchronizeRoot().Table != root || !slices.Equal(f.advanceHalves(), halves) {
				t.Fatalf("step %d replaced a table", index)
			}
		}
		f.requireIDs(halves, "a", "b")
	})
}

func TestPushedBatchOfALostHistoryIsNotApplied(t *testing.T) {
	runCacheTest(t, 0, func(_ *testing.T, f *fixture) {
		f.insertIDs("a", "lost")
		f.advanceHalves()
		builder := record.StartBatch(nil, record.OperationUpsert, nil)
		builder.AddRecord(&record.Record{ID: []byte("lost"), Vector: []float32{1, 2}})
		f.cache.AddPushedMessage(push.Message{Collection: f.reference, Offsets: collection.OffsetRange{Start: 1, End: 2}, Batch: builder.FinishBatch()})
		f.replaceLog()
		f.insertIDs("a")
		f.advanceHalves()
		f.insertIDs("b")
		f.requireIDs(f.advanceHalves(), "a", "b")
	})
}

func TestViewAwaitsAPushedBatchOnlyShortlyAfterAMessage(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		f.insertIDs("first")
		f.advanceHalves()
		time.Sleep(time.Second)
		pushed := record.Record{ID: []byte("pushed"), Vector: []float32{1, 2}}
		f.appendRecords(record.OperationUpsert, pushed)
		builder := record.StartBatch(nil, record.OperationUpsert, nil)
		builder.AddRecord(&pushed)
		f.cache.AddPushedMessage(push.Message{Collection: f.reference, Offsets: collection.OffsetRange{Start: 1, End: 2}, Batch: builder.FinishBatch()})
		for index, expectedDuration := range []time.Duration{pushTimeout, 0, 0} {
			f.insertIDs(slices.Repeat([]string{"logged"}, push.MaxUnawaitedOffsetCount+1)...)
			startTime := time.Now()
			if f.requireIDs(f.advanceHalves(), "first", "pushed", "logged"); time.Since(startTime) != expectedDuration {
				t.Errorf("write_index=%d: duration=%v, expected %v", index, time.Since(startTime), expectedDuration)
			}
		}
	})
}
