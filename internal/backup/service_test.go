package backup_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func (c *testCluster) listBackupIDs() (ids []backup.ID) {
	manifests, err := backup.ListManifests(c.t.Context(), c.Store)
	requireNoError(c.t, err)
	for _, manifest := range manifests {
		ids = append(ids, manifest.ID)
	}
	return ids
}

func (c *testCluster) requireHolds(expected ...shardproto.HoldID) {
	c.t.Helper()
	if holds, err := shardclient.NewClient(c.backups.Log).ListHolds(c.t.Context(), 1); err != nil || !slices.Equal(holds.IDs, expected) {
		c.t.Fatalf("holds=%v, expected %v; error = %v", holds.IDs, expected, err)
	}
}

// startExport leaves a hold on shard 1.
func (c *testCluster) startExport(timeout time.Duration) {
	_, err := c.backups.HoldShard(c.t.Context(), 1, timeout, func(backup.Hold) error { return nil })
	requireNoError(c.t, err)
}

func TestExpiryIgnoresWallClockAndSurvivesElections(t *testing.T) {
	for _, offset := range []time.Duration{-25 * time.Hour, 25 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, nil, backup.Policy{})
			manifest := cluster.createBackup(40 * time.Second)
			requireNoError(t, cluster.backups.ShiftStoredTimes(t.Context(), offset))
			time.Sleep(20 * time.Second)
			cluster.writeRecords("notes", 0, 1, "advances the shard time")
			for _, name := range cluster.Names[:3] {
				cluster.ShutDownNode(name)
				cluster.StartNode(name)
				cluster.WaitUntilReady()
			}
			time.Sleep(time.Until(manifest.ExpireTime) - time.Second)
			cluster.requireHolds(1)
			time.Sleep(15 * time.Second)
			cluster.requireHolds()
		})
	}
}

func TestExportHoldEndsOnlyAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		cluster.startExport(20 * time.Second)
		if err := cluster.backups.DeleteBackup(t.Context(), 1); errcode.GetCode(err) != errcode.NotFound {
			t.Errorf("deleting the ID of an export returned %v", err)
		}
		time.Sleep(2 * time.Second)
		requireNoError(t, cluster.backups.ShiftStoredTimes(t.Context(), -25*time.Hour))
		time.Sleep(15 * time.Second)
		cluster.requireHolds(1)
		time.Sleep(8 * time.Second)
		cluster.requireHolds()
	})
}

func TestScheduleContinuesAfterBackupWithFutureTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{Interval: 10 * time.Second})
		time.Sleep(15 * time.Second)
		requireNoError(t, cluster.backups.ShiftStoredTimes(t.Context(), 25*time.Hour))
		time.Sleep(20 * time.Second)
		if ids := cluster.listBackupIDs(); len(ids) != 3 {
			t.Fatalf("ids=%v after 35 s, expected 3 backups", ids)
		}
	})
}

func TestScheduleContinuesAtTheRegistryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{Interval: time.Second})
		time.Sleep(3 * time.Second)
		requireNoError(t, cluster.backups.AddRegistryEntries(t.Context(), 992))
		time.Sleep(40 * time.Second)
		if ids := cluster.listBackupIDs(); ids[0] != 1 || slices.Max(ids) < 1030 || len(ids) < 7 {
			t.Errorf("ids=%v, expected the oldest, a recent one, and others between them", ids)
		}
		cluster.startExport(time.Hour)
	})
}

func TestBackupSharesNoDamagedCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		base := cluster.createBackup(time.Hour)
		cluster.flipByte(cluster.listKeys(base.Checkpoints[0].Keys.Key)[0])
		requireNoError(t, cluster.Store.DeleteObject(t.Context(), cluster.listKeys(base.Checkpoints[1].Entries.Key)[0]))
		manifest := cluster.createBackup(time.Hour)
		_, err := backup.Verify(t.Context(), cluster.Store, &manifest)
		requireNoError(t, err)
	})
}

// interceptedStore calls intercept before each PUT and listing below backups/.
type interceptedStore struct {
	objectstore.Store
	intercept func(context.Context) error
}

func (s interceptedStore) PutObject(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "backups/") {
		if err := s.intercept(ctx); err != nil {
			return err
		}
	}
	return s.Store.PutObject(ctx, key, data)
}

func (s interceptedStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]objectstore.Object, error) {
	if strings.HasPrefix(prefix, "backups/") {
		if err := s.intercept(ctx); err != nil {
			return nil, err
		}
	}
	return s.Store.ListObjects(ctx, prefix, startAfter, limit)
}

