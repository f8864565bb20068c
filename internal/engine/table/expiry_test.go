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
