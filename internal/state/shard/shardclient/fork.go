package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// HideCollection is ExecuteDeleteIntent that keeps the records for a fork, until a later ExecuteDeleteIntent.
// It requires that the cluster has version.RecycleBin, as do HideDatabase and ForkCollections.
func (c *Client) HideCollection(ctx context.Context, intent shardproto.DeleteIntent) error {
	shardID := c.SelectShard(intent.ID)
	_, err := proposeBinCommand[shardproto.Empty](ctx, c.log, shardID, shardproto.CommandHideCollection, intent)
	return err
}

// HideDatabase is DeleteDatabase that keeps the records for forks, until a later DeleteDatabase.
func (c *Client) HideDatabase(ctx context.Context, spec shardproto.DatabaseSpec) error {
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		_, err := proposeBinCommand[shardproto.Empty](ctx, c.log, shardID, shardproto.CommandHideDatabase, spec)
		return err
	})
}

// AdmitFork returns errcode.Overloaded if the tail of source would add to a tenant's log that is at its limit.
func (c *Client) AdmitFork(ctx context.Context, source collection.ID) error {
	shardID := c.SelectShard(source)
	_, err := shardproto.CallControl[shardproto.Empty](ctx, c.log.Read, shardID, shardproto.ReadForkAdmission, source)
	return err
}

// ForkCollections is idempotent, and sends one command to each shard involved. It returns errcode.NotFound if one of
// the forks, or its database, was deleted.
func (c *Client) ForkCollections(ctx context.Context, specs []shardproto.ForkSpec) error {
	specsByShard := map[statemachine.ShardID][]shardproto.ForkSpec{}
	for _, spec := range specs {
		shardID := c.SelectShard(spec.Source)
		if c.SelectShard(spec.Reference.ID) != shardID {
			return errcode.Errorf(errcode.Internal, "fork_id=%s is not in shard=%d of its source", spec.Reference.ID, shardID)
		}
		specsByShard[shardID] = append(specsByShard[shardID], spec)
	}
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		selected := specsByShard[shardID]
		if len(selected) == 0 {
			return nil
		}
		deletedCount, err := proposeBinCommand[int](ctx, c.log, shardID, shardproto.CommandForkCollections, selected)
		if err == nil && deletedCount > 0 {
			return errcode.Errorf(errcode.NotFound, "shard=%d has deleted fork_count=%d", shardID, deletedCount)
		}
		return err
	})
}

// proposeBinCommand raises a shard that has not followed the cluster to version.RecycleBin yet.
func proposeBinCommand[Result any](
	ctx context.Context, log statemachine.Client, shardID statemachine.ShardID, kind statemachine.Kind, request any,
) (Result, error) {
	result, err := shardproto.CallControl[Result](ctx, log.Propose, shardID, kind, request)
	if errcode.GetCode(err) != errcode.VersionNotActive {
		return result, err
	}
	err = statemachine.RaiseVersion(ctx, log, shardID, version.RecycleBin)
	if err != nil {
		return result, err
	}
	return shardproto.CallControl[Result](ctx, log.Propose, shardID, kind, request)
}
