package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
)

// The tables have the sizes and the writes of two minutes of `peerbench mixed`, without its hottest collections.
func TestSlowlyChangingTablesHaveLittleOverhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableCount, stepCount, rowBytes = 100, 9000, 4*384 + 396 + 260
		random, vector, document := rand.New(rand.NewPCG(1, 1)), make([]float32, 384), make([]byte, 250)
		tables, firstNumbers, endNumbers := make([]*Table, tableCount), make([]int, tableCount), make([]int, tableCount)
		writeRows := func(index int, operation record.Operation, firstNumber, rowCount int) {
			batch := record.StartBatch(nil, operation, nil)
			for number := range rowCount {
				written := record.Record{ID: fmt.Appendf(nil, "%010d", firstNumber+number)}
				if operation != record.OperationDelete {
					written.Vector, written.Document = vector, document
				}
				batch.AddRecord(&written)
			}
			if err := tables[index].ApplyBatches(t.Context(), tables[index].GetOffset(), batch.FinishBatch()); err != nil {
				t.Fatal(err)
			}
		}
		for index := range tables {
			tables[index], endNumbers[index] = New(Config{}), min(1000, 8+int(100*math.Exp(random.NormFloat64())))
			writeRows(index, record.OperationUpsert, 0, endNumbers[index])
		}
		for range stepCount {
			// Zipf from rank 500 to 10,000.
			index := int(5*math.Pow(21, random.Float64())) - 5
			switch kind, rowCount := random.IntN(10), endNumbers[index]-firstNumbers[index]; {
			case kind == 0 && rowCount >= 8:
				writeRows(index, record.OperationDelete, firstNumbers[index], 4)
				firstNumbers[index] += 4
			case kind < 3 || rowCount >= 1000:
				writeRows(index, record.OperationUpsert, firstNumbers[index]+random.IntN(rowCount-3), 4)
			default:
				writeRows(index, record.OperationUpsert, endNumbers[index], 4)
				endNumbers[index] += 4
			}
			time.Sleep(2 * time.Minute / stepCount)
		}
		memoryBytes, rowCount := 0, 0
		for _, written := range tables {
			memoryBytes, rowCount = memoryBytes+int(written.GetMemoryBytes()), rowCount+written.GetRowCount()
		}
		if t.Logf("bytes_per_row=%d", memoryBytes/rowCount); memoryBytes/rowCount > rowBytes*6/5 {
			t.Errorf("expected at most a fifth more than row_bytes=%d", rowBytes)
		}
	})
}
