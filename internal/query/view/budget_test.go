package view

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
)

// insertLogLines adds documents whose index is twice their size. Each has some of 40 frequent words.
func (f *fixture) insertLogLines(random *rand.Rand, firstRow, rowCount int) {
	records := make([]record.Record, rowCount)
	for index := range records {
		var document []byte
		for range 25 {
			document = fmt.Appendf(document, "%08x w%d ", random.Uint32(), random.IntN(40))
		}
		records[index] = record.Record{ID: fmt.Append(nil, firstRow+index), Vector: []float32{1, 1}, Document: document}
	}
	f.appendRecords(record.OperationAdd, records...)
}

func TestTextSearchesStayWithinTheBudgetAndKeepTheirResults(t *testing.T) {
	const rowCount, addedRowCount = 20_000, 100
	var allWords []byte
	for word := range 40 {
		allWords = fmt.Appendf(allWords, "w%d ", word)
	}
	var expected []any
	runWithHeadroom := func(t *testing.T, headroomBytes int64) {
		runCacheTest(t, 1<<31, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(1, 1))
			for firstRow := 0; firstRow < rowCount; firstRow += 2000 {
				f.insertLogLines(random, firstRow, 2000)
			}
			view := f.cache.AcquireView(Key{Collection: f.reference})
			defer view.Release()
			budgetBytes := f.synchronizeRoot().Table.GetMemoryBytes() + headroomBytes
			f.cache.budgetBytes = budgetBytes
			var results []any
			for queryIndex, words := range [][]byte{[]byte("w1 absent"), []byte("w1"), []byte("w2 w3"), []byte("w1 w3"), allWords, allWords} {
				tables, query := table.Group{f.synchronizeRoot().Table}, new(text.Query)
				for term := range text.AnalyzerLowerCase.IterateTerms(words) {
					query.Terms = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1})
				}
				statistics, err := tables.CountTerms(t.Context(), &table.Selector{}, query)
				f.requireNoError(err)
				rows, err := tables.SearchTerms(t.Context(), &table.SearchRequest{ResultCount: 50}, query.ApplyStatistics(statistics))
				f.requireNoError(err)
				results = append(results, statistics, slices.Collect(rows.IterateRows()))
				if sizeBytes := tables[0].GetMemoryBytes(); sizeBytes > budgetBytes {
					t.Fatalf("query=%q: the view has size_bytes=%d, above budget_bytes=%d", words, sizeBytes, budgetBytes)
				}
				f.insertLogLines(random, rowCount+queryIndex*addedRowCount, addedRowCount)
			}
			if expected == nil {
				expected = results
			} else if !reflect.DeepEqual(results, expected) {
				t.Errorf("headroom_bytes=%d: the results differ from those with the complete index", headroomBytes)
			}
		})
	}
	// These retain all complete blocks; some; only restricted ones; and no large block.
	for _, headroomBytes := range []int64{1 << 30, 12 << 20, 2 << 20, 512 << 10} {
		// runCacheTest is parallel, and the outer subtest waits for it.
		t.Run(fmt.Sprint("headroom_bytes=", headroomBytes), func(t *testing.T) {
			t.Run("search", func(t *testing.T) { runWithHeadroom(t, headroomBytes) })
		})
	}
}
