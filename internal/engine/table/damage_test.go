package table_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const damagedBlockBytes = 16 << 10

// mappedCollection has one segment, which it reads through a disk cache.
type mappedCollection struct {
	*storedCollection
	directory string
	cache     *blobcache.Cache
	records   []record.Record
	objects   *countingStore
	// segmentBytes are those of the undamaged cache file.
	segmentBytes []byte
}

// countingStore counts range reads. Once a segment is cached whole, each of them replaces a damaged block.
type countingStore struct {
	objectstore.Store
	readCount atomic.Int64
}

func (s *countingStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	s.readCount.Add(1)
	return s.Store.ReadRange(ctx, key, position, destination)
}

func newMappedCollection(t *testing.T, rowCount, dimension, documentBytes int) *mappedCollection {
	c, random := &mappedCollection{storedCollection: newStoredCollection(), directory: t.TempDir()}, rand.New(rand.NewPCG(1, 1))
	for row := range rowCount {
		c.records = append(c.records, record.Record{
			ID: fmt.Append(nil, "record-", row), Vector: makeVector(random, dimension), Document: fmt.Appendf(nil, "%0*d", documentBytes, row),
			Metadata: record.AppendMetadata(nil, []record.Field{{Key: []byte("row"), Value: makeInt(row)}}),
		})
	}
	c.flushIndexed(t, appendBatch(nil, record.OperationUpsert, nil, c.records...))
	c.mapFirstSegment(t)
	return c
}

func (c *mappedCollection) mapFirstSegment(t *testing.T) {
	entry, store := c.manifest.Segments[0], &countingStore{Store: objectstore.NewMemory()}
	blob, err := c.store.ReadRange(t.Context(), entry.Object, 0, int64(entry.Position+entry.Length), func([]byte) error { return nil })
	writer := objectstore.NewBlobWriter(t.Context(), store, entry.Object.FormatKey())
	_, writeErr := writer.Write(blob)
	cache, openErr := blobcache.Open(blobcache.Config{Directory: c.directory, Store: store})
	requireNoError(t, errors.Join(err, writeErr, writer.Close(), openErr))
	t.Cleanup(func() { requireNoError(t, cache.Close()) })
	c.cache, c.config.Fetcher = cache, table.CacheFetcher{Cache: cache}
	c.objects, c.segmentBytes = store, blob[entry.Position:]
	c.config.SetMaxWholeReadBytes(1)
}

// invertBlock changes every byte of one block of the cache file, and restarts the count of reads.
func (c *mappedCollection) invertBlock(t *testing.T, position int64) {
	c.writeBlock(t, position, 1)
	c.objects.readCount.Store(0)
}

// writeBlock writes the XOR of mask and each undamaged byte of one block to the cache file, if that exists.
func (c *mappedCollection) writeBlock(t *testing.T, position int64, mask byte) {
	paths, err := filepath.Glob(filepath.Join(c.directory, "*", "*.segment"))
	requireNoError(t, err)
	block := bytes.Clone(c.segmentBytes[position:min(int(position)+damagedBlockBytes, len(c.segmentBytes))])
	for index := range block {
		block[index] ^= mask
	}
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		requireNoError(t, err)
		_, err = file.WriteAt(block, position)
		requireNoError(t, errors.Join(err, file.Close()))
	}
}

func (c *mappedCollection) makeUpdates() []byte {
	var operands []record.Record
	for _, stored := range c.records {
		operands = append(operands, record.Record{ID: stored.ID, URI: []byte("updated")})
	}
	return appendBatch(nil, record.OperationUpdate, nil, operands...)
}

