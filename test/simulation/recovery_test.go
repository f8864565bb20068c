package simulation

import (
	"context"
	"math/rand/v2"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/storage/identity"
)

// recoveryPoint bounds the state to which a cluster returns. That has every write that was acknowledged before
// startTime, and none that began after endTime.
type recoveryPoint struct {
	startTime, endTime   time.Time
	keepsIdempotencyKeys bool
}

// TestRecoveryUnderFaults restores the cluster from a backup, or rolls back its log disks and accepts the loss, once or
// twice per seed. Each recovery point is in a period of faults, slot moves and requests, and another one follows it.
func TestRecoveryUnderFaults(t *testing.T) {
	requiredCounters := slices.Concat(keyedWriteCounters, []string{
		"restored cluster", "accepted loss", "recovery that lost writes", "recovered recycled collection", "refused stale version",
		"compared versions", "compared attributes", "moved collection", "expired record", "rewritten expired ID", "compared replicas",
		"backup during a move",
	})
	if isRaceDetectorEnabled() && *seedCountFlag == 0 {
		*seedCountFlag = 1 // A seed then takes 12 to 60 s. make test-simulation runs further ones.
		defer func() { *seedCountFlag = 0 }()
	}
	runSeeds(t, 1, requiredCounters, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 6))
		runCluster(t, random, totals, func(c *cluster) { c.runRecoveries(random, seed) }, func(selected *scenario) {
			selected.HasSlotMoves, selected.DocumentBytes = true, 20
			selected.FaultPeriod = selected.FaultPeriod * 2 / 3
		})
	})
}

func (c *cluster) runRecoveries(random *rand.Rand, seed uint64) {
	type recovery func(*recoveryWorkload, *rand.Rand) recoveryPoint
	restore, loss := c.runPeriodAndRestore, c.runPeriodAndAcceptLoss
	sequences := [][]recovery{{restore}, {loss}, {restore, loss}, {loss, restore}, {restore, restore}, {loss, loss}}
	workload := c.createRecoveryWorkload(random)
	for _, runRecovery := range sequences[seed%uint64(len(sequences))] {
		workload.returnToPoint(runRecovery(workload, random))
		c.auditOverflow = nil // Its writes may be lost.
		c.waitUntil(c.compareAttributes)
	}
	c.runFaultPeriod(workload, random, faultKinds, func() {})
	c.waitUntil(c.checkSlots)
	c.waitUntil(c.checkReplication)
	c.verifyBackupDuringMove(workload.model, random)
	c.verifyNewBackup()
	c.waitForConvergence()
	c.waitUntil(c.compareAttributes)
	c.restartHosts(c.listHosts(membership.RoleQuery))
	workload.compareModels()
	if c.auditOverflow != nil {
		c.waitUntil(c.auditOverflow)
	}
	c.compareReplicas()
}

// verifyNewBackup also starts a sweep of the holds, by its deletion. A shard that is added after an accepted loss opens a hold
// for that history, which would otherwise keep its borrowed blobs until the periodic sweep, 10 minutes later.
func (c *cluster) verifyNewBackup() {
	backups, ctx := backup.Cluster{Log: c.log, Network: c.network.GetHost(clientHost), Store: c.store.memory}, c.t.Context()
	var manifest backup.Manifest
	c.waitUntil(func() (err error) {
		manifest, err = backups.CreateBackup(ctx, time.Hour)
		return err
	})
	if report, err := backup.Verify(ctx, backups.Store, &manifest); err != nil || report.GetError() != nil {
		c.reportViolation("verify backup_id=%d: error=%v damage=%v", manifest.ID, err, report.GetError())
	}
	c.waitUntil(func() error { return backups.DeleteBackup(ctx, manifest.ID) })
}

