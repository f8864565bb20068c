package backup_test

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// logDisks holds the disk that each log node gets at its next start.
type logDisks map[string]*vfs.MemFS

func (d logDisks) cloneDisks() logDisks {
	clones := logDisks{}
	for name, disk := range d {
		clones[name] = disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return clones
}

type rollbackCluster struct {
	*testCluster
	disks logDisks
	build version.Build
}

func startRollbackCluster(t *testing.T, store *objectstore.Memory, binary version.Version) *rollbackCluster {
	c := &rollbackCluster{disks: logDisks{}, build: version.Build{Release: "test", BinaryVersion: binary}}
	for _, name := range []string{"log-0", "log-1", "log-2"} {
		c.disks[name] = vfs.NewCrashableMem()
	}
	c.testCluster = startCluster(t, store, backup.Policy{}, func(config *node.LogConfig) {
		config.FS, config.Build = c.disks[config.Name], c.build
	})
	return c
}

// acceptRollback restarts the log nodes on copies of earlierDisks, in a new history.
func (c *rollbackCluster) acceptRollback(earlierDisks logDisks) {
	for name := range c.disks {
		c.CrashNode(name)
	}
	c.disks = earlierDisks.cloneDisks()
	_, err := rollback.StartHistory(c.t.Context(), c.Store, slog.Default(), rollback.AcceptAllLosses)
	requireNoError(c.t, err)
	c.StartNodes("log-0", "log-1", "log-2")
	c.WaitUntilReady()
}

func (c *testCluster) flushAndBackUp(name, document string, retention time.Duration) backup.Manifest {
	c.writeRecords(name, 0, 5, document)
	time.Sleep(6 * time.Second)
	return c.createBackup(retention)
}

func (c *testCluster) requireIntactBackups(manifests ...backup.Manifest) {
	c.t.Helper()
	for _, expected := range manifests {
		stored, err := backup.ReadManifest(c.t.Context(), c.Store, expected.ID)
		requireNoError(c.t, err)
		if !stored.StartTime.Equal(expected.StartTime) {
			c.t.Fatalf("backup %d has start_time=%v, expected %v", expected.ID, stored.StartTime, expected.StartTime)
		}
		report, err := backup.Verify(c.t.Context(), c.Store, &stored)
		requireNoError(c.t, cmp.Or(err, report.GetError()))
	}
}

func TestAcceptedLossKeepsTheBackupsOfEarlierHistoriesUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 40 * time.Second
		c := startRollbackCluster(t, nil, version.Binary)
		c.writeRecords("deleted", 0, 5, "before the copy")
		time.Sleep(6 * time.Second)
		earlierDisks := c.disks.cloneDisks()
		var lostBackups []backup.Manifest
		var lostKeys []string
		for _, document := range []string{"history 0", "the lost history 1"} {
			lostBackups = append(lostBackups, c.flushAndBackUp("lost", document, retention))
			lostKeys = slices.Concat(c.listKeys("backups/"), c.listKeys("segments/"))
			c.acceptRollback(earlierDisks)
		}
		c.api.DeletePermanently(c.t, nodetest.DefaultCollectionsPath+"/deleted")
		current := c.flushAndBackUp("lost", "the current history 2", time.Hour)
		time.Sleep(5 * time.Second)
		c.requireIntactBackups(lostBackups...)

		requireNoError(t, c.backups.DeleteBackup(t.Context(), lostBackups[0].ID))
		if manifests, _ := backup.ListManifests(t.Context(), c.Store); len(manifests) != 2 {
			t.Errorf("manifest_count=%d after a deletion, expected 2", len(manifests))
		}
		time.Sleep(retention)
		c.requireIntactBackups(current)
		for _, key := range c.listKeys("") {
			if slices.Contains(lostKeys, key) {
				t.Errorf("key=%s of an earlier history remains after its retention", key)
			}
		}
	})
}

// The rolled-back shard revokes the job, whose commit it has lost.
func TestAcceptedLossKeepsTheUploadsOfAJobThatWasRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Binary)
		var earlierDisks atomic.Pointer[logDisks]
		c.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
			if method == objectstore.MethodPut && strings.HasPrefix(key, "segments/") && earlierDisks.Load() == nil {
				earlierDisks.Store(new(c.disks.cloneDisks()))
			}
			return execute()
		})
		manifest := c.flushAndBackUp("notes", "flushed", time.Hour)
		c.acceptRollback(*earlierDisks.Load())
		time.Sleep(15 * time.Second)
		c.requireIntactBackups(manifest)
	})
}

func TestClusterRestoredFromALaterHistoryStartsItsOwnHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startRollbackCluster(t, nil, version.Binary)
		source.acceptRollback(source.disks)
		manifest, destination := source.flushAndBackUp("restored", "source", time.Hour), objectstore.NewMemory()
		_, err := backup.Restore(t.Context(), source.Store, destination, &manifest, backup.FailOnDamage)
		requireNoError(t, err)
		c := startRollbackCluster(t, destination, version.Binary)
		earlierDisks := c.disks.cloneDisks()
		lost := c.flushAndBackUp("notes", "lost", time.Hour)
		c.acceptRollback(earlierDisks)
		c.api.DeletePermanently(c.t, nodetest.DefaultCollectionsPath+"/restored")
		c.requireIntactBackups(lost, c.flushAndBackUp("notes", "current", time.Hour))
	})
}

func TestAcceptedLossListsNoDeletedBackup(t *testing.T) {
	// Without a change, the deleted backup shares all checkpoints with the kept one.
	for _, isChanged := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := startRollbackCluster(t, nil, version.Binary)
			c.writeRecords("notes", 0, 5, "first")
			time.Sleep(2 * time.Minute) // The usage is reported.
			kept := c.createBackup(time.Hour)
			if isChanged {
				c.writeRecords("notes", 0, 5, "second")
			}
			deleted := c.createBackup(time.Hour)
			earlierDisks := c.disks.cloneDisks()
			requireNoError(t, c.backups.DeleteBackup(t.Context(), deleted.ID))
			time.Sleep(5 * time.Second)
			c.acceptRollback(earlierDisks)
			time.Sleep(15 * time.Second)
			if latest, err := backup.ReadLatestManifest(t.Context(), c.Store); err != nil || latest.ID != kept.ID {
				t.Errorf("is_changed=%t: latest_id=%d and error=%v, expected %d", isChanged, latest.ID, err, kept.ID)
			}
			c.requireIntactBackups(kept)
		})
	}
}

// The registry has such an entry from a rollback until its loss is accepted.
func TestSweepPublishesNoBackupWithoutItsCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{})
		c.createBackup(time.Hour)
		for _, key := range c.listKeys("backups/") {
			requireNoError(t, c.Store.DeleteObject(t.Context(), key))
		}
		time.Sleep(11 * time.Minute)
		if keys := c.listKeys("backups/"); len(keys) > 0 {
			t.Errorf("keys=%v, expected none", keys)
		}
	})
}
