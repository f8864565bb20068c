package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestIsolatedLeaderFailsReadsAndLosesItsUncommittedEntries(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		node, leader := c.waitForLeader(0)
		c.network.Isolate(node.Address)
		start, lostID := time.Now(), c.lastCommandID.Add(1)
		result := leader.submitCommand(lostID, 64)
		if _, err := leader.readCommands(); !errors.Is(err, ErrNotLeader) || time.Since(start) > 2*electionTicks*tickInterval {
			t.Errorf("read on the isolated leader: error=%v after %v", err, time.Since(start))
		}
		if err := <-result; err == nil {
			t.Error("the isolated leader acknowledged a write")
		}
		c.writeToAllGroups(3, 64)
		c.network.Heal()
		c.checkConvergence()
		commands, _ := leader.getCommands()
		for _, command := range commands {
			if command.ID == lostID {
				t.Errorf("uncommitted command=%d was applied", lostID)
			}
		}
	})
}

func TestReadsShareOnlyARoundThatWasNotIssued(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		const delay = 10 * time.Millisecond
		c.network.SetDelay(func(_, _ string) time.Duration { return delay })
		node, leader := c.waitForLeader(0)
		durations := make(chan time.Duration, 20)
		for range 2 {
			start := time.Now()
			node.host.session.Load().runLocked(func() {
				for range 10 {
					leader.replica.ReadIndex(func(error) { durations <- time.Since(start) })
				}
			})
			time.Sleep(delay / 2)
		}
		for range 20 {
			if duration := <-durations; duration != 2*delay {
				t.Errorf("read took %v, expected one round trip", duration)
			}
		}
		if count := node.getCounter("logvec_raft_read_rounds_total"); count != 2 {
			t.Errorf("round_count=%v, expected 2", count)
		}
	})
}

func TestGroupWithoutAQuorumDelaysOtherGroupsBriefly(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		c.setPlacement(1, c.nodes[0])
		c.checkConvergence()
		c.network.Isolate(c.nodes[0].Address)
		stuck, healthy := c.nodes[0].getApplication(0), c.nodes[0].getApplication(1)
		// Both join one batch. In two, they would delay the write and the read below by one interval each.
		c.nodes[0].host.session.Load().runLocked(func() {
			stuck.submitCommand(c.lastCommandID.Add(1), 64)
			stuck.replica.ReadIndex(func(error) {})
		})
		synctest.Wait()
		start := time.Now()
		if err := errors.Join(c.tryWrite(1, 64), c.checkRead(healthy)); err != nil || time.Since(start) > testBatchInterval {
			t.Errorf("error=%v after %v", err, time.Since(start))
		}
		c.network.Heal()
	})
}

func TestConfirmedReadWaitsForItsIndexToBeApplied(t *testing.T) {
	completedCount := 0
	r := &Replica{appliedIndex: 4, config: groupConfig{Members: []member{{}}}}
	r.reads.issued = []issuedRead{{round: 1, index: 5, Read: readCallback(func(error) { completedCount++ })}}
	r.completeReads()
	if completedCount != 0 {
		t.Fatal("the read completed at applied_index=4, before index=5")
	}
	r.appliedIndex = 5
	if r.completeReads(); completedCount != 1 {
		t.Fatalf("completed_count=%d, expected 1", completedCount)
	}
}

// A leader pauses with the confirmations of a read in flight. They must not confirm a read that arrives after
// another leader's write, whether or not the news of that leader is waiting too.
func TestConfirmationFromBeforeAPauseDoesNotConfirmALaterRead(t *testing.T) {
	for _, staysIsolated := range []bool{true, false} {
		t.Run(fmt.Sprint("stays_isolated=", staysIsolated), func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
				const delay = 10 * time.Millisecond
				node, leader := c.waitForLeader(0)
				c.network.SetDelay(func(_, _ string) time.Duration { return delay })
				leader.replica.ReadIndex(func(error) {})
				time.Sleep(delay * 3 / 2)
				result := make(chan error, 1)
				node.host.session.Load().runLocked(func() {
					time.Sleep(delay)
					if staysIsolated {
						c.network.Isolate(node.Address)
					}
					c.waitUntil("another node leads", 10*time.Second, func() bool {
						successor, _ := c.findLeader(0)
						return successor != node
					})
					c.writeToAllGroups(1, 64)
					leader.replica.ReadIndex(func(err error) { result <- err })
				})
				if err := <-result; !errors.Is(err, ErrNotLeader) {
					t.Errorf("read on the resumed leader: error=%v, expected %v", err, ErrNotLeader)
				}
				c.network.Heal()
			})
		})
	}
}

func TestLostReadRoundIsRepeated(t *testing.T) {
	runDelayedCluster(t, 10*time.Millisecond, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		time.AfterFunc(time.Millisecond, func() { c.network.ResetConnections(node.Address) })
		if err := c.checkRead(leader); err != nil {
			t.Error(err)
		}
	})
}
