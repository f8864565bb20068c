package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// newPinnedCollection returns one segment in the format of clusterVersion, whose scanned codes fit in memory.
func newPinnedCollection(t *testing.T, clusterVersion version.Version, rowCount, dimension int) *mappedCollection {
	c := &mappedCollection{storedCollection: newStoredCollection(), directory: t.TempDir(), objects: &countingStore{Store: objectstore.NewMemory()}}
	random := rand.New(rand.NewPCG(1, 1))
	for row := range rowCount {
		c.records = append(c.records, record.Record{ID: formatID(row), Vector: makeVector(random, dimension)})
	}
	var output bytes.Buffer
	entry, err := table.Compact(t.Context(), &table.Compaction{
		Config: c.config, ClusterVersion: clusterVersion, ChecksumSalt: 7, Batches: appendBatch(nil, record.OperationUpsert, nil, c.records...),
	}, &output)
	requireNoError(t, err)
	c.segmentBytes = output.Bytes()
	c.manifest = collection.Manifest{Version: 1, CompactedOffset: entry.Offsets.End, Segments: []collection.Segment{entry}}
	writer := objectstore.NewBlobWriter(t.Context(), c.objects, entry.Object.FormatKey())
	_, err = writer.Write(c.segmentBytes)
	requireNoError(t, err)
	requireNoError(t, writer.Close())
	c.cache, err = blobcache.Open(blobcache.Config{Directory: c.directory, Store: c.objects})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, c.cache.Close()) })
	c.cache.SetPinLimit(1 << 30)
	c.config.Fetcher = table.CacheFetcher{Cache: c.cache}
	return c
}

func TestRecordsStayOnTheDiskAndTheirDamageIsRepaired(t *testing.T) {
	const rowCount, dimension, maxBytesPerRow = index.MinIndexedRowCount, 384, 128
	for _, clusterVersion := range []version.Version{version.Base, version.PagedIndexes - 1, version.PagedIndexes} {
		synctest.Test(t, func(t *testing.T) {
			c := newPinnedCollection(t, clusterVersion, rowCount, dimension)
			loaded, request := c.loadTable(t), &table.SearchRequest{Vectors: [][]float32{c.records[0].Vector}, ResultCount: 20}
			requireNoError(t, loaded.Prefetch(t.Context()))
			if bytesPerRow := loaded.GetMemoryBytes() / rowCount; bytesPerRow > maxBytesPerRow || bytesPerRow < dimension/4 {
				t.Errorf("cluster_version=%d: memory_bytes_per_row=%d, expected two bits per dimension", clusterVersion, bytesPerRow)
			}
			expected, err := loaded.Search(t.Context(), request)
			requireNoError(t, err)
			synctest.Wait() // The records become resident.
			start := bytes.Index(c.segmentBytes, []byte("LVIX"))
			if isPaged := c.segmentBytes[start+4] > 1; isPaged != (clusterVersion == version.PagedIndexes) {
				t.Errorf("cluster_version=%d: index_format=%d", clusterVersion, c.segmentBytes[start+4])
			}
			// In every format, this covers the scanned codes and many records.
			for position := start; position < start+240*rowCount; position += damagedBlockBytes {
				c.invertBlock(t, int64(position))
			}
			results, err := loaded.Search(t.Context(), request)
			if requireNoError(t, err); !bytes.Equal(results[0], expected[0]) || c.objects.readCount.Load() == 0 {
				t.Errorf("cluster_version=%d: the result has changed, or repaired_count=%d is 0", clusterVersion, c.objects.readCount.Load())
			}
		})
	}
}

func TestStoredTextIndexThatExceedsTheDiskCacheIsReadInRanges(t *testing.T) {
	const rowCount, capacityBytes = 20_000, 8 << 20
	c := &mappedCollection{storedCollection: newStoredCollection(), directory: t.TempDir()}
	random := rand.New(rand.NewPCG(1, 1))
	for row := range rowCount {
		var document []byte
		for range 30 { // The index has three blocks, of 12 MiB in all.
			document = fmt.Appendf(document, "%08x w%d ", random.Uint32(), random.IntN(400))
		}
		c.records = append(c.records, record.Record{ID: formatID(row), Vector: []float32{1}, Document: document})
	}
	var output bytes.Buffer
	entry, err := table.Compact(t.Context(), &table.Compaction{
		Config: c.config, ClusterVersion: version.TextSections, IndexesText: true, Batches: appendBatch(nil, record.OperationAdd, nil, c.records...),
	}, &output)
	requireNoError(t, err)
	c.commitSegment(entry, output.Bytes(), 0, 0)
	c.mapFirstSegment(t)
	query := new(text.Query)
	for term := range text.AnalyzerLowerCase.IterateTerms([]byte("w1 w2 absent")) {
		query.Terms = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1})
	}
	searchTerms := func() (rows table.Rows, addedBytes int64) {
		tables := table.Group{c.loadTable(t)}
		initialBytes := tables[0].GetMemoryBytes()
		statistics, err := tables.CountTerms(t.Context(), &table.Selector{}, query)
		requireNoError(t, err)
		rows, err = tables.SearchTerms(t.Context(), &table.SearchRequest{ResultCount: 100}, query.ApplyStatistics(statistics))
		requireNoError(t, err)
		return rows, tables[0].GetMemoryBytes() - initialBytes
	}
	expected, _ := searchTerms()
	smallCache, err := blobcache.Open(blobcache.Config{Directory: t.TempDir(), Store: c.objects, CapacityBytes: capacityBytes})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, smallCache.Close()) })
	c.config.Fetcher = table.CacheFetcher{Cache: smallCache}
	rows, addedBytes := searchTerms()
	if usedBytes, _ := smallCache.GetUsage(); rows.CountRows() != 100 || !bytes.Equal(rows, expected) || addedBytes > 0 || usedBytes > capacityBytes/2 {
		t.Errorf("row_count=%d is_equal=%t added_memory_bytes=%d disk_bytes=%d, expected the same rows and no copy of the index",
			rows.CountRows(), bytes.Equal(rows, expected), addedBytes, usedBytes)
	}
}
