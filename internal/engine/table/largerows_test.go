package table_test

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

const largeRowBytes, largeRowUpdateCount = 4 << 20, 100

func makeCounterMetadata(value int) record.Metadata {
	return record.AppendMetadata(nil, []record.Field{{Key: []byte("counter"), Value: makeInt(value)}})
}

// makeLargeRowUpdates returns many small rows, so that few rows are dead by count, and then single updates of one large row.
func makeLargeRowUpdates(separator []byte) (batches []byte, rowCount int) {
	rows := []record.Record{{ID: []byte("large"), Vector: []float32{1}, Document: make([]byte, largeRowBytes)}}
	for index := range 5000 {
		rows = append(rows, record.Record{ID: makeInt(index), Vector: []float32{2}})
	}
	batches = appendBatch(nil, record.OperationAdd, nil, rows...)
	for index := range largeRowUpdateCount {
		update := record.Record{ID: rows[0].ID, Metadata: makeCounterMetadata(index)}
		batches = append(appendBatch(batches, record.OperationUpdate, nil, update), separator...)
	}
	return batches, len(rows)
}

// makeUnmatchedDelete returns a delete by filter, across which merges cannot be combined.
func makeUnmatchedDelete() []byte {
	return appendBatch(nil, record.OperationDeleteWhere, filter.NewEquals([]byte("counter"), makeInt(-1)))
}

func requireLastUpdate(t *testing.T, rows *table.Table, expectedRowCount int) {
	t.Helper()
	updated := table.Selector{Filter: filter.NewRange([]byte("counter"), filter.GreaterOrEqual, makeInt(0))}
	last := table.Selector{Filter: filter.NewEquals([]byte("counter"), makeInt(largeRowUpdateCount-1))}
	counts := []int{countRows(t, rows, table.Selector{}), countRows(t, rows, updated), countRows(t, rows, last)}
	if expected := []int{expectedRowCount, 1, 1}; !slices.Equal(counts, expected) {
		t.Errorf("all, updated and last updated rows=%v, expected %v", counts, expected)
	}
}

func TestDeadCopiesOfALargeRowAreReclaimed(t *testing.T) {
	for historyDuration, separator := range map[time.Duration][]byte{0: makeUnmatchedDelete(), time.Hour: nil} {
		stored := newStoredCollection()
		stored.config.HistoryDuration = historyDuration
		rows := stored.loadTable(t)
		batches, rowCount := makeLargeRowUpdates(separator)
		requireNoError(t, rows.ApplyBatches(t.Context(), 0, batches))
		if memoryBytes := rows.GetMemoryBytes(); memoryBytes > largeRowUpdateCount*largeRowBytes/2 {
			t.Errorf("history_duration=%v: memory_bytes=%d for row_bytes=%d", historyDuration, memoryBytes, largeRowBytes)
		}
		requireLastUpdate(t, rows, rowCount)
		if _, err := rows.Count(t.Context(), &table.Selector{AtOffset: 1 + 5000, HasOffset: true}); !errors.Is(err, table.ErrOffsetNotRetained) {
			t.Errorf("history_duration=%v: read before the updates: err=%v, expected ErrOffsetNotRetained", historyDuration, err)
		}
	}
}

// heapSamplingWriter records the live heap at its first write, when a compaction holds all resolved rows.
type heapSamplingWriter struct {
	bytes.Buffer
	heapBytes uint64
}

func (w *heapSamplingWriter) Write(data []byte) (int, error) {
	if w.heapBytes == 0 {
		w.heapBytes = measureLiveHeap()
	}
	return w.Buffer.Write(data)
}

func measureLiveHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func TestCompactionReclaimsDeadCopiesOfALargeRow(t *testing.T) {
	stored := newStoredCollection()
	batches, rowCount := makeLargeRowUpdates(makeUnmatchedDelete())
	var output heapSamplingWriter
	startBytes := measureLiveHeap()
	entry, err := table.Compact(t.Context(), &table.Compaction{Config: stored.config, Batches: batches}, &output)
	requireNoError(t, err)
	if output.heapBytes > startBytes+largeRowUpdateCount*largeRowBytes/2 {
		t.Errorf("heap_bytes=%d, start_bytes=%d, row_bytes=%d", output.heapBytes, startBytes, largeRowBytes)
	}
	stored.commitSegment(entry, output.Bytes(), 0, 0)
	requireLastUpdate(t, stored.loadTable(t), rowCount)
}
