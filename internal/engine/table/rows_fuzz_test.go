package table

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

func FuzzIterateRows(f *testing.F) {
	metadata := record.AppendMetadata(nil, []record.Field{{Key: []byte("key"), Value: record.AppendIntValue(nil, 1)}})
	f.Add([]byte(AppendRow(AppendRow(nil, &Row{}), &Row{Record: record.Record{ID: []byte("id"), Vector: []float32{1}, Metadata: metadata}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		rowCount := 0
		for row := range Rows(data).IterateRows() {
			row.Metadata.FindValue([]byte("key"))
			rowCount++
		}
		if expected := Rows(data).CountRows(); rowCount != expected {
			t.Fatalf("row_count=%d, expected %d", rowCount, expected)
		}
	})
}
