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
