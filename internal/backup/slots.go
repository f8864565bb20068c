package backup

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// The checkpoints of a backup are seconds apart, so a slot that moves between them could be in none. No move is ordered
// while a backup runs. The backup waits for the last ones, and starts again if a slot has moved nevertheless.

// slotSettlingDelay exceeds the time from commandBegin until the last order is canceled.
const slotSettlingDelay = time.Second

var errConcurrentMove = errcode.Errorf(errcode.Unavailable, "a slot moved between two shards during the checkpoints")

// IsReadingShards reports whether a backup or an export may be running.
func IsReadingShards(ctx context.Context, log statemachine.Client) bool {
	state, err := callRegistry(ctx, log.ReadHint, readRegistry, request{})
	return err != nil || slices.ContainsFunc(state.Registry.Entries, func(entry registryEntry) bool {
		return entry.Manifest == nil && entry.ID%shardproto.HoldIDsPerHistory != 0 && !slices.Contains(state.SilentIDs, entry.ID)
	})
}

// writeCheckpointsBetweenMoves sets the shard count and the slot table of manifest, and writes a checkpoint of each shard up to the last
// one with slots.
func (c Cluster) writeCheckpointsBetweenMoves(ctx context.Context, manifest *Manifest, base *Manifest, pause catalog.ForkPause) error {
	growth, err := membership.NewClient(c.Log).GetGrowth(ctx, 0)
	if err != nil {
		return err
	}
	if target := growth.Target; target.IsManual || target.ShardCount != c.Log.GetShardCount() {
		manifest.TargetShardCount, manifest.IsShardCountManual = target.ShardCount, target.IsManual
	}
	shards := shardclient.NewClient(c.Log)
	table, err := shards.ReadCurrentTable(ctx)
	if err == nil && table.HasMoves() && clock.SleepFor(ctx, slotSettlingDelay) {
		table, err = shards.ReadCurrentTable(ctx)
		manifest.Slots, manifest.FoundingShardCount = table, c.Log.GetShardCount()
	}
	if err != nil {
		return err
	}
	manifest.Checkpoints = make([]Checkpoint, max(c.Log.GetShardCount(), int(slices.Max(table.ListOwners())))+1)
	if base != nil {
		copy(manifest.Checkpoints, base.Checkpoints)
	}
	if err := c.writeCheckpoints(ctx, manifest, pause); err != nil {
		return err
	}
	finalTable, err := shards.ReadCurrentTable(ctx)
	if err == nil && len(table.ListNewerRuns(finalTable)) > 0 {
		return errConcurrentMove
	}
	return err
}

// keepShardTarget makes the restored cluster, which starts with its founding shards, reshard as its source has.
func (c *clusterImage) keepShardTarget(manifest *Manifest) {
	if manifest.TargetShardCount > 0 {
		writer := serviceWriter{c.shards[statemachine.SystemShard].keys, string([]byte{byte(statemachine.ServiceMembership)})}
		target := membership.ShardTarget{ShardCount: manifest.TargetShardCount, IsManual: manifest.IsShardCountManual}
		membership.WriteRestoredTarget(writer, manifest.GetShardCount(), target)
	}
}

// returnSlots moves every collection to its founding shard. It follows the flush of all tails.
func (c *clusterImage) returnSlots(foundingShardCount int) {
	for index, dataShard := range c.shards[1:] {
		if len(c.slots.ListOwnedRuns(statemachine.ShardID(index+1))) == 0 {
			dataShard.collections.RetainUsage(nil) // An accepted loss can leave counts that another shard has too.
		}
	}
	for _, founding := range slottable.NewFoundingTable(foundingShardCount) {
		for run := range c.slots.IterateRuns(founding.GetRange()) {
			if source := run.Owner; source != founding.Owner {
				run.Owner = founding.Owner
				c.shards[source].collections.PassSlots(c.shards[run.Owner].collections, run, foundingShardCount)
			}
		}
	}
}
