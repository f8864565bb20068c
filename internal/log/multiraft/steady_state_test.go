package multiraft

import (
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/rpc"
)

func (n *testNode) runOnReplica(function func(r *Replica)) {
	n.host.session.Load().runLocked(func() { function(n.getApplication(0).replica) })
}

func (c *testCluster) countSteadyReplicas() (count int) {
	for _, node := range c.nodes {
		node.runOnReplica(func(r *Replica) {
			if r.steady.role != steadyNone {
				count++
			}
		})
	}
	return count
}

// Each event ends the steady state of some replicas, with entries in flight or committed but not applied.
func TestSteadyStateEndsAtAnyPoint(t *testing.T) {
	for seed := range uint64(8) {
		runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			c.network.SetDelay(func(_, _ string) time.Duration { return time.Duration(seed) * time.Millisecond / 2 })
			const commandCount = 300
			steadyCount := 0
			for range commandCount {
				leaderNode, leader := c.waitForLeader(0)
				leader.submitCommand(c.lastCommandID.Add(1), 64)
				time.Sleep(time.Duration(random.Int64N(int64(8 * time.Millisecond))))
				steadyCount += c.countSteadyReplicas() / len(c.nodes)
				switch node := c.nodes[random.IntN(len(c.nodes))]; random.IntN(150) {
				case 0:
					leader.submitCommand(c.lastCommandID.Add(1), rpc.MinLargeMessageBytes)
				case 1, 2:
					c.network.ResetConnections(node.Address)
				case 3, 4:
					successorID := node.getApplication(0).replica.id
					leaderNode.runOnReplica(func(r *Replica) { r.getRawNode().TransferLeader(successorID) })
				default:
					if random.IntN(4) == 0 {
						node.runOnReplica(func(r *Replica) { r.getRawNode() })
					}
				}
			}
			c.writeToAllGroups(3, 64)
			c.checkConvergence()
			if steadyCount < commandCount/10 {
				t.Errorf("seed=%d: all replicas were in the steady state after %d of %d commands", seed, steadyCount, commandCount)
			}
		})
	}
}

type recordedRead struct{ beginTime, finishTime chan time.Time }

func (r recordedRead) BeginRound()       { r.beginTime <- time.Now() }
func (r recordedRead) FinishRound(error) { r.finishTime <- time.Now() }

func TestBeginRoundPrecedesTheRoundOfARead(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		const delay = testBatchInterval / 4
		c.network.SetDelay(func(_, _ string) time.Duration { return delay })
		_, leader := c.waitForLeader(0)
		leader.replica.ReadIndex(func(error) {})
		time.Sleep(delay)
		read, startTime := recordedRead{make(chan time.Time, 1), make(chan time.Time, 1)}, time.Now()
		leader.replica.StartRead(read)
		beginTime := <-read.beginTime
		if wait, duration := beginTime.Sub(startTime), (<-read.finishTime).Sub(beginTime); wait != delay || duration != 2*delay {
			t.Errorf("the round began after %v and took %v, expected %v and %v", wait, duration, delay, 2*delay)
		}
	})
}

func TestSteadyFollowerTakesOnlyAppendsThatContinueItsLog(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.writeToAllGroups(3, 64)
		c.checkConvergence()
		leaderNode, _ := c.waitForLeader(0)
		c.getOtherNodes(leaderNode)[0].runOnReplica(func(r *Replica) {
			lastIndex := r.log.GetLastIndex()
			isTaken := func(edit func(m *receivedMessage)) bool {
				m := &receivedMessage{messageFields: messageFields{
					messageType: raftpb.MsgApp, from: r.leaderID, term: r.term, logTerm: r.term, index: lastIndex,
				}}
				edit(m)
				return r.handleSteadyMessage(m)
			}
			for name, edit := range map[string]func(m *receivedMessage){
				"other term of the last entry": func(m *receivedMessage) { m.logTerm-- },
				"replacement":                  func(m *receivedMessage) { m.index-- },
				"gap":                          func(m *receivedMessage) { m.index++ },
				"earlier term":                 func(m *receivedMessage) { m.term-- },
				"later term":                   func(m *receivedMessage) { m.term++ },
				"configuration change": func(m *receivedMessage) {
					m.message.Entries = []*raftpb.Entry{raftstore.NewEntry(m.term, m.index+1, raftpb.EntryConfChange, nil)}
				},
			} {
				if isTaken(edit) || r.log.GetLastIndex() != lastIndex {
					t.Errorf("%s: the append bypassed the library", name)
				}
			}
			if !isTaken(func(*receivedMessage) {}) {
				t.Error("an append after the last entry was left to the library")
			}
		})
	})
}

// A small entry takes the steady state, and a large one the Raft library.
func TestCommitWaitsForAFollowersSyncOnBothPaths(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		const syncDelay = 50 * time.Millisecond
		leaderNode, leader := c.waitForLeader(0)
		for _, follower := range c.getOtherNodes(leaderNode) {
			follower.disk.SyncDelay.Store(int64(syncDelay))
		}
		for _, length := range []int{64, 64, rpc.MinLargeMessageBytes, 64} {
			startTime := time.Now()
			if err := c.tryCommand(leader, c.lastCommandID.Add(1), length); err != nil || time.Since(startTime) < syncDelay {
				t.Errorf("length=%d: error=%v after %v, expected a commit after sync_delay=%v", length, err, time.Since(startTime), syncDelay)
			}
		}
	})
}
