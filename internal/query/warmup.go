package query

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/statemachine"
)

// Before a planned handover, the owner of a shard sends the keys of its recent views to the next owner, which loads them
// (journal/decisions/warm-handovers.md).

// methodWarmUp has a concatenation of view keys, and an empty reply that follows their loads. It needs version.ScaleOut.
const methodWarmUp rpc.Method = 0x0410

const (
	// A view is recent for maxWarmUpAge after its last use. Most older ones have ended their burst of requests.
	maxWarmUpAge = 15 * time.Second
	// A load is charged its memory, and at least minWarmUpBytes, so maxWarmUpCount small views take 3 s. From the object
	// store, warmUpBytesPerSecond is a quarter of a link of 1 Gbit/s.
	maxWarmUpCount, minWarmUpBytes, warmUpBytesPerSecond = 768, 128 << 10, 32 << 20
	// diskChargeDivisor discounts a load that uses no link. Such loads then take up to half of a core.
	diskChargeDivisor = 4
	// warmUpConcurrency sustains that rate at the latency of S3.
	warmUpConcurrency = 16
)

// listRecentKeys omits large collections, whose copies do not follow the leader of their shard.
func (s *Service) listRecentKeys(isIncluded func(collection.ID) bool) []view.Key {
	return s.views.ListRecentKeys(maxWarmUpAge, func(id collection.ID) bool { return isIncluded(id) && !s.router.IsAssigned(id) })
}

// HasRecentViews reports whether a handover of all shards has anything to warm up.
func (s *Service) HasRecentViews() bool {
	return len(s.listRecentKeys(func(id collection.ID) bool { return s.router.RouteCollection(id).Owner.IsLocal })) > 0
}

// WarmSuccessor returns when the query node of machine has loaded this node's recent views of shard, or has failed to.
// The caller must check that version.ScaleOut is active.
func (s *Service) WarmSuccessor(ctx context.Context, shard statemachine.ShardID, machine string) {
	current := s.router.GetMap()
	index := slices.IndexFunc(current.QueryNodes, func(member *placement.Member) bool { return member.Machine == machine })
	if index < 0 || machine == "" {
		return
	}
	keys := s.listRecentKeys(func(id collection.ID) bool { return current.SelectShard(id) == shard })
	if len(keys) == 0 {
		return
	}
	var body []byte
	for _, key := range keys[:min(len(keys), maxWarmUpCount)] {
		body = view.AppendKey(body, &key)
	}
	startTime := time.Now()
	_, err := s.config.Peers.Call(ctx, current.QueryNodes[index].Address, methodWarmUp, body)
	s.config.Logger.Info("warm-up of a successor has ended", "shard", shard, "successor", machine,
		"recent_view_count", len(keys), "duration", time.Since(startTime), "error", err)
}

// handleWarmUp ignores the errors of loads, which the next query of a view repeats.
func (s *Service) handleWarmUp(ctx context.Context, body []byte) ([]byte, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	var loads errgroup.Group
	loads.SetLimit(warmUpConcurrency)
	reader := wire.NewReader(body)
	for reader.Len() > 0 {
		key := view.ReadKey(&reader)
		if reader.Err() != nil || s.warmUpRate.WaitForBytes(ctx, minWarmUpBytes) != nil {
			break
		}
		loads.Go(func() error {
			defer panics.Recover(new(error))
			cached := s.views.AcquireView(key)
			defer cached.Release()
			s.metrics.refreshCount.Inc()
			if state, err := cached.Refresh(ctx); err == nil && state.Tier != TierWarm && state.Table != nil {
				chargedBytes := state.Table.GetMemoryBytes()
				if state.Tier == TierDisk {
					chargedBytes /= diskChargeDivisor
				}
				return s.warmUpRate.WaitForBytes(ctx, int(max(0, chargedBytes-minWarmUpBytes)))
			}
			return nil
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	return nil, reader.Err()
}
