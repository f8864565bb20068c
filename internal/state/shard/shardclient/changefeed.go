package shardclient

import (
	"context"
	"math/rand/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// HoldCursor keeps the deletions of hold for the cursor age. It returns errcode.StaleRead if one may have been dropped.
func (c *Client) HoldCursor(ctx context.Context, hold shardproto.CursorHold) (shardproto.FeedStatus, error) {
	id := hold.Reference.ID
	status, err := callControlOnOwner[shardproto.FeedStatus](ctx, c, c.log.Read, id, shardproto.ReadCursorHold, hold)
	if err != nil || status.IsHeld {
		return status, err
	}
	hold.NewFeedID, hold.Policy = shardproto.FeedID(rand.Uint64()|1), status.Policy
	status, err = callControlOnOwner[shardproto.FeedStatus](ctx, c, c.log.Propose, id, shardproto.CommandHoldCursor, hold)
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		err = errcode.Errorf(errcode.Unavailable, "hold a cursor of collection_id=%s: %v", id, err)
	}
	return status, err
}
