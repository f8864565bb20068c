// Package reshard changes the number of shards of a running cluster. The system shard's leader adds shards, asks sources
// to pass slots, and copies the result into the placement map.
//
// Any move is safe at any time (package slots), so no decision here affects safety, and two controllers may overlap.
package reshard

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// The controller takes a step every activeInterval while slots move, and otherwise every idleInterval.
	activeInterval = 250 * time.Millisecond
	idleInterval   = time.Second
	// surveyInterval separates two reads of all shards, which find the moves of an earlier controller, and accepted losses.
	surveyInterval = 30 * time.Second
	// requestTimeout keeps an unavailable shard from delaying the moves of the others.
	requestTimeout     = time.Second
	requestConcurrency = 256
	// maxOrdersPerNode bounds the sources and the targets that one node leads, and so its cold views and copied bytes.
	maxOrdersPerNode = 2
)

// Config holds the dependencies of RunController.
type Config struct {
	// IsPaused reports whether a backup or an export is running. Those start again if a slot moves.
	IsPaused func(context.Context, statemachine.Client) bool
	Logger   *slog.Logger
}

type controller struct {
	Config
	log        statemachine.Client
	membership *membership.Client
	shards     *shardclient.Client
	// watchedShards have had an order, and have not been seen without one and without a move since.
	watchedShards  map[statemachine.ShardID]bool
	nextSurveyTime time.Time
}

// RunController works until ctx ends.
func RunController(ctx context.Context, log statemachine.Client, config Config) {
	c := &controller{
		Config: config, log: log, membership: membership.NewClient(log), shards: shardclient.NewClient(log),
		watchedShards: map[statemachine.ShardID]bool{},
	}
	for interval := activeInterval; clock.SleepFor(ctx, interval); {
		if err := c.executeStep(ctx); err != nil && ctx.Err() == nil {
			c.Logger.Debug("a step of resharding failed; retrying", "error", err)
		}
		if interval = idleInterval; len(c.watchedShards) > 0 {
			interval = activeInterval
		}
	}
}

func (c *controller) executeStep(ctx context.Context) error {
	growth, err := c.membership.GetGrowth(ctx)
	switch {
	case err != nil:
		return err
	case growth.DueTarget != nil:
		c.Logger.Info("setting the shard count", "shard_count", growth.DueTarget.ShardCount, "log_node_count", growth.DueTarget.NodeCount)
		return c.membership.ReplaceShardTarget(ctx, growth.Target, *growth.DueTarget)
	case growth.DueChange != nil:
		err = c.membership.ChangeShards(ctx, growth.DueChange)
	}
	if growth.Slots == nil {
		return err
	}
	table := growth.Slots.MergeRuns(c.shards.GetSlotTable())
	var orders map[statemachine.ShardID]shardproto.MoveOrder
	if !c.nextSurveyTime.IsZero() {
		orders = selectOrders(placement.PlanSlotMoves(table, growth.Target.ShardCount), &growth)
	}
	if len(orders) > 0 && c.IsPaused(ctx, c.log) {
		orders = nil
	}
	c.pollShards(ctx, orders, len(growth.IsShardReady)-1)
	if runs := growth.Slots.ListNewerRuns(c.shards.GetSlotTable()); len(runs) > 0 {
		err = errors.Join(err, c.membership.RecordSlots(ctx, runs))
	}
	return err
}

// selectOrders returns the moves that may run now, by source.
func selectOrders(moves []placement.SlotMove, growth *membership.Growth) map[statemachine.ShardID]shardproto.MoveOrder {
	orders := map[statemachine.ShardID]shardproto.MoveOrder{}
	sourceCounts, targetCounts := map[string]int{}, map[string]int{}
	hasRoom := func(shardID statemachine.ShardID, countsByLeader map[string]int) bool {
		return int(shardID) < len(growth.IsShardReady) && growth.IsShardReady[shardID] &&
			countsByLeader[growth.Leaders[shardID]] < maxOrdersPerNode
	}
	for _, move := range moves {
		if _, hasOrder := orders[move.Source]; !hasOrder && hasRoom(move.Source, sourceCounts) && hasRoom(move.Target, targetCounts) {
			orders[move.Source] = shardproto.MoveOrder{Slots: move.Slots, Target: move.Target}
			sourceCounts[growth.Leaders[move.Source]]++
			targetCounts[growth.Leaders[move.Target]]++
		}
	}
	return orders
}

// pollShards renews orders, cancels all earlier ones, and merges the tables of those shards into the client's.
func (c *controller) pollShards(ctx context.Context, orders map[statemachine.ShardID]shardproto.MoveOrder, shardCount int) {
	if !time.Now().Before(c.nextSurveyTime) {
		c.nextSurveyTime = time.Now().Add(surveyInterval)
		for index := range shardCount {
			c.watchedShards[statemachine.ShardID(index+1)] = true
		}
	}
	for source := range orders {
		c.watchedShards[source] = true
	}
	shardIDs := slices.Collect(maps.Keys(c.watchedShards))
	statuses := make([]*shardproto.SlotStatus, len(shardIDs))
	callConcurrently(ctx, len(shardIDs), func(ctx context.Context, index int) {
		if status, err := c.shards.OrderMove(ctx, shardIDs[index], orders[shardIDs[index]]); err == nil {
			statuses[index] = &status
		}
	})
	isSettled := make([]bool, len(shardIDs))
	callConcurrently(ctx, len(shardIDs), func(ctx context.Context, index int) {
		status := statuses[index]
		isSettled[index] = status != nil && c.repairShard(ctx, shardIDs[index], status) == nil && status.Move == nil
	})
	for index, shardID := range shardIDs {
		if _, hasOrder := orders[shardID]; !hasOrder && isSettled[index] {
			delete(c.watchedShards, shardID)
		}
	}
}

func callConcurrently(ctx context.Context, callCount int, call func(ctx context.Context, index int)) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(requestConcurrency)
	for index := range callCount {
		calls.Go(func() error { call(ctx, index); return nil })
	}
	_ = calls.Wait()
}

// repairShard tells a shard about the decided moves that its status lacks. The source does that too, but after an
// accepted loss either of them may have forgotten the move.
func (c *controller) repairShard(ctx context.Context, shardID statemachine.ShardID, status *shardproto.SlotStatus) error {
	assignment := shardproto.Assignment{
		DecidedSequences: map[statemachine.ShardID]shardproto.MoveSequence{}, FoundingShardCount: c.shards.GetShardCount(),
	}
	for source, sequence := range status.InstalledSequences {
		// The read also merges the release, if there was one, into the client's table.
		sourceStatus, err := c.shards.ReadSlots(ctx, source)
		if err != nil {
			return err
		}
		if sourceStatus.Move == nil || sourceStatus.Move.Sequence != sequence {
			assignment.DecidedSequences[source] = sequence
		}
	}
	assignment.Runs = slices.DeleteFunc(status.Table.ListNewerRuns(c.shards.GetSlotTable()), func(run slottable.Run) bool {
		return run.Owner != shardID && status.Table.FindRun(run.Start).Owner != shardID
	})
	if len(assignment.Runs)+len(assignment.DecidedSequences) == 0 {
		return nil
	}
	return c.shards.AssignSlots(ctx, shardID, assignment)
}
