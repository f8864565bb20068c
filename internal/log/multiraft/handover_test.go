package multiraft

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/log/raftstore"
)

// The disks of the leader and of one follower are full, so the other follower could not be elected.
func TestLeaderStaysWhileNoMajorityCanStoreAVote(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		node, leader := c.waitForLeader(0)
		for _, n := range []*testNode{c.getOtherNodes(node)[0], node} {
			n.disk.IsFull.Store(true)
			_ = c.tryWrite(0, 64) // The write makes the WAL find its disk full.
			time.Sleep(3 * time.Second)
		}
		if err := c.checkRead(leader); err != nil {
			t.Errorf("read: error=%v", err)
		}
		c.endFaults()
	})
}

func TestStalledLeaderThatCannotProposeHandsOver(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		node, _ := c.waitForLeader(0)
		node.disk.SyncDelay.Store(int64(10 * time.Second))
		// A record of an unknown instance represents the appends of other groups.
		log, record := node.host.session.Load().wal, raftstore.Record{Kind: raftstore.RecordEntry}
		log.Append(record.AppendPrefix(nil), make([]byte, maxPendingWALBytes))
		log.Flush()
		c.waitUntilLeaderIs(false, node, 2*time.Second)
		c.endFaults()
		time.Sleep(10 * time.Second)
		c.releasePayloads()
	})
}

// The stall of all disks begins after the followers have synced an entry, and before the leader has.
func TestSharedStallThatReachesTheLeaderFirstCausesNoElection(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		node, leader := c.waitForLeader(0)
		expectedTerm := leader.replica.GetStatus().Term
		node.disk.SyncDelay.Store(int64(2 * time.Second))
		c.writeToAllGroups(1, 64)
		for _, follower := range c.getOtherNodes(node) {
			follower.disk.SyncDelay.Store(int64(2 * time.Second))
		}
		time.Sleep(8 * time.Second)
		if term := leader.replica.GetStatus().Term; term != expectedTerm {
			t.Errorf("term=%d, expected %d", term, expectedTerm)
		}
		c.endFaults()
	})
}

// The entry needs 24 s to reach both followers.
func TestSlowLeaderYieldsWithoutItsQueuedEntries(t *testing.T) {
	for _, areFollowersSeparated := range []bool{false, true} {
		runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
			time.Sleep(3 * time.Second)
			node, leader := c.waitForLeader(0)
			followers := c.getOtherNodes(node)
			if areFollowersSeparated {
				c.network.Block(followers[0].Address, followers[1].Address)
				c.network.Block(followers[1].Address, followers[0].Address)
			}
			c.network.SetBandwidth(node.Address, 50_000)
			leader.submitCommand(c.lastCommandID.Add(1), 600_000)
			time.Sleep(time.Second)
			c.setPlacement(0, followers[0], followers[1], node)
			c.waitUntil("the slow node has stepped down", 6*time.Second, func() bool { return !leader.replica.GetStatus().IsLeader })
			if areFollowersSeparated {
				c.network.SetBandwidth(node.Address, 0)
				c.writeToAllGroups(1, 64)
			} else {
				c.checkWritesContinue(time.Second)
			}
			c.network.SetBandwidth(node.Address, 0)
			c.endFaults()
		})
	}
}

func TestRoundTripIsKnownWhileProbesWaitBehindLargeEntries(t *testing.T) {
	s, now := newSession(&Host{}, 0), time.Now()
	p := s.transport.getPeer(Node{Name: "peer"})
	s.tickCount, p.lastHeardTick = 100, 100
	for range 4 * time.Second / probeInterval {
		now = now.Add(probeInterval)
		s.latency.sendProbe(p, now, true)
	}
	if roundTrip := getKnownLatency(p.latency.getRoundTrip(now)); roundTrip < 2*time.Second {
		t.Errorf("round_trip=%v after 4s without a reply, expected at least 2s", roundTrip)
	}
}

func TestLeadershipDoesNotReturnToANodeWhoseRoundTripExceedsTheElectionTimeout(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.setPlacement(0, c.nodes...)
		c.checkConvergence()
		c.network.SetDelay(func(from, to string) time.Duration {
			if from == c.nodes[0].Name || to == c.nodes[0].Name {
				return 315 * time.Millisecond
			}
			return 0
		})
		c.stopNode(c.nodes[0])
		c.waitForLeader(0)
		c.startNodes(c.nodes[0])
		time.Sleep(10 * time.Second)
		_, leader := c.waitForLeader(0)
		expectedTerm := leader.replica.GetStatus().Term
		if time.Sleep(20 * time.Second); leader.replica.GetStatus().Term != expectedTerm || leader == c.nodes[0].getApplication(0) {
			t.Errorf("leadership=%+v, expected term=%d on another node than %s", leader.replica.GetStatus().Leadership, expectedTerm, c.nodes[0].Name)
		}
		c.network.SetDelay(nil)
		c.waitUntilLeaderIs(true, c.nodes[0], 10*time.Second)
	})
}

