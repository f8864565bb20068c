package table_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestGroupAnswersLikeOneTable(t *testing.T) {
	ctx, flushed := t.Context(), appendWrite(nil, record.OperationAdd, 0, 3000, 0)
	tail := appendWrite(appendWrite(nil, record.OperationUpsert, 2900, 3100, 1), record.OperationDelete, 10, 20, 0)
	whole := table.New(table.Config{})
	applyAtEnd(t, whole, slices.Concat(flushed, tail))
	var group table.Group
	for prefix := range uint32(4) {
		stored := newStoredCollection()
		stored.config.Hashes, stored.config.HistoryDuration = collection.HashRange{Prefix: prefix, Bits: 2}, time.Hour
		stored.flushIndexed(t, flushed)
		group = append(group, stored.loadTable(t))
		applyAtEnd(t, group[prefix], tail)
	}
	// One table is ahead of the read offset.
	applyAtEnd(t, group[1], appendWrite(nil, record.OperationUpsert, 0, 4000, 1))

	for index, selector := range []table.Selector{{}, selectGeneration(1), {IDs: [][]byte{formatID(5), formatID(15), formatID(2950), formatID(3500)}}} {
		selector.AtOffset, selector.HasOffset = whole.GetOffset(), true
		count, err := group.Count(ctx, &selector)
		requireNoError(t, err)
		get := table.GetRequest{Selector: selector, SkipCount: count / 2, Limit: 50, Include: includeAll}
		page, err := group.Get(ctx, &get)
		requireNoError(t, err)
		expectedPage, err := whole.Get(ctx, &get)
		requireNoError(t, err)
		search := table.SearchRequest{Selector: selector, Vectors: [][]float32{{12.2, 1}, {3090.3, 1}}, ResultCount: 20, Include: includeAll}
		lists, err := group.Search(ctx, &search)
		requireNoError(t, err)
		expectedLists, err := whole.Search(ctx, &search)
		requireNoError(t, err)
		if count != countRows(t, whole, selector) || !slices.Equal(page, expectedPage) || !slices.EqualFunc(lists, expectedLists, slices.Equal) {
			t.Errorf("selector %d: the count, the page or the nearest rows differ from those of one table", index)
		}
	}

	_, err := group.Count(ctx, &table.Selector{AtOffset: group[1].GetOffset(), HasOffset: true})
	requireCode(t, err, errcode.Internal, "read_offset")
	group[3].Close()
	if _, err := group.Count(ctx, &table.Selector{AtOffset: whole.GetOffset(), HasOffset: true}); !errors.Is(err, table.ErrClosed) {
		t.Errorf("error=%v with a closed table, expected ErrClosed", err)
	}
}

func TestGroupReadsASharedSegmentOnce(t *testing.T) {
	const rowCount = 6000
	ctx, stored := t.Context(), newStoredCollection()
	stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, 0, rowCount, 0))
	stored.config.SetMaxWholeReadBytes(1)
	var tables table.Group
	for prefix := range uint32(4) {
		stored.config.Hashes, stored.config.HistoryDuration = collection.HashRange{Prefix: prefix, Bits: 2}, time.Hour
		tables = append(tables, stored.loadTable(t))
		applyAtEnd(t, tables[prefix], appendWrite(nil, record.OperationDelete, 0, 10, 0))
		// These deletes follow the read offset.
		applyAtEnd(t, tables[prefix], appendWrite(nil, record.OperationDelete, 10, 20, 0))
	}
	for _, group := range []table.Group{tables, tables[1:3]} {
		for index, selector := range []table.Selector{{}, selectGeneration(0), {IDs: [][]byte{formatID(5), formatID(15), formatID(16), formatID(17), formatID(25)}}} {
			selector.AtOffset, selector.HasOffset = rowCount+10, true
			search := table.SearchRequest{Selector: selector, Vectors: [][]float32{{0, 1}}, ResultCount: 30}
			expectedCount, expectedLists := 0, []table.Rows{}
			for _, member := range group {
				lists, err := member.Search(ctx, &search)
				requireNoError(t, err)
				expectedCount, expectedLists = expectedCount+countRows(t, member, selector), append(expectedLists, lists[0])
			}
			partCount, partErr := group.CountParts(&selector)
			count, countErr := group.Count(ctx, &selector)
			lists, err := group.Search(ctx, &search)
			requireNoError(t, errors.Join(partErr, countErr, err))
			if isEqual := slices.Equal(lists[0], table.MergeByDistance(expectedLists, search.ResultCount)); partCount != 1 || count != expectedCount || !isEqual {
				t.Errorf("%d tables, selector %d: part_count=%d count=%d has_nearest_rows=%t, expected 1, %d and true", len(group), index, partCount, count, isEqual, expectedCount)
			}
		}
	}
	for _, member := range tables {
		member.Close()
	}
	if fileCount := stored.store.OpenFileCount.Load(); fileCount != 0 {
		t.Errorf("open_file_count=%d after all tables were closed", fileCount)
	}
}

