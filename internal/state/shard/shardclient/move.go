package shardclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// maxMergedDatabaseCount bounds the time for which one shardproto.CommandMergeDatabases holds the machine's lock.
const maxMergedDatabaseCount = 4096

// OrderMove passes order to the leader of source, which works on it for a few seconds. Repeat it until the slots have
// moved. An order without slots cancels the previous one.
func (c *Client) OrderMove(
	ctx context.Context, source statemachine.ShardID, order shardproto.MoveOrder,
) (shardproto.SlotStatus, error) {
	order.FoundingShardCount = c.log.GetShardCount()
	return c.readSlots(ctx, c.log.Read, source, &order)
}

// SampleSlotLoads returns each busy slot's share of the requests since the previous call, if that was at most duration ago.
func (c *Client) SampleSlotLoads(
	ctx context.Context, shardID statemachine.ShardID, duration time.Duration,
) (map[collection.HashSlot]float64, error) {
	request := shardproto.SampleRequest{Duration: duration, FoundingShardCount: c.log.GetShardCount()}
	return shardproto.CallControl[map[collection.HashSlot]float64](ctx, c.log.ReadHint, shardID, shardproto.ReadSlotLoads, request)
}

// PlanMove returns the next step of source. Package slots describes the steps that the other methods take.
func (c *Client) PlanMove(ctx context.Context, source statemachine.ShardID, maxBytes int) (shardproto.MovePlan, error) {
	request := shardproto.MovePlanRequest{MaxBytes: maxBytes}
	return shardproto.CallControl[shardproto.MovePlan](ctx, c.log.ReadHint, source, shardproto.ReadMovePlan, request)
}

// PrepareTarget checks that the target of order can receive its slots. It gives it the deleted databases and the
// idempotency keys, so that the copy of the frozen slots needs only the latest ones.
func (c *Client) PrepareTarget(
	ctx context.Context, source statemachine.ShardID, order shardproto.MoveOrder,
) (shardproto.TargetStatus, error) {
	for isFirst := true; ; isFirst = false {
		status, err := shardproto.CallControl[shardproto.TargetStatus](ctx, c.log.Read, order.Target, shardproto.ReadTargetStatus, order)
		hasCopied := false
		if err == nil && isFirst {
			hasCopied, err = c.copyDatabaseMarks(ctx, source, order.Target, &status.Digest)
		}
		if err == nil && !hasCopied {
			hasCopied, err = c.copyKeyPage(ctx, source, shardproto.KeyPageRequest{Order: order, Cursors: status.KeyCursors})
		}
		if err != nil || !hasCopied {
			return status, err
		}
	}
}

func (c *Client) copyKeyPage(ctx context.Context, source statemachine.ShardID, request shardproto.KeyPageRequest) (hasCopied bool, _ error) {
	page, err := shardproto.CallControl[shardproto.KeyPage](ctx, c.log.ReadBulkHint, source, shardproto.ReadKeyPage, request)
	if err != nil || len(page.IDs) == 0 {
		return false, err
	}
	return true, c.proposeToShard(ctx, request.Order.Target, shardproto.CommandMergeKeys, page)
}

// CopyDatabaseDeletions deletes or hides in target every database that source has deleted or hidden.
func (c *Client) CopyDatabaseDeletions(ctx context.Context, source, target statemachine.ShardID) error {
	digest, err := c.ReadDatabaseDigest(ctx, target)
	if err == nil {
		_, err = c.copyDatabaseMarks(ctx, source, target, &digest)
	}
	return err
}

// ReadDatabaseDigest is a linearizable read.
func (c *Client) ReadDatabaseDigest(ctx context.Context, shardID statemachine.ShardID) (shardproto.DatabaseDigest, error) {
	return shardproto.CallControl[shardproto.DatabaseDigest](ctx, c.log.Read, shardID, shardproto.ReadDatabaseDigest, shardproto.Empty{})
}

// ReadDatabaseMarks returns the deleted and hidden databases of source that a shard with digest may lack.
func (c *Client) ReadDatabaseMarks(
	ctx context.Context, source statemachine.ShardID, digest *shardproto.DatabaseDigest,
) (shardproto.DatabaseMarks, error) {
	return shardproto.CallControl[shardproto.DatabaseMarks](ctx, c.log.ReadBulkHint, source, shardproto.ReadDatabaseMarks, digest)
}

func (c *Client) copyDatabaseMarks(
	ctx context.Context, source, target statemachine.ShardID, digest *shardproto.DatabaseDigest,
) (hasCopied bool, _ error) {
	marks, err := c.ReadDatabaseMarks(ctx, source, digest)
	var pages []shardproto.DatabaseMarks
	for deleted := range slices.Chunk(marks.Deleted, maxMergedDatabaseCount) {
		pages = append(pages, shardproto.DatabaseMarks{Deleted: deleted})
	}
	for hidden := range slices.Chunk(marks.Hidden, maxMergedDatabaseCount) {
		pages = append(pages, shardproto.DatabaseMarks{Time: marks.Time, Hidden: hidden})
	}
	for index := 0; index < len(pages) && err == nil; index++ {
		err = c.proposeToShard(ctx, target, shardproto.CommandMergeDatabases, pages[index])
	}
	return len(pages) > 0, err
}

