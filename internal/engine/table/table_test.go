package table_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// appendWrite appends a batch for the IDs [startNumber, endNumber), whose metadata key "generation" is generation.
func appendWrite(destination []byte, operation record.Operation, startNumber, endNumber, generation int) []byte {
	metadata := record.AppendMetadata(nil, []record.Field{{Key: []byte("generation"), Value: makeInt(generation)}})
	var records []record.Record
	for number := startNumber; number < endNumber; number++ {
		records = append(records, record.Record{ID: formatID(number), Vector: []float32{float32(number), 1}, Metadata: metadata})
	}
	return appendBatch(destination, operation, nil, records...)
}

func selectGeneration(generation int) table.Selector {
	return table.Selector{Filter: filter.NewEquals([]byte("generation"), makeInt(generation))}
}

func applyAtEnd(t testing.TB, target *table.Table, batches []byte) {
	t.Helper()
	requireNoError(t, target.ApplyBatches(t.Context(), target.GetOffset(), batches))
}

func requireCode(t *testing.T, err error, code errcode.Code, messagePart string) {
	t.Helper()
	if errcode.GetCode(err) != code || !strings.Contains(err.Error(), messagePart) {
		t.Fatalf("error=%v with code=%d, expected code=%d and %q", err, errcode.GetCode(err), code, messagePart)
	}
}

func TestResultIsMeasuredBeforeItIsAdmitted(t *testing.T) {
	ctx, target := t.Context(), table.New(table.Config{})
	applyAtEnd(t, target, appendBatch(nil, record.OperationAdd, nil,
		record.Record{ID: []byte("a"), Vector: []float32{1, 2}, Document: make([]byte, 127), URI: []byte{}},
		record.Record{ID: []byte("b"), Vector: []float32{2, 1}, Document: make([]byte, 1<<14)}))
	admittedBytes := 0
	request := table.SearchRequest{
		Vectors: [][]float32{{1, 2}, {2, 1}}, ResultCount: 2, Include: table.IncludeVector | table.IncludeDocument | table.IncludeURI,
		AdmitResult: func(sizeBytes int) error {
			admittedBytes += sizeBytes
			return nil
		},
	}
	lists, err := target.Search(ctx, &request)
	if err != nil {
		t.Fatal(err)
	}
	sizeBytes := len(lists[0]) + len(lists[1])
	request.MaxResultBytes = sizeBytes - 1
	_, err = target.Search(ctx, &request)
	requireCode(t, err, errcode.TooLarge, "max_result_bytes")
	if admittedBytes != sizeBytes {
		t.Errorf("admitted_bytes=%d, expected %d", admittedBytes, sizeBytes)
	}
	_, err = target.Get(ctx, &table.GetRequest{Limit: 1, AdmitResult: func(int) error {
		return errcode.Errorf(errcode.Overloaded, "too many large results")
	}})
	requireCode(t, err, errcode.Overloaded, "large results")
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	ctx, target := t.Context(), table.New(table.Config{})
	batch := appendWrite(nil, record.OperationAdd, 0, 4, 0)
	applyAtEnd(t, target, batch)
	requireCode(t, target.ApplyBatches(ctx, 5, batch), errcode.Internal, "start_offset=5")
	requireCode(t, target.ApplyBatches(ctx, 2, batch), errcode.Internal, "no batch boundary")
	requireCode(t, target.ApplyBatches(ctx, 4, batch[:len(batch)-1]), errcode.Corruption, "malformed batch")
	mixed := appendBatch(nil, record.OperationAdd, nil,
		record.Record{ID: []byte("a"), Vector: []float32{1, 2}}, record.Record{ID: []byte("b"), Vector: []float32{1}})
	requireCode(t, target.ApplyBatches(ctx, 4, mixed), errcode.Corruption, "dimension=1")
	_, err := target.Search(ctx, &table.SearchRequest{Vectors: [][]float32{{1, 2, 3}}})
	requireCode(t, err, errcode.InvalidArgument, "Collection expecting embedding with dimension of 2, got 3")
	_, err = target.Get(ctx, &table.GetRequest{Limit: table.NoLimit, MaxResultBytes: 100})
	requireCode(t, err, errcode.TooLarge, "max_result_bytes=100")
	_, err = target.Count(ctx, &table.Selector{AtOffset: 5, HasOffset: true})
	requireCode(t, err, errcode.Internal, "read_offset=5")
	if target.GetOffset() != 4 || target.GetRowCount() != 4 {
		t.Errorf("offset=%d row_count=%d, expected 4 and 4", target.GetOffset(), target.GetRowCount())
	}
	target.Close()
	if _, err := target.Count(ctx, &table.Selector{}); !errors.Is(err, table.ErrClosed) || !errors.Is(target.ApplyBatches(ctx, 4, batch), table.ErrClosed) {
		t.Errorf("error=%v after Close, expected ErrClosed", err)
	}
}

