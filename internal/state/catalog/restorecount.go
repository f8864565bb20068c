package catalog

// A restore from the recycle bin gives its collections new IDs, and purges the old ones. A backup with the catalog from
// before that and a data shard from after it has neither. So a backup compares CountRestores before and after its
// checkpoints, and starts again if they differ. Only its progress depends on the pause of restores.

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// checkRestorePause refuses the commands that start or complete a restore, until the pause ends.
func (m *machine) checkRestorePause(command *statemachine.Command) error {
	isRestore := command.Kind == commandRestoreCollection || command.Kind == commandRestoreDatabase ||
		command.Kind == commandRestorePage
	if isRestore && command.Time < statemachine.Time(m.restorePauseEndTime.Load()) {
		return errcode.Errorf(errcode.Overloaded, "restores from the recycle bin are paused until a running backup ends")
	}
	return nil
}

// CountRestores returns the number of bin entries that all catalogs have ever restored. Their current leaders refuse
// further restores for pauseDuration, which replaces any earlier pause.
func CountRestores(ctx context.Context, log statemachine.Client, pauseDuration time.Duration) (int64, error) {
	var restoreCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(intentConcurrency)
	for shardID := statemachine.ShardID(1); int(shardID) <= log.GetShardCount(); shardID++ {
		group.Go(func() error {
			shardVersion, err := statemachine.ReadVersion(ctx, log, shardID)
			if err != nil || shardVersion < version.RecycleBin {
				return err
			}
			result, err := sendRequest(ctx, log.Read, shardID, readRestoreCount, &request{PauseDuration: pauseDuration})
			restoreCount.Add(int64(result.Count))
			return err
		})
	}
	err := group.Wait()
	return restoreCount.Load(), err
}
