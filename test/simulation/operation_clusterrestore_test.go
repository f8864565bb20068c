package simulation

import (
	"context"
	"path/filepath"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/model/collection"
)

// A backup is taken during the faults. The cluster is then replaced by one with the same addresses, on a new store that
// a restore has filled.
var _ = registerOperation(operation{
	name: "cluster-restore", percent: 12, effects: []string{"backup for a restore"},
	counters:       []string{"restored cluster", "recovery that lost writes", "recovered collection", "compared attributes"},
	rareCounters:   []string{"backup during a move"},
	adjustScenario: (&recovery{name: "restore", prepare: prepareRestore}).addToScenario,
})

func prepareRestore(c *cluster) preparedRecovery {
	var manifest *backup.Manifest
	var point recoveryPoint
	createBackup := func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout/4)
		defer cancel()
		startTime := time.Now()
		created, err := c.getBackups().CreateBackup(ctx, time.Hour)
		if err == nil {
			manifest, point = &created, recoveryPoint{startTime: startTime, endTime: time.Now()}
			c.recordEvent("backup for a restore")
		}
		return err
	}
	return preparedRecovery{
		savePoint: func() { c.recordEvent("backup during faults", "error", createBackup()) },
		recoverCluster: func() recoveryPoint {
			if manifest == nil {
				c.waitUntil(createBackup)
			}
			c.restoreBackup(manifest)
			c.recordEvent("restored cluster", "start_time", point.startTime, "end_time", point.endTime)
			return point
		},
	}
}

func (c *cluster) restoreBackup(manifest *backup.Manifest) {
	c.removeHosts(c.listHosts(""))
	c.supervisors.Wait()
	c.store.lateRequests.Wait()
	c.transport.CloseIdleConnections()

	destination, ctx := newObjectStore(c), c.t.Context()
	if _, err := backup.Restore(ctx, c.store.memory, destination.memory, manifest, backup.FailOnDamage); err != nil {
		c.t.Fatalf("violation: restore of backup_id=%d: %v", manifest.ID, err)
	}
	objects, err := destination.memory.ListObjects(ctx, collection.SegmentKeyPrefix, "", 1<<20)
	requireNoError(c.t, err)
	for _, object := range objects {
		destination.uploads[object.Key], err = destination.memory.GetObject(ctx, object.Key)
		requireNoError(c.t, err)
	}
	c.store, c.hosts, c.cacheDirectory = destination, nil, filepath.Join(c.cacheDirectory, "restored")
	c.addFoundingHosts()
	c.connectToLog()
}
