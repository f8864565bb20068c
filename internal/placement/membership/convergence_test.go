package membership

import (
	"bytes"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// replicaPair applies the same commands to a leader and a follower.
type replicaPair struct {
	t                      *testing.T
	leader, follower       *machine
	now                    statemachine.Time
	sequence, controllerID uint64
}

func newReplicaPair(t *testing.T) *replicaPair {
	p := &replicaPair{t: t, leader: newMachine(time.Hour), follower: newMachine(time.Hour), controllerID: 1}
	initial := InitialCluster{LogNodes: createLogNodes(3, 3), ShardCount: 3, ReplicationFactor: 3, CellSize: 3}
	p.applyCommand(commandCreate, wire.Marshal(createCommand{ReplicationFactor: 3, CellSize: 3, Placement: *initial.computePlacement()}))
	return p
}

func (p *replicaPair) applyCommand(kind statemachine.Kind, body []byte) {
	for _, replica := range []*machine{p.leader, p.follower} {
		command := statemachine.Command{Body: body, Time: p.now}
		command.Kind = kind
		if _, err := replica.Apply(&command); err != nil {
			p.t.Fatal(err)
		}
	}
}

func (p *replicaPair) readPlan() []byte {
	p.now, p.sequence = p.now+statemachine.Time(planInterval), p.sequence+1
	for _, node := range p.leader.state.listNodes(RoleLog) {
		p.leader.recordHeartbeatLocked(heartbeat{Node: node, Sequence: p.sequence}, p.now)
	}
	reply, err := p.leader.Read(&statemachine.Query{Kind: readPlan, Body: wire.Marshal(p.controllerID), Time: p.now})
	if err != nil {
		p.t.Fatal(err)
	}
	return reply.Body
}

// dropOptionalFields gives the follower the state of a replica that has just been upgraded from release 49a45f1.
func (p *replicaPair) dropOptionalFields() {
	p.follower.state.NodeCells, p.follower.state.ShardCells, p.follower.state.MapVersion = nil, nil, 0
}

func (p *replicaPair) requireConvergence() {
	p.t.Helper()
	for range 2 * HeartbeatInterval / planInterval {
		if body := p.readPlan(); body != nil {
			p.applyCommand(commandApplyPlan, body)
		}
	}
	if !bytes.Equal(wire.Marshal(&p.follower.state), wire.Marshal(&p.leader.state)) {
		p.t.Fatalf("the follower has state=%+v, expected %+v", p.follower.state, p.leader.state)
	}
	if body := p.readPlan(); body != nil {
		p.t.Fatalf("plan=%x after convergence, expected none", body)
	}
}

func TestReplicasConvergeAfterEachElectionAtTheBaseVersion(t *testing.T) {
	p := newReplicaPair(t)
	p.dropOptionalFields()
	p.requireConvergence()

	p.dropOptionalFields()
	p.controllerID++
	p.requireConvergence()
}

func TestStateCopyDoesNotUndoAnInterveningCommand(t *testing.T) {
	for precedingPlanCount := range int(2 * HeartbeatInterval / planInterval) {
		p, node := newReplicaPair(t), Node{Name: "compactor", Role: RoleCompactor}
		p.dropOptionalFields()
		for index := range precedingPlanCount + 1 {
			body := p.readPlan()
			if index == precedingPlanCount {
				p.applyCommand(commandJoin, wire.Marshal(node))
			}
			if body != nil {
				p.applyCommand(commandApplyPlan, body)
			}
		}
		if p.requireConvergence(); p.leader.state.Nodes[node.Name].Node != node {
			t.Errorf("nodes=%v with preceding_plan_count=%d, expected node=%q", p.leader.state.Nodes, precedingPlanCount, node.Name)
		}
	}
}
