package table_test

import (
	"fmt"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

func TestKeptDeletionsOfASmallTableHaveAByteLimit(t *testing.T) {
	const maxMemoryBytes = 4 << 20
	rows := table.New(table.Config{Dimension: 1})
	rows.KeepDeletionsFrom(0)
	for index := range 2000 {
		id := fmt.Appendf(nil, "%04000d", index)
		batches := appendBatch(nil, record.OperationUpsert, nil, record.Record{ID: id, Vector: []float32{1}})
		batches = appendBatch(batches, record.OperationDelete, nil, record.Record{ID: id})
		requireNoError(t, rows.ApplyBatches(t.Context(), rows.GetOffset(), batches))
		if memoryBytes := rows.GetMemoryBytes(); memoryBytes > maxMemoryBytes {
			t.Fatalf("deletion_count=%d: memory_bytes=%d, expected at most %d", index+1, memoryBytes, maxMemoryBytes)
		}
	}
}
