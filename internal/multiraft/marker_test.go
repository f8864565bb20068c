package multiraft

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/wire"
)

// interceptNextUpload writes until n uploads its marker, and returns when intercept has been called.
func (c *testCluster) interceptNextUpload(n *testNode, intercept func(upload func()) error) {
	c.t.Helper()
	n.interceptUpload.Store(new(func(upload func()) error {
		n.interceptUpload.Store(nil)
		return intercept(upload)
	}))
	c.waitUntil("the node uploads its marker", time.Second, func() bool {
		return c.tryWrite(0, 64) == nil && n.interceptUpload.Load() == nil
	})
}

func (c *testCluster) readMarker(n *testNode) (stored marker) {
	c.t.Helper()
	data, err := c.store.GetObject(c.t.Context(), markerKeyPrefix+n.Name)
	if err = errors.Join(err, wire.Unmarshal(data, &stored)); err != nil {
		c.t.Fatal(err)
	}
	return stored
}

// The S3 client repeats an attempt that has timed out, so the node sees no error before the first takes effect.
func TestDelayedMarkerUploadDoesNotHideARollback(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		leader, rolledBack, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		delayedUploads := make(chan func(), 1)
		c.interceptNextUpload(rolledBack, func(upload func()) error {
			delayedUploads <- upload
			return nil
		})
		time.Sleep(time.Second)
		image := rolledBack.disk.CloneAfterPowerLoss(nil, 0)
		c.cutPowerOfNodes(lagging)
		c.writeDuring(2 * detectionDelay)
		c.cutPowerOfNodes(leader, rolledBack)
		(<-delayedUploads)()
		rolledBack.disk = image
		c.startNodes(rolledBack, lagging)
		c.checkNoWriteSucceeds()
		c.endFaults()
		c.checkRejoined(rolledBack)
	})
}

func TestMarkerUpdatesContinueAfterALostReplyOrADeletion(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[1]
		for name, intercept := range map[string]func(upload func()) error{
			"lost reply":                 func(upload func()) error { upload(); return errors.New("injected lost reply") },
			"retry after the lost reply": func(upload func()) error { upload(); return nil },
			"deletion":                   func(func()) error { return c.store.DeleteObject(t.Context(), markerKeyPrefix+n.Name) },
		} {
			c.interceptNextUpload(n, intercept)
			c.checkWritesContinue(100 * time.Millisecond)
			time.Sleep(time.Second)
			if stored, expected := c.readMarker(n).Sequence, n.host.session.Load().wal.GetSyncedSequence(); stored != expected {
				t.Errorf("after a %s the marker has sequence=%d, expected %d", name, stored, expected)
			}
		}
	})
}

// A process that was cut off while its node was replaced must not restore the marker of its own disk.
func TestMarkerOfALaterIncarnationIsNotOverwritten(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[1]
		later := marker{Version: markerVersion, Incarnation: initialIncarnation.generateSuccessor()}
		if err := c.store.PutObject(t.Context(), markerKeyPrefix+n.Name, wire.Marshal(later)); err != nil {
			t.Fatal(err)
		}
		c.writeDuring(detectionDelay)
		if stored := c.readMarker(n); stored.Incarnation < later.Incarnation {
			t.Errorf("the marker has incarnation=%#x, expected at least %#x", stored.Incarnation, later.Incarnation)
		}
	})
}

// The first restart cannot read the marker, and takes a vote floor. The second has neither that floor nor a
// WAL sequence below the marker's, although its log may still lack what the node had acknowledged.
func TestSecondRestartDetectsARollbackThatOnlyTheMarkerExposes(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		rolledBack := c.nodes[1]
		time.Sleep(6 * time.Second)
		image := rolledBack.disk.CloneAfterPowerLoss(nil, 0)
		c.writeDuring(detectionDelay)
		c.cutPowerOfNodes(c.nodes...)
		rolledBack.disk = image
		c.isStoreDown.Store(true)
		c.startNodes(c.nodes...)
		c.writeDuring(6 * time.Second)
		c.cutPowerOfNodes(rolledBack)
		c.isStoreDown.Store(false)
		c.startNodes(rolledBack)
		c.checkRejoined(rolledBack)
	})
}

