package simulation

import (
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/storage/identity"
)

// All log disks return to copies from one instant of the faults, and the operator takes the steps of `accept-loss --offline`.
// The other hosts keep running.
var _ = registerOperation(operation{
	name: "accept-loss", percent: 12, effects: []string{"copy of all disks"}, counters: []string{"accepted loss"},
	adjustScenario: (&recovery{name: "accepted loss", keepsDisks: true, prepare: prepareLoss}).addToScenario,
})

// prepareLoss stops the deletion of segments from the copy until the recovery. A loss would also include those, which no
// model can predict.
func prepareLoss(c *cluster) preparedRecovery {
	images := map[*host]*waltest.Disk{}
	var point recoveryPoint
	return preparedRecovery{
		savePoint: func() {
			synctest.Wait()
			c.recordEvent("copy of all disks")
			c.store.keepsSegments.Store(true)
			point = recoveryPoint{startTime: time.Now(), endTime: time.Now(), isAcceptedLoss: true}
			for _, h := range c.listHosts(membership.RoleLog) {
				images[h] = h.process.Load().nextDisk.CloneAfterPowerLoss(nil, 0)
			}
		},
		recoverCluster: func() recoveryPoint {
			c.acceptLoss(images)
			return point
		},
	}
}

func (c *cluster) acceptLoss(images map[*host]*waltest.Disk) {
	const shutdownDuration = 3 * time.Second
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
}
