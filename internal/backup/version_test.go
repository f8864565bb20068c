package backup_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestRestoredClusterKeepsTheVersionOfItsBackup(t *testing.T) {
	for _, expected := range []version.Version{version.Floor, version.Binary} {
		synctest.Test(t, func(t *testing.T) {
			source := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) {
				config.Build = version.Build{Release: "test", BinaryVersion: expected}
			})
			source.writeRecords("notes", 0, 2, "first")
			restored := source.restoreBackup(source.createBackup(time.Hour).ID)
			restored.requireDatabase(source.readDatabase())
			for shard := range statemachine.ShardID(restored.backups.Log.GetShardCount() + 1) {
				active, err := statemachine.ReadVersion(t.Context(), restored.backups.Log, shard)
				if err != nil || active != expected {
					t.Errorf("shard=%d has version=%d, expected %d; error=%v", shard, active, expected, err)
				}
			}
		})
	}
}
