package multiraft

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
)

// rollBackFirstGroup returns a stopped cluster in which only group 0, on the first three nodes, has lost a recorded write.
// Group 1 has its only replica on the node with intactNodeIndex.
func rollBackFirstGroup(t *testing.T, intactNodeIndex int) *testCluster {
	c := newCluster(t, 4, 3, 2)
	c.groups[1] = []Node{c.nodes[intactNodeIndex].Node}
	c.startNodes(c.nodes...)
	c.checkConvergence()
	time.Sleep(2 * rollback.UploadInterval)
	restoreDisks := copyDisks(c.nodes[:3]...)
	c.writeDuring(time.Second)
	c.stopAllNodes()
	restoreDisks()
	return c
}

func TestRollbackSuspendsDeletionsOnANodeThatSharesNoGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := rollBackFirstGroup(t, 3)
		c.startNodes(c.nodes...)
		ctx, cancel := context.WithTimeout(t.Context(), 3*discoveryInterval)
		defer cancel()
		c.nodes[0].host.RunAddressDiscovery(ctx, func() bool { return true })
		c.cutPowerOfNodes(c.nodes[:3]...)
		time.Sleep(9 * time.Minute)
		c.checkHasRollback(true, c.nodes[3])
		time.Sleep(time.Minute + time.Second)
		c.checkHasRollback(false, c.nodes[3])
	})
}

func TestRollbackNoticeOfAnEarlierHistoryIsIgnored(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		history, err := rollback.StartHistory(t.Context(), c.nodes[0].host.config.Store, slog.New(slog.DiscardHandler), rollback.AcceptAllLosses)
		if err != nil {
			t.Fatal(err)
		}
		sender, receiver := c.nodes[0].host.session.Load(), c.nodes[1].host.session.Load()
		for _, s := range []*session{receiver, sender} {
			s.runLocked(func() { s.adoptHistory(history) })
			sender.runLocked(func() { sender.startRollbackNotices(t.Context()) })
			time.Sleep(5 * time.Second)
			c.checkHasRollback(s == sender, c.nodes[1])
		}
	})
}

func TestDeletionsWaitWhileOnlyAStoppedMemberMayHaveARecordedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := rollBackFirstGroup(t, 0)
		c.startNodes(c.nodes[:2]...)
		time.Sleep(3 * time.Second)
		c.checkHasRollback(true, c.nodes[0])
	})
}

func TestStoppedMemberSuspendsNoDeletionsWithoutARollback(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.stopNode(c.nodes[0])
		c.writeDuring(2 * time.Second)
		c.stopNode(c.nodes[2])
		c.startNodes(c.nodes[0])
		time.Sleep(time.Second)
		c.checkHasRollback(false, c.nodes[:2]...)
		c.startNodes(c.nodes[2])
	})
}

func TestNodeThatExitsOnALateCommitRecordSendsARollbackNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := rollBackFirstGroup(t, 3)
		c.setDelays(time.Millisecond)
		// A process exits when it learns of the error, without closing its host.
		c.adjustConfig = func(config *Config) {
			reportFatal, address := config.OnFatal, config.Node.Address
			config.OnFatal = func(err error) {
				c.network.Isolate(address)
				reportFatal(err)
			}
		}
		c.isStoreDown.Store(true)
		c.startNodesWithoutRecords(c.nodes...)
		ctx, cancel := context.WithTimeout(t.Context(), 3*discoveryInterval)
		defer cancel()
		c.nodes[0].host.RunAddressDiscovery(ctx, func() bool { return true })
		c.isStoreDown.Store(false)
		for _, n := range c.nodes[:3] {
			c.waitUntil("the node fails", 2*time.Second, func() bool { return len(n.fatalErrors) > 0 })
			if err := <-n.fatalErrors; !strings.Contains(err.Error(), rollbackRemedy) {
				t.Errorf("fatal error=%v, expected the remedy for a rollback", err)
			}
			c.stopNode(n)
		}
		time.Sleep(2 * time.Second)
		c.checkHasRollback(true, c.nodes[3])
	})
}

func TestReportingNodeStoresANotice(t *testing.T) {
	for _, isRecordLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := rollBackFirstGroup(t, 3)
			if isRecordLate {
				c.isStoreDown.Store(true)
				c.startNodesWithoutRecords(c.nodes...)
				time.Sleep(3 * time.Second)
				c.isStoreDown.Store(false)
				for _, n := range c.nodes[:3] {
					if err := <-n.fatalErrors; !strings.Contains(err.Error(), rollbackRemedy) {
						t.Errorf("node=%s has fatal error=%v, expected a rollback", n.Name, err)
					}
					c.stopNode(n)
				}
			} else {
				c.startNodes(c.nodes...)
			}
			time.Sleep(3 * time.Second)
			if err := rollback.CheckStoredNotice(t.Context(), c.store); !errors.Is(err, rollback.ErrRollbackReported) {
				t.Errorf("is_record_late=%t: error=%v, expected ErrRollbackReported", isRecordLate, err)
			}
		})
	}
}
