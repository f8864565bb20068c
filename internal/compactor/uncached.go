package compactor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A segment whose inputs do not fit the disk cache is built without it. It keeps the IDs of its inputs in memory and
// streams their values, which reads the vectors up to five times. So the cache's size affects only speed.
const (
	// maxUncachedBuildCount bounds the memory of those builds.
	maxUncachedBuildCount = 2
	// streamingUploadCount parts are uploaded at once by a job that streams its inputs, whose downloads take longer anyway.
	streamingUploadCount = 2
	// uncachedBuildBytes is the memory of one such build beside its index: the uploads, the windows and downloads of its
	// reader, the sample of the index, and its share of the cache's overflow (journal/bugs/e16-uncached-inherited-values.md).
	uncachedBuildBytes = 200 << 20
	// uncachedBlockBytes is the unit of a segment's checksums, so that one row costs no more memory than needed.
	uncachedBlockBytes = 16 << 10
)

// estimateUncachedBytes returns the memory that a drain needs if it inherits values of segments that exceed the disk cache.
// The reservation precedes the read of the log, so it assumes that every drain does.
func (r *jobRun) estimateUncachedBytes() int64 {
	manifest := &r.job.Inputs[0].Manifest
	var segmentBytes int64
	for _, entry := range manifest.Segments {
		segmentBytes += int64(entry.Length)
	}
	if segmentBytes <= r.mergeSpaceBytes {
		return 0
	}
	return uncachedBuildBytes * min(1<<manifest.PartitionBits, int64(maxUncachedBuildCount))
}

// beginStreaming reduces the buffers and the garbage of a job whose inputs exceed the disk cache, until end is called.
func (r *jobRun) beginStreaming() (end func()) {
	r.isStreaming = true
	return process.ReduceHeapGrowth()
}

// writeSegmentWithinCapacity is segmentPlan.writeSegment, without the disk cache if that is too small.
func (r *jobRun) writeSegmentWithinCapacity(ctx context.Context, plan *segmentPlan, fetcher table.Fetcher, caches segmentCaches, output *outputBlob) (collection.Segment, error) {
	if !r.exceedsCache {
		position := output.GetSize()
		entry, err := plan.writeSegment(ctx, fetcher, caches, output)
		if !errors.Is(err, blobcache.ErrFull) || output.GetSize() > position {
			return entry, err
		}
	}
	if err := r.uncachedBuilds.Acquire(ctx, 1); err != nil {
		return collection.Segment{}, err
	}
	defer r.uncachedBuilds.Release(1)
	r.metrics.uncachedBuilds.Inc()
	return plan.writeSegment(ctx, uncachedFetcher{fetcher, r.config.Store}, segmentCaches{}, output)
}

// uncachedFetcher opens large segments in anonymous memory.
type uncachedFetcher struct {
	table.Fetcher
	store objectstore.Store
}

// OpenFile implements table.Fetcher. Only the fetched pages of the mapping take memory.
func (f uncachedFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	data, err := unix.Mmap(-1, 0, int(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map length=%d for key=%s: %w", length, object.FormatKey(), err)
	}
	return &uncachedFile{
		store: f.store, key: object.FormatKey(), position: position, data: data, isPresent: make([]atomic.Bool, countUncachedBlocks(length)),
	}, nil
}

func countUncachedBlocks(length int64) int64 {
	return (length + uncachedBlockBytes - 1) / uncachedBlockBytes
}

// uncachedFile implements table.File and segment.StreamSource.
type uncachedFile struct {
	store     objectstore.Store
	key       string
	position  int64
	data      []byte
	isPresent []atomic.Bool
}

func (f *uncachedFile) GetBytes() []byte { return f.data }

func (f *uncachedFile) IsStreamed() bool { return true }

func (f *uncachedFile) HasRange(position, length int64) bool {
	for block := position / uncachedBlockBytes; block < countUncachedBlocks(position+length); block++ {
		if !f.isPresent[block].Load() {
			return false
		}
	}
	return true
}

func (f *uncachedFile) DownloadRange(ctx context.Context, position int64, destination []byte) error {
	return objectstore.ReadBlobRange(ctx, f.store, f.key, f.position+position, destination)
}

func (f *uncachedFile) FetchRange(ctx context.Context, position, length int64) error {
	firstBlock, endBlock := position/uncachedBlockBytes, countUncachedBlocks(position+length)
	for firstBlock < endBlock && f.isPresent[firstBlock].Load() {
		firstBlock++
	}
	if firstBlock == endBlock {
		return nil
	}
	start, end := firstBlock*uncachedBlockBytes, min(endBlock*uncachedBlockBytes, int64(len(f.data)))
	err := f.DownloadRange(ctx, start, f.data[start:end])
	f.setPresent(start, end-start, err == nil)
	return err
}

func (f *uncachedFile) DiscardRange(position, length int64) { f.setPresent(position, length, false) }

func (f *uncachedFile) setPresent(position, length int64, isPresent bool) {
	for block := position / uncachedBlockBytes; block < countUncachedBlocks(position+length); block++ {
		f.isPresent[block].Store(isPresent)
	}
}

func (f *uncachedFile) Close() error { return unix.Munmap(f.data) }
