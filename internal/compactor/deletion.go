package compactor

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const deletionConcurrency = 16

// deleteObjects skips an object that cannot be deleted while others can, so that it does not block the queue. After the
// commit the shard no longer knows that blob, and each sweep queues it again as an orphan.
func (r *jobRun) deleteObjects(ctx context.Context) error {
	if err := rollback.CheckStoredNotice(ctx, r.config.Store); err != nil {
		return err
	}
	// A deletion job uploads nothing, so this blob does not exist.
	probe := shardproto.Deletion{Key: r.getObjectID(0).FormatKey(), Size: 1}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deletionConcurrency)
	for _, deletion := range r.job.Deletions {
		group.Go(func() error {
			if err := r.executeDeletion(ctx, deletion); err == nil || r.executeDeletion(ctx, probe) != nil {
				return err
			}
			if err := r.executeDeletion(ctx, deletion); err != nil && ctx.Err() == nil {
				r.config.Logger.Warn("deletion failed, and is left to the sweep", "shard", r.job.Shard, "key", deletion.Key, "error", err)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (r *jobRun) executeDeletion(ctx context.Context, deletion shardproto.Deletion) error {
	if deletion.IsPrefix {
		return objectstore.DeletePrefix(ctx, r.config.Store, deletion.Key)
	}
	return objectstore.DeleteBlob(ctx, r.config.Store, deletion.Key, deletion.Size)
}
