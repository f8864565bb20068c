package table_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

// streamingFetcher opens files that are a segment.StreamSource, and counts the bytes that they retain.
type streamingFetcher struct {
	table.Fetcher
	retainedBytes, fetchedBytes, streamedBytes atomic.Int64
}

type streamingFile struct {
	table.File
	fetcher  *streamingFetcher
	object   collection.ObjectID
	position int64
	// fetchedBlocks has the index of each retained block.
	fetchedBlocks *sync.Map
}

const streamedBlockBytes = 16 << 10

func (f *streamingFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.Fetcher.OpenFile(object, position, length)
	return streamingFile{file, f, object, position, new(sync.Map)}, err
}

func (f streamingFile) FetchRange(ctx context.Context, position, length int64) error {
	for block := position / streamedBlockBytes; block*streamedBlockBytes < position+length; block++ {
		if _, isFetched := f.fetchedBlocks.LoadOrStore(block, true); !isFetched {
			f.fetcher.retainedBytes.Add(streamedBlockBytes)
			f.fetcher.fetchedBytes.Add(streamedBlockBytes)
		}
	}
	return f.File.FetchRange(ctx, position, length)
}

func (f streamingFile) IsStreamed() bool { return true }

func (f streamingFile) DownloadRange(ctx context.Context, position int64, destination []byte) error {
	data, err := f.fetcher.ReadRange(ctx, f.object, f.position+position, int64(len(destination)), func([]byte) error { return nil })
	f.fetcher.streamedBytes.Add(int64(len(data)))
	copy(destination, data)
	return err
}

func TestStreamedFlushDoesNotRetainInheritedDocuments(t *testing.T) {
	const rowCount, maxRetainedBytes = 240, 6 << 20
	stored := newStoredCollection()
	stored.config.SetMaxWholeReadBytes(1)
	var rows, updates []record.Record
	for index := range rowCount {
		id := fmt.Sprintf("%03d ", index)
		// The sizes are 0, just below and at 1 KiB, and 400 KB.
		text := bytes.Repeat([]byte(id), []int{0, 255, 256, 100_000}[index%4])
		rows = append(rows, record.Record{ID: []byte(id), Vector: []float32{1}, Document: text, URI: text[:min(len(text), 2000)]})
		updates = append(updates, makeOperand(id, record.Field{Key: []byte("n"), Value: makeInt(index)}))
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, rows[:rowCount/2]...))
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, rows[rowCount/2:]...))
	updates[3].Document = rows[7].Document
	batches := appendBatch(appendBatch(nil, record.OperationUpdate, nil, updates...), record.OperationUpdate, nil, updates[:20]...)
	deletion := appendBatch(nil, record.OperationDeleteWhere, filter.NewDocumentContains([]byte("011 ")))
	for _, suffix := range [][]byte{nil, deletion} {
		streaming, outputs := &streamingFetcher{Fetcher: stored.store}, [2]bytes.Buffer{}
		for index, fetcher := range []table.Fetcher{stored.store, streaming} {
			offset := stored.manifest.CompactedOffset
			compaction := table.Compaction{Config: stored.config, Segments: stored.manifest.Segments, Batches: append(batches, suffix...), BatchOffset: offset, StartOffset: offset}
			compaction.Config.Fetcher = fetcher
			_, err := table.Compact(t.Context(), &compaction, &outputs[index])
			requireNoError(t, err)
		}
		if !bytes.Equal(outputs[0].Bytes(), outputs[1].Bytes()) {
			t.Errorf("has_filter=%t: the streamed segment differs from the cached one", suffix != nil)
		}
		if fetchedBytes := streaming.fetchedBytes.Load(); suffix == nil && fetchedBytes > maxRetainedBytes {
			t.Errorf("fetched_bytes=%d of segment_bytes=%d, expected at most %d", fetchedBytes, outputs[1].Len(), maxRetainedBytes)
		}
	}
}

