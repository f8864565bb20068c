package table_test

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
)

const largeRowBytes, largeRowUpdateCount = 4 << 20, 100

func makeCounterMetadata(value int) record.Metadata {
	return record.AppendMetadata(nil, []record.Field{{Key: []byte("counter"), Value: makeInt(value)}})
}

// makeLargeRowUpdates returns many small rows, so that few rows are dead by count, and then single updates of one large row.
func makeLargeRowUpdates(separator []byte) (batches []byte, rowCount int) {
	rows := []record.Record{{ID: []byte("large"), Vector: []float32{1}, Metadata: record.AppendMetadata(nil, []record.Field{
		{Key: []byte("shared"), Value: record.AppendStringValue(nil, make([]byte, 4<<10))},
	})}}
	for index := range 5000 {
		rows = append(rows, record.Record{ID: makeInt(index), Vector: []float32{2}})
	}
	batches = appendBatch(nil, record.OperationAdd, nil, rows...)
	// Every update replaces the large value of the previous one.
	text := record.Field{Key: []byte("text"), Value: record.AppendStringValue(nil, make([]byte, largeRowBytes))}
	batches = slices.Grow(batches, (largeRowUpdateCount+1)*largeRowBytes)
	for index := range largeRowUpdateCount {
		update := makeOperand("large", text, record.Field{Key: []byte("counter"), Value: makeInt(index)})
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
	runtime.KeepAlive(batches) // startBytes includes them.
	if output.heapBytes > startBytes+largeRowUpdateCount*largeRowBytes/2 {
		t.Errorf("heap_bytes=%d, start_bytes=%d, row_bytes=%d", output.heapBytes, startBytes, largeRowBytes)
	}
	stored.commitSegment(entry, output.Bytes(), 0, 0)
	requireLastUpdate(t, stored.loadTable(t), rowCount)
}

func makeCounterUpdates(rowCount, counter int) []byte {
	updates := make([]record.Record, rowCount)
	for index := range updates {
		updates[index] = record.Record{ID: makeInt(index), Metadata: makeCounterMetadata(counter)}
	}
	return appendBatch(nil, record.OperationUpdate, nil, updates...)
}

func makeInserts(rowCount int, template record.Record) []byte {
	rows := slices.Repeat([]record.Record{template}, rowCount)
	for index := range rows {
		rows[index].ID = makeInt(index)
	}
	return appendBatch(nil, record.OperationAdd, nil, rows...)
}

func TestDeadCopiesOfVectorsAreReclaimed(t *testing.T) {
	const rowCount, dimension, roundCount = 1100, 4096, 25
	stored := newStoredCollection()
	stored.flushIndexed(t, makeInserts(rowCount, record.Record{Vector: slices.Repeat([]float32{1}, dimension)}))
	rows := stored.loadTable(t)
	for round := range roundCount {
		requireNoError(t, rows.ApplyBatches(t.Context(), rows.GetOffset(), makeCounterUpdates(rowCount, round)))
		if copyCount := rows.GetMemoryBytes() / (4 * dimension * rowCount); copyCount > 8 {
			t.Fatalf("round=%d: the table has the size of %d copies of its vectors", round, copyCount)
		}
	}
}

func TestSmallUpdatesShareLargeValues(t *testing.T) {
	const rowCount, dimension = 48, 16_384
	text := record.Field{Key: []byte("text"), Value: record.AppendStringValue(nil, make([]byte, 256<<10))}
	original := record.Record{
		Vector: slices.Repeat([]float32{1}, dimension), Document: bytes.Repeat([]byte("x"), 256<<10), Metadata: record.AppendMetadata(nil, []record.Field{text}),
	}
	stored := newStoredCollection()
	stored.config.HistoryDuration = time.Hour
	stored.flushIndexed(t, makeInserts(rowCount, original))
	rows := stored.loadTable(t)
	maxMemoryBytes := rows.GetMemoryBytes() + 8<<10*rowCount
	requireNoError(t, rows.ApplyBatches(t.Context(), rows.GetOffset(), makeCounterUpdates(rowCount, 0)))
	for round := range 3 {
		// The table stays one batch ahead of a merge that replaces every segment.
		requireNoError(t, rows.ApplyBatches(t.Context(), rows.GetOffset(), makeCounterUpdates(rowCount, round+1)))
		stored.compactSegments(t, 0, 1, makeCounterUpdates(rowCount, round))
		requireNoError(t, rows.ApplyManifest(t.Context(), &stored.manifest))
		if memoryBytes, fileCount := rows.GetMemoryBytes(), stored.store.OpenFileCount.Load(); memoryBytes > maxMemoryBytes || fileCount != 1 {
			t.Fatalf("round=%d: memory_bytes=%d, expected at most %d; open_file_count=%d", round, memoryBytes, maxMemoryBytes, fileCount)
		}
		results, err := rows.Search(t.Context(), &table.SearchRequest{
			Vectors: [][]float32{original.Vector}, ResultCount: rowCount, Include: table.IncludeVector | table.IncludeDocument | table.IncludeMetadata,
		})
		if err != nil || results[0].CountRows() != rowCount {
			t.Fatalf("round=%d: error = %v, expected %d results", round, err, rowCount)
		}
		expectedMetadata := record.AppendMetadata(nil, []record.Field{text, {Key: []byte("counter"), Value: makeInt(round + 1)}})
		for row := range results[0].IterateRows() {
			if row.Distance != 0 || !slices.Equal(row.Vector, original.Vector) || !bytes.Equal(row.Document, original.Document) || !bytes.Equal(row.Metadata, expectedMetadata) {
				t.Fatalf("round=%d: id=%q has distance=%v, or has lost a value", round, row.ID, row.Distance)
			}
		}
	}
}

func TestFoldOfALoggedFilterOutlivesItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := newStoredCollection()
		stored.flushIndexed(t, makeInserts(6, record.Record{Vector: []float32{1}, Document: make([]byte, largeRowBytes)}))
		stored.config.Fetcher = slowFetcher{stored.store}
		rows := stored.loadTable(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		batch := appendBatch(nil, record.OperationDeleteWhere, filter.NewDocumentContains([]byte{0}))
		if err := rows.ApplyBatches(ctx, rows.GetOffset(), batch); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("err=%v, expected the reader's deadline", err)
		}
		clear(batch)
		if time.Sleep(10 * time.Minute); rows.GetRowCount() != 0 {
			t.Errorf("row_count=%d, expected the delete to be applied", rows.GetRowCount())
		}
	})
}

// slowFetcher opens files whose fetches take one second, unless their context ends.
type slowFetcher struct{ table.Fetcher }

type slowFile struct{ table.File }

func (f slowFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.Fetcher.OpenFile(object, position, length)
	return slowFile{file}, err
}

func (f slowFile) FetchRange(ctx context.Context, position, length int64) error {
	if !clock.SleepFor(ctx, time.Second) {
		return ctx.Err()
	}
	return f.File.FetchRange(ctx, position, length)
}