// verifyBackupDuringMove pauses a move of the model's collection, which has a log tail, before the move's decision.
func (c *cluster) verifyBackupDuringMove(model *modelClient, random *rand.Rand) {
	const attemptCount, pauseTimeout = 20, 10 * time.Second
	id := collection.ID(uuid.MustParse(path.Base(model.path)))
	pause, resumeMove := context.WithTimeout(c.t.Context(), pauseTimeout)
	defer c.waitUntil(c.checkSlots)
	defer resumeMove()
	step := pickValue(random, policy.MoveStepFrozen, policy.MoveStepInstalled)
	for range attemptCount {
		if model.writeRandomBatch() != nil {
			return
		}
		c.orderMove(pause, random, id)
		select {
		case c.movePauses[step] <- pause:
			c.recordEvent("backup during a move")
			c.verifyNewBackup()
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// runFaultPeriod calls savePoint at a random time during the faults. Afterwards no request has an unknown outcome.
func (c *cluster) runFaultPeriod(workload *recoveryWorkload, random *rand.Rand, kinds []faultKind, savePoint func()) {
	ctx, cancel := context.WithTimeout(c.t.Context(), c.FaultPeriod)
	defer cancel()
	var tasks sync.WaitGroup
	moveRandom, faultRandom := deriveRandom(random), deriveRandom(random)
	tasks.Go(func() { workload.sendRequests(ctx) })
	tasks.Go(func() { c.monitorManifests(ctx) })
	tasks.Go(func() { c.runSlotMoves(ctx, moveRandom) })
	tasks.Go(func() { c.injectFaultKinds(ctx, faultRandom, kinds) })
	time.Sleep(time.Duration((0.2 + 0.6*random.Float64()) * float64(c.FaultPeriod)))
	savePoint()
	tasks.Wait()
	c.restoreAfterDestroyedNodes()
	workload.compareModels()
}

// runPeriodAndRestore replaces the cluster by one with the same addresses, on a new store that a restore has filled.
func (c *cluster) runPeriodAndRestore(workload *recoveryWorkload, random *rand.Rand) (point recoveryPoint) {
	backups := backup.Cluster{Log: c.log, Network: c.network.GetHost(clientHost), Store: c.store.memory}
	var manifest *backup.Manifest
	createBackup := func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout/4)
		defer cancel()
		startTime := time.Now()
		created, err := backups.CreateBackup(ctx, time.Hour)
		if err == nil {
			manifest, point = &created, recoveryPoint{startTime: startTime, endTime: time.Now()}
		}
		return err
	}
	c.runFaultPeriod(workload, random, faultKinds, func() { c.recordEvent("backup during faults", "error", createBackup()) })
	if manifest == nil {
		c.waitUntil(createBackup)
	}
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
	c.recordEvent("restored cluster", "start_time", point.startTime, "end_time", point.endTime)
	c.store, c.hosts, c.cacheDirectory = destination, nil, filepath.Join(c.cacheDirectory, "restored")
	c.addFoundingHosts()
	c.connectToLog()
	return point
}

// runPeriodAndAcceptLoss returns all log disks to copies from one instant, and takes the steps of `accept-loss --offline`.
// The other hosts keep running. A loss also includes the segments that were deleted since the copies, which no model
// can predict, so the store deletes none in that time.
func (c *cluster) runPeriodAndAcceptLoss(workload *recoveryWorkload, random *rand.Rand) (point recoveryPoint) {
	const shutdownDuration = 3 * time.Second
	images := map[*host]*waltest.Disk{}
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.changesDisks })
	c.runFaultPeriod(workload, random, kinds, func() {
		synctest.Wait()
		c.recordEvent("copy of all disks")
		c.store.keepsSegments.Store(true)
		point = recoveryPoint{startTime: time.Now(), endTime: time.Now(), keepsIdempotencyKeys: true}
		for _, h := range c.listHosts(membership.RoleLog) {
			images[h] = h.process.Load().nextDisk.CloneAfterPowerLoss(nil, 0)
		}
	})
	c.waitUntil(c.checkReadiness)
	c.store.lateRequests.Wait()
	for h, image := range images {
		if !h.stopProcess(outage{duration: shutdownDuration + time.Second, replaceDisk: func(*waltest.Disk) *waltest.Disk { return image }}) {
			c.t.Fatalf("violation: node=%s has stopped after the faults", h)
		}
	}
	clock.SleepFor(c.t.Context(), shutdownDuration)
	requireNoError(c.t, identity.FenceReleasesWithoutHistories(c.t.Context(), c.store.memory))
	history, err := rollback.StartHistory(c.t.Context(), c.store.memory, c.logger, rollback.AcceptAllLosses)
	requireNoError(c.t, err)
	c.recordEvent("accepted loss", "history", history)
	c.connectToLog()
	c.store.keepsSegments.Store(false)
	return point
}