// checkEveryBlock requires that run has its undamaged result or fails, whichever block changes after prepare.
func (c *mappedCollection) checkEveryBlock(t *testing.T, name string, prepare, run func(*table.Table) ([]byte, error)) {
	var expected []byte
	detectedCount := 0
	for position := int64(-damagedBlockBytes); position < int64(c.manifest.Segments[0].Length); position += damagedBlockBytes {
		loaded := c.loadTable(t)
		requireNoError(t, loaded.Prefetch(t.Context()))
		_, err := prepare(loaded)
		requireNoError(t, err)
		if position >= 0 {
			c.invertBlock(t, position)
		}
		switch result, err := run(loaded); {
		case position < 0:
			requireNoError(t, err)
			expected = result
		case errors.Is(err, pagefault.ErrUnreadable):
			detectedCount++
		case err != nil || !bytes.Equal(result, expected):
			t.Fatalf("%s: damage at position=%d changed the result; error = %v", name, position, err)
		default:
			detectedCount += int(c.objects.readCount.Load())
			c.writeBlock(t, position, 0)
		}
		loaded.Close()
		synctest.Wait()
	}
	if detectedCount == 0 {
		t.Errorf("%s read no damaged block", name)
	}
}

func TestDamageAfterVerificationChangesNoResult(t *testing.T) {
	for name, shape := range map[string]struct{ rowCount, dimension, documentBytes int }{
		"postings and codes": {4200, 4, 4}, "values that updates defer": {20, 1536, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, ctx := newMappedCollection(t, shape.rowCount, shape.dimension, shape.documentBytes), t.Context()
				updates := c.makeUpdates()
				makeGet := func(where *filter.Filter, include table.Include) func(*table.Table) ([]byte, error) {
					return func(source *table.Table) ([]byte, error) {
						return source.Get(ctx, &table.GetRequest{Selector: table.Selector{Filter: where}, Limit: shape.rowCount, Include: include})
					}
				}
				searchRows := func(source *table.Table) ([]byte, error) {
					lists, err := source.Search(ctx, &table.SearchRequest{Vectors: [][]float32{c.records[0].Vector}, ResultCount: 20})
					return slices.Concat(lists...), err
				}
				updateRows := func(source *table.Table) ([]byte, error) {
					return nil, source.ApplyBatches(ctx, c.manifest.CompactedOffset, updates)
				}
				getAll := makeGet(nil, includeAll)
				for name, read := range map[string]func(*table.Table) ([]byte, error){
					"get": getAll, "search": searchRows, "text filter": makeGet(filter.NewDocumentContains([]byte("7")), 0),
					"range filter": makeGet(filter.NewRange([]byte("row"), filter.Less, makeInt(10)), 0),
				} {
					c.checkEveryBlock(t, name, read, read)
				}
				c.checkEveryBlock(t, "get of inherited values", updateRows, func(source *table.Table) ([]byte, error) {
					if err := source.ApplyBatches(ctx, source.GetOffset(), updates); err != nil {
						return nil, err
					}
					return getAll(source)
				})
				if shape.dimension > 1024 { // Narrower vectors are copied.
					c.checkEveryBlock(t, "search of inherited vectors", updateRows, func(source *table.Table) ([]byte, error) {
						lists, err := source.Search(ctx, &table.SearchRequest{Vectors: [][]float32{c.records[0].Vector}, ResultCount: 1})
						return slices.Concat(lists...), err
					})
				}
				var cache table.SegmentCache
				flushUpdates := func(*table.Table) ([]byte, error) {
					var output bytes.Buffer
					offset := c.manifest.CompactedOffset
					_, err := table.Compact(ctx, &table.Compaction{
						Config: c.config, Segments: c.manifest.Segments, Cache: &cache, Batches: updates, BatchOffset: offset, StartOffset: offset,
					}, &output)
					return output.Bytes(), err
				}
				c.checkEveryBlock(t, "flush", flushUpdates, func(*table.Table) ([]byte, error) {
					defer cache.Close()
					return flushUpdates(nil)
				})
			})
		})
	}
}

func TestSkipReadsNoDeferredValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMappedCollection(t, 20, 1536, 4)
		c.config.HistoryDuration = time.Second
		loaded := c.loadTable(t)
		for range 2 {
			requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), c.makeUpdates()))
		}
		paths, err := filepath.Glob(filepath.Join(c.directory, "*", "*.segment"))
		requireNoError(t, errors.Join(err, os.Truncate(paths[0], 0)))
		// Once the history has expired, a skip rewrites the memtable, whose vectors are in the file.
		for skipCount := 0; skipCount < 4 && err == nil; skipCount++ {
			time.Sleep(time.Minute)
			err = loaded.SkipOffsets(t.Context(), collection.OffsetRange{Start: loaded.GetOffset(), End: loaded.GetOffset() + 1})
		}
		requireNoError(t, err)
		_, err = loaded.Get(t.Context(), &table.GetRequest{Limit: 1, Include: table.IncludeVector})
		if !errors.Is(err, pagefault.ErrUnreadable) {
			t.Errorf("error = %v, expected ErrUnreadable", err)
		}
	})
}

func TestUncommittedMergeKeepsItsCachedInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMappedCollection(t, 20, 1536, 4)
		_, err := table.Compact(t.Context(), &table.Compaction{Config: c.config, Segments: c.manifest.Segments}, io.Discard)
		paths, globErr := filepath.Glob(filepath.Join(c.directory, "*", "*.segment"))
		if requireNoError(t, errors.Join(err, globErr)); len(paths) != 1 {
			t.Errorf("cache files = %v, expected the input", paths)
		}
	})
}

func TestReopenedTableKeepsItsFoldedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The vectors are copied to the heap, and the documents are fetched again.
		c := newMappedCollection(t, 20, 1536, 20<<10)
		loaded := c.loadTable(t)
		batches := appendBatch(c.makeUpdates(), record.OperationDelete, nil, record.Record{ID: c.records[0].ID})
		requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), batches))
		readRows := func() []byte {
			rows, err := loaded.Search(t.Context(), &table.SearchRequest{Vectors: [][]float32{c.records[0].Vector}, ResultCount: 20, Include: includeAll})
			requireNoError(t, err)
			return rows[0]
		}
		expected := readRows()
		for range 2 {
			requireNoError(t, loaded.ReopenSegments(t.Context()))
			if synctest.Wait(); !bytes.Equal(readRows(), expected) {
				t.Fatal("the rows differ after ReopenSegments")
			}
			requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), batches))
		}
	})
}

func TestSearchDetectsDamageInMappedCodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The scanned codes have more than 1 MiB, and the cache has no memory to pin them.
		c := newMappedCollection(t, 4200, 2048, 4)
		loaded, request := c.loadTable(t), &table.SearchRequest{Vectors: [][]float32{c.records[0].Vector}, ResultCount: 1}
		requireNoError(t, loaded.Prefetch(t.Context()))
		_, err := loaded.Search(t.Context(), request)
		requireNoError(t, err)
		c.invertBlock(t, int64(bytes.Index(c.segmentBytes, []byte("LVIX")))+1<<17) // These are 1-bit codes.
		if _, err := loaded.Search(t.Context(), request); !errors.Is(err, pagefault.ErrUnreadable) {
			t.Errorf("error = %v, expected ErrUnreadable", err)
		}
	})
}

// stallingWriter calls stall before its first write.
type stallingWriter struct {
	bytes.Buffer
	stall func()
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if w.Len() == 0 {
		w.stall()
	}
	return w.Buffer.Write(data)
}