// Both generations have the same nearest float64, and so the same sort key, each in its own segment.
func TestSearchRejectsRowsThatOnlyShareASortKey(t *testing.T) {
	const rowCount, generation = 5000, 1 << 53
	stored := newStoredCollection()
	stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, 0, rowCount, generation))
	stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, rowCount, 2*rowCount, generation+1))
	loaded := stored.loadTable(t)
	request := table.SearchRequest{Selector: selectGeneration(generation + 1), Vectors: [][]float32{{7, 1}}, ResultCount: 1}
	lists, err := loaded.Search(t.Context(), &request)
	requireNoError(t, err)
	if rows := slices.Collect(lists[0].IterateRows()); len(rows) != 1 || !slices.Equal(rows[0].ID, formatID(rowCount)) {
		t.Errorf("rows=%+v, expected id=%s", rows, formatID(rowCount))
	}
}

func TestSkipOffsetsAdvancesOnlyFromWithinTheRange(t *testing.T) {
	target := table.New(table.Config{})
	applyAtEnd(t, target, appendWrite(nil, record.OperationAdd, 0, 4, 0))
	for _, test := range []struct{ start, end, expected collection.Offset }{{5, 9, 4}, {0, 3, 4}, {2, 9, 9}, {9, 12, 12}} {
		requireNoError(t, target.SkipOffsets(t.Context(), collection.OffsetRange{Start: test.start, End: test.end}))
		if target.GetOffset() != test.expected || target.GetRowCount() != 4 {
			t.Errorf("range [%d, %d): offset=%d row_count=%d, expected %d and 4", test.start, test.end, target.GetOffset(), target.GetRowCount(), test.expected)
		}
	}
}

// The search of a segment with few dead rows excludes them without a bitmap.
func TestSearchExcludesTheDeadRowsOfItsOffset(t *testing.T) {
	const rowCount = 5000
	stored := newStoredCollection()
	stored.config.HistoryDuration = time.Hour
	stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, 0, rowCount, 0))
	loaded := stored.loadTable(t)
	applyAtEnd(t, loaded, appendWrite(nil, record.OperationDelete, 0, 600, 0))
	applyAtEnd(t, loaded, appendWrite(nil, record.OperationDelete, 600, 610, 0))
	for deletedCount := 600; deletedCount <= 610; deletedCount += 10 {
		for _, resultCount := range []int{1, rowCount} {
			lists, err := loaded.Search(t.Context(), &table.SearchRequest{
				Selector: table.Selector{AtOffset: collection.Offset(rowCount + deletedCount), HasOffset: true},
				Vectors:  [][]float32{{3, 1}}, ResultCount: resultCount,
			})
			requireNoError(t, err)
			rows := slices.Collect(lists[0].IterateRows())
			if len(rows) != min(resultCount, rowCount-deletedCount) || !slices.Equal(rows[0].ID, formatID(deletedCount)) {
				t.Errorf("after %d deletes: %d of %d rows, starting with id=%s", deletedCount, len(rows), resultCount, rows[0].ID)
			}
		}
	}
}

func TestRerankFetchesFromAllSegmentsTogether(t *testing.T) {
	const segmentCount, rowCount = 6, 4200
	w, stored := newWorkload(50), newStoredCollection()
	for index := range segmentCount {
		stored.flushIndexed(t, w.makeInserts(index*rowCount, rowCount))
	}
	loaded, vector := stored.loadTable(t), w.makeRecord(-1).Vector
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		_, err := loaded.Search(withFetchDelay(t.Context()), &table.SearchRequest{Vectors: [][]float32{vector}, ResultCount: 20})
		requireNoError(t, err)
		if roundCount := time.Since(startTime) / time.Millisecond; roundCount < 1 || roundCount > 2 {
			t.Errorf("the rerank took %d rounds of fetches, expected 1 or 2", roundCount)
		}
	})
}