func startInterceptedCluster(t *testing.T, policy backup.Policy, intercept func(ctx context.Context, nodeName string) error) *testCluster {
	return startCluster(t, nil, policy, func(config *node.LogConfig) {
		config.Store = interceptedStore{config.Store, func(ctx context.Context) error { return intercept(ctx, config.Name) }}
	})
}

func TestBackupSucceedsIfItsBaseExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startInterceptedCluster(t, backup.Policy{}, func(ctx context.Context, _ string) error {
			clock.SleepFor(ctx, 5*time.Second)
			return nil
		})
		base := cluster.createBackup(time.Hour)
		cluster.writeRecords("notes", 0, 1, "first")
		time.AfterFunc(time.Second, func() { _ = cluster.backups.DeleteBackup(t.Context(), base.ID) })
		manifest := cluster.createBackup(time.Hour)
		time.Sleep(30 * time.Second)
		cluster.requireHolds(shardproto.HoldID(manifest.ID))
		_, err := backup.Verify(t.Context(), cluster.Store, &manifest)
		requireNoError(t, err)
	})
}

func TestBackupAvoidsStalledReplica(t *testing.T) {
	for _, stalledName := range []string{"log-0", "log-1", "log-2"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startInterceptedCluster(t, backup.Policy{}, func(ctx context.Context, nodeName string) error {
				if nodeName == stalledName {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			// The backup waits for that node only once.
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			_, err := cluster.backups.CreateBackup(ctx, time.Hour)
			requireNoError(t, err)
		})
	}
}

func TestBackupsArePublishedAndReleasedWhileAnyNodeLacksTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var faultyName atomic.Value
		cluster := startInterceptedCluster(t, backup.Policy{Interval: 5 * time.Second, Retention: time.Second}, func(_ context.Context, nodeName string) error {
			if faultyName.Load() == nodeName {
				return errcode.Errorf(errcode.Unavailable, "injected")
			}
			return nil
		})
		time.Sleep(8 * time.Second)
		for _, name := range cluster.Names[:3] {
			earlierID := slices.Max(cluster.listBackupIDs())
			faultyName.Store(name)
			time.Sleep(15 * time.Second)
			holds, err := shardclient.NewClient(cluster.backups.Log).ListHolds(t.Context(), 1)
			if ids := cluster.listBackupIDs(); err != nil || slices.Min(ids) <= earlierID || slices.Min(holds.IDs) <= shardproto.HoldID(earlierID) {
				t.Fatalf("node=%s: ids=%v and holds=%v, expected only IDs above %d; error = %v", name, ids, holds.IDs, earlierID, err)
			}
		}
	})
}

func TestExportHoldLastsItsTimeoutIfTheLeadersClockIsAhead(t *testing.T) {
	for _, offset := range []time.Duration{-15 * time.Second, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, nil, backup.Policy{})
			cluster.startExport(20 * time.Second)
			requireNoError(t, cluster.backups.ShiftStoredTimes(t.Context(), offset))
			time.Sleep(18 * time.Second)
			cluster.requireHolds(1)
			time.Sleep(8 * time.Second)
			cluster.requireHolds()
		})
	}
}

func TestRestartsDoNotPostponeExpiryOnIdleCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		cluster.createBackup(40 * time.Second)
		for range 3 {
			time.Sleep(15 * time.Second)
			for _, name := range cluster.Names[:3] {
				cluster.CrashNode(name)
			}
			cluster.StartNodes(cluster.Names[:3]...)
			cluster.WaitUntilReady()
		}
		time.Sleep(15 * time.Second)
		cluster.requireHolds()
	})
}

func TestManualBackupsLeaveEntriesForExports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, nil, backup.Policy{})
		err := cluster.backups.AddRegistryEntries(t.Context(), 1000)
		for err == nil {
			_, err = cluster.backups.CreateBackup(t.Context(), time.Hour)
		}
		if errcode.GetCode(err) != errcode.Overloaded || len(cluster.listBackupIDs()) == 0 {
			t.Fatalf("ids=%v, error = %v; expected backups and then a refusal", cluster.listBackupIDs(), err)
		}
		cluster.startExport(time.Hour)
	})
}

func TestCheckpointRequestFollowsMovedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, objectstore.NewMemory(), backup.Policy{})
		release, err := cluster.backups.HoldShard(t.Context(), 1, time.Hour, func(hold backup.Hold) error {
			return hold.WriteCheckpointAfterMoves(t.Context(), "former-node:7000")
		})
		release()
		requireNoError(t, err)
	})
}
