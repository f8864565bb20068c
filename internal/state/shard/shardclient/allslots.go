package shardclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// shardCall is a request to one shard. It returns the runs that the shard owned when it executed the request.
type shardCall func(ctx context.Context, shardID statemachine.ShardID) ([]slottable.Run, error)

// sendShardWide sends a request that concerns every slot of a shard. The reply's OwnedRuns is set also for a shard
// without a table. Until the first move the request is not wrapped.
func (c *Client) sendShardWide(
	ctx context.Context, shardID statemachine.ShardID, isCommand bool, request shardproto.WrappedRequest,
) (reply shardproto.WrappedReply, err error) {
	send, wrapperKind := c.log.Read, shardproto.ReadWithSlots
	if isCommand {
		send, wrapperKind = c.log.Propose, shardproto.CommandWithSlots
	}
	isWrapped := c.GetSlotTable().HasMoves()
	if !isWrapped {
		reply.Body, err = send(ctx, shardproto.GetAddress(shardID, request.Kind), request.Body)
	}
	if isWrapped || errcode.GetCode(err) == errcode.Moved {
		reply, err = shardproto.CallControl[shardproto.WrappedReply](ctx, send, shardID, wrapperKind, request)
	}
	if !reply.HasTable {
		reply.OwnedRuns = slottable.ListFoundingRuns(c.log.GetShardCount(), shardID)
	}
	return reply, err
}

// proposeShardWide is a shardCall that omits frozen slots, because their copy may lack the command.
func (c *Client) proposeShardWide(
	ctx context.Context, shardID statemachine.ShardID, kind statemachine.Kind, request any,
) (reached []slottable.Run, _ error) {
	reply, err := c.sendShardWide(ctx, shardID, true, shardproto.WrappedRequest{Kind: kind, Body: wire.Marshal(request)})
	for _, run := range reply.OwnedRuns {
		before, after := run, run
		before.End, after.Start = min(run.End, reply.Frozen.Start), max(run.Start, reply.Frozen.End)
		for _, part := range [...]slottable.Run{before, after} {
			if part.GetRange().GetLength() > 0 {
				reached = append(reached, part)
			}
		}
	}
	return reached, err
}

// proposeToSlots applies an idempotent command to each of slots, wherever that moves meanwhile.
func (c *Client) proposeToSlots(ctx context.Context, slots slottable.Range, kind statemachine.Kind, request any) error {
	return c.coverSlots(ctx, slots, func(ctx context.Context, shardID statemachine.ShardID) ([]slottable.Run, error) {
		return c.proposeShardWide(ctx, shardID, kind, request)
	})
}

// callShards runs call for shardIDs in parallel, and stores the results in runsByShard. If a shard lacks slots that the
// client's table gives it, callShards learns where they went.
func (c *Client) callShards(
	ctx context.Context, shardIDs []statemachine.ShardID, call shardCall, runsByShard map[statemachine.ShardID][]slottable.Run,
) error {
	expectedRuns := map[statemachine.ShardID][]slottable.Run{}
	for _, run := range c.GetSlotTable() {
		expectedRuns[run.Owner] = append(expectedRuns[run.Owner], run)
	}
	results := make([][]slottable.Run, len(shardIDs))
	var calls errgroup.Group
	for index, shardID := range shardIDs {
		calls.Go(func() (err error) {
			if results[index], err = call(ctx, shardID); err == nil && !slices.Equal(results[index], expectedRuns[shardID]) {
				_, err = c.readSlots(ctx, c.log.ReadHint, shardID, nil)
			}
			return err
		})
	}
	err := calls.Wait()
	for index, shardID := range shardIDs {
		runsByShard[shardID] = results[index]
	}
	return err
}

// listMismatchedShards returns the presumed owners of the slots that runs lacks. With needsPartition, it adds the owners
// of runs that overlap.
func (c *Client) listMismatchedShards(
	slots slottable.Range, runs []slottable.Run, needsPartition bool,
) (shardIDs []statemachine.ShardID) {
	table := c.GetSlotTable()
	addOwners := func(gap slottable.Range) {
		for run := range table.IterateRuns(gap.IntersectRange(slots)) {
			shardIDs = append(shardIDs, run.Owner)
		}
	}
	slices.SortFunc(runs, func(left, right slottable.Run) int { return cmp.Compare(left.Start, right.Start) })
	var last slottable.Run
	for _, run := range runs {
		if addOwners(slottable.Range{Start: last.End, End: run.Start}); needsPartition && run.Start < last.End {
			shardIDs = append(shardIDs, last.Owner, run.Owner)
		}
		if run.End > last.End {
			last = run
		}
	}
	addOwners(slottable.Range{Start: last.End, End: slots.End})
	slices.Sort(shardIDs)
	return slices.Compact(shardIDs)
}

