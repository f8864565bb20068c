// Package reshard changes the number of shards of a running cluster. The system shard's leader adds shards, asks sources
// to pass slots, and copies the result into the placement map.
//
// Any move is safe at any time (package slots), so no decision here affects safety, and two controllers may overlap.
package reshard

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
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

// Config holds the dependencies of resharding on one log node.
type Config struct {
	// IsPaused reports whether a backup or an export is running. Those start again if a slot moves.
	IsPaused func(context.Context, statemachine.Client) bool
	Store    objectstore.Store
	Logger   *slog.Logger
}

type controller struct {
	Config
	log        statemachine.Client
	membership *membership.Client
	shards     *shardclient.Client
	// watchedShards are polled at the next step. A value is true until a poll has found neither an order nor a move.
	watchedShards  map[statemachine.ShardID]bool
	nextSurveyTime time.Time
	// repairedHistory is the last in which a survey of all shards has needed no repair.
	repairedHistory       statemachine.HistoryNumber
	reconciliationWarning rate.Sometimes
	// markedShard is the result of ReadMarker, or 0 if that is unknown.
	markedShard statemachine.ShardID
	hotShard    hotShardTracker
}

// RunController works until ctx ends.
func (config Config) RunController(ctx context.Context, log statemachine.Client) {
	c := &controller{
		Config: config, log: log, membership: membership.NewClient(log), shards: shardclient.NewClient(log),
		watchedShards: map[statemachine.ShardID]bool{}, reconciliationWarning: rate.Sometimes{Interval: surveyInterval},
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
	growth, err := c.membership.GetGrowth(ctx, c.markedShard)
	switch {
	case err != nil:
		return err
	case growth.DueTarget != nil:
		c.Logger.Info("setting the shard count", "shard_count", growth.DueTarget.ShardCount, "log_node_count", growth.DueTarget.NodeCount)
		return c.membership.ReplaceShardTarget(ctx, growth.Target, *growth.DueTarget)
	case growth.DueChange != nil && (growth.History == 0 || !c.nextSurveyTime.IsZero()): // The survey reads the marker.
		err = c.membership.ChangeShards(ctx, growth.DueChange)
	}
	if growth.IsShardReady == nil && len(c.watchedShards) == 0 {
		c.hotShard = hotShardTracker{}
		return err
	}
	recorded := slottable.NewFoundingTable(c.log.GetShardCount()).MergeRuns(growth.Slots)
	isSurvey := growth.IsShardReady != nil && (growth.History > c.repairedHistory || !time.Now().Before(c.nextSurveyTime))
	orders := c.planOrders(ctx, &growth, recorded)
	for shardID := 1; isSurvey && shardID < len(growth.IsShardReady); shardID++ {
		if _, isWatched := c.watchedShards[statemachine.ShardID(shardID)]; !isWatched {
			c.watchedShards[statemachine.ShardID(shardID)] = false
		}
	}
	statuses, table := c.pollShards(ctx, orders), recorded
	for _, status := range statuses {
		table = table.MergeRuns(status.Table)
	}
	if isSurvey {
		c.finishSurvey(ctx, &growth, statuses, table)
	}
	if runs := recorded.ListNewerRuns(table); len(runs) > 0 {
		err = errors.Join(err, c.membership.RecordSlots(ctx, runs))
	}
	return err
}

// planOrders returns no order before the first survey, which finds the moves that the map lacks.
func (c *controller) planOrders(
	ctx context.Context, growth *membership.Growth, table slottable.Table,
) map[statemachine.ShardID]shardproto.MoveOrder {
	if c.nextSurveyTime.IsZero() || growth.IsShardReady == nil || growth.History > c.repairedHistory {
		return nil
	}
	moves := placement.PlanSlotMoves(table, growth.Target.ShardCount)
	if len(moves) > 0 {
		c.hotShard = hotShardTracker{}
	} else if move := c.hotShard.planMove(ctx, c.shards, growth.HotShard, table); move != nil {
		moves = append(moves, *move)
	}
	if len(moves) == 0 || c.IsPaused(ctx, c.log) {
		return nil
	}
	if lastShard := statemachine.ShardID(len(growth.IsShardReady) - 1); lastShard > c.markedShard {
		ctx, cancel := statemachine.LimitDeadline(ctx)
		defer cancel()
		if err := writeMarker(ctx, c.Store, lastShard); err != nil {
			c.Logger.Warn("slot moves wait for the object store", "error", err)
			return nil
		}
		c.markedShard = lastShard
	}
	return selectOrders(moves, growth)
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

// pollShards renews orders, cancels all earlier ones, and returns the status of each watched shard that has answered.
func (c *controller) pollShards(
	ctx context.Context, orders map[statemachine.ShardID]shardproto.MoveOrder,
) map[statemachine.ShardID]*shardproto.SlotStatus {
	for source := range orders {
		c.watchedShards[source] = true
	}
	var mutex sync.Mutex // guards statuses
	statuses := map[statemachine.ShardID]*shardproto.SlotStatus{}
	callShards(ctx, maps.Keys(c.watchedShards), func(ctx context.Context, shardID statemachine.ShardID) {
		if status, err := c.shards.OrderMove(ctx, shardID, orders[shardID]); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[shardID] = &status
		}
	})
	for shardID, status := range statuses {
		// A freeze may still be on its way when the order is canceled, so the next poll follows.
		if _, hasOrder := orders[shardID]; hasOrder || status.Move != nil {
			continue
		}
		if wasActive := c.watchedShards[shardID]; wasActive {
			c.watchedShards[shardID] = false
		} else {
			delete(c.watchedShards, shardID)
		}
	}
	return statuses
}

func callShards(ctx context.Context, shardIDs iter.Seq[statemachine.ShardID], call func(context.Context, statemachine.ShardID)) {
	var calls errgroup.Group
	calls.SetLimit(requestConcurrency)
	for shardID := range shardIDs {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			call(ctx, shardID)
			return nil
		})
	}
	_ = calls.Wait()
}

// finishSurvey repairs the effects of an accepted loss, if every shard has answered.
func (c *controller) finishSurvey(
	ctx context.Context, growth *membership.Growth, statuses map[statemachine.ShardID]*shardproto.SlotStatus, hints slottable.Table,
) {
	if c.nextSurveyTime = time.Now().Add(surveyInterval); growth.History == 0 {
		return
	}
	shardCount := len(growth.IsShardReady) - 1
	maps.DeleteFunc(statuses, func(_ statemachine.ShardID, status *shardproto.SlotStatus) bool {
		return status.History < growth.History
	})
	var repairs map[statemachine.ShardID]*shardproto.Assignment
	if len(statuses) == shardCount {
		repairs = planRepairs(statuses, hints)
	}
	callShards(ctx, maps.Keys(repairs), func(ctx context.Context, shardID statemachine.ShardID) {
		repairs[shardID].FoundingShardCount = c.log.GetShardCount()
		_ = c.shards.AssignSlots(ctx, shardID, *repairs[shardID]) // The next survey repeats it.
	})
	if len(statuses) == shardCount && len(repairs) == 0 && c.repairedHistory < growth.History {
		if err := catalog.Reconcile(ctx, c.log, shardCount); err == nil {
			c.repairedHistory = growth.History
		} else {
			c.reconciliationWarning.Do(func() {
				c.Logger.Warn("the reconciliation after the accepted loss is incomplete; retrying", "error", err)
			})
		}
	}
	// A lost shard must exist again, to answer PrepareHistory and to delete its blobs.
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	markedShard, _ := ReadMarker(ctx, c.Store) // The next survey repeats it.
	c.markedShard = max(c.markedShard, markedShard)
}
