package shardclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// While a slot is frozen or between two owners, a request asks for its state at growing intervals.
	minOwnerPollInterval = 2 * time.Millisecond
	maxOwnerPollInterval = 100 * time.Millisecond
	// ownerPollDivisor adds at most that fraction to the wait.
	ownerPollDivisor = 8
)

// GetSlotTable returns the newest table that the client knows.
func (c *Client) GetSlotTable() slottable.Table { return c.getSlotCache().GetTable() }

// SelectShard returns the presumed data shard of a collection.
func (c *Client) SelectShard(id collection.ID) statemachine.ShardID {
	return c.GetSlotTable().FindOwner(id)
}

// callOwner calls send with the shard of id until it returns anything but errcode.Moved. That error is final for one
// shard: no attempt of the request was or will be applied there, so the next call cannot apply it twice (I2).
func callOwner[Result any](
	ctx context.Context, c *Client, id collection.ID, send func(context.Context, statemachine.ShardID) (Result, error),
) (Result, error) {
	shardID := c.SelectShard(id)
	result, err := send(ctx, shardID)
	if errcode.GetCode(err) != errcode.Moved {
		return result, err
	}
	for retries := (retryTimer{}); errcode.GetCode(err) == errcode.Moved; {
		if shardID, err = c.waitForOwner(ctx, &retries, id, shardID); err == nil {
			result, err = send(ctx, shardID)
		}
	}
	return result, err
}

// callControlOnOwner is shardproto.CallControl for the shard of id.
func callControlOnOwner[Result any](
	ctx context.Context, c *Client, send statemachine.ReadFunc, id collection.ID, kind statemachine.Kind, request any,
) (Result, error) {
	return callOwner(ctx, c, id, func(ctx context.Context, shardID statemachine.ShardID) (Result, error) {
		return shardproto.CallControl[Result](ctx, send, shardID, kind, request)
	})
}

func (c *Client) proposeToOwner(ctx context.Context, id collection.ID, kind statemachine.Kind, request any) error {
	_, err := callControlOnOwner[shardproto.Empty](ctx, c, c.log.Propose, id, kind, request)
	return err
}

// callOwners is callOwner for itemCount items. It calls send in parallel, with the indexes of the items of each shard.
func (c *Client) callOwners(
	ctx context.Context, itemCount int, getID func(index int) collection.ID,
	send func(shardID statemachine.ShardID, indexes []int) error,
) error {
	isDone := make([]bool, itemCount)
	for retries := (retryTimer{}); ; {
		indexesByShard := map[statemachine.ShardID][]int{}
		for index := range itemCount {
			if shardID := c.SelectShard(getID(index)); !isDone[index] {
				indexesByShard[shardID] = append(indexesByShard[shardID], index)
			}
		}
		var calls errgroup.Group
		for shardID, indexes := range indexesByShard {
			calls.Go(func() error {
				err := send(shardID, indexes)
				if errcode.GetCode(err) == errcode.Moved {
					_, err = c.readSlots(ctx, c.log.ReadHint, shardID, nil)
					return err
				}
				for _, index := range indexes {
					isDone[index] = true
				}
				return err
			})
		}
		if err := calls.Wait(); err != nil || !slices.Contains(isDone, false) {
			return err
		}
		if err := retries.waitForAttempt(ctx); err != nil {
			return err
		}
	}
}

// retryTimer paces the attempts of a request that has met a move. The zero value is ready.
type retryTimer struct {
	startTime time.Time
}

// waitForAttempt returns at once for the first retry, which usually follows a finished move.
func (t *retryTimer) waitForAttempt(ctx context.Context) error {
	if t.startTime.IsZero() {
		t.startTime = time.Now()
		return nil
	}
	elapsed := time.Since(t.startTime)
	delay := min(max(elapsed/ownerPollDivisor, minOwnerPollInterval), maxOwnerPollInterval)
	if elapsed < statemachine.RequestTimeout && clock.SleepFor(ctx, delay) {
		return nil
	}
	err := errcode.Errorf(errcode.Unavailable,
		"a move between two shards, or the recovery from an accepted loss, did not finish before the request's deadline")
	err.RetryAfter = time.Second
	return err
}

// waitForOwner follows an errcode.Moved of refusingShard. It returns another shard, or refusingShard once that accepts
// the commands of id. It polls with small reads, so a large write is not sent again meanwhile.
func (c *Client) waitForOwner(
	ctx context.Context, retries *retryTimer, id collection.ID, refusingShard statemachine.ShardID,
) (statemachine.ShardID, error) {
	for c.SelectShard(id) == refusingShard {
		if err := retries.waitForAttempt(ctx); err != nil {
			return 0, err
		}
		status, err := c.readSlots(ctx, c.log.ReadHint, refusingShard, nil)
		if err != nil {
			return 0, err
		}
		slot := status.Table.GetSlot(id)
		if status.Table.FindRun(slot).Owner == refusingShard && !status.Frozen.ContainsSlot(slot) {
			break
		}
	}
	return c.SelectShard(id), nil
}

// FindCurrentRun returns the run of a collection, as its owner has confirmed it during the call.
func (c *Client) FindCurrentRun(ctx context.Context, id collection.ID) (slottable.Run, error) {
	return callOwner(ctx, c, id, func(ctx context.Context, shardID statemachine.ShardID) (slottable.Run, error) {
		status, err := c.ReadSlots(ctx, shardID)
		if err == nil && status.Table.FindOwner(id) == shardID {
			return status.Table.FindRun(status.Table.GetSlot(id)), nil
		}
		return slottable.Run{}, cmp.Or(err, shardproto.NewMovedError(shardID, id))
	})
}

// ReadSlots is a linearizable read of a shard's slots. Its table is never nil.
func (c *Client) ReadSlots(ctx context.Context, shardID statemachine.ShardID) (shardproto.SlotStatus, error) {
	return c.readSlots(ctx, c.log.Read, shardID, nil)
}

// readSlots also merges the shard's table into the client's.
func (c *Client) readSlots(
	ctx context.Context, read statemachine.ReadFunc, shardID statemachine.ShardID, order *shardproto.MoveOrder,
) (shardproto.SlotStatus, error) {
	poll := shardproto.SlotPoll{Order: order}
	status, err := shardproto.CallControl[shardproto.SlotStatus](ctx, read, shardID, shardproto.ReadSlots, poll)
	if err != nil {
		return status, err
	}
	if status.Table == nil {
		status.Table = slottable.NewFoundingTable(c.log.GetShardCount())
	}
	c.getSlotCache().MergeRuns(status.Table)
	return status, nil
}
