package multiraft

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestReplicasConverge(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		runCluster(t, replicaCount, replicaCount, 4, func(_ *testing.T, c *testCluster) { c.writeToAllGroups(20, 5000) })
	}
}

func TestWholeClusterRestarts(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runCluster(t, replicaCount, replicaCount, 3, func(t *testing.T, c *testCluster) {
			for round := range 4 {
				c.writeToAllGroups(5, 3000)
				time.Sleep(time.Duration(round) * 2 * time.Second) // later rounds pass a checkpoint
				c.writeToAllGroups(5, 3000)
				for _, n := range c.nodes {
					if round == 1 {
						c.stopNode(n)
					} else {
						c.cutPower(n, newRandom())
					}
				}
				c.startNodes(c.nodes...)
				c.checkConvergence()
				for _, n := range c.nodes {
					if count := n.getCounter("logvec_raft_state_discards_total"); count != 0 {
						t.Fatalf("node=%s discarded its state in round=%d", n.Name, round)
					}
				}
			}
		})
	}
}

func TestWriteWaitsForTheSyncOfAMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		node, _ := c.waitForLeader(0)
		followers := c.getOtherNodes(node)
		for _, delays := range [][4]time.Duration{ // leader, follower, follower, expected
			{100, 200, 300, 200}, {300, 100, 200, 200}, {100, 100, 300, 100},
		} {
			time.Sleep(time.Second) // earlier entries must be synced, or the new delays apply to them too
			for i, n := range []*testNode{node, followers[0], followers[1]} {
				n.disk.SyncDelay.Store(int64(delays[i] * time.Millisecond))
			}
			start := time.Now()
			if err := c.tryWrite(0, 64); err != nil || time.Since(start) != delays[3]*time.Millisecond {
				t.Errorf("delays=%d ms: error=%v after %v", delays, err, time.Since(start))
			}
		}
	})
}

func TestBriefStallsCauseNoElection(t *testing.T) {
	runCluster(t, 3, 3, 3, func(t *testing.T, c *testCluster) {
		_, leader := c.waitForLeader(0)
		leader.applyDelay.Store(int64(400 * time.Millisecond))
		c.writeToAllGroups(1, 64)
		for _, n := range c.nodes {
			n.disk.SyncDelay.Store(int64(2 * time.Second))
		}
		c.writeToAllGroups(1, 64)
		for _, n := range c.nodes {
			n.disk.SyncDelay.Store(0)
			if count := n.getCounter("logvec_raft_elections_won_total"); count != 1 {
				t.Errorf("node=%s won %v elections, expected only its first", n.Name, count)
			}
		}
	})
}

// writePastBudget writes and releases twice the WAL budget.
func (c *testCluster) writePastBudget() {
	for range 8 {
		c.writeToAllGroups(32/len(c.groups), 16<<10)
		c.releasePayloads()
		time.Sleep(time.Second)
	}
}

func TestLaggingFollowerGetsRetainedEntriesInASnapshot(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		follower := c.nodes[2]
		c.checkConvergence()
		c.stopNode(follower)
		c.writePastBudget()
		c.writeToAllGroups(12, 100<<10) // more than one chunk per group
		c.startNodes(follower)
		c.checkConvergence()
		if count := follower.getCounter("logvec_raft_snapshots_installed_total"); count != 2 {
			t.Errorf("snapshot_count=%v, expected 2", count)
		}
		c.cutPower(follower, newRandom())
		c.startNodes(follower)
		// The retained entries exceed the WAL budget, so the follower may get a further entry only after a release.
		c.obeysReclaimIndex = true
		c.checkConvergence()
		if follower.getApplication(0).replica.id != 3 {
			t.Error("the follower lost its replica")
		}
	})
}

func (n *testNode) measureWALBytes() (size int) {
	for _, contents := range n.disk.ReadFiles("/data/state/wal") {
		size += len(contents)
	}
	return size
}

func TestWALStaysWithinItsBudget(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		c.writePastBudget()
		for _, n := range c.nodes {
			if size := n.measureWALBytes(); size > 2<<20 || size < 1<<20 {
				t.Errorf("node=%s has wal_bytes=%d, expected most of the budget", n.Name, size)
			}
		}
	})
}

