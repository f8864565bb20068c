package multiraft

import (
	"sync"
	"testing"
	"time"
)

func TestFaultyLeaderDelaysAlignedPeersByHalfAnIntervalAtMost(t *testing.T) {
	// A batch arrives up to two delays after the start of its epoch. That must precede the syncDeadline, not equal it.
	const delay = testBatchInterval/4 - time.Microsecond
	for name, injectFault := range map[string]func(*testCluster, *testNode){
		"late frames": func(c *testCluster, faulty *testNode) {
			c.network.SetDelay(func(from, _ string) time.Duration {
				return map[bool]time.Duration{true: 30 * delay, false: delay}[from == faulty.Name]
			})
		},
		"slow disk": func(_ *testCluster, faulty *testNode) { faulty.disk.SyncDelay.Store(int64(30 * delay)) },
	} {
		runCluster(t, 3, 3, 3, func(t *testing.T, c *testCluster) {
			c.setDelays(delay)
			faulty, _ := c.waitForLeader(0)
			var loads sync.WaitGroup
			for group := range c.groups {
				node, leader := c.waitForLeader(group)
				loads.Go(func() {
					const maxLatency = testBatchInterval*3/2 + 3*delay
					if latency := runOpenLoopSteps(t, c, leader, 1500); node != faulty && latency > maxLatency {
						t.Errorf("%s: group=%d has max_latency=%v, expected at most %v", name, group, latency, maxLatency)
					}
				})
			}
			time.Sleep(50 * delay)
			s := faulty.host.session.Load()
			s.runLocked(func() {
				if peerCount := len(s.aligner.arrivedPeers) + len(s.aligner.awaitedPeers); peerCount != 2 {
					t.Errorf("aligned peer_count=%d before the fault, expected 2", peerCount)
				}
			})
			injectFault(c, faulty)
			loads.Wait()
		})
	}
}

func TestAlignedReadsDoNotWaitForSlowSyncs(t *testing.T) {
	const delay, syncDelay, readCount = 50 * time.Microsecond, 3 * time.Millisecond, 50
	runCluster(t, 3, 3, 3, func(t *testing.T, c *testCluster) {
		c.setDelays(delay)
		for _, n := range c.nodes {
			n.disk.SyncDelay.Store(int64(syncDelay))
		}
		var requests sync.WaitGroup
		for group := range c.groups {
			_, leader := c.waitForLeader(group)
			requests.Go(func() { runOpenLoopSteps(t, c, leader, 4000) })
			requests.Go(func() {
				time.Sleep(25 * testBatchInterval)
				var totalLatency time.Duration
				for index := range readCount {
					time.Sleep(time.Duration(index) * testBatchInterval / readCount)
					startTime := time.Now()
					if _, err := leader.readCommands(); err != nil {
						t.Error(err)
					}
					totalLatency += time.Since(startTime)
				}
				if latency, maxLatency := totalLatency/readCount, testBatchInterval*3/4; latency > maxLatency {
					t.Errorf("group=%d has mean_read_latency=%v, expected at most %v", group, latency, maxLatency)
				}
			})
		}
		requests.Wait()
	})
}
