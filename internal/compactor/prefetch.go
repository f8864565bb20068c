package compactor

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// maxGapBytes is read and discarded instead of starting another GET: 3 ms of transfer against 25 ms to the first byte.
	maxGapBytes = 256 << 10
	// readConcurrency bounds the buffers of one job.
	readConcurrency = 16
)

type segmentLocation struct {
	object           collection.ObjectID
	position, length int64
}

// prefetchedSegment holds the bytes of a segment, or the error of the read that covered it.
type prefetchedSegment struct {
	data []byte
	err  error
}

// jobFetcher serves a job's inputs from memory. They are about to be deleted, so they bypass the cache.
type jobFetcher struct {
	table.CacheFetcher
	segments map[segmentLocation]*prefetchedSegment
}

// ReadRange implements table.Fetcher.
func (f *jobFetcher) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	prefetched := f.segments[segmentLocation{object, position, length}]
	if prefetched == nil {
		return f.CacheFetcher.ReadRange(ctx, object, position, length, verify)
	}
	if prefetched.err != nil {
		return nil, prefetched.err
	}
	if err := verify(prefetched.data); err != nil {
		return nil, err
	}
	return prefetched.data, nil
}

// ContainsRange implements table.LocalFetcher, so that prefetched segments are read without goroutines.
func (f *jobFetcher) ContainsRange(object collection.ObjectID, position, length int64) bool {
	return f.segments[segmentLocation{object, position, length}] != nil || f.CacheFetcher.ContainsRange(object, position, length)
}

// prefetchSegments reads the uncached inputs that are used whole, with one GET for neighbours in a pack.
func (r *jobRun) prefetchSegments(ctx context.Context) *jobFetcher {
	fetcher := &jobFetcher{CacheFetcher: table.CacheFetcher{Cache: r.config.Cache}, segments: map[segmentLocation]*prefetchedSegment{}}
	var pending []collection.Segment
	for _, plan := range r.planSegments() {
		segments, firstReplaced := plan.selectSegments()
		for _, entry := range segments[firstReplaced:] {
			if isSmall := segment.IsSmall(&entry); (isSmall && !r.isCached(entry)) || (!isSmall && plan.input.Kind == shardproto.TaskCopy) {
				fetcher.segments[getLocation(&entry)] = &prefetchedSegment{}
				pending = append(pending, entry)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for run := range collection.CoalesceSegments(pending, maxGapBytes) {
		group.Go(func() error {
			fetcher.readRun(ctx, r.config.Store, run)
			return nil
		})
	}
	_ = group.Wait() // Errors are kept per segment, so that one bad pack fails only its own tasks.
	return fetcher
}

func getLocation(entry *collection.Segment) segmentLocation {
	return segmentLocation{entry.Object, int64(entry.Position), int64(entry.Length)}
}

func (f *jobFetcher) readRun(ctx context.Context, store objectstore.Store, run collection.SegmentRun) {
	buffer := make([]byte, run.GetLength())
	err := objectstore.ReadBlobRange(ctx, store, run[0].Object.FormatKey(), int64(run[0].Position), buffer)
	var usedBytes uint64
	for index := range run {
		usedBytes += run[index].Length
	}
	for index := range run {
		prefetched := f.segments[getLocation(&run[index])]
		prefetched.data, prefetched.err = run.GetSegmentBytes(buffer, index), err
		if 2*usedBytes < run.GetLength() {
			// Do not let a few small segments keep the gaps in memory.
			prefetched.data = bytes.Clone(prefetched.data)
		}
	}
}
