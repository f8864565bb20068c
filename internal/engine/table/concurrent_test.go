package table_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
)

// The table is large enough for several goroutines per read, and the two readers race to build its inverted indexes.
func TestConcurrentTasksFindEveryMatchOfALargeTable(t *testing.T) {
	t.Parallel()
	const rowCount, matchInterval = 1 << 17, 10_000
	records := make([]record.Record, rowCount)
	var expectedIDs []string
	for row := range records {
		records[row] = record.Record{ID: fmt.Append(nil, row), Vector: []float32{0}, Document: []byte("a")}
		if row%matchInterval == 0 {
			records[row].Document, expectedIDs = []byte("b"), append(expectedIDs, fmt.Sprint(row))
		}
	}
	tables := table.Group{table.New(table.Config{})}
	defer tables[0].Close()
	requireNoError(t, tables[0].ApplyBatches(t.Context(), 0, appendBatch(nil, record.OperationAdd, nil, records...)))
	checkRows := func(rows table.Rows, err error) {
		if err != nil || !slices.EqualFunc(slices.Collect(rows.IterateRows()), expectedIDs, func(row table.Row, id string) bool { return string(row.ID) == id }) {
			t.Errorf("err=%v, row_count=%d, expected ids=%v", err, rows.CountRows(), expectedIDs)
		}
	}
	query := &text.Query{Terms: []text.WeightedTerm{{Term: slices.Collect(text.AnalyzerLowerCase.IterateTerms([]byte("b")))[0], Weight: 1}}}
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			statistics, err := tables.CountTerms(t.Context(), &table.Selector{}, query)
			if err != nil || statistics.TokenCount != rowCount || statistics.TermRowCounts[0] != len(expectedIDs) {
				t.Errorf("statistics=%+v, err=%v", statistics, err)
			}
			checkRows(tables.SearchTerms(t.Context(), &table.SearchRequest{ResultCount: 100}, query.ApplyStatistics(statistics)))
			checkRows(tables.Get(t.Context(), &table.GetRequest{Selector: table.Selector{Filter: filter.NewDocumentContains([]byte("b"))}, Limit: table.NoLimit}))
		})
	}
	readers.Wait()
}
