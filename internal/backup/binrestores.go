package backup

import (
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
)

const (
	// maxRestorePauseCount allows for leader changes, each of which ends a pause on its shard.
	maxRestorePauseCount = 3
	// minRestorePause plus twice the duration of the previous attempt bounds the pause of a caller that crashes.
	minRestorePause = 10 * time.Second
)

var errConcurrentRestore = errcode.Errorf(errcode.Unavailable, "a restore from the recycle bin overlapped the checkpoints")

// commitBackupBetweenRestores repeats commitBackup after errConcurrentRestore, with restores from the bin paused.
func (c Cluster) commitBackupBetweenRestores(
	ctx context.Context, base *Manifest, retention time.Duration, isScheduled bool,
) (manifest Manifest, err error) {
	var pauseDuration time.Duration
	for range 1 + maxRestorePauseCount {
		startTime := time.Now()
		manifest, err = c.commitBackup(ctx, base, retention, isScheduled, pauseDuration)
		if !errors.Is(err, errConcurrentRestore) {
			break
		}
		pauseDuration = minRestorePause + 2*time.Since(startTime)
	}
	if pauseDuration > 0 {
		_, _ = catalog.CountRestores(context.WithoutCancel(ctx), c.Log, 0) // Otherwise the pause expires.
	}
	return manifest, err
}

// writeCheckpointsBetweenRestores is writeCheckpoints that returns errConcurrentRestore if the checkpoints may lack a
// restored collection.
func (c Cluster) writeCheckpointsBetweenRestores(ctx context.Context, manifest *Manifest, pauseDuration time.Duration) error {
	initialCount, err := catalog.CountRestores(ctx, c.Log, pauseDuration)
	if err != nil {
		return err
	}
	if err := c.writeCheckpoints(ctx, manifest); err != nil {
		return err
	}
	finalCount, err := catalog.CountRestores(ctx, c.Log, pauseDuration)
	if err == nil && finalCount != initialCount {
		return errConcurrentRestore
	}
	return err
}
