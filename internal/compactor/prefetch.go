package compactor

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/objectstore"
	"github.com/nerola/logvec/internal/segment"
	"github.com/nerola/logvec/internal/shard"
	"github.com/nerola/logvec/internal/table"
)

const (
	// maxGapBytes is read and discarded instead of starting another GET: 3 ms of transfer against 25 ms to the first byte.
	maxGapBytes = 256 << 10
	// maxReadBytes and readConcurrency bound the buffers of one job.
	maxReadBytes    = 4 << 20
	readConcurrency = 16
)

type segmentLocation struct {
	object           collection.ObjectID
	position, length int64
}

// prefetchedSegment holds the bytes of a segment, or the error of the read that covered it.
type prefetchedSegment struct {
	segmentLocation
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

// prefetchSegments reads the inputs that are used whole, with one GET for neighbours in a pack.
func (r *jobRun) prefetchSegments(ctx context.Context) *jobFetcher {
	fetcher := &jobFetcher{CacheFetcher: table.CacheFetcher{Cache: r.config.Cache}, segments: map[segmentLocation]*prefetchedSegment{}}
	var pending []*prefetchedSegment
	for _, plan := range r.planSegments() {
		segments, firstReplaced := plan.selectSegments()
		for _, entry := range segments[firstReplaced:] {
			location := segmentLocation{entry.Object, int64(entry.Position), int64(entry.Length)}
			if fetcher.segments[location] == nil && (segment.IsSmall(&entry) || plan.input.Kind == shard.TaskCopy) {
				fetcher.segments[location] = &prefetchedSegment{segmentLocation: location}
				pending = append(pending, fetcher.segments[location])
			}
		}
	}
	slices.SortFunc(pending, func(left, right *prefetchedSegment) int {
		return cmp.Or(
			cmp.Compare(left.object.Epoch, right.object.Epoch), cmp.Compare(left.object.Sequence, right.object.Sequence),
			cmp.Compare(left.position, right.position))
	})
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for len(pending) > 0 {
		neighbours := pending[:countNeighbours(pending)]
		pending = pending[len(neighbours):]
		group.Go(func() error {
			readNeighbours(ctx, r.config.Store, neighbours)
			return nil
		})
	}
	_ = group.Wait() // Errors are kept per segment, so that one bad pack fails only its own tasks.
	return fetcher
}

// countNeighbours returns how many of the sorted segments, from the first, one read covers.
func countNeighbours(segments []*prefetchedSegment) int {
	first := segments[0]
	for count := 1; count < len(segments); count++ {
		previous, next := segments[count-1], segments[count]
		if next.object != first.object || next.position-(previous.position+previous.length) > maxGapBytes ||
			next.position+next.length-first.position > maxReadBytes {
			return count
		}
	}
	return len(segments)
}

func readNeighbours(ctx context.Context, store objectstore.Store, segments []*prefetchedSegment) {
	first, last := segments[0], segments[len(segments)-1]
	buffer := make([]byte, last.position+last.length-first.position)
	err := objectstore.ReadBlobRange(ctx, store, first.object.FormatKey(), first.position, buffer)
	var usedBytes int64
	for _, prefetched := range segments {
		usedBytes += prefetched.length
	}
	for _, prefetched := range segments {
		prefetched.data, prefetched.err = buffer[prefetched.position-first.position:][:prefetched.length:prefetched.length], err
		if 2*usedBytes < int64(len(buffer)) {
			// Do not let a few small segments keep the gaps in memory.
			prefetched.data = bytes.Clone(prefetched.data)
		}
	}
}