func TestInvalidManifestsAreRejected(t *testing.T) {
	stored := newStoredCollection()
	stored.flushIndexed(t, appendWrite(nil, record.OperationAdd, 0, 4, 0))
	stored.flushDelta(t, appendWrite(nil, record.OperationAdd, 4, 8, 0))
	for _, test := range []struct {
		modify      func(*collection.Manifest, *table.Config)
		code        errcode.Code
		messagePart string
	}{
		{func(m *collection.Manifest, _ *table.Config) { m.Segments = m.Segments[1:] }, errcode.Corruption, "cannot follow"},
		{func(m *collection.Manifest, _ *table.Config) { m.Segments = m.Segments[:1] }, errcode.Corruption, "compacted_offset=8"},
		{func(m *collection.Manifest, _ *table.Config) { m.Segments[0].Checksum++ }, errcode.Corruption, "checksum"},
		{func(m *collection.Manifest, _ *table.Config) { m.Segments[1].Object.Shard++ }, errcode.NotFound, "load segment"},
		{func(m *collection.Manifest, _ *table.Config) { m.Segments[0].Hashes.Bits = 1 }, errcode.Unavailable, "split"},
		{func(_ *collection.Manifest, c *table.Config) { c.Space = collection.SpaceCosine }, errcode.Corruption, "space=0"},
		{func(_ *collection.Manifest, c *table.Config) { c.Dimension = 3 }, errcode.Corruption, "dimension=2"},
	} {
		manifest, config := stored.manifest, stored.config
		manifest.Segments = slices.Clone(manifest.Segments)
		test.modify(&manifest, &config)
		_, err := table.Load(t.Context(), config, &manifest)
		requireCode(t, err, test.code, test.messagePart)
	}
}

func TestHistoryLastsForItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, durationSeconds = 50, 10
		target := table.New(table.Config{HistoryDuration: durationSeconds * time.Second})
		for generation := range 40 {
			applyAtEnd(t, target, appendWrite(nil, record.OperationUpsert, 0, rowCount, generation))
			for earlier := range generation + 1 {
				selector := selectGeneration(earlier)
				selector.AtOffset, selector.HasOffset = collection.Offset((earlier+1)*rowCount), true
				count, err := target.Count(t.Context(), &selector)
				isExpired, ageSeconds := errors.Is(err, table.ErrOffsetNotRetained), generation-earlier
				if (isExpired && ageSeconds <= durationSeconds) || (!isExpired && (ageSeconds > durationSeconds+2 || count != rowCount)) {
					t.Fatalf("age=%ds: count=%d error=%v", ageSeconds, count, err)
				}
			}
			time.Sleep(time.Second)
		}
	})
}

func TestEndlessChangesKeepSmallTableSmall(t *testing.T) {
	const rowCount = 100
	target := table.New(table.Config{})
	applyAtEnd(t, target, appendWrite(nil, record.OperationAdd, 0, rowCount, 0))
	initialBytes := target.GetMemoryBytes()
	for number := range 5000 {
		batches := appendWrite(nil, record.OperationDelete, number, number+1, 0)
		applyAtEnd(t, target, appendWrite(batches, record.OperationUpsert, number+rowCount-2, number+rowCount+1, number))
		if size := target.GetMemoryBytes(); size > 3*initialBytes || target.GetRowCount() != rowCount {
			t.Fatalf("step=%d: memory_bytes=%d row_count=%d, initially %d and %d", number, size, target.GetRowCount(), initialBytes, rowCount)
		}
	}
}

