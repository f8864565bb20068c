package table_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

func TestReopenedTableFetchesInheritedDocumentsOnlyForAReadOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 200
		c, ctx := newMappedCollection(t, rowCount, 4, 40<<10), t.Context()
		loaded, first := c.loadTable(t), c.records[1]
		where := table.Selector{Filter: filter.NewDocumentContains([]byte("00001"))}
		reopenTable := func() {
			t.Helper()
			pattern := filepath.Join(c.directory, "*", "*.segment")
			entry := c.manifest.Segments[0]
			file, err := c.cache.OpenFile(entry.Object, int64(entry.Position), int64(entry.Length))
			requireNoError(t, err)
			file.MarkObsolete()
			requireNoError(t, file.Close())
			requireNoError(t, loaded.ReopenSegments(ctx))
			requireNoError(t, loaded.ApplyBatches(ctx, loaded.GetOffset(), c.makeUpdates()))
			paths, err := filepath.Glob(pattern)
			requireNoError(t, err)
			data, err := os.ReadFile(paths[0])
			if requireNoError(t, err); bytes.Contains(data, []byte("0000000150")) {
				t.Fatal("the cache file has the document of row=150, which no read has requested")
			}
		}
		requireNoError(t, loaded.ApplyBatches(ctx, loaded.GetOffset(), c.makeUpdates()))
		for name, read := range map[string]func() ([]byte, error){
			"result": func() ([]byte, error) {
				return loaded.Get(ctx, &table.GetRequest{Limit: rowCount, Include: includeAll})
			},
			"filter": func() ([]byte, error) { return loaded.Get(ctx, &table.GetRequest{Selector: where, Limit: rowCount}) },
			"probe":  func() ([]byte, error) { return loaded.Get(ctx, &table.GetRequest{Selector: where, Limit: 1}) },
			"search": func() ([]byte, error) {
				lists, err := loaded.Search(ctx, &table.SearchRequest{Selector: where, Vectors: [][]float32{first.Vector}, ResultCount: 1, Include: includeAll})
				return slices.Concat(lists...), err
			},
		} {
			expected, err := read()
			requireNoError(t, err)
			reopenTable()
			if result, err := read(); err != nil || len(result) == 0 || !bytes.Equal(result, expected) {
				t.Fatalf("%s: the rows differ after ReopenSegments; error = %v", name, err)
			}
		}
		reopenTable()
		requireNoError(t, loaded.ApplyBatches(ctx, loaded.GetOffset(), appendBatch(nil, record.OperationDeleteWhere, where.Filter)))
		if rows, err := loaded.Get(ctx, &table.GetRequest{Selector: table.Selector{IDs: [][]byte{first.ID}}, Limit: 1}); err != nil || len(rows) > 0 {
			t.Errorf("id=%s has result_bytes=%d and error = %v after its deletion, expected no row", first.ID, len(rows), err)
		}
	})
}

// limitedFetcher has space for maxFileCount open files.
type limitedFetcher struct {
	table.Fetcher
	maxFileCount int32
	fileCount    atomic.Int32
}

type countedFile struct {
	table.File
	fileCount *atomic.Int32
}

func (f *limitedFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	if f.fileCount.Load() == f.maxFileCount {
		return nil, blobcache.ErrFull
	}
	f.fileCount.Add(1)
	file, err := f.Fetcher.OpenFile(object, position, length)
	return countedFile{file, &f.fileCount}, err
}

func (f countedFile) Close() error {
	f.fileCount.Add(-1)
	return f.File.Close()
}

func TestReopenSegmentsWaitsOnlyForSpaceOrForAThirdSetOfFiles(t *testing.T) {
	const readDuration = time.Second
	for maxFileCount, expectedDurations := range map[int32][]time.Duration{1: {readDuration, 0}, 3: {0, readDuration}} {
		synctest.Test(t, func(t *testing.T) {
			c, ctx := newMappedCollection(t, 20, 1536, 2<<10), t.Context()
			c.config.Fetcher = &limitedFetcher{Fetcher: c.config.Fetcher, maxFileCount: maxFileCount}
			loaded, request := c.loadTable(t), table.GetRequest{Limit: table.NoLimit, Include: includeAll}
			requireNoError(t, loaded.ApplyBatches(ctx, loaded.GetOffset(), c.makeUpdates()))
			expected, err := loaded.Get(ctx, &request)
			requireNoError(t, err)
			request.AdmitResult = func(int) error {
				time.Sleep(readDuration)
				return nil
			}
			checkRows := func() {
				if rows, err := loaded.Get(ctx, &request); err != nil || !bytes.Equal(rows, expected) {
					t.Errorf("max_file_count=%d: the rows differ after ReopenSegments; error = %v", maxFileCount, err)
				}
			}
			var reader sync.WaitGroup
			reader.Go(checkRows)
			synctest.Wait()
			for callIndex, expectedDuration := range expectedDurations {
				startTime := time.Now()
				requireNoError(t, loaded.ReopenSegments(ctx))
				if duration := time.Since(startTime).Round(readDuration); duration != expectedDuration {
					t.Errorf("max_file_count=%d call_index=%d: duration=%v, expected %v", maxFileCount, callIndex, duration, expectedDuration)
				}
			}
			reader.Wait()
			checkRows()
		})
	}
}
