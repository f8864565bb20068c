package table_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

func TestRepeatedUpdatesCopyALargeRowOnce(t *testing.T) {
	const rowBytes, updateCount = 1 << 20, 500
	batches := appendBatch(nil, record.OperationAdd, nil, record.Record{ID: []byte("a"), Vector: []float32{1}, Document: make([]byte, rowBytes)})
	updates := make([]record.Record, updateCount)
	for index := range updates {
		field := record.Field{Key: fmt.Append(nil, "key", index), Value: makeInt(index)}
		updates[index] = record.Record{ID: []byte("a"), Metadata: record.AppendMetadata(nil, []record.Field{field})}
	}
	batches = appendBatch(batches, record.OperationUpdate, nil, updates...)
	for _, historyDuration := range []time.Duration{0, time.Minute} {
		stored := newStoredCollection()
		stored.config.HistoryDuration = historyDuration
		rows := stored.loadTable(t)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		requireNoError(t, rows.ApplyBatches(t.Context(), 0, batches))
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 20*rowBytes {
			t.Errorf("history_duration=%v: allocated_bytes=%d for row_bytes=%d", historyDuration, allocatedBytes, rowBytes)
		}
		if rowCount := countRows(t, rows, table.Selector{}); rowCount != 1 {
			t.Errorf("row_count=%d, expected 1", rowCount)
		}
	}
}
