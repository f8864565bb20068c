package backup_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock/clocktest"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// startUpgradedCluster also returns a backup from before the upgrade.
func startUpgradedCluster(t *testing.T, finalizationDelay time.Duration) (*testCluster, backup.Manifest) {
	build := version.Build{Release: "test", BinaryVersion: version.Floor}
	c := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
		config.Build, config.FinalizationDelay = build, finalizationDelay
	})
	early := c.createBackup(time.Hour)
	build = version.GetBuild()
	for _, name := range []string{"log-0", "log-1", "log-2"} {
		c.ShutDownNode(name)
		c.StartNode(name)
		c.WaitUntilReady()
	}
	return c, early
}

func (c *testCluster) requireBinaryVersion() {
	c.t.Helper()
	for shard := range statemachine.ShardID(c.backups.Log.GetShardCount() + 1) {
		if active, err := statemachine.ReadVersion(c.t.Context(), c.backups.Log, shard); err != nil || active != version.Binary {
			c.t.Errorf("shard=%d has version=%d, expected %d; error=%v", shard, active, version.Binary, err)
		}
	}
}

func TestRestoreLowersNoShardToTheVersionOfTheSystemShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		source, early := startUpgradedCluster(t, time.Millisecond)
		time.Sleep(30 * time.Second)
		source.writeRecords("deleted", 0, 2, "document")
		source.deleteCollection("deleted")
		source.api.RequireSuccess(t, http.MethodPost, source.api.GetOrCreateCollection(t, "expiring")+"/add", object{
			"ids": []string{"a"}, "embeddings": [][]int{{1}}, "metadatas": []object{{"logvec:expires_at": time.Now().Add(time.Hour).Unix()}},
		}, nil)
		restored := source.restoreMixedBackup(early, source.createBackup(time.Hour), statemachine.SystemShard)
		restored.requireDatabase(source.readDatabase())
		restored.requireBinaryVersion()
	})
}

func TestSystemShardRepeatsAFinalizationThatADataShardHasKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startUpgradedCluster(t, membership.ManualFinalization)
		requireNoError(t, statemachine.RaiseVersion(t.Context(), c.backups.Log, 1, version.Binary))
		time.Sleep(10 * time.Second)
		c.requireBinaryVersion()
	})
}
