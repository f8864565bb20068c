package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// A backup that fails during a fault can hold objects for backupRetention, or for an eighth of the purge age.
	// Both must end within convergenceTimeout.
	backupRetention, backupPurgeAge = 90 * time.Second, 6 * time.Minute
	backupTimeout                   = 20 * time.Second
)

// Backups are created, verified and deleted.
var _ = registerOperation(operation{
	name: "backup", percent: 20, effects: []string{"verified backup"}, adjustScenario: limitBackupLease,
	start: func(c *cluster, random *rand.Rand) workload {
		return workload{
			sendRequests: func(ctx context.Context) { repeatStep(ctx, random, c.FaultPeriod/5, c.verifyNewBackup) },
			finish:       func() { c.waitUntil(c.deleteBackups) },
		}
	},
})

func limitBackupLease(s *scenario, _ *rand.Rand) {
	s.Policy.PurgeAge = min(s.Policy.PurgeAge, backupPurgeAge)
}

func (c *cluster) getBackups() backup.Cluster {
	return backup.Cluster{Log: c.log, Network: c.network.GetHost(clientHost), Store: c.store.memory}
}

func (c *cluster) createVerifiedBackup() (*backup.Manifest, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), backupTimeout)
	defer cancel()
	manifest, err := c.getBackups().CreateBackup(ctx, backupRetention)
	if err != nil {
		return nil, err
	}
	if report, err := backup.Verify(c.t.Context(), c.store.memory, &manifest); err != nil || report.GetError() != nil {
		c.reportViolation("verify backup_id=%d: error=%v damage=%v", manifest.ID, err, report.GetError())
	}
	return &manifest, nil
}

func (c *cluster) verifyNewBackup() error {
	manifest, err := c.createVerifiedBackup()
	if err != nil {
		return err
	}
	c.counters.addCount("verified backup", 1)
	return c.getBackups().DeleteBackup(c.t.Context(), manifest.ID)
}

// deleteBackups spares the wait for their expiry.
func (c *cluster) deleteBackups() error {
	manifests, err := backup.ListManifests(c.t.Context(), c.store.memory)
	for _, manifest := range manifests {
		if deleteErr := c.getBackups().DeleteBackup(c.t.Context(), manifest.ID); errcode.GetCode(deleteErr) != errcode.NotFound {
			err = errors.Join(err, deleteErr)
		}
	}
	return err
}