func TestReleasedEntriesLeaveAnIdleDisk(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		c.writeToAllGroups(1, 256)
		node, leader := c.waitForLeader(0)
		commands, _ := leader.getCommands()
		command := commands[len(commands)-1]
		c.releasePayloads()
		time.Sleep(4 * time.Minute)
		if _, err := leader.replica.AppendPayload(nil, command.Location); err != nil {
			t.Errorf("read within the retention period: %v", err)
		}
		time.Sleep(4 * time.Minute)
		_, err := leader.replica.AppendPayload(nil, command.Location)
		if firstIndex := leader.replica.GetLogStatus().FirstIndex; errcode.GetCode(err) != errcode.Truncated || firstIndex <= command.Location.Index {
			t.Errorf("read after the retention period: error=%v first_index=%d", err, firstIndex)
		}
		for path, contents := range node.disk.ReadFiles("/data") {
			if bytes.Contains(contents, encodeCommand(command.ID, 256)) {
				t.Errorf("path=%s still has the payload", path)
			}
		}
		c.cutPower(node, newRandom())
		c.startNodes(node)
	})
}

func TestLeaderReportsTheDiskPressureOfFollowers(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		node, leader := c.waitForLeader(0)
		c.writeToAllGroups(30, 16<<10)
		c.adjustConfig = func(config *Config) { config.WALBytes = 600 << 10 }
		for i, follower := range c.getOtherNodes(node) {
			c.stopNode(follower)
			c.startNodes(follower)
			time.Sleep(2 * time.Second)
			// One full follower asks for space, but is not needed for a quorum.
			if status := leader.replica.GetLogStatus(); status.ReclaimIndex == 0 || (status.DiskUsage > 0.7) != (i == 1) {
				t.Errorf("full_follower_count=%d: status=%+v", i+1, status)
			}
		}
		c.releasePayloads()
		time.Sleep(2 * time.Second)
		if status := leader.replica.GetLogStatus(); status.ReclaimIndex != 0 || status.DiskUsage > 0.3 {
			t.Errorf("after the release: status=%+v", status)
		}
	})
}

// A node's WAL also fills while it lags in groups that it does not lead. Admission control would refuse every write.
func TestLeaderNearItsWALBudgetHandsOver(t *testing.T) {
	runBalancedCluster(t, 3, func(_ *testing.T, c *testCluster) {
		node := c.nodes[0]
		c.adjustConfig = func(config *Config) { config.WALBytes = 600 << 10 }
		c.stopNode(node)
		c.startNodes(node)
		for group, nodes := range c.groups {
			node.host.SetDesiredReplicas(group, nodes)
		}
		c.waitUntilLeaderIs(true, node, slowLeaderTimeout)
		c.writeToAllGroups(11, 16<<10)
		c.requireElectionCount(1, func() {
			c.waitUntilLeaderIs(false, node, time.Second)
			time.Sleep(10 * time.Second)
		})
		c.releasePayloads()
		c.waitUntilLeaderIs(true, node, slowLeaderTimeout)
	})
}

func readMessage(reader *wire.Reader) *receivedMessage {
	m := &receivedMessage{}
	m.decodeMessage(reader)
	return m
}

func FuzzFrameRoundTrip(f *testing.F) {
	encodeFrame := func(m *raftpb.Message) []byte {
		var builder frameBuilder
		builder.appendMessage(7, m, replicaReport{})
		return bytes.Join(builder.finishFrame(appendFrameHeader(nil, 0, 0, Node{Name: "log0", Address: "log0:1"}, nodeIdentity{})), nil)
	}
	f.Add(encodeFrame(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(3)), Context: []byte("context")}))
	f.Add(encodeFrame(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{
		raftstore.NewEntry(1, 2, raftpb.EntryNormal, make([]byte, minReferencedBytes)), raftstore.NewEntry(1, 3, raftpb.EntryConfChange, []byte("a")),
	}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, _ = raftstore.DecodeRecord(frame)
		reader := wire.NewReader(frame)
		readFrameHeader(&reader)
		first := readMessage(&reader)
		if reader.Err() != nil {
			return
		}
		reader = wire.NewReader(encodeFrame(&first.message))
		readFrameHeader(&reader)
		if second := readMessage(&reader); reader.Len() != 0 || !proto.Equal(&first.message, &second.message) {
			t.Errorf("decoded %v, expected %v", &second.message, &first.message)
		}
	})
}