func TestSmallTableLoadsInOneRoundAndNeedsNoManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := newStoredCollection()
		for generation := range 3 {
			stored.flushIndexed(t, appendWrite(nil, record.OperationUpsert, 0, 10, generation))
		}
		for generation := 3; generation < 8; generation++ {
			stored.flushDelta(t, appendWrite(nil, record.OperationUpsert, 0, 10, generation))
		}
		startTime := time.Now()
		loaded, err := table.Load(withFetchDelay(t.Context()), stored.config, &stored.manifest)
		requireNoError(t, err)
		if elapsed := time.Since(startTime); elapsed != time.Millisecond || countRows(t, loaded, selectGeneration(7)) != 10 {
			t.Errorf("load took %v with 1ms per fetch, and has row_count=%d", elapsed, loaded.GetRowCount())
		}
		stored.compactSegments(t, 0, len(stored.manifest.Segments), nil)
		if loaded.NeedsManifest(&stored.manifest) {
			t.Error("a small table needs the manifest of a merge")
		}
	})
}

func TestLargeSegmentsAreFetchedOnDemand(t *testing.T) {
	const rowCount = 5000
	w, stored := newWorkload(50), newStoredCollection()
	stored.flushIndexed(t, w.makeInserts(0, rowCount))
	segmentSize := int64(stored.manifest.Segments[0].Length)
	requireFetchedAtMost := func(step string, maxBytes int64) {
		t.Helper()
		if fetchedBytes := stored.store.FetchedBytes.Swap(0); fetchedBytes > maxBytes {
			t.Errorf("%s fetched %d bytes of %d, expected at most %d", step, fetchedBytes, segmentSize, maxBytes)
		}
	}
	loaded := stored.loadTable(t)
	requireFetchedAtMost("load", rowCount*400)
	overwrites := w.makeOverwrites(500, rowCount)
	applyAtEnd(t, loaded, overwrites)
	requireFetchedAtMost("apply", rowCount*120)
	stored.flushIndexed(t, overwrites)
	requireFetchedAtMost("flush", rowCount*200)
	requireNoError(t, loaded.ApplyManifest(t.Context(), &stored.manifest))
	requireFetchedAtMost("manifest change", int64(stored.manifest.Segments[1].Length))
	stored.compactSegments(t, 1, 2, nil)
	requireFetchedAtMost("merge", int64(stored.manifest.Segments[1].Length))

	stored.store.DeleteObject(stored.manifest.Segments[0].Object)
	_, err := loaded.Get(t.Context(), &table.GetRequest{Limit: 10, Include: includeAll})
	requireCode(t, err, errcode.NotFound, "has no range")
	update := appendBatch(nil, record.OperationUpdate, nil, w.makeRecord(0), record.Record{ID: formatID(3000)}, record.Record{ID: formatID(4000)})
	requireCode(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), update), errcode.NotFound, "has no range")
	if loaded.GetOffset() != stored.manifest.CompactedOffset {
		t.Errorf("offset=%d after a failed batch, expected %d", loaded.GetOffset(), stored.manifest.CompactedOffset)
	}
}

func TestSearchThroughDiskCache(t *testing.T) {
	w, stored := newWorkload(50), newCachedCollection(t)
	records := make([]record.Record, 5000)
	for number := range records {
		records[number] = w.makeRecord(number)
	}
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, records...))
	loaded, err := table.Load(t.Context(), stored.config, &stored.manifest)
	requireNoError(t, err)
	requireNoError(t, loaded.Prefetch(t.Context()))
	results, err := loaded.Search(t.Context(), &table.SearchRequest{Vectors: [][]float32{records[1234].Vector}, ResultCount: 1, Include: includeAll})
	requireNoError(t, err)
	loaded.Close()
	expected := table.AppendRow(nil, &table.Row{Record: records[1234], InsertionOffset: 1234, HasRankingDistance: true})
	if !bytes.Equal(results[0], expected) {
		t.Error("the search for a stored vector did not return its record")
	}
}

