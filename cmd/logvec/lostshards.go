package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/reshard"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// addRecordedAddresses adds the members in the commit records. Without the system shard, a client knows no other cell
// than those of its seeds.
func addRecordedAddresses(addresses []string, points rollback.Points) []string {
	addresses = slices.Clone(addresses)
	for _, point := range points {
		for _, member := range point.GetLastConfig().Members {
			addresses = append(addresses, member.Address)
		}
	}
	return sortDistinct(addresses)
}

// addFounderAddresses adds the nodes that create lostShards, which no commit record need name.
func addFounderAddresses(addresses []string, lostShards membership.ShardFounders) []string {
	addresses = slices.Clone(addresses)
	for _, founders := range lostShards {
		for _, founder := range founders {
			addresses = append(addresses, founder.Address)
		}
	}
	return sortDistinct(addresses)
}

func sortDistinct(addresses []string) []string {
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// listUsedShards returns the system shard, and each shard that may ever have had a slot. Any other one has no client's
// writes, and its receipts would stop a later shard with its ID.
func listUsedShards(ctx context.Context, store objectstore.Store, foundingShardCount int) (shards []statemachine.ShardID, _ error) {
	markedShard, err := reshard.ReadMarker(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("list the markers of slot moves: %w", err)
	}
	for shard := range max(markedShard, statemachine.ShardID(foundingShardCount)) + 1 {
		shards = append(shards, shard)
	}
	return shards, nil
}

// recreateShards retries until the system shard serves again.
func recreateShards(
	ctx context.Context, log statemachine.Client, history statemachine.HistoryNumber, lostShards membership.ShardFounders,
) error {
	for deadline := time.Now().Add(slotRepairTimeout); len(lostShards) > 0; {
		err := membership.NewClient(log).RecreateShards(ctx, history, lostShards)
		if err == nil || time.Now().After(deadline) || !clock.SleepFor(ctx, statusPollInterval) {
			return err
		}
	}
	return nil
}