// coverSlots repeats call until each of slots was in the result of some call.
func (c *Client) coverSlots(ctx context.Context, slots slottable.Range, call shardCall) error {
	var covered []slottable.Run
	var retries retryTimer
	for shardIDs := c.listMismatchedShards(slots, nil, false); ; {
		runsByShard := map[statemachine.ShardID][]slottable.Run{}
		if err := c.callShards(ctx, shardIDs, call, runsByShard); err != nil {
			return err
		}
		covered = slices.Concat(append(slices.Collect(maps.Values(runsByShard)), covered)...)
		if shardIDs = c.listMismatchedShards(slots, covered, false); len(shardIDs) == 0 {
			return nil
		}
		if err := retries.waitForAttempt(ctx); err != nil {
			return err
		}
	}
}

// readEachSlotOnce repeats call until the latest results of all shards have each slot exactly once. A sum over those
// results then neither omits a moving collection nor counts it twice.
func (c *Client) readEachSlotOnce(ctx context.Context, call shardCall) error {
	runsByShard, table := map[statemachine.ShardID][]slottable.Run{}, c.GetSlotTable()
	var retries retryTimer
	for shardIDs := table.ListOwners(); ; {
		if err := c.callShards(ctx, shardIDs, call, runsByShard); err != nil {
			return err
		}
		runs := slices.Concat(slices.Collect(maps.Values(runsByShard))...)
		if shardIDs = c.listMismatchedShards(table.GetAllSlots(), runs, true); len(shardIDs) == 0 {
			return nil
		}
		if err := retries.waitForAttempt(ctx); err != nil {
			return err
		}
	}
}

// ReadCurrentTable returns a table in which each slot had its owner and its epoch at some time during the call.
func (c *Client) ReadCurrentTable(ctx context.Context) (slottable.Table, error) {
	var mutex sync.Mutex // guards runsByShard
	runsByShard := map[statemachine.ShardID][]slottable.Run{}
	err := c.readEachSlotOnce(ctx, func(ctx context.Context, shardID statemachine.ShardID) ([]slottable.Run, error) {
		status, err := c.ReadSlots(ctx, shardID)
		mutex.Lock()
		defer mutex.Unlock()
		runsByShard[shardID] = status.Table.ListOwnedRuns(shardID)
		return runsByShard[shardID], err
	})
	table := slices.Concat(slices.Collect(maps.Values(runsByShard))...)
	slices.SortFunc(table, func(left, right slottable.Run) int { return cmp.Compare(left.Start, right.Start) })
	return table, err
}

// VisitShards calls visit for one shard at a time, until each slot has stayed in some shard throughout a call. So it
// visits a shard again that has received slots meanwhile. isNew selects the collections that no earlier call covers.
func (c *Client) VisitShards(
	ctx context.Context, visit func(shardID statemachine.ShardID, isNew func(collection.ID) bool) error,
) error {
	table := c.GetSlotTable()
	isCovered := make([]bool, table.GetAllSlots().GetLength())
	isNew := func(id collection.ID) bool { return !isCovered[table.GetSlot(id)] }
	for retries := (retryTimer{}); slices.Contains(isCovered, false); {
		slot := collection.HashSlot(slices.Index(isCovered, false))
		shardID := c.GetSlotTable().FindRun(slot).Owner
		before, err := c.ReadSlots(ctx, shardID)
		if err == nil && before.Table.FindRun(slot).Owner != shardID {
			if err = retries.waitForAttempt(ctx); err == nil {
				continue
			}
		}
		if err == nil {
			err = visit(shardID, isNew)
		}
		if err != nil {
			return err
		}
		after, err := c.ReadSlots(ctx, shardID)
		if err != nil {
			return err
		}
		for _, run := range before.Table.ListOwnedRuns(shardID) {
			for slot := run.Start; slot < run.End; slot++ {
				isCovered[slot] = isCovered[slot] || after.Table.FindRun(slot).Epoch == run.Epoch
			}
		}
		retries = retryTimer{}
	}
	return nil
}

// AcquireLock is step 2 of package deletelock for the slot of a collection.
func (c *Client) AcquireLock(ctx context.Context, id collection.ID, lock deletelock.Lock) error {
	return deletelock.ConvertLockError(c.proposeToSlots(ctx, c.getSlotRange(id), deletelock.CommandLock, lock))
}

// ReleaseLock removes the lock of AcquireLock.
func (c *Client) ReleaseLock(ctx context.Context, id collection.ID, lock deletelock.Lock) error {
	return c.proposeToSlots(ctx, c.getSlotRange(id), deletelock.CommandUnlock, lock)
}

// AcquireLockInAllSlots is AcquireLock for a database or a tenant.
func (c *Client) AcquireLockInAllSlots(ctx context.Context, lock deletelock.Lock) error {
	err := c.proposeToSlots(ctx, c.GetSlotTable().GetAllSlots(), deletelock.CommandLock, lock)
	return deletelock.ConvertLockError(err)
}

// ReleaseLockInAllSlots removes the locks of AcquireLockInAllSlots.
func (c *Client) ReleaseLockInAllSlots(ctx context.Context, lock deletelock.Lock) error {
	return c.proposeToSlots(ctx, c.GetSlotTable().GetAllSlots(), deletelock.CommandUnlock, lock)
}

func (c *Client) getSlotRange(id collection.ID) slottable.Range {
	slot := c.GetSlotTable().GetSlot(id)
	return slottable.Range{Start: slot, End: slot + 1}
}