func TestManifestChangeAcrossSeveralMemtables(t *testing.T) {
	const rowCount, flushedCount = 70_000, 40_000
	stored := newStoredCollection()
	flushed := appendWrite(nil, record.OperationAdd, 0, flushedCount, 0)
	tail := appendWrite(appendWrite(nil, record.OperationUpsert, 30_000, rowCount, 1), record.OperationDelete, 0, 100, 0)
	serving := stored.loadTable(t)
	applyAtEnd(t, serving, slices.Concat(flushed, tail))
	stored.flushIndexed(t, flushed)
	if !serving.NeedsManifest(&stored.manifest) {
		t.Fatal("a large table does not need its first indexed segment")
	}
	request := table.GetRequest{SkipCount: 29_000, Limit: 20_000, Include: includeAll}
	expected, err := serving.Get(t.Context(), &request)
	requireNoError(t, err)
	requireNoError(t, serving.ApplyManifest(t.Context(), &stored.manifest))
	rows, err := serving.Get(t.Context(), &request)
	requireNoError(t, err)
	if count := countRows(t, serving, selectGeneration(0)); count != 29_900 || serving.GetRowCount() != rowCount-100 || !bytes.Equal(rows, expected) {
		t.Errorf("generation 0 has %d rows of %d, page_is_unchanged=%v", count, serving.GetRowCount(), bytes.Equal(rows, expected))
	}
}

func TestConsecutiveFlushesBuildIndependently(t *testing.T) {
	stored := newStoredCollection()
	first := appendWrite(nil, record.OperationAdd, 0, 10, 0)
	second := appendWrite(appendWrite(nil, record.OperationUpdate, 5, 20, 1), record.OperationDelete, 0, 2, 0)
	var output bytes.Buffer
	entry, err := table.Compact(t.Context(), &table.Compaction{Config: stored.config, Batches: slices.Concat(first, second), StartOffset: 10}, &output)
	requireNoError(t, err)
	stored.flushIndexed(t, first)
	stored.commitSegment(entry, output.Bytes(), 1, 1)
	loaded := stored.loadTable(t)
	if entry.RowCount != 5 || entry.TombstoneCount != 2 || loaded.GetRowCount() != 8 || countRows(t, loaded, selectGeneration(1)) != 5 {
		t.Errorf("entry=%+v, row_count=%d", entry, loaded.GetRowCount())
	}
	stored.compactSegments(t, 0, 2, nil)
	if merged := stored.manifest.Segments[0]; merged.RowCount != 8 || merged.TombstoneCount != 0 {
		t.Errorf("entry=%+v after a full merge, expected 8 rows and no tombstone", merged)
	}
}

func TestFiltersOnManyKeysAndExtremeNumbers(t *testing.T) {
	numbers := []record.Value{makeInt(math.MaxInt64), makeInt(math.MaxInt64 - 1), makeInt(math.MinInt64), makeInt(1<<53 + 1), makeInt(1<<52 + 1), makeInt(0)}
	for _, number := range []float64{0.1, math.Nextafter(0.1, 1), -0.1, 1 << 53, 1 << 63, math.MaxFloat64, -math.MaxFloat64, 5e-324, math.Copysign(0, -1)} {
		numbers = append(numbers, record.AppendFloatValue(nil, number))
	}
	const keyCount = 31
	records := make([]record.Record, 1100)
	for number := range records {
		field := record.Field{Key: fmt.Append(nil, "key", number%keyCount), Value: numbers[number%len(numbers)]}
		records[number] = record.Record{ID: formatID(number), Vector: []float32{1, 2}, Metadata: record.AppendMetadata(nil, []record.Field{field})}
	}
	stored, inMemory := newStoredCollection(), table.New(table.Config{})
	applyAtEnd(t, inMemory, appendBatch(nil, record.OperationAdd, nil, records...))
	// The additional rows keep the segment from being copied to a memtable.
	stored.flushIndexed(t, appendWrite(appendBatch(nil, record.OperationAdd, nil, records...), record.OperationAdd, 2000, 5000, 0))
	inSegment := stored.loadTable(t)
	for _, key := range [][]byte{[]byte("key0"), []byte("key30")} {
		for _, operand := range numbers {
			leaves := []*filter.Filter{filter.NewEquals(key, operand), filter.NewEquals(key, operand, makeString("text"))}
			for comparison := filter.Less; comparison <= filter.GreaterOrEqual; comparison++ {
				leaves = append(leaves, filter.NewRange(key, comparison, operand))
			}
			for _, leaf := range leaves {
				expected := len(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return !leaf.MatchRecord(r.Metadata, nil) }))
				for _, source := range []*table.Table{inMemory, inSegment} {
					if count := countRows(t, source, table.Selector{Filter: leaf}); count != expected {
						t.Fatalf("filter=%+v: count=%d, expected %d", leaf, count, expected)
					}
				}
			}
		}
	}
}

