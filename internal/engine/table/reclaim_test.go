package table_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

// vectorModel writes random vectors to a table, and holds the expected ones by ID.
type vectorModel struct {
	*rand.Rand
	target  *table.Table
	vectors map[string][]float32
}

func newVectorModel() *vectorModel {
	return &vectorModel{rand.New(rand.NewPCG(3, 4)), table.New(table.Config{}), map[string][]float32{}}
}

func (m *vectorModel) writeRows(t *testing.T, operation record.Operation, startNumber, endNumber int) {
	t.Helper()
	var records []record.Record
	for number := startNumber; number < endNumber; number++ {
		written := record.Record{ID: formatID(number)}
		switch operation {
		case record.OperationUpsert:
			written.Vector = makeVector(m.Rand, 64)
			m.vectors[string(written.ID)] = written.Vector
		case record.OperationDelete:
			delete(m.vectors, string(written.ID))
		default:
			written.Document = []byte("the row inherits its vector")
		}
		records = append(records, written)
	}
	applyAtEnd(t, m.target, appendBatch(nil, operation, nil, records...))
}

func TestReusedVectorStorageKeepsEveryLiveVector(t *testing.T) {
	model := newVectorModel()
	operations := []record.Operation{record.OperationUpsert, record.OperationUpsert, record.OperationUpdate, record.OperationDelete}
	for step := range 2000 {
		startNumber, rowCount := model.IntN(300), 1+model.IntN(8)
		if step%97 == 0 {
			rowCount = 200
		}
		if model.writeRows(t, operations[model.IntN(len(operations))], startNumber, startNumber+rowCount); step%50 != 0 {
			continue
		}
		for id, expected := range model.vectors {
			results, err := model.target.Search(t.Context(), &table.SearchRequest{Vectors: [][]float32{expected}, ResultCount: 1, Include: table.IncludeVector})
			requireNoError(t, err)
			if rows := slices.Collect(results[0].IterateRows()); len(rows) != 1 || string(rows[0].ID) != id || !slices.Equal(rows[0].Vector, expected) {
				t.Fatalf("step=%d: a search for the vector of id=%s returned %v", step, id, rows)
			}
		}
	}
}

func TestRunningReadKeepsOverwrittenVectors(t *testing.T) {
	const rowCount = 200
	model := newVectorModel()
	model.writeRows(t, record.OperationUpsert, 0, rowCount)
	// The next few overwrites rewrite the memtable, which then shares the storage that the read uses.
	for number := range rowCount/2 - 4 {
		model.writeRows(t, record.OperationUpsert, number, number+1)
	}
	expectedVectors := model.vectors
	model.vectors = map[string][]float32{}
	results, err := model.target.Search(t.Context(), &table.SearchRequest{
		Vectors: [][]float32{makeVector(model.Rand, 64)}, ResultCount: rowCount, Include: table.IncludeVector,
		AdmitResult: func(int) error {
			for number := range rowCount {
				model.writeRows(t, record.OperationUpsert, number, number+1)
			}
			return nil
		},
	})
	requireNoError(t, err)
	for row := range results[0].IterateRows() {
		if slices.Equal(row.Vector, expectedVectors[string(row.ID)]) {
			delete(expectedVectors, string(row.ID))
		}
	}
	if len(expectedVectors) > 0 {
		t.Errorf("the read lacks %d of the %d vectors of its version", len(expectedVectors), rowCount)
	}
}

func TestOverwritesAllocateNoVectors(t *testing.T) {
	const rowCount, batchCount, vectorBytes = 500, 1000, 4 * benchmarkDimension
	target, vector := table.New(table.Config{}), make([]float32, benchmarkDimension)
	batches := make([][]byte, rowCount)
	for number := range batches {
		batches[number] = appendBatch(nil, record.OperationUpsert, nil, record.Record{ID: formatID(number), Vector: vector})
		applyAtEnd(t, target, batches[number])
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for number := range batchCount {
		applyAtEnd(t, target, batches[number%rowCount])
	}
	runtime.ReadMemStats(&after)
	// The limit leaves room for the race detector, under which sync.Pool drops elements.
	if bytesPerWrite := (after.TotalAlloc - before.TotalAlloc) / batchCount; bytesPerWrite > vectorBytes*3/2 {
		t.Errorf("an overwrite allocates %d bytes, expected at most 1.5 times vector_bytes=%d", bytesPerWrite, vectorBytes)
	}
}

func TestSmallTableIgnoresSegmentsOfOverwrittenRows(t *testing.T) {
	stored := newStoredCollection()
	serving := stored.loadTable(t)
	for generation := range 6 {
		batch := appendWrite(nil, record.OperationUpsert, 0, 1000, generation)
		applyAtEnd(t, serving, batch)
		stored.flushIndexed(t, batch)
	}
	if serving.NeedsManifest(&stored.manifest) {
		t.Errorf("a table of 1,000 rows needs a manifest of %d small segments", len(stored.manifest.Segments))
	}
}
