package shardclient

import (
	"context"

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

// FinishReconciliation lets the shard execute permanent deletions again, unless it has started a later history.
func (c *Client) FinishReconciliation(ctx context.Context, shardID statemachine.ShardID, history statemachine.HistoryNumber) error {
	return c.proposeToShard(ctx, shardID, shardproto.CommandFinishReconciliation, history)
}