// Small entries share the connection of the heartbeats, so the node loses group 0 whenever it leads it. Group 1 is idle.
func TestLeadershipDoesNotKeepReturningToANodeWithASaturatedLink(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		c.setPlacement(0, c.nodes...)
		c.setPlacement(1, c.nodes...)
		isLeadingIdleGroup := func() bool { return node.getApplication(1).replica.GetStatus().IsLeader }
		c.checkConvergence()
		c.waitUntil("the node leads group=1", 10*time.Second, isLeadingIdleGroup)
		c.network.SetBandwidth(node.Address, 50_000)
		node.getApplication(0).submitCommand(c.lastCommandID.Add(1), 100_000)
		c.waitUntilLeaderIs(false, node, 2*time.Second)
		time.Sleep(time.Second)
		expectedCount := node.getCounter("logvec_raft_elections_won_total")
		time.Sleep(55 * time.Second)
		count, cause := node.getCounter("logvec_raft_elections_won_total"), node.host.GetHealth().SlowCause
		if count != expectedCount || cause != leadership.CauseLink || isLeadingIdleGroup() {
			t.Errorf("election_count=%v slow_cause=%q, expected %v, the link and no leadership", count, cause, expectedCount)
		}
		c.network.SetBandwidth(node.Address, 0)
		c.waitUntilLeaderIs(true, node, 10*time.Second)
	})
}

// The node's messages wait for 0.69 s, which exceeds the election timeout and is below minOverdueAge.
func TestNodeThatLosesALeadershipToItsLinkTwiceReportsThat(t *testing.T) {
	for secondCause, injectFault := range map[leadership.SlowCause]func(*testCluster, *testNode){
		leadership.CauseLink: func(c *testCluster, node *testNode) {
			endTime := time.Now().Add(690 * time.Millisecond)
			c.network.SetDelay(func(from, _ string) time.Duration {
				if from == node.Name {
					return max(0, time.Until(endTime))
				}
				return 0
			})
		},
		"": func(_ *testCluster, node *testNode) {
			node.host.session.Load().runLocked(func() { time.Sleep(800 * time.Millisecond) })
		},
	} {
		for phase := range 4 {
			runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
				node := c.nodes[0]
				c.setPlacement(1, c.nodes...) // One delay then ends two leaderships.
				for index, expectedCause := range []leadership.SlowCause{"", "", secondCause} {
					if index < 2 {
						time.Sleep(maxRedepositionAge)
					}
					// A probe from the very start of the delay could become overdue, which is a verdict of its own.
					s, probeTime := node.host.session.Load(), time.Time{}
					s.runLocked(func() { probeTime = s.latency.lastProbeTime })
					time.Sleep(time.Until(probeTime.Add(probeInterval + tickInterval/2 + time.Duration(phase)*tickInterval)))
					injectFault(c, node)
					c.waitUntilLeaderIs(false, node, 2*time.Second)
					time.Sleep(10 * time.Second)
					leader, _ := c.waitForLeader(0)
					if cause := node.host.GetHealth().SlowCause; cause != expectedCause || (leader == node) != (expectedCause == "") {
						t.Fatalf("phase=%d index=%d: slow_cause=%q and leader=%s, expected slow_cause=%q", phase, index, cause, leader.Name, expectedCause)
					}
				}
			})
		}
	}
}

// A gradual delay causes no election timeout, and no call to the planner would succeed.
func TestDistantLeaderYieldsOnlyToAMajorityThatIsNear(t *testing.T) {
	for _, areAllDistant := range []bool{false, true} {
		runBalancedCluster(t, 3, func(_ *testing.T, c *testCluster) {
			stopWrites, startTime := c.startWrites(0, 100*time.Millisecond, 64), time.Now()
			c.network.SetDelay(func(from, to string) time.Duration {
				if areAllDistant || from == c.nodes[0].Name || to == c.nodes[0].Name {
					return min(time.Since(startTime)/4, 550*time.Millisecond)
				}
				return 0
			})
			if areAllDistant {
				c.requireElectionCount(0, func() { time.Sleep(20 * time.Second) })
			} else {
				c.waitUntilLeaderIs(false, c.nodes[0], 10*time.Second)
			}
			c.network.SetDelay(nil)
			stopWrites()
		})
	}
}