// checkDamageDuringUpload requires that compaction has its undamaged output or fails, whichever block changes while the output stalls.
func (c *mappedCollection) checkDamageDuringUpload(t *testing.T, compaction *table.Compaction) {
	var expected bytes.Buffer
	_, err := table.Compact(t.Context(), compaction, &expected)
	requireNoError(t, err)
	for position := int64(0); position < int64(c.manifest.Segments[0].Length); position += damagedBlockBytes {
		output := stallingWriter{stall: func() {
			c.invertBlock(t, position)
			time.Sleep(2 * time.Second)
		}}
		switch _, err := table.Compact(t.Context(), compaction, &output); {
		case errors.Is(err, pagefault.ErrUnreadable):
		case err != nil || !bytes.Equal(output.Bytes(), expected.Bytes()):
			t.Fatalf("damage at position=%d changed the output; error = %v", position, err)
		default:
			c.writeBlock(t, position, 0)
		}
		synctest.Wait()
	}
}

func TestDamageDuringAnUploadChangesNoInheritedValue(t *testing.T) {
	for dimension, documentBytes := range map[int]int{3000: 4, 4: 20_000} {
		synctest.Test(t, func(t *testing.T) {
			c := newMappedCollection(t, 30, dimension, documentBytes)
			offset := c.manifest.CompactedOffset
			c.checkDamageDuringUpload(t, &table.Compaction{Config: c.config, Segments: c.manifest.Segments, Batches: c.makeUpdates(), BatchOffset: offset, StartOffset: offset})
		})
	}
}

func TestDamageDuringAnUploadChangesNoTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &mappedCollection{storedCollection: newStoredCollection(), directory: t.TempDir()}
		var deletions []record.Record
		for row := range 500 {
			id := fmt.Appendf(nil, "%0100d", row)
			c.records, deletions = append(c.records, record.Record{ID: id, Vector: []float32{1}}), append(deletions, record.Record{ID: id})
		}
		c.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, c.records...))
		addition := appendBatch(nil, record.OperationAdd, nil, record.Record{ID: []byte("a"), Vector: []float32{1}, Document: make([]byte, 300<<10)})
		c.flushIndexed(t, appendBatch(addition, record.OperationDelete, nil, deletions...))
		segments := c.manifest.Segments
		c.manifest.Segments = segments[1:]
		c.mapFirstSegment(t)
		c.checkDamageDuringUpload(t, &table.Compaction{Config: c.config, Segments: segments, StartOffset: segments[1].Offsets.Start})
	})
}

func TestDamageBetweenVerificationAndUseIsNotPublished(t *testing.T) {
	for _, name := range []string{"get", "count", "search", "fold", "flush"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, ctx := newMappedCollection(t, 100, 64, 300), t.Context()
				var cache table.SegmentCache
				offset := c.manifest.CompactedOffset
				getAll := func(source *table.Table) ([]byte, error) {
					return source.Get(ctx, &table.GetRequest{Limit: table.NoLimit, Include: includeAll})
				}
				flushUpdates := func(*table.Table) ([]byte, error) {
					var output bytes.Buffer
					_, err := table.Compact(ctx, &table.Compaction{
						Config: c.config, Segments: c.manifest.Segments, Cache: &cache, Batches: c.makeUpdates(), BatchOffset: offset, StartOffset: offset,
					}, &output)
					return output.Bytes(), err
				}
				prepare := getAll
				if name == "flush" {
					prepare = flushUpdates
				}
				c.checkEveryBlock(t, name, prepare, func(source *table.Table) ([]byte, error) {
					switch name {
					case "count":
						rowCount, err := source.Count(ctx, &table.Selector{Filter: filter.NewDocumentContains([]byte("007"))})
						return fmt.Append(nil, rowCount), err
					case "search":
						lists, err := source.Search(ctx, &table.SearchRequest{Vectors: [][]float32{c.records[0].Vector}, ResultCount: 20, Include: includeAll})
						return slices.Concat(lists...), err
					case "flush":
						defer cache.Close()
						return flushUpdates(source)
					case "fold": // The fold copies every value to the heap.
						if err := source.ApplyBatches(ctx, offset, c.makeUpdates()); err != nil {
							return nil, err
						}
					}
					return getAll(source)
				})
			})
		})
	}
}
