package multiraft

import (
	"slices"
	"testing"
	"time"
)

// A delayed snapshot must not create a replica again whose acknowledgements an earlier process has lost in a rollback.
func TestOnlyTheProcessThatALearnerNamesCreatesItsReplica(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		leaderNode, leader := c.waitForLeader(0)
		header := snapshotHeader{Sender: leaderNode.Node}
		var config groupConfig
		leader.replica.session.runLocked(func() { header.Identity, config = leader.replica.session.getIdentity(), leader.replica.config })
		s := c.nodes[3].host.session.Load()
		c.waitUntil("the spare node runs", time.Second, s.isRunning.Load)
		s.runLocked(func() {
			for _, bootID := range []uint64{s.bootID, s.bootID + 1} {
				learner := member{Node: c.nodes[3].Node, Incarnation: s.getIncarnation(), BootID: bootID, IsLearner: true}
				header.State = replicaState{ReplicaID: config.NextReplicaID, Config: config.AddMember(learner)}
				if err := s.snapshots.checkSnapshot(&header); (err == nil) != (bootID == s.bootID) {
					t.Errorf("a snapshot for boot_id=%d has error=%v in the process with boot_id=%d", bootID, err, s.bootID)
				}
			}
		})
	})
}

func TestLearnerIsReplacedAfterARestartOfItsNode(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[3]
		c.setPlacement(0, c.nodes...)
		// The promotion follows at a later tick.
		for deadline := time.Now().Add(time.Minute); n.getApplication(0) == nil; time.Sleep(tickInterval / 10) {
			if time.Now().After(deadline) {
				t.Fatal("the learner was not created")
			}
		}
		formerID := n.getApplication(0).replica.id
		c.stopNode(n)
		c.startNodes(n)
		c.checkConvergence()
		if id := n.getApplication(0).replica.id; id == formerID {
			t.Errorf("the learner with replica_id=%d was promoted after its restart", id)
		}
	})
}

// Otherwise one disk would hold two voters. The predecessor cannot be removed here, because the third voter is silent.
func TestLearnerIsNotPromotedBesideItsPredecessor(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		time.Sleep(time.Second)
		r := c.nodes[0].getApplication(0).replica
		var isCaughtUp, isChanged bool
		r.session.runLocked(func() {
			original := r.config
			defer func() { r.config = original }()
			predecessor, learner, silent := original.Members[1], original.Members[2], original.Members[1]
			predecessor.Node, learner.IsLearner, learner.BootID = learner.Node, true, r.remotes[learner.ReplicaID].peer.bootID
			r.config = groupConfig{Members: []member{original.Members[0], predecessor, learner}, NextReplicaID: original.NextReplicaID}.AddMember(silent)
			r.getRemote(original.NextReplicaID, r.remotes[silent.ReplicaID].peer)
			defer delete(r.remotes, original.NextReplicaID)
			r.remotes[learner.ReplicaID].learnerProgress = learnerProgress{
				term: r.term, roundStartTick: r.session.tickCount, roundTicks: slices.Repeat([]int64{1}, int(minCurrentTicks)),
			}
			isCaughtUp, isChanged = hasCaughtUp(r, learner.ReplicaID) && r.checkPromotion(learner.ReplicaID), r.changeExistingReplica(nil)
		})
		if !isCaughtUp || isChanged {
			t.Fatalf("is_caught_up=%t is_changed=%t, expected a learner that has caught up and no change", isCaughtUp, isChanged)
		}
	})
}

func hasCaughtUp(leader *Replica, id uint64) bool {
	return leader.remotes[id].report.appliedIndex+maxCaughtUpLag >= leader.commitIndex && leader.isReplicating(id)
}
