package table

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// maxConcurrentVectorCount reranks can use all blobcache.DefaultFetchConcurrency requests.
const maxConcurrentVectorCount = 16

// errNeedsExactSelection ends a search of a superset of the matching rows.
var errNeedsExactSelection = errors.New("too few of the nearest rows match the filter")

// findNearestFunc returns the result of one query vector among s.searchParts. It may be called concurrently, with
// different values of s, and its result may alias s.
type findNearestFunc func(ctx context.Context, s *scratch, vector []float32) ([]index.Result, error)

// searchLists returns the encoded result of findNearest for each vector of request, or nil after errNeedsExactSelection.
func (v *version) searchLists(
	ctx context.Context, config *Config, s *scratch, request *SearchRequest, partIndexes []uint32, findNearest findNearestFunc,
) ([]Rows, error) {
	encoder := request.makeEncoder()
	var err error
	if len(request.Vectors) > 1 && v.hasUncachedSegment(config.Fetcher) {
		var lists [][]index.Result
		if lists, err = findListsConcurrently(ctx, s, request, findNearest); err == nil {
			err = encoder.addSearchLists(ctx, v, s, partIndexes, lists...)
		}
	} else {
		for vectorIndex := 0; vectorIndex < len(request.Vectors) && err == nil; vectorIndex++ {
			var list []index.Result
			if list, err = findNearest(ctx, s, request.Vectors[vectorIndex]); err == nil {
				err = encoder.addSearchLists(ctx, v, s, partIndexes, list)
			}
		}
	}
	if errors.Is(err, errNeedsExactSelection) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	results := make([]Rows, len(request.Vectors))
	return results, encoder.encodeLists(ctx, v, s, results)
}

// hasUncachedSegment reports whether a read may have to wait for the object store.
func (v *version) hasUncachedSegment(fetcher Fetcher) bool {
	local, isLocalFetcher := fetcher.(LocalFetcher)
	return slices.ContainsFunc(v.getSegmentParts(), func(p part) bool {
		entry := &p.segment.entry
		return p.segment.file != nil && (!isLocalFetcher || !local.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length)))
	})
}

// findListsConcurrently overlaps the object store round trips of the vectors. After an error it starts no further vector.
func findListsConcurrently(ctx context.Context, shared *scratch, request *SearchRequest, findNearest findNearestFunc) ([][]index.Result, error) {
	lists := make([][]index.Result, len(request.Vectors))
	var nextIndex, workerCount atomic.Int64
	slotContext, stopWorkers := context.WithCancel(context.Background())
	defer stopWorkers()
	return lists, overload.RunWorkers(ctx, min(len(lists), maxConcurrentVectorCount), func(ctx context.Context) (err error) {
		defer stopWorkers()
		defer pagefault.Recover(pagefault.Enable(), &err)
		ctx = segment.ForkBypassContext(ctx)
		s := acquireScratch()
		defer s.releaseScratch()
		s.searchParts, s.deferredSearchParts = append(s.searchParts, shared.searchParts...), shared.deferredSearchParts
		needsSlot := workerCount.Add(1) > 1 && request.WorkerSlots != nil
		searchNextVector := func() (isSearched bool) {
			if needsSlot {
				_ = ctx.Done() // This frees the processor slot of an overload.Meter during the wait.
				if request.WorkerSlots.Acquire(slotContext, 1) != nil {
					return false
				}
				defer request.WorkerSlots.Release(1)
			}
			if slotContext.Err() != nil {
				return false
			}
			vectorIndex := int(nextIndex.Add(1) - 1)
			if vectorIndex >= len(lists) {
				return false
			}
			var list []index.Result
			list, err = findNearest(ctx, s, request.Vectors[vectorIndex])
			lists[vectorIndex] = slices.Clone(list)
			return err == nil
		}
		for searchNextVector() {
		}
		return err
	})
}
