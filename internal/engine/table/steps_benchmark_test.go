package table_test

import (
	"math"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/process"
)

// BenchmarkMixedSteps has the collection sizes, the popularity and the writes of `peerbench mixed` on one of three servers.
// A step folds one write of 4 records and runs one search.
func BenchmarkMixedSteps(b *testing.B) {
	const tableCount, maxRowCount = 3000, 1000
	process.ConfigureRuntime(100, 0)
	w := newWorkload(4)
	tables, firstNumbers, endNumbers := make([]*table.Table, tableCount), make([]int, tableCount), make([]int, tableCount)
	heapBytes := measureHeapBytes()
	for index := range tables {
		tables[index], endNumbers[index] = table.New(table.Config{}), min(maxRowCount, 8+int(100*math.Exp(w.NormFloat64())))
		requireNoError(b, tables[index].ApplyBatches(b.Context(), 0, w.makeInserts(0, endNumbers[index])))
	}
	template := w.makeRecord(0)
	var batch []byte
	var foldDuration, searchDuration time.Duration
	b.ReportAllocs()
	for b.Loop() {
		index := int(0.56*math.Pow(tableCount/0.56, w.Float64()) - 0.56)
		kind, rowCount := w.IntN(10), endNumbers[index]-firstNumbers[index]
		records, operation := [4]record.Record{template, template, template, template}, record.OperationUpsert
		for recordIndex := range records {
			written := &records[recordIndex]
			switch written.Vector = w.pickVector(); {
			case kind == 0 && rowCount >= 8:
				operation, *written = record.OperationDelete, record.Record{ID: formatID(firstNumbers[index])}
				firstNumbers[index]++
			case kind < 3 || rowCount >= maxRowCount:
				written.ID = formatID(firstNumbers[index] + w.IntN(rowCount))
			default:
				written.ID = formatID(endNumbers[index])
				endNumbers[index]++
			}
		}
		batch = appendBatch(batch[:0], operation, nil, records[:]...)
		request := table.SearchRequest{Vectors: [][]float32{w.pickVector()}, ResultCount: 10, Include: resultInclude}
		startTime := time.Now()
		foldErr := tables[index].ApplyBatches(b.Context(), tables[index].GetOffset(), batch)
		searchTime := time.Now()
		_, searchErr := tables[index].Search(b.Context(), &request)
		foldDuration, searchDuration = foldDuration+searchTime.Sub(startTime), searchDuration+time.Since(searchTime)
		if foldErr != nil || searchErr != nil {
			b.Fatal(foldErr, searchErr)
		}
	}
	heapBytes, rowCount := measureHeapBytes()-heapBytes, 0
	for _, written := range tables {
		rowCount += written.GetRowCount()
	}
	w.pickVector() // Both heap sizes include the workload.
	b.ReportMetric(float64(foldDuration)/float64(b.N), "fold-ns")
	b.ReportMetric(float64(searchDuration)/float64(b.N), "search-ns")
	b.ReportMetric(float64(heapBytes)/float64(rowCount), "heap-B/row")
}