// Two replicas with intact disks are up, and the third is destroyed.
func TestOrdinaryRestartDoesNotWaitForADestroyedNode(t *testing.T) {
	delayUpload := func(c *testCluster, n *testNode, delay time.Duration) {
		c.interceptNextUpload(n, func(func()) error {
			time.Sleep(delay)
			return nil
		})
		c.writeDuring(delay)
	}
	for name, stopNodes := range map[string]func(c *testCluster, restarted, survivor, destroyed *testNode){
		"crash after a slow upload": func(c *testCluster, restarted, _, destroyed *testNode) {
			delayUpload(c, restarted, 600*time.Millisecond)
			c.cutPowerOfNodes(restarted, destroyed)
		},
		"stop after a very slow upload": func(c *testCluster, restarted, _, destroyed *testNode) {
			delayUpload(c, restarted, 2*time.Second)
			c.stopNode(restarted)
			c.cutPowerOfNodes(destroyed)
		},
		"stop during an outage": func(c *testCluster, restarted, _, destroyed *testNode) {
			c.isStoreDown.Store(true)
			c.writeDuring(detectionDelay)
			c.stopNode(restarted)
			c.cutPowerOfNodes(destroyed)
			c.isStoreDown.Store(false)
		},
		"stop while the survivor restarts": func(c *testCluster, restarted, survivor, destroyed *testNode) {
			c.stopNode(survivor)
			c.writeDuring(detectionDelay)
			c.stopNode(restarted)
			c.cutPowerOfNodes(destroyed)
			c.startNodes(survivor)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
				c.checkConvergence()
				c.writeDuring(detectionDelay)
				stopNodes(c, c.nodes[1], c.nodes[0], c.nodes[2])
				c.startNodes(c.nodes[1])
				c.checkWritesContinue(commandTimeout + time.Second)
				c.checkWritesContinue(100 * time.Millisecond)
				c.endFaults()
			})
		})
	}
}

func TestWritesContinueWithASlowStoreAndAFailedNode(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second} {
		runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
			c.checkConvergence()
			for _, n := range c.nodes {
				n.interceptUpload.Store(new(func(func()) error {
					time.Sleep(delay)
					return nil
				}))
			}
			c.writeDuring(detectionDelay)
			c.cutPowerOfNodes(c.nodes[2])
			c.checkWritesContinue(100 * time.Millisecond)
			for _, n := range c.nodes {
				n.interceptUpload.Store(nil)
			}
			c.endFaults()
		})
	}
}

// Three running replicas of five confirm a start, although a record may be only on the fourth and on one that has lost it.
func TestVoteFloorOfAPartialConfirmationOutlastsARestart(t *testing.T) {
	runCluster(t, 5, 5, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		restarted, absent := c.nodes[3], c.nodes[4]
		c.cutPowerOfNodes(restarted, absent)
		c.writeDuring(detectionDelay)
		var floor logPosition
		leaderSession := c.nodes[0].host.session.Load()
		leaderSession.runLocked(func() { floor = leaderSession.replicas[0].getLastEntry() })
		c.isStoreDown.Store(true)
		c.startNodes(restarted)
		time.Sleep(time.Second)
		c.isStoreDown.Store(false)
		time.Sleep(time.Second)
		c.cutPowerOfNodes(restarted)
		c.startNodes(restarted, absent)
		time.Sleep(time.Second)
		s := restarted.host.session.Load()
		s.runLocked(func() {
			if r := s.replicas[0]; !r.canVoteFor(floor) || r.canVoteFor(logPosition{floor.Term, floor.Index - 1}) {
				t.Errorf("vote_floor=%+v, expected %+v", r.witness.getVoteFloor(), floor)
			}
		})
	})
}

// A vote that only the marker has recorded may still be on its way to the candidate, whose log does not show it.
func TestStartWithoutTheMarkerDoesNotVoteInATermOfItsPeers(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		_, leader := c.waitForLeader(0)
		term, restarted := leader.replica.GetStatus().Term, c.nodes[1]
		c.cutPowerOfNodes(restarted)
		c.isStoreDown.Store(true)
		c.startNodes(restarted)
		time.Sleep(time.Second)
		s := restarted.host.session.Load()
		s.runLocked(func() {
			r := s.replicas[0]
			// A granted pre-vote would make the replica vote for itself.
			for _, messageType := range []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgPreVoteResp} {
				for voteTerm, expected := range map[uint64]bool{term: false, term + 1: true} {
					m := &receivedMessage{messageType: messageType, term: voteTerm, logTerm: term, index: r.log.getLastIndex()}
					if actual := r.isAdmittedByWitnesses(m); actual != expected {
						t.Errorf("type=%v term=%d has is_admitted=%t, expected %t", messageType, voteTerm, actual, expected)
					}
				}
			}
		})
	})
}

func TestStartWithoutTheMarkerWaitsForDiskSpace(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		n := c.nodes[1]
		c.cutPowerOfNodes(n)
		c.isStoreDown.Store(true)
		c.startNodes(n)
		time.Sleep(witnessGracePeriod / 2)
		n.disk.IsFull.Store(true)
		c.checkNoReplicas(n)
		n.disk.IsFull.Store(false)
	})
}
