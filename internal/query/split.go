package query

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// splitTimeout is how long a coordinator keeps the old partitions while the new ones load. The old ones
	// cannot use new segments, so their mutable rows grow meanwhile.
	splitTimeout = 15 * time.Second
	// New partitions have caught up when one round of barriers takes less than caughtUpRoundDuration. On a
	// network that is slower than that, maxCatchUpRoundCount ends the wait.
	caughtUpRoundDuration = 25 * time.Millisecond
	maxCatchUpRoundCount  = 16
)

// selectPartitionBits returns the partitioning with which to answer. After a split it keeps the previous
// one, which is warm, until the owners of the new partitions have loaded them.
func (s *Service) selectPartitionBits(root *view.View, state *view.State) uint8 {
	servingBits, manifestBits := root.GetServingBits(), state.PartitionBits
	if servingBits >= manifestBits {
		return servingBits
	}
	if servingBits == 0 && state.Table == nil {
		root.RaiseServingBits(manifestBits)
		return manifestBits
	}
	root.StartSplit(func(ctx context.Context) {
		key := root.GetKey()
		if err := s.loadPartitions(ctx, key.Collection, manifestBits); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("switching to partitions that are not loaded", "collection_id", key.Collection.ID, "error", err)
		}
		root.RaiseServingBits(manifestBits)
		s.sendPartitionHints(prefetch.Hint{Kind: prefetch.HintRelease, Key: key}, servingBits)
	})
	return servingBits
}

// loadPartitions returns once the owners of all partitions have loaded them and are close to the head of the
// log. During a bulk load, each round folds what was written during the previous one.
func (s *Service) loadPartitions(ctx context.Context, reference collection.Reference, partitionBits uint8) error {
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	for range maxCatchUpRoundCount {
		startTime := time.Now()
		var loads errgroup.Group
		for prefix, route := range s.router.RoutePartitions(reference.ID, partitionBits) {
			// No table has reached this head offset, so each partition sends its own barrier.
			body := appendOperation(nil, &operation{
				kind: kindLoad, snapshot: view.Snapshot{HeadOffset: math.MaxUint64},
				key: view.Key{Collection: reference, Hashes: collection.HashRange{Prefix: uint32(prefix), Bits: partitionBits}},
			})
			loads.Go(func() error {
				_, err := s.callNode(ctx, route.SelectNode(), methodExecute, body)
				return err
			})
		}
		if err := loads.Wait(); err != nil || time.Since(startTime) < caughtUpRoundDuration {
			return err
		}
	}
	return nil
}
