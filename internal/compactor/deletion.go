package compactor

import (
	"cmp"
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	deletionConcurrency = 16
	// uploadProbeBytes exceeds the size of a commit record.
	uploadProbeBytes = 1 << 20
	// No blob has uploadProbeSequence, so the deletion of a probe is safe even if a rollback has issued its epoch again.
	uploadProbeSequence = math.MaxInt32
)

var errLeaseUnconfirmed = errors.New("the shard has confirmed no renewal of the deletion job within its lease")

// deleteObjects skips an object that cannot be deleted while others can, so that it does not block the queue. After the
// commit the shard no longer knows that blob, and each sweep queues it again as an orphan.
func (r *jobRun) deleteObjects(ctx context.Context) error {
	if err := rollback.CheckStoredNotice(ctx, r.config.Store); err != nil {
		return err
	}
	if err := r.waitForCommitRecord(ctx); err != nil {
		return err
	}
	// A return to earlier disks can still follow, so the job deletes only while its shard confirms it.
	if err := r.sendRenewal(ctx); err != nil {
		return err
	}
	jobContext := ctx
	r.goroutines.Go(func() { r.watchLease(jobContext) })
	// No manifest refers to a blob of a deletion job.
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

// waitForCommitRecord excludes an undetected rollback to before this job, after which its keys could belong to live blobs.
// It also returns nil if the store refuses this node's uploads too, because only deletions free a bucket at its quota.
func (r *jobRun) waitForCommitRecord(ctx context.Context) error {
	err := r.shards.WaitForCommitRecord(ctx, r.job.Shard)
	if err == nil || ctx.Err() != nil {
		return err
	}
	key := r.getObjectID(uploadProbeSequence).FormatKey()
	probe := objectstore.NewBlobWriter(ctx, r.config.Store, key)
	_, writeErr := probe.Write(make([]byte, uploadProbeBytes))
	probeErr := cmp.Or(probe.Close(), writeErr)
	// A failed upload may have been stored too. The revocation of a deletion job queues nothing, so only the sweep
	// removes a probe that this request misses.
	if deletionErr := objectstore.DeleteBlob(ctx, r.config.Store, key, uploadProbeBytes); deletionErr != nil && ctx.Err() == nil {
		r.config.Logger.Warn("deletion of the upload probe failed, and is left to the sweep", "key", key, "error", deletionErr)
	}
	if probeErr == nil || ctx.Err() != nil {
		return err
	}
	r.config.Logger.Warn("deleting without a commit record, because the object store refuses uploads", "shard", r.job.Shard, "error", probeErr)
	return nil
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
