package backup_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestUndeletableManifestKeepsOnlyItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		base, denied := cluster.createBackup(time.Minute), cluster.createBackup(time.Minute)
		deniedKey := cluster.listKeys("backups/manifests/")[1]
		cluster.writeRecords("notes", 0, 1, "secret")
		later := cluster.createBackup(time.Minute)
		cluster.Store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
			if method == objectstore.MethodDelete && key == deniedKey {
				return objectstore.ErrMisconfigured
			}
			return execute()
		})
		time.Sleep(80 * time.Second)
		cluster.requireHolds(2)
		for shardID, retained := range denied.Checkpoints {
			for _, key := range []string{base.Checkpoints[shardID].Keys.Key, retained.Keys.Key, later.Checkpoints[shardID].Keys.Key} {
				if isStored := len(cluster.listKeys(key)) > 0; isStored != (key == retained.Keys.Key && retained.Keys.Size > 0) {
					t.Errorf("key=%s is_stored=%t, expected only the checkpoints of backup 2", key, isStored)
				}
			}
		}
		cluster.Store.SetInterceptor(nil)
		time.Sleep(70 * time.Second)
		cluster.requireHolds()
	})
}

func TestLateCheckpointUploadLeavesWithinPurgeAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const purgeAge = 20 * time.Second
		cluster := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) { config.Policy.PurgeAge = purgeAge })
		manifest := cluster.createBackup(time.Hour)
		key := cluster.listKeys(manifest.Checkpoints[0].Keys.Key)[0]
		requireNoError(t, cluster.backups.DeleteBackup(t.Context(), manifest.ID))
		time.Sleep(3 * time.Second)
		requireNoError(t, cluster.Store.PutObject(t.Context(), key, []byte("secret")))
		if time.Sleep(purgeAge / 2); len(cluster.listKeys(key)) > 0 {
			t.Errorf("key=%s is stored after half of purge_age=%v", key, purgeAge)
		}
	})
}

func TestInaccessibleManifestKeepsOnlyItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		earlier := cluster.createBackup(time.Minute)
		cluster.writeRecords("notes", 0, 1, "kept")
		time.Sleep(5 * time.Second)
		cluster.createBackup(time.Minute) // The next backup shares its checkpoints.
		denied := cluster.createBackup(time.Minute)
		deniedKey := cluster.listKeys("backups/manifests/")[2]
		cluster.writeRecords("notes", 1, 2, "secret")
		later := cluster.createBackup(time.Minute)
		cluster.Store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
			if key == deniedKey {
				return objectstore.ErrMisconfigured
			}
			return execute()
		})
		time.Sleep(80 * time.Second)
		cluster.requireHolds(3)
		for shardID, retained := range denied.Checkpoints {
			for _, key := range []string{earlier.Checkpoints[shardID].Keys.Key, retained.Keys.Key, later.Checkpoints[shardID].Keys.Key} {
				if isStored := len(cluster.listKeys(key)) > 0; isStored != (key == retained.Keys.Key) {
					t.Errorf("key=%s is_stored=%t, expected only the checkpoints of backup 3", key, isStored)
				}
			}
		}
	})
}

// Unread commit records set statemachine.LogStatus.HasRollback.
func TestSweepDeletesNothingDuringARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewMemory()
		cluster := startCluster(t, store, backup.Policy{})
		manifest := cluster.createBackup(time.Minute)
		store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
			if key == rollback.RecordKeyPrefix {
				return objectstore.ErrMisconfigured
			}
			return execute()
		})
		for _, name := range cluster.Names[:3] {
			cluster.ShutDownNode(name)
			cluster.StartNode(name)
			cluster.WaitUntilReady()
		}
		time.Sleep(time.Until(manifest.ExpireTime) + 10*time.Second)
		cluster.requireHolds(1)
		_, err := backup.Verify(t.Context(), store, &manifest)
		requireNoError(t, err)
		store.SetInterceptor(nil)
		time.Sleep(3 * time.Second)
		if cluster.requireHolds(); len(cluster.listKeys("backups/")) > 0 {
			t.Errorf("keys=%v remain, expected none", cluster.listKeys("backups/"))
		}
	})
}

func TestSweepDeletesNothingDuringAStoredRollbackNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewMemory()
		cluster := startCluster(t, store, backup.Policy{})
		requireNoError(t, rollback.StoreNotice(t.Context(), store, 0))
		manifest := cluster.createBackup(time.Second)
		time.Sleep(10 * time.Second)
		cluster.requireHolds(1)
		_, err := backup.Verify(t.Context(), store, &manifest)
		requireNoError(t, err)
	})
}

func TestRolledBackLogNodesStoreANotice(t *testing.T) {
	for binary, expected := range map[version.Version]error{version.Floor: rollback.ErrRollbackReported, version.Binary: rollback.ErrRollbackReported} {
		synctest.Test(t, func(t *testing.T) {
			c := startRollbackCluster(t, nil, binary)
			time.Sleep(10 * time.Second)
			earlierDisks := c.disks.cloneDisks()
			c.createBackup(time.Hour)
			time.Sleep(2 * rollback.UploadInterval)
			for name := range c.disks {
				c.CrashNode(name)
			}
			c.disks = earlierDisks
			c.StartNodes("log-0", "log-1", "log-2")
			time.Sleep(10 * time.Second)
			if err := rollback.CheckStoredNotice(t.Context(), c.Store); !errors.Is(err, expected) {
				t.Errorf("version=%d: error=%v, expected %v", binary, err, expected)
			}
		})
	}
}
