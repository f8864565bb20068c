package query

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
)

// A split takes two steps, so that no query waits for a download (journal/bulk-load-latency.md). First each
// owner opens the halves of its partitions from its own disk. Once merges have rewritten them, the halves
// that belong on other nodes move, which can take minutes. A change of the node set is the second step alone.
// So is a collection's first split if its merges are quick, because one node would otherwise serve every partition.

const (
	// The owner keeps the old partitions while the new ones load. The old ones cannot use new segments, so
	// their mutable rows grow. It stops waiting after splitTimeout, or after maxSplitRecordCount more
	// records, which take 3.5 GB over all nodes at 384 dimensions.
	splitTimeout        = 2 * time.Minute
	maxSplitRecordCount = 1_500_000
	splitPollInterval   = 250 * time.Millisecond
	splitRetryDelay     = time.Second
	// Before that, an unpartitioned collection waits for the split's merges, for at most mergeWaitTimeout and
	// while its table takes less than Config.MemoryBytes / mergeWaitMemoryDivisor.
	mergeWaitTimeout       = time.Minute
	mergeWaitMemoryDivisor = 3
	// moveTimeout bounds one attempt to move partitions. Their previous owners serve meanwhile.
	moveTimeout        = 5 * time.Minute
	moveRetryDelay     = 5 * time.Second
	sharedPollInterval = time.Second
	// releaseDelay lets the requests that were routed before a move finish on the previous owner.
	releaseDelay = time.Second
	// New owners have caught up when one round of barriers takes less than caughtUpRoundDuration. The limit
	// grows by that much with each round, for networks that are slower.
	caughtUpRoundDuration = 25 * time.Millisecond
)

// selectPlacement returns the partitions with which to answer, or nil for the root view's own table.
func (s *Service) selectPlacement(root *view.View, state *view.State) *routing.Placement {
	current := root.GetPlacement()
	switch {
	case current == nil && state.PartitionBits == 0:
	case current == nil && state.Table == nil:
		return s.abandonPartitions(root, state.PartitionBits)
	case current == nil || current.Bits < state.PartitionBits:
		partitionBits := state.PartitionBits
		root.StartPlacementChange(func(ctx context.Context) {
			s.splitPartitions(ctx, root, partitionBits)
			s.movePartitions(ctx, root)
		})
	case !s.router.IsBalanced(current):
		root.StartPlacementChange(func(ctx context.Context) { s.movePartitions(ctx, root) })
	}
	return current
}

// abandonPartitions switches to at least partitionBits at once, because the wider partitions cannot answer.
func (s *Service) abandonPartitions(root *view.View, partitionBits uint8) *routing.Placement {
	id := root.GetKey().Collection.ID
	for {
		switch current := root.GetPlacement(); {
		case current == nil:
			root.ReplacePlacement(nil, s.router.PlacePartitions(id, partitionBits))
		case current.Bits < partitionBits:
			if root.ReplacePlacement(current, current.SplitInPlace(id, partitionBits)) {
				s.releasePartitions(root.GetKey().Collection, current, nil)
			}
		default:
			return current
		}
	}
}

// splitPartitions replaces each partition with narrower ones, on the same node unless merges have rewritten them.
func (s *Service) splitPartitions(ctx context.Context, root *view.View, partitionBits uint8) {
	reference, current := root.GetKey().Collection, root.GetPlacement()
	parent := current
	if parent == nil {
		parent = s.router.PlaceLocally(reference.ID)
	}
	if parent.Bits >= partitionBits {
		return
	}
	next := parent.SplitInPlace(reference.ID, partitionBits)
	if current == nil && s.waitForSplitMerges(ctx, root) {
		next = s.router.PlacePartitions(reference.ID, partitionBits)
	}
	loadContext, cancel := context.WithCancel(ctx)
	defer cancel()
	endOffset := root.GetLastState().HeadOffset + maxSplitRecordCount
	s.views.StartTask(func(context.Context) {
		defer cancel()
		for root.GetLastState().HeadOffset < endOffset && clock.SleepFor(loadContext, splitPollInterval) {
		}
	})
	if err := s.loadSplitPartitions(loadContext, reference, next); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("switching to partitions that are not loaded", "collection_id", reference.ID, "error", err)
	}
	if root.ReplacePlacement(current, next) && current != nil {
		s.releasePartitions(reference, current, nil)
	}
}

