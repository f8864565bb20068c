package shardclient

import (
	"context"
	"fmt"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// StartHistory opens the hold shardproto.GetHistoryHoldID(history), unless the shard has started that history before.
func (c *Client) StartHistory(
	ctx context.Context, shardID statemachine.ShardID, history statemachine.HistoryNumber,
) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx, c.log.Propose, shardID, shardproto.CommandStartHistory, history)
	return err
}

// WaitForCommitRecord returns nil once a rollback of any earlier command of the shard would be detected.
func (c *Client) WaitForCommitRecord(ctx context.Context, shardID statemachine.ShardID) error {
	address := shardproto.GetAddress(shardID, shardproto.CommandNoOperation)
	if _, err := c.log.Propose(statemachine.AllowReordering(ctx), address, []byte(shardproto.CommitRecordBody)); err != nil {
		return fmt.Errorf("wait for a commit record, which needs a log node of shard=%d to write to the object store: %w", shardID, err)
	}
	return nil
}

// StartSaltedHistory is StartHistory with a salt.
func (c *Client) StartSaltedHistory(ctx context.Context, shardID statemachine.ShardID, history shardproto.SaltedHistory) error {
	return c.proposeToShard(ctx, shardID, shardproto.CommandStartSaltedHistory, history)
}

// FinishReconciliation lets the shard execute permanent deletions again, unless it has started a later history.
func (c *Client) FinishReconciliation(ctx context.Context, shardID statemachine.ShardID, history statemachine.HistoryNumber) error {
	return c.proposeToShard(ctx, shardID, shardproto.CommandFinishReconciliation, history)
}
