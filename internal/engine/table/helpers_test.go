package table_test

import (
	"bytes"
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/table/tabletest"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
)

const includeAll = table.IncludeVector | table.IncludeDocument | table.IncludeURI | table.IncludeMetadata

var seedMultiplier = flag.Int("seed-multiplier", 1, "multiplies the number of seeds of the property test")

type fetchDelayKey struct{}

// withFetchDelay makes each fetch of a delayingFetcher take one millisecond.
func withFetchDelay(ctx context.Context) context.Context {
	return context.WithValue(ctx, fetchDelayKey{}, true)
}

func delayFetch(ctx context.Context) {
	if ctx.Value(fetchDelayKey{}) != nil {
		time.Sleep(time.Millisecond)
	}
}

type delayingFile struct{ table.File }

func (f delayingFile) FetchRange(ctx context.Context, position, length int64) error {
	delayFetch(ctx)
	return f.File.FetchRange(ctx, position, length)
}

type delayingFetcher struct{ table.Fetcher }

func (f delayingFetcher) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	delayFetch(ctx)
	return f.Fetcher.ReadRange(ctx, object, position, length, verify)
}

func (f delayingFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.Fetcher.OpenFile(object, position, length)
	return delayingFile{file}, err
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func makeString(text string) record.Value { return record.AppendStringValue(nil, []byte(text)) }
func makeInt(number int) record.Value     { return record.AppendIntValue(nil, int64(number)) }

func makeVector(random *rand.Rand, dimension int) []float32 {
	vector := make([]float32, dimension)
	for index := range vector {
		vector[index] = float32(random.NormFloat64())
	}
	return vector
}

func appendBatch(destination []byte, operation record.Operation, where *filter.Filter, records ...record.Record) []byte {
	builder := record.StartBatch(destination, operation, filter.AppendFilter(nil, where))
	for index := range records {
		builder.AddRecord(&records[index])
	}
	return builder.FinishBatch()
}

// storedCollection plays the log and the compactor for one hash range.
type storedCollection struct {
	// segmentCache may be nil.
	segmentCache *table.SegmentCache
	store        *tabletest.Store
	config       table.Config
	manifest     collection.Manifest
	// objectCount is shared with the partitions that a split creates.
	objectCount *uint32
}

func newStoredCollection() *storedCollection {
	store := tabletest.NewStore()
	return &storedCollection{store: store, config: table.Config{Fetcher: delayingFetcher{store}}, objectCount: new(uint32)}
}

// commitSegment stores data at an unaligned position, and replaces segments [startIndex, endIndex) with it.
func (c *storedCollection) commitSegment(entry collection.Segment, data []byte, startIndex, endIndex int) {
	*c.objectCount++
	entry.Object, entry.Position, entry.Hashes = collection.ObjectID{Sequence: *c.objectCount}, 3, c.config.Hashes
	c.store.PutObject(entry.Object, slices.Concat(make([]byte, entry.Position), data))
	c.manifest.Segments = slices.Replace(slices.Clone(c.manifest.Segments), startIndex, endIndex, entry)
	c.manifest.Version++
	c.manifest.CompactedOffset = max(c.manifest.CompactedOffset, entry.Offsets.End)
}

func (c *storedCollection) flushDelta(t testing.TB, batches []byte) {
	t.Helper()
	var output bytes.Buffer
	entry, err := segment.WriteDelta(&output, c.manifest.CompactedOffset, batches)
	requireNoError(t, err)
	c.commitSegment(entry, output.Bytes(), len(c.manifest.Segments), len(c.manifest.Segments))
}

// compactSegments replaces segments [startIndex, endIndex), and the batches after them, with an indexed segment.
func (c *storedCollection) compactSegments(t testing.TB, startIndex, endIndex int, batches []byte) {
	t.Helper()
	compaction := table.Compaction{
		Config: c.config, Segments: c.manifest.Segments[:endIndex], Cache: c.segmentCache,
		Batches: batches, BatchOffset: c.manifest.CompactedOffset, StartOffset: c.manifest.CompactedOffset,
	}
	if c.manifest.Version%3 != 1 { // Tables and merges then have segments of both formats.
		compaction.ClusterVersion = version.Binary
	}
	if startIndex < endIndex {
		compaction.StartOffset = c.manifest.Segments[startIndex].Offsets.Start
	}
	var output bytes.Buffer
	entry, err := table.Compact(t.Context(), &compaction, &output)
	requireNoError(t, err)
	requireNoError(t, segment.Verify(&entry, output.Bytes()))
	c.commitSegment(entry, output.Bytes(), startIndex, endIndex)
}

func (c *storedCollection) countIndexedSegments() int {
	count := 0
	for count < len(c.manifest.Segments) && c.manifest.Segments[count].Kind == collection.SegmentIndexed {
		count++
	}
	return count
}

// flushIndexed writes the deltas and batches as one indexed segment.
func (c *storedCollection) flushIndexed(t testing.TB, batches []byte) {
	t.Helper()
	c.compactSegments(t, c.countIndexedSegments(), len(c.manifest.Segments), batches)
}

func (c *storedCollection) loadTable(t testing.TB) *table.Table {
	t.Helper()
	loaded, err := table.Load(t.Context(), c.config, &c.manifest)
	requireNoError(t, err)
	t.Cleanup(loaded.Close)
	return loaded
}

func countRows(t testing.TB, source *table.Table, selector table.Selector) int {
	t.Helper()
	count, err := source.Count(t.Context(), &selector)
	requireNoError(t, err)
	return count
}
