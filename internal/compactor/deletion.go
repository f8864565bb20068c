package compactor

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const deletionConcurrency = 16

var errLeaseUnconfirmed = errors.New("the shard has confirmed no renewal of the deletion job within its lease")

// deleteObjects skips an object that cannot be deleted while others can, so that it does not block the queue. After the
// commit the shard no longer knows that blob, and each sweep queues it again as an orphan.
func (r *jobRun) deleteObjects(ctx context.Context) error {
	if err := rollback.CheckStoredNotice(ctx, r.config.Store); err != nil {
		return err
	}
	// After an undetected rollback to before this job, the keys could belong to live blobs.
	if err := r.shards.WaitForCommitRecord(ctx, r.job.Shard); err != nil {
		return err
	}
	// A return to earlier disks can still follow, so the job deletes only while its shard confirms it.
	if err := r.sendRenewal(ctx); err != nil {
		return err
	}
	jobContext := ctx
	r.goroutines.Go(func() { r.watchLease(jobContext) })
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

// watchLease ends the retries of running deletions.
func (r *jobRun) watchLease(ctx context.Context) {
	for clock.SleepFor(ctx, r.getRemainingLease()) {
		if r.getRemainingLease() <= 0 {
			r.abort(errLeaseUnconfirmed)
			return
		}
	}
}

func (r *jobRun) executeDeletion(ctx context.Context, deletion shardproto.Deletion) error {
	if r.getRemainingLease() <= 0 {
		return errLeaseUnconfirmed
	}
	if deletion.IsPrefix {
		return objectstore.DeletePrefix(ctx, r.config.Store, deletion.Key)
	}
	return objectstore.DeleteBlob(ctx, r.config.Store, deletion.Key, deletion.Size)
}
