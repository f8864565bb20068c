package multiraft

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// scriptedGroup runs replica 1 on node 0. Every other node with index i plays replica i+1 from a script.
type scriptedGroup struct {
	*testCluster
	// configs holds the initial configuration, and those that add node 3, promote it and remove node 2.
	configs [4]groupConfig

	mutex sync.Mutex // guards the fields below
	// answers holds each node's next answers, of which the last repeats. A node without any is silent.
	answers  map[int][]replicaSummary
	messages []*receivedMessage
}

func runScriptedGroup(t *testing.T, test func(t *testing.T, g *scriptedGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := &scriptedGroup{testCluster: newCluster(t, 4, 3, 1), answers: map[int][]replicaSummary{}}
		g.configs[0].NextReplicaID = 1
		for _, node := range g.groups[0] {
			g.configs[0] = g.configs[0].AddMember(member{Node: node, Incarnation: initialIncarnation})
		}
		g.configs[1] = g.configs[0].AddMember(member{Node: g.nodes[3].Node, Incarnation: initialIncarnation, IsLearner: true})
		g.configs[2] = g.configs[1].PromoteMember(4)
		g.configs[3] = g.configs[2].RemoveMember(3)
		g.startNodes(g.nodes[0])
		time.Sleep(time.Second)
		g.restartReplica()
		for nodeIndex := 1; nodeIndex < len(g.nodes); nodeIndex++ {
			g.startScriptedNode(nodeIndex)
		}
		test(t, g)
	})
}

func (g *scriptedGroup) restartReplica() {
	g.stopNode(g.nodes[0])
	g.startNodes(g.nodes[0])
}

func (g *scriptedGroup) startScriptedNode(nodeIndex int) {
	n, server := g.nodes[nodeIndex], rpc.NewServer()
	server.SetIdentity(n.Name, n.Address)
	server.Handle(methodPoll, func(call *rpc.ServerCall) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		answers := g.answers[nodeIndex]
		if len(answers) == 0 {
			call.Reply(errcode.Errorf(errcode.Unavailable, "node is silent"))
			return
		}
		g.answers[nodeIndex] = answers[min(1, len(answers)-1):]
		call.Reply(nil, wire.Marshal(pollReply{Name: n.Name, Replicas: map[statemachine.ShardID]replicaSummary{0: answers[0]}}))
	})
	server.Handle(methodFrame, func(call *rpc.ServerCall) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		reader := wire.NewReader(call.Body)
		for readFrameHeader(&reader); reader.Len() > 0; {
			if m := readMessage(&reader); m.from != 0 {
				g.messages = append(g.messages, m)
			}
		}
	})
	listener, err := g.network.Listen(n.Address)
	if err != nil {
		g.t.Fatal(err)
	}
	server.Serve(listener)
	g.t.Cleanup(server.Close)
}

// setAnswers makes a node report config, and one of lastEntries per poll. It returns after several polls.
func (g *scriptedGroup) setAnswers(nodeIndex int, config groupConfig, lastEntries ...logPosition) {
	var answers []replicaSummary
	for _, lastEntry := range lastEntries {
		answers = append(answers, replicaSummary{
			ReplicaID: uint64(nodeIndex + 1), Term: lastEntry.Term, LastEntry: lastEntry, Config: config, StoredConfigVersion: config.GetVersion(),
		})
	}
	g.setSummaries(nodeIndex, answers...)
}

func (g *scriptedGroup) setSummaries(nodeIndex int, answers ...replicaSummary) {
	g.mutex.Lock()
	g.answers[nodeIndex] = answers
	g.mutex.Unlock()
	time.Sleep(2 * time.Second)
}

// checkVote requests a vote as after a leadership transfer, which needs no pre-vote.
func (g *scriptedGroup) checkVote(isExpected bool, nodeIndex int, term uint64, lastEntry logPosition) {
	g.t.Helper()
	var frame frameBuilder
	frame.appendMessage(0, &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(nodeIndex + 1)), To: new(uint64(1)), Term: &term, LogTerm: &lastEntry.Term, Index: &lastEntry.Index,
	}, replicaReport{appliedIndex: 1})
	header := appendFrameHeader(nil, 0, 0, g.nodes[nodeIndex].Node, nodeIdentity{Incarnation: initialIncarnation})
	g.nodes[0].host.session.Load().transport.receiveFrame(slices.Concat(frame.finishFrame(header)...))
	time.Sleep(tickInterval)
	isGranted := slices.ContainsFunc(g.takeMessages(), func(m *receivedMessage) bool { return m.messageType == raftpb.MsgVoteResp && !m.isRejected })
	if isGranted != isExpected {
		g.t.Errorf("node_index=%d term=%d last_entry=%+v has is_granted=%t, expected %t", nodeIndex, term, lastEntry, isGranted, isExpected)
	}
}

func (g *scriptedGroup) takeMessages() (messages []*receivedMessage) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	messages, g.messages = g.messages, nil
	return messages
}

// pollReplica returns the answer of node 0 to a poll of config.
func (g *scriptedGroup) pollReplica(config groupConfig) replicaSummary {
	g.t.Helper()
	reply, err := g.nodes[0].host.session.Load().poller.fetchAnswers(g.nodes[0].Address, map[statemachine.ShardID]*restart.Round{0: {Config: config}})
	if err != nil {
		g.t.Fatal(err)
	}
	return reply.Replicas[0]
}