// The nodes tick in phase here, which makes simultaneous campaigns as likely as they can be.
func TestFailoverTakesOneElectionTimeout(t *testing.T) {
	runCluster(t, 3, 3, 64, func(t *testing.T, c *testCluster) {
		c.network.SetDelay(func(_, _ string) time.Duration { return 2 * time.Millisecond })
		for _, n := range c.nodes {
			// One follower misses the last entry, so that only the other can win.
			c.network.Block(n.Address, c.getOtherNodes(n)[0].Address)
			for group := range statemachine.ShardID(len(c.groups) / 2) {
				n.getApplication(group).submitCommand(c.lastCommandID.Add(1), 64)
			}
			time.Sleep(5 * time.Millisecond)
			c.network.Isolate(n.Address)
			start := time.Now()
			for group := range c.groups {
				c.waitUntil("another node leads", 5*time.Second, func() bool {
					leader, _ := c.findLeader(group)
					return leader != nil && leader != n
				})
			}
			t.Logf("failover took %v", time.Since(start))
			if time.Since(start) > (electionTicks+2*heartbeatTicks)*tickInterval {
				t.Error("failover took more than the election timeout")
			}
			c.network.Heal()
			time.Sleep(time.Second)
		}
	})
}

func TestSnapshotDoesNotReplaceALogThatCoversIt(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		node, leader := c.waitForLeader(0)
		follower := c.getOtherNodes(node)[0]
		before := follower.getApplication(0)
		node.host.session.Load().runLocked(func() {
			leader.replica.startSnapshotSend(before.replica.id, leader.replica.remotes[before.replica.id])
		})
		c.waitUntil("the snapshot is sent", time.Second, func() bool { return node.getCounter("logvec_raft_snapshots_sent_total") == 1 })
		if follower.getApplication(0) != before {
			t.Error("the snapshot replaced the replica")
		}
	})
}

func TestNextDesiredNodeSucceedsAFailedLeader(t *testing.T) {
	runBalancedCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setPlacement(0, c.nodes[0], c.nodes[3], c.nodes[1], c.nodes[2], c.nodes[4])
		c.cutPowerOfNodes(c.nodes[0])
		if leader, _ := c.waitForLeader(0); leader != c.nodes[3] {
			t.Errorf("node=%s leads, expected %s", leader.Name, c.nodes[3].Name)
		}
		c.endFaults()
	})
}

func TestWALRecyclesFilesLongBeforeItsBudget(t *testing.T) {
	const fileCount = 100
	var files []wal.FileInfo
	for number := range wal.FileNumber(fileCount) {
		files = append(files, wal.FileInfo{Number: number, SizeBytes: 64 << 20})
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 0)
		c.adjustConfig = func(config *Config) { config.WALBytes = 64 << 30 }
		c.startNodes(c.nodes...)
		s := c.nodes[0].host.session.Load()
		for neededCount, expectedCount := range map[wal.FileNumber]wal.FileNumber{4: fileCount - 1, 60: fileCount - 1, 70: fileCount} {
			retention := newSession(s.host, 0).retention
			retention.session, retention.replayFile = s, fileCount-neededCount
			s.runLocked(func() {
				if keptCount := fileCount - retention.releaseFiles(files); keptCount != expectedCount {
					t.Errorf("needed_count=%d has kept_count=%d, expected %d", neededCount, keptCount, expectedCount)
				}
			})
		}
	})
}

// A leader that changes the connection sends again from the follower's last answer, which can be below its commit index.
func TestFollowerKeepsTheNewEntriesOfAnAppendThatStartsBelowItsCommitIndex(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		node, leader := c.waitForLeader(0)
		followerNode := c.getOtherNodes(node)[0]
		sender, follower := leader.replica, followerNode.getApplication(0).replica
		c.network.Isolate(followerNode.Address)
		c.writeToAllGroups(1, 64)
		var frame []byte
		var expectedIndex uint64
		sender.session.runLocked(func() {
			expectedIndex = sender.log.GetLastIndex()
			entries := []*raftpb.Entry{sender.readEntry(expectedIndex - 1), sender.readEntry(expectedIndex)}
			var builder frameBuilder
			builder.appendMessage(0, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: &sender.id, To: &follower.id, Term: &sender.term,
				Index: new(expectedIndex - 2), LogTerm: new(sender.log.GetTerm(expectedIndex - 2)), Entries: entries,
			}, sender.getReport())
			frame = slices.Concat(builder.finishFrame(appendFrameHeader(nil, 0, 0, node.Node, sender.session.getIdentity()))...)
		})
		follower.session.runLocked(func() {
			follower.session.transport.processFrame(frame)
			if follower.session.runIteration(); follower.log.GetLastIndex() != expectedIndex {
				t.Errorf("last_index=%d, expected %d", follower.log.GetLastIndex(), expectedIndex)
			}
		})
		c.endFaults()
	})
}
