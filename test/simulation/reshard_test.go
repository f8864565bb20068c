package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// TestSlotMovesUnderFaults is TestSimulation while the shard count changes and the slots with collections move. A
// source's leader also crashes after each step of a move.
func TestSlotMovesUnderFaults(t *testing.T) {
	requiredCounters := []string{"moved collection", "added shard", "compared replicas", "checked operations"}
	for step := range policy.MoveStepCount {
		requiredCounters = append(requiredCounters, fmt.Sprint("crash after move step ", step))
	}
	runSeeds(t, 3, requiredCounters, func(t *testing.T, seed uint64, totals *counters) {
		checkSimulation(t, seed, rand.New(rand.NewPCG(seed, 3)), totals, func(selected *scenario) {
			selected.HasSlotMoves = true
		})
	})
}

// runSlotMoves works until ctx ends.
func (c *cluster) runSlotMoves(ctx context.Context, random *rand.Rand) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for shardCount := c.ShardCount + 2; ctx.Err() == nil; shardCount = 1 + random.IntN(c.ShardCount+3) {
			c.recordEvent("shard count", "shard_count", shardCount, "error", c.membership.SetShardCount(ctx, shardCount))
			clock.SleepFor(ctx, drawDuration(random, c.FaultPeriod/2))
		}
	})
	tasks.Go(func() {
		defer c.moveCrash.Store(nil)
		for clock.SleepFor(ctx, drawDuration(random, c.FaultPeriod/3)) {
			c.moveCrash.Store(new(policy.MoveStep(random.IntN(int(policy.MoveStepCount)))))
		}
	})
	for clock.SleepFor(ctx, drawDuration(random, c.FaultPeriod/40)) {
		tasks.Go(func() { c.orderRandomMove(ctx, random) })
	}
}

// orderRandomMove competes with the system shard's leader, whose ranges mostly have no collection.
func (c *cluster) orderRandomMove(ctx context.Context, random *rand.Rand) {
	infos, err := c.scanCollections()
	if err != nil || len(infos) == 0 {
		return
	}
	table := c.shards.GetSlotTable()
	slot := table.GetSlot(pickValue(random, infos...).Reference.ID)
	source := table.FindRun(slot).Owner
	if target := 1 + statemachine.ShardID(random.IntN(int(slices.Max(table.ListOwners())))); target != source {
		order := shardproto.MoveOrder{Slots: slottable.Range{Start: slot, End: slot + 1}, Target: target}
		_, _ = c.shards.OrderMove(ctx, source, order) // The source may have no quorum.
	}
}

// reachMoveStep is the policy.Config.OnMoveStep of a process.
func (p *process) reachMoveStep(step policy.MoveStep) {
	c := p.host.cluster
	if armed := c.moveCrash.Load(); armed != nil && *armed == step && c.moveCrash.CompareAndSwap(armed, nil) {
		c.recordEvent(fmt.Sprint("crash after move step ", step), "node", p.host)
		p.host.stopProcess((&fault{random: c.noise, duration: c.FaultDuration}).drawCrash())
	}
}

// checkSlots requires that all moves have ended, and that each slot has exactly one owner, which the map names.
func (c *cluster) checkSlots() error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	status, err := c.membership.GetStatus(ctx)
	if err != nil {
		return err
	}
	if len(status.Resharding.PendingMoves) > 0 {
		return fmt.Errorf("%s shards=%+v", status.DescribeResharding(), status.Shards)
	}
	var owned slottable.Table
	for _, listed := range status.Shards[1:] {
		slots, err := c.shards.ReadSlots(ctx, listed.Shard)
		if err != nil {
			return err
		}
		if slots.Move != nil || len(slots.InstalledSequences) > 0 || slots.Table.CountSlotsByOwner()[listed.Shard] != listed.SlotCount {
			return fmt.Errorf("shard=%d has slot_count=%d in the map, and %+v", listed.Shard, listed.SlotCount, slots)
		}
		owned = append(owned, slots.Table.ListOwnedRuns(listed.Shard)...)
	}
	slices.SortFunc(owned, func(left, right slottable.Run) int { return cmp.Compare(left.Start, right.Start) })
	if err := owned.ValidateRuns(); err != nil {
		return err
	}
	c.counters.addCount("added shard", status.ShardCount-c.ShardCount)
	return nil
}