// loadSplitPartitions repeats a load that failed before splitTimeout because a node or the object store is
// unavailable. The old partitions still answer then, and the new ones could not.
func (s *Service) loadSplitPartitions(ctx context.Context, reference collection.Reference, next *routing.Placement) error {
	for {
		startTime := time.Now()
		err := s.loadPartitions(ctx, splitTimeout, reference, next, nil)
		if !isNodeFailure(err) || time.Since(startTime) >= splitTimeout || !clock.SleepFor(ctx, splitRetryDelay) {
			return err
		}
	}
}

// waitForSplitMerges reports whether the shared segments were rewritten before the root view's table reached a limit.
func (s *Service) waitForSplitMerges(ctx context.Context, root *view.View) bool {
	for deadline := time.Now().Add(mergeWaitTimeout); s.hasSharedSegments(ctx, root.GetKey().Collection); {
		rows := root.GetLastState().Table
		if rows == nil || rows.GetMemoryBytes() > s.config.MemoryBytes/mergeWaitMemoryDivisor ||
			time.Now().After(deadline) || !clock.SleepFor(ctx, splitPollInterval) {
			return false
		}
	}
	return true
}

// movePartitions switches to the balanced placement once its owners have loaded their partitions.
func (s *Service) movePartitions(ctx context.Context, root *view.View) {
	reference, current := root.GetKey().Collection, root.GetPlacement()
	next := s.router.PlacePartitions(reference.ID, current.Bits)
	if len(listMovedPrefixes(next, current)) > 0 && s.hasSharedSegments(ctx, reference) {
		clock.SleepFor(ctx, sharedPollInterval) // The next request repeats the attempt.
		return
	}
	if err := s.loadPartitions(ctx, moveTimeout, reference, next, current); err != nil {
		if ctx.Err() == nil {
			s.config.Logger.Warn("partitions stay on their previous owners", "collection_id", reference.ID, "error", err)
		}
		clock.SleepFor(ctx, moveRetryDelay)
	} else if root.ReplacePlacement(current, next) && clock.SleepFor(ctx, releaseDelay) {
		s.releasePartitions(reference, current, next)
	}
}

// hasSharedSegments reports whether merges have yet to rewrite segments from before a split. Until then a new owner
// would download the rows of all partitions that share them.
func (s *Service) hasSharedSegments(ctx context.Context, reference collection.Reference) bool {
	tail, err := s.config.Shards.ReadTail(ctx, shard.TailRequest{Reference: reference, OmitBatches: true, IsHint: true, IsBulk: true})
	return err == nil && tail.Manifest != nil && len(segment.FindSharedObjects(tail.Manifest.Segments)) > 0
}

// listMovedPrefixes returns the partitions of placement that have another owner in other, or all if other is nil.
func listMovedPrefixes(placement, other *routing.Placement) (prefixes []int) {
	for prefix, route := range placement.Routes {
		if other == nil || route.Owner.Address != other.Routes[prefix].Owner.Address {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// releasePartitions frees the partitions of previous that moved in next. If next is nil they were split, and
// their standbys are freed too.
func (s *Service) releasePartitions(reference collection.Reference, previous, next *routing.Placement) {
	for _, prefix := range listMovedPrefixes(previous, next) {
		route := previous.Routes[prefix]
		hint := prefetch.Hint{Kind: prefetch.HintRelease, Key: view.Key{Collection: reference, Hashes: previous.GetHashes(prefix)}}
		if s.sendHint(route.Owner, hint); next == nil {
			s.sendHint(route.SelectNode(route.Owner), hint)
		}
	}
}

// loadPartitions returns once the partitions of next that moved since previous are downloaded and close to
// the head of the log. During a bulk load, each round folds what was written during the previous one.
func (s *Service) loadPartitions(ctx context.Context, timeout time.Duration, reference collection.Reference, next, previous *routing.Placement) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for maxDuration := caughtUpRoundDuration; ; maxDuration += caughtUpRoundDuration {
		startTime := time.Now()
		var loads errgroup.Group
		for _, prefix := range listMovedPrefixes(next, previous) {
			body := appendOperation(nil, &operation{
				kind: kindLoad, key: view.Key{Collection: reference}, snapshot: view.Snapshot{HeadOffset: view.LatestOffset},
				partitionBits: next.Bits, partitions: []partitionRead{{prefix: uint32(prefix)}},
			})
			loads.Go(func() error {
				for {
					// The partitions of one node can exceed the tenant's share of its loads.
					_, err := s.callNode(ctx, next.Routes[prefix].SelectNode(), methodExecute, body)
					if errcode.GetCode(err) != errcode.Overloaded || !clock.SleepFor(ctx, splitPollInterval) {
						return err
					}
				}
			})
		}
		if err := loads.Wait(); err != nil || time.Since(startTime) < maxDuration {
			return err
		}
	}
}