func TestStreamedFlushDoesNotRetainInheritedMetadata(t *testing.T) {
	const rowCount, maxRetainedBytes = 240, 6 << 20
	stored := newStoredCollection()
	stored.config.SetMaxWholeReadBytes(1)
	var rows, updates []record.Record
	for index := range rowCount {
		id := fmt.Sprintf("%03d ", index)
		text := record.AppendStringValue(nil, bytes.Repeat([]byte(id), []int{1, 250, 256, 100_000}[index%4]))
		row := makeOperand(id, record.Field{Key: []byte("text"), Value: text})
		row.Vector = []float32{1}
		// An update adds a key, deletes the only key, or has no metadata.
		fields := [][]record.Field{{{Key: []byte("n"), Value: makeInt(index)}}, {{Key: []byte("text"), Value: record.AppendNullValue(nil)}}, nil}[index%3]
		rows, updates = append(rows, row), append(updates, makeOperand(id, fields...))
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, rows...))
	batches := appendBatch(nil, record.OperationUpdate, nil, updates...)
	// These span several groups, so they also inherit from rows of the flush.
	for index := range 20_000 {
		batches = appendBatch(batches, record.OperationUpdate, nil,
			makeOperand(string(rows[index%24].ID), record.Field{Key: fmt.Append(nil, index/1000), Value: makeInt(index)}))
	}
	if fetchedBytes, _ := requireStreamedFlush(t, stored, batches, maxRetainedBytes); fetchedBytes > maxRetainedBytes {
		t.Errorf("fetched_bytes=%d, expected at most %d", fetchedBytes, maxRetainedBytes)
	}
}

// requireStreamedFlush requires the output of a flush of batches with the cache, and at most maxRetainedBytes of its inputs at its end.
func requireStreamedFlush(t *testing.T, stored *storedCollection, batches []byte, maxRetainedBytes int64) (fetchedBytes, streamedBytes int64) {
	t.Helper()
	streaming, outputs, offset := &streamingFetcher{Fetcher: stored.store}, [2]bytes.Buffer{}, stored.manifest.CompactedOffset
	for index, fetcher := range []table.Fetcher{stored.store, streaming} {
		compaction := table.Compaction{Config: stored.config, Segments: stored.manifest.Segments, Batches: batches, BatchOffset: offset, StartOffset: offset}
		compaction.Config.Fetcher = fetcher
		_, err := table.Compact(t.Context(), &compaction, &outputs[index])
		requireNoError(t, err)
	}
	if !bytes.Equal(outputs[0].Bytes(), outputs[1].Bytes()) {
		t.Error("the streamed segment differs from the cached one")
	}
	if retainedBytes := streaming.retainedBytes.Load(); retainedBytes > maxRetainedBytes {
		t.Errorf("retained_bytes=%d, expected at most %d", retainedBytes, maxRetainedBytes)
	}
	return streaming.fetchedBytes.Load(), streaming.streamedBytes.Load()
}

func TestStreamedFlushDoesNotRetainInheritedVectors(t *testing.T) {
	// The first output has a vector index, and the second has several windows.
	for dimension, rowCount := range map[int]int{100: 6000, 3001: 1200} {
		stored := newStoredCollection()
		stored.config.SetMaxWholeReadBytes(1)
		var rows, replacements, updates []record.Record
		for index := range rowCount {
			id, vector := fmt.Sprint(index), make([]float32, dimension)
			vector[0], vector[dimension-1] = float32(index), float32(index%7)
			rows = append(rows, record.Record{ID: []byte(id), Vector: vector})
			update := makeOperand(id, record.Field{Key: []byte("n"), Value: makeInt(index)})
			if index%5 == 0 {
				replacements = append(replacements, record.Record{ID: update.ID, Vector: rows[index/2].Vector})
			} else if index%17 == 0 {
				update.Vector = rows[index/3].Vector
			}
			if index%100 >= 10 {
				updates = append(updates, update)
			}
		}
		stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, rows...))
		stored.flushIndexed(t, appendBatch(nil, record.OperationUpdate, nil, replacements...))
		batches := appendBatch(appendBatch(nil, record.OperationUpdate, nil, updates...), record.OperationDeleteWhere, filter.NewEquals([]byte("n"), makeInt(11)))
		requireStreamedFlush(t, stored, appendBatch(batches, record.OperationUpdate, nil, updates[:50]...), 1<<20)
	}
}