func (c *Client) proposeToShard(ctx context.Context, shardID statemachine.ShardID, kind statemachine.Kind, request any) error {
	_, err := shardproto.CallControl[shardproto.Empty](ctx, c.log.Propose, shardID, kind, request)
	return err
}

// FreezeSlots starts a move.
func (c *Client) FreezeSlots(
	ctx context.Context, source statemachine.ShardID, order shardproto.MoveOrder,
) (shardproto.Move, error) {
	return shardproto.CallControl[shardproto.Move](ctx, c.log.Propose, source, shardproto.CommandFreezeSlots, order)
}

// CopySlots installs frozen slots in target. The read needs no quorum, because any replica that has frozen the slots
// has their final state.
func (c *Client) CopySlots(
	ctx context.Context, source, target statemachine.ShardID, request *shardproto.TransferRequest,
) error {
	body, err := c.log.ReadBulkHint(ctx, shardproto.GetAddress(source, shardproto.ReadSlotTransfer), wire.Marshal(request))
	if err == nil {
		_, err = c.log.Propose(ctx, shardproto.GetAddress(target, shardproto.CommandInstallSlots), body)
	}
	return err
}

// DecideMove returns the move with its final phase, which an earlier decision may have set.
func (c *Client) DecideMove(
	ctx context.Context, source statemachine.ShardID, decision shardproto.Decision,
) (shardproto.Move, error) {
	return shardproto.CallControl[shardproto.Move](ctx, c.log.Propose, source, shardproto.CommandDecideMove, decision)
}

// AssignSlots is idempotent. It is ordered like a write to every collection, because it stands for the writes that the
// previous owner has applied.
func (c *Client) AssignSlots(ctx context.Context, shardID statemachine.ShardID, assignment shardproto.Assignment) error {
	address := shardproto.GetAddress(shardID, shardproto.CommandAssignSlots)
	address.OrderKey = statemachine.AllOrderKeys
	_, err := c.log.Propose(ctx, address, wire.Marshal(assignment))
	return err
}

// FinishMove follows the AssignSlots of a decided move.
func (c *Client) FinishMove(ctx context.Context, source statemachine.ShardID, sequence shardproto.MoveSequence) error {
	return c.proposeToShard(ctx, source, shardproto.CommandFinishMove, sequence)
}

// RemoveDatabases returns errcode.Fenced if the shard has slots or their copy.
func (c *Client) RemoveDatabases(ctx context.Context, shardID statemachine.ShardID) error {
	return c.proposeToShard(ctx, shardID, shardproto.CommandRemoveDatabases, c.log.GetShardCount())
}

// UpdateGrants ends the grants of lender for the blobs that borrower has forgotten. The move lastSequence of lender
// must be finished.
func (c *Client) UpdateGrants(
	ctx context.Context, lender, borrower statemachine.ShardID, lastSequence shardproto.MoveSequence,
) error {
	borrowed, err := c.readBorrowedBlobs(ctx, lender, borrower)
	if err != nil {
		return err
	}
	update := shardproto.GrantUpdate{BorrowedBlobs: borrowed, LastSequence: lastSequence}
	if err := c.proposeToShard(ctx, lender, shardproto.CommandRetainGrants, update); errcode.GetCode(err) != errcode.AlreadyExists {
		return err
	}
	return nil
}

func (c *Client) readBorrowedBlobs(ctx context.Context, lender, borrower statemachine.ShardID) (shardproto.BorrowedBlobs, error) {
	return shardproto.CallControl[shardproto.BorrowedBlobs](ctx, c.log.ReadBulk, borrower, shardproto.ReadBorrowedBlobs, lender)
}

// RecoverMoves tells a shard whose history is pending which of its slots and blobs another shard has.
func (c *Client) RecoverMoves(ctx context.Context, shardID, other statemachine.ShardID, history statemachine.HistoryNumber) error {
	status, err := c.ReadSlots(ctx, other)
	if err != nil {
		return err
	}
	claims := status.Table.ListOwnedRuns(other)
	if move := status.Move; move != nil && move.Phase == shardproto.PhaseReleased {
		claims = append(claims, move.Run)
		slices.SortFunc(claims, func(left, right slottable.Run) int { return cmp.Compare(left.Start, right.Start) })
	}
	own, err := c.ReadSlots(ctx, shardID)
	if err != nil {
		return err
	}
	lost := slices.DeleteFunc(own.Table.ListNewerRuns(claims), func(run slottable.Run) bool {
		return own.Table.FindRun(run.Start).Owner != shardID
	})
	assignment := shardproto.Assignment{Runs: lost, FoundingShardCount: c.log.GetShardCount(), UsageSequence: status.UsageSequences[shardID]}
	if len(lost) > 0 || assignment.UsageSequence != 0 {
		if err := c.AssignSlots(ctx, shardID, assignment); err != nil {
			return err
		}
	}
	borrowed, err := c.readBorrowedBlobs(ctx, shardID, other)
	if err != nil || len(borrowed.Blobs) == 0 {
		return err
	}
	borrowed.History = history
	return c.proposeToShard(ctx, shardID, shardproto.CommandRestoreGrants, borrowed)
}