func TestUnconfirmedReplicaSendsNoRaftMessage(t *testing.T) {
	runScriptedGroup(t, func(t *testing.T, g *scriptedGroup) {
		g.setAnswers(1, g.configs[0], logPosition{Term: 1, Index: 1})
		if messages := g.takeMessages(); len(messages) > 0 {
			t.Errorf("the replica sent type=%v", messages[0].messageType)
		}
		g.checkVote(false, 1, 9, logPosition{Term: 8, Index: 99})
	})
}

func TestBothRoundsRaiseTheTermAndTheVoteFloor(t *testing.T) {
	earlier, later := logPosition{Term: 2, Index: 5}, logPosition{Term: 7, Index: 9}
	for _, lastEntries := range [][]logPosition{{earlier, later}, {later, earlier, later}} {
		runScriptedGroup(t, func(_ *testing.T, g *scriptedGroup) {
			g.setAnswers(1, g.configs[0], earlier)
			g.setAnswers(2, g.configs[0], lastEntries...)
			g.checkVote(false, 2, 8, later)
			g.checkVote(false, 1, 9, logPosition{Term: 7, Index: 8})
			g.checkVote(true, 2, 9, later)
		})
	}
}

func TestVoteFloorFallsWhenItsOnlyHolderLosesTheEntry(t *testing.T) {
	runScriptedGroup(t, func(_ *testing.T, g *scriptedGroup) {
		g.setAnswers(1, g.configs[0], logPosition{Term: 2, Index: 5})
		g.setAnswers(2, g.configs[0], logPosition{Term: 2, Index: 6})
		g.checkVote(false, 1, 9, logPosition{Term: 2, Index: 5})
		g.setAnswers(2, g.configs[0], logPosition{Term: 2, Index: 5})
		g.checkVote(false, 1, 9, logPosition{Term: 2, Index: 5}) // The replica has taken its term from the clock.
		g.checkVote(true, 1, uint64(time.Now().UnixMilli()), logPosition{Term: 2, Index: 5})
	})
}

func TestEmptyAnswersDoNotConfirmARestart(t *testing.T) {
	runScriptedGroup(t, func(t *testing.T, g *scriptedGroup) {
		g.setSummaries(1, replicaSummary{})
		g.setSummaries(2, replicaSummary{})
		g.checkVote(false, 1, 9, logPosition{Term: 8, Index: 99})
		if series := g.nodes[0].listUnconfirmedSeries(); !slices.Equal(series, []string{"log1,log2 data 1"}) {
			t.Errorf("unconfirmed_replicas has series=%q, expected the reason data", series)
		}
		// A confirmed replica without a majority reports that reason too.
		var unconfirmedCount int
		session := g.nodes[0].host.session.Load()
		session.runLocked(func() {
			for _, r := range session.replicas {
				if r.restart.IsUnconfirmed() {
					unconfirmedCount++
				}
			}
		})
		if unconfirmedCount != 1 {
			t.Errorf("unconfirmed_count=%d, expected the replica to stay unconfirmed", unconfirmedCount)
		}
	})
}

func TestLearnerMustAnswerAndDoesNotRaiseTheVoteFloor(t *testing.T) {
	// In the second configuration the learner has not applied its promotion.
	for _, configIndex := range []int{1, 2} {
		runScriptedGroup(t, func(_ *testing.T, g *scriptedGroup) {
			g.setAnswers(1, g.configs[configIndex], logPosition{Term: 2, Index: 5})
			g.setAnswers(2, g.configs[0], logPosition{Term: 2, Index: 5})
			g.checkVote(false, 1, 9, logPosition{Term: 2, Index: 5})
			g.setAnswers(3, g.configs[1], logPosition{Term: 2, Index: 6})
			g.checkVote(true, 1, 9, logPosition{Term: 2, Index: 5})
		})
	}
}

func TestRemovedMemberIsNotAwaited(t *testing.T) {
	runScriptedGroup(t, func(_ *testing.T, g *scriptedGroup) {
		g.setAnswers(1, g.configs[3], logPosition{Term: 2, Index: 5})
		g.setAnswers(3, g.configs[3], logPosition{Term: 2, Index: 5})
		g.checkVote(true, 1, 9, logPosition{Term: 2, Index: 5})
	})
}

func TestPolledReplicaRefusesVotesToRemovedReplicas(t *testing.T) {
	runScriptedGroup(t, func(_ *testing.T, g *scriptedGroup) {
		g.setAnswers(1, g.configs[0], logPosition{Term: 2, Index: 5})
		g.setAnswers(2, g.configs[0], logPosition{Term: 2, Index: 5})
		g.checkVote(true, 2, 8, logPosition{Term: 2, Index: 5})
		g.pollReplica(g.configs[3])
		g.checkVote(false, 2, 9, logPosition{Term: 2, Index: 5})
	})
}

func TestRemovedReplicaWaitsForAllVotersAndKeepsTheConfiguration(t *testing.T) {
	runScriptedGroup(t, func(t *testing.T, g *scriptedGroup) {
		removal := g.configs[2].RemoveMember(1)
		g.setAnswers(1, removal, logPosition{Term: 2, Index: 5})
		g.setAnswers(2, removal, logPosition{Term: 2, Index: 5})
		g.setAnswers(3, g.configs[2], logPosition{Term: 2, Index: 5})
		if g.nodes[0].getApplication(0) == nil {
			t.Error("the replica was destroyed before every voter had stored its removal")
		}
		g.setAnswers(3, removal, logPosition{Term: 2, Index: 5})
		g.restartReplica()
		g.checkNoReplicas(g.nodes[0])
		if answer := g.pollReplica(g.configs[0]); answer.GetNewestConfig().GetVersion() != removal.GetVersion() {
			t.Errorf("answer=%+v, expected config=%+v", answer, removal)
		}
	})
}
