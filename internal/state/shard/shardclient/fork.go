package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// HideCollection is ExecuteDeleteIntent that keeps the records for a fork, until a later ExecuteDeleteIntent.
func (c *Client) HideCollection(ctx context.Context, intent shardproto.DeleteIntent) error {
	_, err := callOwner(ctx, c, intent.ID, func(ctx context.Context, shardID statemachine.ShardID) (shardproto.Empty, error) {
		return shardproto.CallControl[shardproto.Empty](ctx, c.log.Propose, shardID, shardproto.CommandHideCollection, intent)
	})
	return err
}

// HideDatabase is DeleteDatabase that keeps the records for forks, until a later DeleteDatabase.
func (c *Client) HideDatabase(ctx context.Context, spec shardproto.DatabaseSpec) error {
	hide := func(ctx context.Context, shardID statemachine.ShardID) ([]slottable.Run, error) {
		return c.proposeShardWide(ctx, shardID, shardproto.CommandHideDatabase, spec)
	}
	return c.coverSlots(ctx, c.GetSlotTable().GetAllSlots(), hide)
}

// ReleaseDatabases makes one shard stop counting the hidden databases ids for their tenant's name.
func (c *Client) ReleaseDatabases(ctx context.Context, shardID statemachine.ShardID, ids []collection.DatabaseID) error {
	return c.proposeToShard(ctx, shardID, shardproto.CommandReleaseDatabases, ids)
}

// AdmitFork returns errcode.Overloaded if the tail of source would add to a tenant's log that is at its limit.
func (c *Client) AdmitFork(ctx context.Context, source collection.ID) error {
	_, err := callControlOnOwner[shardproto.Empty](ctx, c, c.log.Read, source, shardproto.ReadForkAdmission, source)
	return err
}

// ForkCollections is idempotent, and sends one command to each shard involved. It returns errcode.NotFound if one of
// the forks, or its database, was deleted.
func (c *Client) ForkCollections(ctx context.Context, specs []shardproto.ForkSpec) error {
	for _, spec := range specs {
		if table := c.GetSlotTable(); table.FindOwner(spec.Reference.ID) != table.FindOwner(spec.Source) {
			return errcode.Errorf(errcode.Internal, "fork_id=%s is not in the shard of its source", spec.Reference.ID)
		}
	}
	getID := func(index int) collection.ID { return specs[index].Source }
	return c.callOwners(ctx, len(specs), getID, func(shardID statemachine.ShardID, indexes []int) error {
		selected := make([]shardproto.ForkSpec, len(indexes))
		for position, index := range indexes {
			selected[position] = specs[index]
		}
		deletedCount, err := shardproto.CallControl[int](ctx, c.log.Propose, shardID, shardproto.CommandForkCollections, selected)
		if err == nil && deletedCount > 0 {
			return errcode.Errorf(errcode.NotFound, "shard=%d has deleted fork_count=%d", shardID, deletedCount)
		}
		return err
	})
}
