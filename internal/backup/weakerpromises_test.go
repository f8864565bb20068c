package backup_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestKnownIssueAcceptedLossKeepsDeletedDataThatNoBackupNeeds(t *testing.T) {
	const purgeAge = 10 * time.Second
	for _, acceptsLoss := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := &rollbackCluster{disks: logDisks{"log-0": vfs.NewCrashableMem(), "log-1": vfs.NewCrashableMem(), "log-2": vfs.NewCrashableMem()}}
			c.testCluster = startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
				config.FS, config.Policy.PurgeAge = c.disks[config.Name], purgeAge
			})
			manifest := c.flushAndBackUp("deleted", "document", time.Hour)
			if acceptsLoss {
				c.acceptRollback(c.disks.cloneDisks())
				time.Sleep(5 * time.Second) // The system leader starts the history in the backup registry.
			}
			c.api.DeletePermanently(t, nodetest.DefaultCollectionsPath+"/deleted")
			requireNoError(t, c.backups.DeleteBackup(t.Context(), manifest.ID))
			time.Sleep(2 * purgeAge)
			if keys := c.listKeys("segments/"); (len(keys) > 0) != acceptsLoss {
				t.Errorf("keys=%v with accepts_loss=%t; if the loss keeps none, remove that case of R11 from docs/known-issues.md", keys, acceptsLoss)
			}
		})
	}
}

func TestKnownIssueScheduleDeletesBackupsBeforeTheirRetentionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{Interval: time.Second})
		time.Sleep(6 * time.Second)
		earlierIDs := c.listBackupIDs()
		requireNoError(t, c.backups.AddRegistryEntries(t.Context(), 1000-len(earlierIDs)))
		time.Sleep(6 * time.Second)
		laterIDs := c.listBackupIDs()
		if !slices.ContainsFunc(earlierIDs, func(id backup.ID) bool { return !slices.Contains(laterIDs, id) }) {
			t.Errorf("later_ids=%v has all of earlier_ids=%v; remove that case of R11 from docs/known-issues.md", laterIDs, earlierIDs)
		}
	})
}
