package multiraft

import (
	"testing"
	"time"
)

func TestOnlyAFirstSessionCreatesALearnerWithoutABootID(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		leaderNode, leader := c.waitForLeader(0)
		header, spare := snapshotHeader{Sender: leaderNode.Node}, c.nodes[3]
		var config groupConfig
		leader.replica.session.runLocked(func() { header.Identity, config = leader.replica.session.getIdentity(), leader.replica.config })
		checkAcceptance := func(isFirstRegisteredProcess, isExpected bool) {
			t.Helper()
			s := spare.host.session.Load()
			c.waitUntil("the spare node runs", time.Second, s.isRunning.Load)
			s.runLocked(func() {
				s.config.IsFirstRegisteredProcess = isFirstRegisteredProcess
				for _, isLearner := range []bool{true, false} {
					added := member{Node: spare.Node, Incarnation: s.incarnation, IsLearner: isLearner}
					header.State = replicaState{ReplicaID: config.NextReplicaID, Config: config.AddMember(added)}
					if err := s.snapshots.checkSnapshot(&header); (err == nil) != (isExpected && isLearner) {
						t.Errorf("is_first_registered_process=%t is_learner=%t: error=%v, expected is_accepted=%t",
							isFirstRegisteredProcess, isLearner, err, isExpected && isLearner)
					}
				}
			})
		}
		checkAcceptance(false, true)
		c.stopNode(spare)
		c.startNodes(spare)
		checkAcceptance(false, false)
		checkAcceptance(true, true)
	})
}
