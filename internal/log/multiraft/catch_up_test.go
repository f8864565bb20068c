package multiraft

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
)

// startReads keeps the leader's node busy, with a queue of linkDelay, until the returned function is called.
func startReads(leader *testApplication, linkDelay time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reader sync.WaitGroup
	controller := leader.replica.session.config.Controller
	controller.ReportLatency(overload.ResourceLink, 0)
	reader.Go(func() {
		for clock.SleepFor(ctx, 5*time.Millisecond) {
			leader.replica.session.runLocked(func() {
				for range minBusyRequestCount {
					leader.replica.ReadIndex(func(error) {})
					controller.CountRequest()
					controller.ReportLatency(overload.ResourceLink, linkDelay)
				}
			})
		}
	})
	return func() {
		cancel()
		reader.Wait()
	}
}

func TestCatchUpIsPacedOnlyWhileRequestsDoNotNeedIt(t *testing.T) {
	t.Parallel()
	const missedBytes, pacedDuration = 16 << 20, 2 * time.Second
	for name, test := range map[string]struct{ isIdle, hasSpareLink, needsSnapshot, isNeededForQuorum, hasLateCommits, isWALFilling, isPaced bool }{
		"appends":       {isPaced: true},
		"snapshot":      {needsSnapshot: true, isPaced: true},
		"late commits":  {needsSnapshot: true, hasLateCommits: true, isPaced: true},
		"filling WAL":   {needsSnapshot: true, isWALFilling: true},
		"spare link":    {hasSpareLink: true},
		"idle leader":   {isIdle: true},
		"only follower": {isNeededForQuorum: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1)
			c.adjustConfig = func(config *Config) {
				config.Controller = overload.NewController(overload.Config{ProcessorCount: 4}, nil)
				if config.WALBytes = 4 * missedBytes; test.isWALFilling {
					config.WALBytes = missedBytes * 3 / 2
				}
			}
			c.startNodes(c.nodes...)
			c.checkConvergence()
			_, leader := c.waitForLeader(0)
			lagging := c.nodes[2]
			c.stopNode(lagging)
			c.writeToAllGroups(64, missedBytes/64)
			if test.needsSnapshot {
				lagging.disk = waltest.NewDisk()
			}
			if test.hasSpareLink {
				defer startReads(leader, 0)()
			} else if !test.isIdle {
				defer startReads(leader, 50*time.Millisecond)()
			}
			time.Sleep(time.Second)
			startTime := time.Now()
			c.startNodes(lagging)
			if test.isNeededForQuorum {
				time.Sleep(300 * time.Millisecond)
				c.stopNode(c.nodes[1])
				c.writeToAllGroups(1, 64)
			}
			if test.hasLateCommits {
				time.Sleep(300 * time.Millisecond)
				c.nodes[1].disk.SyncDelay.Store(int64(900 * time.Millisecond))
				leader.submitCommand(c.lastCommandID.Add(1), 64)
			}
			c.waitUntilRecovered(lagging)
			if duration := time.Since(startTime); (duration > pacedDuration*3/4) != test.isPaced || duration > 2*pacedDuration {
				t.Errorf("%s: catching up took %v of virtual time, expected is_paced=%t", name, duration, test.isPaced)
			}
		})
	}
}

// One lagging group retains the oldest file of the shared WAL, and thereby everything that the other groups write.
func TestFollowerThatLagsInOneGroupStaysNearItsWALBudget(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		follower := c.nodes[2]
		replica := follower.getApplication(0).replica
		setStalled := func(isStalled bool) {
			replica.session.runLocked(func() {
				replica.restart.checker = rollback.Checker{}
				if isStalled {
					replica.restart.checker.ObserveReplacedEntries()
				}
			})
		}
		// In between, the follower receives up to maxInflightBytes per group at once, which exceeds this test's budget.
		for _, isStalled := range []bool{true, false} {
			setStalled(isStalled)
			for range 40 {
				c.writeToAllGroups(8, 16<<10)
				c.releasePayloads()
				time.Sleep(200 * time.Millisecond)
			}
			if size, budget := follower.measureWALBytes(), int(replica.session.config.WALBytes); size > budget*5/4 {
				t.Errorf("is_stalled=%t: wal_bytes=%d with budget=%d", isStalled, size, budget)
			}
		}
	})
}

// Only the follower has both groups, so the DiskUsage of neither leader shows its pressure.
func TestFollowerAtItsWALBudgetResumesWhenAnotherGroupObeysReclaimIndex(t *testing.T) {
	runCluster(t, 5, 3, 2, func(t *testing.T, c *testCluster) {
		follower := c.nodes[2]
		c.setPlacement(1, c.nodes[3], c.nodes[4], follower)
		time.Sleep(10 * time.Second)
		c.checkConvergence()
		for range 24 {
			c.writeToGroup(1, 8, 16<<10)
			_, leader := c.waitForLeader(1)
			if err := c.tryCommand(leader, 0, 16); err != nil {
				t.Fatal(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		if time.Sleep(5 * time.Second); follower.getDiskUsage() < 1 || c.isConverged(1) {
			t.Fatalf("disk_usage=%.2f, expected a follower that lags at its budget\n%s", follower.getDiskUsage(), c.formatStatuses())
		}
		c.waitUntil("group=1 converges without a further write", 5*time.Second, func() bool {
			c.releaseReclaimedPayloads(1)
			return c.isConverged(1)
		})
	})
}
