package table_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

// streamingFetcher opens files that are a segment.StreamSource, and counts the bytes that they retain.
type streamingFetcher struct {
	table.Fetcher
	retainedBytes atomic.Int64
}

type streamingFile struct {
	table.File
	fetcher  *streamingFetcher
	object   collection.ObjectID
	position int64
}

func (f *streamingFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.Fetcher.OpenFile(object, position, length)
	return streamingFile{file, f, object, position}, err
}

func (f streamingFile) FetchRange(ctx context.Context, position, length int64) error {
	f.fetcher.retainedBytes.Add(length)
	return f.File.FetchRange(ctx, position, length)
}

func (f streamingFile) ReadRange(ctx context.Context, position int64, destination []byte) error {
	data, err := f.fetcher.ReadRange(ctx, f.object, f.position+position, int64(len(destination)), func([]byte) error { return nil })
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
		if retainedBytes := streaming.retainedBytes.Load(); suffix == nil && retainedBytes > maxRetainedBytes {
			t.Errorf("retained_bytes=%d of segment_bytes=%d, expected at most %d", retainedBytes, outputs[1].Len(), maxRetainedBytes)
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
}
