package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// FenceReads ends the reads of a collection whose deletion the catalog has committed. It needs no commit of the shard.
func (c *Client) FenceReads(ctx context.Context, id collection.ID) error {
	change := deletelock.ReadStateChange{ID: id, IsDeleted: true}
	_, err := callControlOnOwner[shardproto.Empty](ctx, c, c.log.Read, id, deletelock.ReadChangeState, change)
	return err
}
