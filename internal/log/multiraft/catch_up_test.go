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

// measureCatchUp lets the third node miss the writes of absence, on a leader whose reads queue for linkDelay. Eight groups write
// 2 MB/s in all, which is the minimum rate of the catch-up. It returns the time to catch up, and the longest write meanwhile.
func measureCatchUp(t *testing.T, absence, linkDelay time.Duration, hasFlushes bool) (duration, longestWrite time.Duration) {
	c := startCatchUpCluster(t, 8, 1)
	leaderNode, leader := c.waitForLeader(0)
	defer startReads(leader, linkDelay)()
	if hasFlushes {
		defer c.startFlushes(500 * time.Millisecond)()
	} else {
		leaderNode.host.session.Load().runLocked(func() { leaderNode.host.config.SnapshotFlushTimeout = 0 })
	}
	c.network.SetBandwidth(leaderNode.Address, 10_000_000)
	c.isolateNode(c.nodes[2])
	for group := range c.groups {
		defer c.startWrites(group, 100*time.Millisecond, 25_000)()
		time.Sleep(12 * time.Millisecond)
	}
	time.Sleep(absence)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for clock.SleepFor(ctx, 20*time.Millisecond) {
			startTime := time.Now()
			if err := c.tryWrite(0, 64); err != nil {
				t.Errorf("a write failed during the catch-up: %v", err)
			}
			longestWrite = max(longestWrite, time.Since(startTime))
		}
	})
	c.network.Reconnect(c.nodes[2].Address)
	duration = c.waitUntilCaughtUp(c.nodes[2])
	cancel()
	writer.Wait()
	return duration, longestWrite
}

func TestCatchUpFinishesUnderLoadWithoutDelayingWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		absence, linkDelay, minDuration, maxDuration time.Duration
		hasFlushes                                   bool
	}{
		"entries":                     {absence: 15 * time.Second, minDuration: 6 * time.Second, maxDuration: 12 * time.Second},
		"entries on a congested link": {absence: 10 * time.Second, linkDelay: 50 * time.Millisecond, minDuration: 7 * time.Second, maxDuration: 11 * time.Second},
		"snapshots":                   {absence: 25 * time.Second, minDuration: 8 * time.Second, maxDuration: 18 * time.Second, hasFlushes: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			duration, longestWrite := measureCatchUp(t, test.absence, test.linkDelay, test.hasFlushes)
			if duration < test.minDuration || duration > test.maxDuration || longestWrite > 50*time.Millisecond {
				t.Errorf("%s: duration=%v longest_write=%v, expected %v to %v, and at most 50ms", name, duration, longestWrite, test.minDuration, test.maxDuration)
			}
		})
	}
}

// The quorum needs only the follower with the shorter lag, so the other one must not take half of the link.
func TestOnlyTheFollowerThatCompletesTheQuorumSoonestIsNotPaced(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		_, leader := c.waitForLeader(0)
		time.Sleep(time.Second)
		r := leader.replica
		r.session.runLocked(func() {
			near, far := r.remotes[3], r.remotes[2]
			near.lag, far.lag = &laggingFollower{missedBytes: 1 << 10}, &laggingFollower{missedBytes: 1 << 30}
			if isNearNeeded, isFarNeeded := r.areRequestsWaitingFor(near), r.areRequestsWaitingFor(far); !isNearNeeded || isFarNeeded {
				t.Errorf("is_near_needed=%t is_far_needed=%t, expected true and false", isNearNeeded, isFarNeeded)
			}
			near.lag, far.lag = nil, nil
			if r.areRequestsWaitingFor(near) || r.areRequestsWaitingFor(far) {
				t.Error("the quorum needs one of two current followers, expected neither")
			}
		})
	})
}

func TestWindowBoundsTheQueueOfAnyLinkAndFillsIt(t *testing.T) {
	for _, bytesPerSecond := range []float64{500_000, 5_000_000, 20_000_000} {
		for _, baseRoundTrip := range []time.Duration{time.Millisecond, 400 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				const transferBytes, duration = 16 << 10, 40 * time.Second
				var window catchUpWindow
				var acknowledgmentTimes []time.Time
				var linkIdleTime time.Time
				var longestQueue time.Duration
				sentBytes := 0
				for startTime := time.Now(); time.Since(startTime) < duration; acknowledgmentTimes = acknowledgmentTimes[1:] {
					for ; window.inflightBytes < window.getLimitBytes(); sentBytes += transferBytes {
						window.startTransfer(&transfer{byteCount: transferBytes})
						queue := max(0, time.Until(linkIdleTime))
						linkIdleTime = time.Now().Add(queue + time.Duration(transferBytes/bytesPerSecond*float64(time.Second)))
						acknowledgmentTimes, longestQueue = append(acknowledgmentTimes, linkIdleTime.Add(baseRoundTrip)), max(longestQueue, queue)
					}
					time.Sleep(time.Until(acknowledgmentTimes[0]))
					window.finishTransfer(window.transfers[0], true)
				}
				usage := float64(sentBytes) / duration.Seconds() / bytesPerSecond
				if maxQueue := baseRoundTrip + 3*maxWindowDelay; usage < 0.8 || longestQueue > maxQueue {
					t.Errorf("bytes_per_second=%.0f base_round_trip=%v: usage=%.2f longest_queue=%v, expected at least 0.8 and at most %v",
						bytesPerSecond, baseRoundTrip, usage, longestQueue, maxQueue)
				}
			})
		}
	}
}

func TestFlushesArePacedUntilTheWALIsNearItsBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		c.adjustConfig = func(config *Config) {
			config.Controller = overload.NewController(overload.Config{ProcessorCount: 1}, nil)
		}
		c.startNodes(c.nodes...)
		node, leader := c.waitForLeader(0)
		defer startReads(leader, 0)()
		flow := node.host.config.Controller.GetFlow(overload.ClassFlush)
		for _, diskUsage := range []float64{reclaimShare + checkpointShare/2, pressureShare} {
			for node.getDiskUsage() < diskUsage {
				c.writeToAllGroups(1, 16<<10)
				time.Sleep(retentionInterval)
			}
			time.Sleep(time.Second)
			flow.TryAcquireBytes(1 << 30) // A flush in progress has used its rate.
			status, isExpected := leader.replica.GetLogStatus(), diskUsage < pressureShare
			if isPaced := !flow.TryAcquireBytes(1); isPaced != isExpected || status.IsReclaimPaced != isExpected || status.ReclaimIndex == 0 {
				t.Errorf("disk_usage=%.2f: is_paced=%t status=%+v, expected a ReclaimIndex and is_paced=%t", diskUsage, isPaced, status, isExpected)
			}
		}
	})
}
