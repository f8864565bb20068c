package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// Only nodes of earlier releases add IDs of version 4, and an upgrade replaces those soon after this node's start.
// So the interval between two prefetches doubles from minPrefetchInterval to maxPrefetchInterval.
const (
	minPrefetchInterval = time.Second
	maxPrefetchInterval = 10 * time.Minute
	prefetchConcurrency = 8
)

// prefetchedIDs holds the collection IDs of version 4 of every data shard, so that their use needs no other shard.
//
// Invariant: a list is published only after a refresh of the tenant cache that began after the list was read. The cache
// therefore has no key of an incarnation that precedes the owner of a listed ID. An incomplete list affects only availability.
type prefetchedIDs struct {
	shards  *shard.Client
	tenants *tenant.Client
	// lists maps a statemachine.ShardID to its *prefetchedList.
	lists      sync.Map
	hasFoundID atomic.Bool
}

// prefetchedList is immutable.
type prefetchedList struct {
	sortedSuffixes []uint64
	readStartTime  time.Time
}

// getList returns nil if no list of shardID has been published.
func (p *prefetchedIDs) getList(shardID statemachine.ShardID) *prefetchedList {
	value, _ := p.lists.Load(shardID)
	list, _ := value.(*prefetchedList)
	return list
}

func (p *prefetchedIDs) containsID(id collection.ID) (isListed bool) {
	if list := p.getList(p.shards.SelectShard(id)); list != nil {
		_, isListed = slices.BinarySearch(list.sortedSuffixes, shard.GetIDSuffix(id))
	}
	return isListed
}

// runPrefetches returns when ctx ends, or once all shards have reported that they have no ID of version 4.
func (p *prefetchedIDs) runPrefetches(ctx context.Context) {
	for interval := time.Duration(0); clock.SleepFor(ctx, interval); interval = min(max(2*interval, minPrefetchInterval), maxPrefetchInterval) {
		var group errgroup.Group
		group.SetLimit(prefetchConcurrency)
		for index := 0; index < p.shards.GetShardCount() && ctx.Err() == nil; index++ {
			group.Go(func() error { return p.updateList(ctx, statemachine.ShardID(index+1)) })
		}
		if group.Wait() == nil && !p.hasFoundID.Load() {
			return
		}
	}
}

// updateList keeps the published list after an error.
func (p *prefetchedIDs) updateList(ctx context.Context, shardID statemachine.ShardID) error {
	if current := p.getList(shardID); current != nil {
		if !p.hasFoundID.Load() {
			return nil
		}
		if minAge, err := p.shards.GetMinVersion4Age(ctx, shardID); err != nil || minAge > time.Since(current.readStartTime) {
			return err
		}
	}
	startTime := time.Now()
	suffixes, err := p.shards.ListVersion4Suffixes(ctx, shardID)
	if len(suffixes) > 0 {
		p.hasFoundID.Store(true)
	}
	if err == nil && (len(suffixes) == 0 || p.tenants.RefreshCacheIfReachable(ctx)) {
		slices.Sort(suffixes)
		p.lists.Store(shardID, &prefetchedList{sortedSuffixes: suffixes, readStartTime: startTime})
	}
	return err
}
