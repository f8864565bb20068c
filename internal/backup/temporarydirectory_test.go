package backup_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node"
)

func TestVerifyAndRestoreNeedNoTemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) { config.Policy.FlushAge = time.Hour })
		source.writeRecords("notes", 0, 3, "uncompacted")
		manifest := source.createBackup(time.Hour)
		_, err := backup.Verify(t.Context(), source.Store, &manifest)
		requireNoError(t, err)
		source.restoreBackup(manifest.ID).requireDatabase(source.readDatabase())
	})
}
