package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// runReplacementTest replaces a stopped voter under 50 kB/s of writes, and returns the longest write until its removal.
func runReplacementTest(t *testing.T, injectFault func(c *testCluster)) (longestWrite time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1)
		c.adjustConfig = func(config *Config) { config.WALBytes = 64 << 20 }
		c.startNodes(c.nodes...)
		c.checkConvergence()
		c.stopNode(c.nodes[2])
		c.writeToAllGroups(10, 40_000)
		injectFault(c)
		stopWrites := c.startWrites(0, 200*time.Millisecond, 10_000)
		c.setPlacement(0, c.nodes[0], c.nodes[1], c.nodes[3])
		c.waitUntil("the stopped voter is removed", 5*time.Minute, func() bool {
			time.Sleep(200 * time.Millisecond)
			startTime := time.Now()
			c.writeToAllGroups(1, 64)
			longestWrite = max(longestWrite, time.Since(startTime))
			_, leader := c.waitForLeader(0)
			return !slices.ContainsFunc(leader.replica.GetStatus().Members, func(m Member) bool { return m.Name == c.nodes[2].Name })
		})
		time.Sleep(time.Second)
		stopWrites()
		c.checkConvergence()
	})
	return longestWrite
}

func TestLearnerIsPromotedOnlyAfterTheWritesDuringItsSnapshot(t *testing.T) {
	if longestWrite := runReplacementTest(t, func(c *testCluster) { c.network.SetLinkBandwidth(110_000) }); longestWrite > 500*time.Millisecond {
		t.Errorf("longest_write=%v, expected at most 500ms", longestWrite)
	}
}

func TestLearnerWithAConstantLagIsPromoted(t *testing.T) {
	const syncDelay = 400 * time.Millisecond
	if longestWrite := runReplacementTest(t, func(c *testCluster) { c.nodes[3].disk.SyncDelay.Store(int64(syncDelay)) }); longestWrite > 5*syncDelay {
		t.Errorf("longest_write=%v, expected at most five times sync_delay=%v", longestWrite, syncDelay)
	}
}

func TestLaggingLearnerWithPeriodicPartitionsIsPromoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1)
		c.startNodes(c.nodes...)
		c.checkConvergence()
		c.stopNode(c.nodes[2])
		_, leader := c.waitForLeader(0)
		learner := c.nodes[3]
		learner.disk.SyncDelay.Store(int64(400 * time.Millisecond))
		stopWrites := c.startWrites(0, 100*time.Millisecond, 64)
		defer stopWrites()
		c.setPlacement(0, c.nodes[0], c.nodes[1], learner)
		for range 4 {
			time.Sleep(15 * time.Second)
			if slices.ContainsFunc(leader.replica.GetStatus().Members, func(m Member) bool { return m.Name == learner.Name && !m.IsLearner }) {
				return
			}
			c.network.Isolate(learner.Address)
			time.Sleep(time.Second)
			c.network.Reconnect(learner.Address)
		}
		t.Errorf("node=%s is no voter after 63s:\n%s", learner.Name, c.formatStatuses())
	})
}

func TestHigherLagAfterAPartitionDelaysPromotion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1)
		c.startNodes(c.nodes...)
		c.checkConvergence()
		c.stopNode(c.nodes[2])
		_, leader := c.waitForLeader(0)
		learner := c.nodes[3]
		learner.disk.SyncDelay.Store(int64(400 * time.Millisecond))
		stopWrites := c.startWrites(0, 200*time.Millisecond, 64)
		defer stopWrites()
		c.setPlacement(0, c.nodes[0], c.nodes[1], learner)
		time.Sleep(15 * time.Second)
		c.network.Isolate(learner.Address)
		time.Sleep(2 * time.Second)
		learner.disk.SyncDelay.Store(int64(2 * time.Second))
		stopMoreWrites := c.startWrites(0, 500*time.Millisecond, 64)
		defer stopMoreWrites()
		c.network.Reconnect(learner.Address)
		reconnectionTime := time.Now()
		c.waitUntil("the learner is a voter", time.Minute, func() bool {
			return slices.ContainsFunc(leader.replica.GetStatus().Members, func(m Member) bool { return m.Name == learner.Name && !m.IsLearner })
		})
		if promotionDelay := time.Since(reconnectionTime); promotionDelay < 30*time.Second {
			t.Errorf("promotion_delay=%v, expected at least 30s", promotionDelay)
		}
	})
}

// The learner's delay rises to 10 s without a silence, and then falls by 0.25 s per second.
func TestLearnerIsNotPromotedWhileTheBacklogOfASlowdownShrinks(t *testing.T) {
	longestWrite := runReplacementTest(t, func(c *testCluster) {
		peakTime := time.Now().Add(20 * time.Second)
		c.network.SetDelay(func(_, to string) time.Duration {
			if to != c.nodes[3].Name {
				return 0
			}
			return max(0, 10300*time.Millisecond-max(time.Until(peakTime)/2, time.Since(peakTime)/4))
		})
	})
	if longestWrite > 500*time.Millisecond {
		t.Errorf("longest_write=%v, expected at most 500ms", longestWrite)
	}
}