func TestMergeResultsOfPartitions(t *testing.T) {
	partitions, all := make([]table.Rows, 4), []table.Rows{}
	for number := range 10 {
		row := table.AppendRow(nil, &table.Row{Record: record.Record{ID: formatID(number)}, InsertionOffset: collection.Offset(number), Distance: float32(number - 5)})
		partitions[number*number%3], all = append(partitions[number*number%3], row...), append(all, row)
	}
	for name, test := range map[string]struct{ merged, expected table.Rows }{
		"nearest":      {table.MergeByDistance(partitions, 7), slices.Concat(all[:7]...)},
		"page":         {table.MergeByInsertion(partitions, 3, 4), slices.Concat(all[3:7]...)},
		"no limit":     {table.MergeByInsertion(partitions, 2, table.NoLimit), slices.Concat(all[2:]...)},
		"past the end": {table.MergeByInsertion(partitions, 11, 4), nil},
	} {
		if !bytes.Equal(test.merged, test.expected) {
			t.Errorf("%s: %d rows differ from the expected %d", name, test.merged.CountRows(), test.expected.CountRows())
		}
	}
}

// FuzzApplyBatches requires that whatever a table accepts survives a flush unchanged.
func FuzzApplyBatches(f *testing.F) {
	batches := appendWrite(appendWrite(nil, record.OperationAdd, 0, 3, 0), record.OperationUpsert, 2, 4, 1)
	f.Add(appendBatch(batches, record.OperationDeleteWhere, selectGeneration(0).Filter))
	f.Add(appendWrite(batches, record.OperationDelete, 1, 3, 0))
	f.Fuzz(func(t *testing.T, batches []byte) {
		stored := newStoredCollection()
		applied := stored.loadTable(t)
		if err := applied.ApplyBatches(t.Context(), 0, batches); err != nil {
			requireCode(t, err, errcode.Corruption, "")
			return
		}
		stored.flushIndexed(t, batches)
		request := table.GetRequest{Limit: table.NoLimit, Include: includeAll}
		expected, err := applied.Get(t.Context(), &request)
		requireNoError(t, err)
		rows, err := stored.loadTable(t).Get(t.Context(), &request)
		requireNoError(t, err)
		if !bytes.Equal(rows, expected) {
			t.Fatalf("rows=%x after a flush, expected %x", rows, expected)
		}
	})
}

func TestTextConditionsGiveTheSameRowsWithAndWithoutALimit(t *testing.T) {
	const rowCount = 4000
	var records []record.Record
	for number := range rowCount {
		document := fmt.Appendf(nil, "a%d b%d c%d.", number%2, number%25, number%1000)
		metadata := record.AppendMetadata(nil, []record.Field{{Key: []byte("generation"), Value: makeInt(number % 3)}})
		records = append(records, record.Record{ID: formatID(number), Vector: []float32{float32(number), 1}, Document: document, Metadata: metadata})
	}
	target := table.New(table.Config{})
	applyAtEnd(t, target, appendWrite(appendBatch(nil, record.OperationAdd, nil, records...), record.OperationDelete, 2, 9, 0))
	for _, text := range []string{"a1", "b7 ", "c500.", "absent"} {
		contains := filter.NewDocumentContains([]byte(text))
		for _, node := range []*filter.Filter{contains, filter.NewAnd(selectGeneration(2).Filter, contains)} {
			get := table.GetRequest{Selector: table.Selector{Filter: node}, SkipCount: 1, Limit: table.NoLimit}
			all, err := target.Get(t.Context(), &get)
			requireNoError(t, err)
			get.Limit = 3
			if page, err := target.Get(t.Context(), &get); err != nil || !bytes.HasPrefix(all, page) || page.CountRows() != min(3, all.CountRows()) {
				t.Errorf("text=%q: the page has %d of %d rows, or other rows; error=%v", text, page.CountRows(), all.CountRows(), err)
			}
			search := table.SearchRequest{Selector: get.Selector, Vectors: [][]float32{{0.1, 1}, {2000.1, 1}}, ResultCount: 3, IsExact: true}
			expected, err := target.Search(t.Context(), &search)
			requireNoError(t, err)
			search.IsExact = false
			if found, err := target.Search(t.Context(), &search); err != nil || !slices.EqualFunc(found, expected, slices.Equal) {
				t.Errorf("text=%q: the search differs from the exact one; error=%v", text, err)
			}
		}
	}
}
