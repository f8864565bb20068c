package table_test

import (
	"fmt"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

func TestTextFilterReadsOnlyTheRowsInItsInsertionRange(t *testing.T) {
	const rowCount = 20_000
	stored, records := newStoredCollection(), make([]record.Record, rowCount)
	for number := range records {
		records[number] = record.Record{ID: formatID(number), Vector: []float32{1}, Document: fmt.Appendf(nil, "%0400d word%d", number, number%2)}
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, records...))
	loaded := stored.loadTable(t)
	measureFetchedBytes := func(offsets collection.OffsetRange) int64 {
		startBytes := stored.store.FetchedBytes.Load()
		selector := table.Selector{Filter: filter.NewDocumentContains([]byte("word1")), InsertionOffsets: offsets}
		if count := countRows(t, loaded, selector); count != int(offsets.End-offsets.Start)/2 {
			t.Errorf("offsets=%v: count=%d, expected every second row", offsets, count)
		}
		return stored.store.FetchedBytes.Load() - startBytes
	}
	rangeBytes := measureFetchedBytes(collection.OffsetRange{Start: 10_001, End: 10_201})
	if otherBytes := measureFetchedBytes(collection.OffsetRange{End: rowCount}); otherBytes < 10*rangeBytes {
		t.Errorf("1%% of the rows fetched %d bytes, and the others %d", rangeBytes, otherBytes)
	}
}