func TestFlushDoesNotCopyGrownMetadata(t *testing.T) {
	const valueBytes = 9 << 20
	stored, id := newStoredCollection(), []byte("a")
	batches := appendBatch(nil, record.OperationAdd, nil, record.Record{ID: id, Vector: []float32{1}, Metadata: record.AppendMetadata(nil,
		[]record.Field{{Key: []byte("removed"), Value: record.AppendStringValue(nil, make([]byte, 8<<10))}})})
	var fields []record.Field
	for index := range byte(8) {
		fields = append(fields, record.Field{Key: []byte{'z' - index}, Value: record.AppendStringValue(nil, bytes.Repeat([]byte{'a' + index}, valueBytes))})
		batches = appendBatch(batches, record.OperationUpdate, nil, makeOperand("a", fields[index]))
	}
	batches = appendBatch(batches, record.OperationUpdate, nil, makeOperand("a", record.Field{Key: []byte("removed"), Value: record.AppendNullValue(nil)}))
	var output bytes.Buffer
	output.Grow(len(batches) + valueBytes)
	// The last two updates are combined, and the fold's buffer for one operand grows once.
	requireAllocationBelow(t, 4*valueBytes, func() {
		entry, err := table.Compact(t.Context(), &table.Compaction{Config: stored.config, Batches: batches}, &output)
		if err != nil || !entry.HasOversizedMetadata {
			t.Errorf("has_oversized_metadata=%t error=%v, expected true and no error", entry.HasOversizedMetadata, err)
		}
	})
	if !bytes.HasPrefix(output.Bytes()[4:], record.AppendMetadata(nil, fields)) {
		t.Error("the metadata after the vector differs from the merged fields")
	}
}

func TestStreamedFlushFetchesEachBlockOnce(t *testing.T) {
	const rowCount, segmentBytes = 24_000, 50 << 20
	stored := newStoredCollection()
	stored.config.SetMaxWholeReadBytes(1)
	var rows, updates []record.Record
	for index := range rowCount {
		id := fmt.Appendf(nil, "%010d", index)
		rows = append(rows, record.Record{ID: id, Vector: []float32{float32(index)}, Document: bytes.Repeat(id, 100), URI: bytes.Repeat(id, 99)})
	}
	// Every 2,048 updates touch all blocks.
	for index := range 8192 {
		updates = append(updates, makeOperand(string(rows[index*17%rowCount].ID), record.Field{Key: []byte("n"), Value: makeInt(index)}))
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, rows...))
	fetchedBytes, streamedBytes := requireStreamedFlush(t, stored, appendBatch(nil, record.OperationUpdate, nil, updates...), segmentBytes)
	if fetchedBytes+streamedBytes > segmentBytes {
		t.Errorf("fetched_bytes=%d streamed_bytes=%d, expected at most %d together", fetchedBytes, streamedBytes, segmentBytes)
	}
}

func TestStreamedFlushDoesNotRetainTheBlocksOfSmallValues(t *testing.T) {
	const rowCount = 6000
	stored := newStoredCollection()
	stored.config.SetMaxWholeReadBytes(1)
	var rows []record.Record
	for index := range rowCount {
		id := fmt.Sprintf("%010d", index)
		text := bytes.Repeat([]byte(id), 90+index%14)
		row := makeOperand(id, record.Field{Key: []byte("text"), Value: record.AppendStringValue(nil, text)})
		row.Vector, row.Document, row.URI = []float32{1}, text, [][]byte{nil, {}, text[:20]}[index%3]
		rows = append(rows, row)
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, rows[:rowCount/2]...))
	stored.flushIndexed(t, appendBatch(nil, record.OperationUpsert, nil, rows[rowCount/3:]...))
	// These span several groups, each of which touches all blocks.
	var batches []byte
	operations := []record.Operation{record.OperationUpdate, record.OperationUpsert, record.OperationUpdate, record.OperationDelete, record.OperationAdd}
	for index := range 20_000 {
		operand := makeOperand(string(rows[index*17%rowCount].ID), record.Field{Key: []byte("n"), Value: makeInt(index)})
		if operand.Vector = []float32{2}; index%7 == 0 {
			operand.Document = []byte("replaced")
		}
		operation := operations[index%11%len(operations)]
		if operation == record.OperationDelete {
			operand = record.Record{ID: operand.ID}
		}
		batches = appendBatch(batches, operation, nil, operand)
	}
	requireStreamedFlush(t, stored, batches, 1<<20)
}
