package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// moveCrash crashes nodes when the next move has taken step.
type moveCrash struct {
	step  policy.MoveStep
	scope crashScope
}

// crashScope selects among the source's leader and the other log nodes, which are a quorum of the source and the target.
type crashScope struct {
	name                           string
	includesLeader, includesOthers bool
}

var crashScopes = []crashScope{
	{"the source's leader", true, false}, {"the other log nodes", false, true}, {"all log nodes", true, true},
}

func (m moveCrash) formatCounter() string {
	return fmt.Sprintf("crash of %s after move step %d", m.scope.name, m.step)
}

const duringMoveSuffix = " during a move"

// The shard count changes, and the slots with collections move. Each kind of fault also starts between two steps of a
// move, and each crashScope crashes after each step. Drawn faults alone reach the rarest of those counters in under 2%
// of the runs with moves, so consecutive seeds have each kind in turn as their AssignedFault.
var _ = registerOperation(operation{
	name: "slot-move", percent: 40, effects: []string{"moved collection"}, counters: []string{"added shard"}, rareCounters: listMoveFaultCounters(),
	adjustScenario: func(s *scenario, _ *rand.Rand) {
		s.HasSlotMoves, s.AssignedFault = true, &faultKinds[s.Seed%uint64(len(faultKinds))]
		if enable := s.AssignedFault.enable; enable != nil {
			enable(s)
		}
	},
	start: func(c *cluster, random *rand.Rand) workload {
		c.waitUntil(c.announceMoves)
		return workload{settle: c.announceMoves, injectFaults: func(ctx context.Context) { c.runSlotMoves(ctx, random) }}
	},
})

func listMoveFaultCounters() (names []string) {
	for step := range policy.MoveStepCount {
		for _, scope := range crashScopes {
			names = append(names, moveCrash{step, scope}.formatCounter())
		}
	}
	for _, kind := range faultKinds {
		names = append(names, kind.name+duringMoveSuffix)
	}
	return names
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
			c.moveCrash.Store(&moveCrash{drawMoveStep(random), pickValue(random, crashScopes...)})
		}
	})
	for clock.SleepFor(ctx, drawDuration(random, c.FaultPeriod/40)) {
		tasks.Go(func() { c.orderRandomMove(ctx, random) })
	}
}

// orderRandomMove competes with the system shard's leader, whose ranges mostly have no collection.
func (c *cluster) orderRandomMove(ctx context.Context, random *rand.Rand) {
	infos, err := c.scanCollections()
	if err == nil && len(infos) > 0 {
		c.orderMove(ctx, random, pickValue(random, infos...).Reference.ID)
	}
}

// announceMoves must precede orderMove, also after a recovery. The system shard's leader does not read the
// shards' slots before it has recorded any.
func (c *cluster) announceMoves() error {
	return c.membership.RecordSlots(c.t.Context(), slottable.NewFoundingTable(c.ShardCount))
}

// orderMove draws a target for the slot of id, and does nothing if that is its owner.
func (c *cluster) orderMove(ctx context.Context, random *rand.Rand, id collection.ID) {
	table := c.shards.GetSlotTable()
	slot := table.GetSlot(id)
	source := table.FindRun(slot).Owner
	if target := 1 + statemachine.ShardID(random.IntN(int(slices.Max(table.ListOwners())))); target != source {
		order := shardproto.MoveOrder{Slots: slottable.Range{Start: slot, End: slot + 1}, Target: target}
		_, _ = c.shards.OrderMove(ctx, source, order) // The source may have no quorum.
	}
}

func drawMoveStep(random *rand.Rand) policy.MoveStep {
	return policy.MoveStep(random.IntN(int(policy.MoveStepCount)))
}

func (f *fault) isMovePaused() bool { return f.movePause != nil && f.movePause.Err() == nil }

// pauseNextMove waits for a move to take a random step, and pauses it there until resumeMove.
func (f *fault) pauseNextMove() {
	if !f.HasSlotMoves || f.isMovePaused() {
		return
	}
	f.movePause, f.resumeMove = context.WithTimeout(f.ctx, 2*f.FaultDuration+time.Second)
	select {
	case f.movePauses[drawMoveStep(f.random)] <- f.movePause:
	case <-time.After(f.FaultDuration):
		f.resumeMove()
	}
}

// createFaultContext returns a context that ends FaultPeriod after the start of the AssignedFault, if there is one. The
// drawn faults wait for that start, because under them few moves take a step, and no disk may be damaged.
func (c *cluster) createFaultContext(ctx context.Context) (context.Context, context.CancelFunc) {
	const assignedFaultTimeout = 30 * time.Second
	if c.AssignedFault == nil || !c.isLastPeriod() {
		return context.WithTimeout(ctx, c.FaultPeriod)
	}
	ctx, cancel := context.WithCancel(ctx)
	c.faultPeriodStart = make(chan struct{})
	go func() {
		defer cancel()
		for endTime := time.Now().Add(assignedFaultTimeout); !c.hasAssignedFaultStarted() && time.Now().Before(endTime); {
			time.Sleep(10 * time.Millisecond)
		}
		close(c.faultPeriodStart)
		clock.SleepFor(ctx, c.FaultPeriod)
	}()
	return ctx, cancel
}

func (c *cluster) hasAssignedFaultStarted() bool {
	return c.counters.getCount(c.AssignedFault.name+duringMoveSuffix) > 0
}

// injectDuringMove repeats kind until that has started during a move. It waits for the move, because some kinds run once per seed.
func (f *fault) injectDuringMove(kind faultKind) {
	for !f.hasAssignedFaultStarted() && clock.SleepFor(f.ctx, f.FaultPeriod/20) {
		attempt := *f
		attempt.duration = drawDuration(f.random, f.FaultDuration)
		if attempt.pauseNextMove(); attempt.isMovePaused() {
			attempt.injectKind(kind)
		}
	}
}

// recordPausedMove is called in the instant in which the fault takes effect.
func (f *fault) recordPausedMove() {
	if f.isMovePaused() {
		f.counters.addCount(f.name+duringMoveSuffix, 1)
		time.AfterFunc(time.Microsecond, f.resumeMove)
	}
}

// reachMoveStep is the policy.Config.OnMoveStep of a process.
func (p *process) reachMoveStep(step policy.MoveStep) {
	c := p.host.cluster
	if p.ctx.Err() != nil {
		return
	}
	if armed := c.moveCrash.Load(); armed != nil && armed.step == step && c.moveCrash.CompareAndSwap(armed, nil) {
		c.recordEvent(armed.formatCounter(), "leader", p.host)
		for _, h := range c.listHosts(membership.RoleLog) {
			if h == p.host && armed.scope.includesLeader || h != p.host && armed.scope.includesOthers {
				h.stopProcess((&fault{random: c.noise, duration: c.FaultDuration}).drawCrash())
			}
		}
		return
	}
	select {
	case paused := <-c.movePauses[step]:
		select {
		case <-paused.Done():
		case <-p.ctx.Done():
		}
	default:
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
