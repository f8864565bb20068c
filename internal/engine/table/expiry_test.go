package table_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

const manyKeysRowCount = 1800

// encodeRowsWithManyKeys returns rows with 300 keys in total, each more frequent than the expiry times 100.5 to 104.5 of
// the first five rows.
func encodeRowsWithManyKeys() []byte {
	records := make([]record.Record, manyKeysRowCount)
	for index := range records {
		fields := []record.Field{{Key: fmt.Append(nil, "key", index%300), Value: makeString(string(bytes.Repeat([]byte("x"), 200)))}}
		if index < 5 {
			fields = append(fields, record.Field{Key: []byte(record.HiddenExpiryKey), Value: record.AppendFloatValue(nil, 100.5+float64(index))})
		}
		records[index] = makeOperand(fmt.Sprint(index), fields...)
		records[index].Vector = []float32{1}
	}
	return appendBatch(nil, record.OperationAdd, nil, records...)
}

func applyExpiry(t *testing.T, rows *table.Table, unixSeconds float64, expectedExpiredCount int) {
	t.Helper()
	builder := record.StartBatch(nil, record.OperationDeleteWhere, filter.EncodeExpiry(unixSeconds))
	applyAtEnd(t, rows, builder.FinishBatch())
	if expiredCount := manyKeysRowCount - rows.GetRowCount(); expiredCount != expectedExpiredCount {
		t.Errorf("unix_seconds=%v: expired_count=%d, expected %d", unixSeconds, expiredCount, expectedExpiredCount)
	}
}

func TestExpiryReadsNoMetadataBesideManyFrequentKeys(t *testing.T) {
	stored := newStoredCollection()
	stored.config.SetMaxWholeReadBytes(1)
	stored.flushIndexed(t, encodeRowsWithManyKeys())
	rows := stored.loadTable(t)
	stored.store.FetchedBytes.Store(0)
	applyExpiry(t, rows, 100.4, 0)
	applyExpiry(t, rows, 101.5, 2)
	if fetchedBytes := stored.store.FetchedBytes.Load(); fetchedBytes > manyKeysRowCount*200/2 {
		t.Errorf("fetched_bytes=%d, expected less than half of the metadata", fetchedBytes)
	}
}

// accessCountingFetcher sums the lengths of the ranges that reads ask its files for.
type accessCountingFetcher struct {
	table.Fetcher
	accessedBytes *int64
}

type accessCountingFile struct {
	table.File
	accessedBytes *int64
}

func (f accessCountingFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.Fetcher.OpenFile(object, position, length)
	return accessCountingFile{file, f.accessedBytes}, err
}

func (f accessCountingFile) HasRange(position, length int64) bool {
	*f.accessedBytes += length
	return f.File.HasRange(position, length)
}

// The fixture is the manifest entry and the segment that release 7af6b8b wrote for encodeRowsWithManyKeys.
func TestExpiriesScanASegmentWithoutTheirPostingsOnce(t *testing.T) {
	compressed, err := os.ReadFile("testdata/unindexed-expiry.segment.gz")
	requireNoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	requireNoError(t, err)
	fixture, err := io.ReadAll(decompressor)
	requireNoError(t, err)
	stored, reader := newStoredCollection(), wire.NewReader(fixture)
	entry := collection.ReadSegment(&reader)
	stored.commitSegment(entry, reader.PeekRemaining(), 0, 0)
	var accessedBytes int64
	stored.config.Fetcher = accessCountingFetcher{stored.config.Fetcher, &accessedBytes}
	stored.config.SetMaxWholeReadBytes(1)
	rows := stored.loadTable(t)

	stored.store.FetchedBytes.Store(0)
	if applyExpiry(t, rows, 99.9, 0); stored.store.FetchedBytes.Load() > 0 {
		t.Errorf("an expiry before the segment's first one fetched %d bytes", stored.store.FetchedBytes.Load())
	}
	applyExpiry(t, rows, 100.4, 0)
	accessedBytes = 0
	applyExpiry(t, rows, 100.5, 1)
	applyExpiry(t, rows, 103.4, 3)
	applyExpiry(t, rows, 200, 5)
	if accessedBytes > manyKeysRowCount*200/2 {
		t.Errorf("later expiries accessed %d bytes, expected less than half of the metadata", accessedBytes)
	}
}

func TestDefaultExpiryTimeSparesAPermanentRowInEveryRepresentation(t *testing.T) {
	isPermanent := filter.NewEquals([]byte(record.ExpiresAtKey), record.AppendBoolValue(nil, false))
	builder := record.StartBatch(nil, record.OperationDeleteWhere, filter.EncodeExpiry(200))
	expiry := builder.FinishBatch()
	operands := []record.Record{{ID: []byte("permanent"), Vector: []float32{2}}, {ID: []byte("other"), Vector: []float32{2}}}
	upsert, err := record.ActivateExpiry(appendBatch(nil, record.OperationUpsert, nil, operands...), record.TTL{DefaultTime: makeInt(100)})
	requireNoError(t, err)
	// Large metadata is patched instead of copied, and stays in its segment.
	for _, paddingBytes := range []int{1, 1 << 20} {
		other := makeOperand("other", record.Field{Key: []byte("padding"), Value: makeString(string(make([]byte, paddingBytes)))})
		other.Vector = []float32{1}
		permanent := record.Record{ID: []byte("permanent"), Vector: other.Vector, Metadata: record.CombineMetadata(nil, other.Metadata, record.PermanentMetadata)}
		added := appendBatch(nil, record.OperationAdd, nil, permanent, other)
		batches := [][]byte{added, upsert, upsert}
		for flushedCount := range len(batches) + 1 {
			stored := newStoredCollection()
			stored.config.SetMaxWholeReadBytes(1)
			for _, batch := range batches[:flushedCount] {
				stored.flushIndexed(t, batch)
			}
			rows := stored.loadTable(t)
			for _, batch := range batches[flushedCount:] {
				applyAtEnd(t, rows, batch)
			}
			permanentCount := countRows(t, rows, table.Selector{Filter: isPermanent})
			if applyAtEnd(t, rows, expiry); permanentCount != 1 || rows.GetRowCount() != 1 {
				t.Errorf("padding_bytes=%d flushed_count=%d: permanent_count=%d and row_count=%d after the expiry, expected 1 and 1",
					paddingBytes, flushedCount, permanentCount, rows.GetRowCount())
			}
		}
	}
}
