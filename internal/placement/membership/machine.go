package membership

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	stateKey           = "state"
	stateFormatVersion = 1
)

// replicatedState is stored under stateKey as one wire.Marshal value.
type replicatedState struct {
	FormatVersion     int
	ReplicationFactor int
	Nodes             map[string]registeredNode
	CellSize          int `cbor:",omitempty"`
	// Layout is empty until the cluster is created. Each name in its Targets is a log node in Nodes.
	placement.Layout
	Leaders     map[statemachine.ShardID]leaderRecord `cbor:",omitempty"`
	Collections pool.Table                            `cbor:",omitempty"`
	Growth      growthState                           `cbor:",omitzero"`
	// MapVersion is that of the placement map.
	MapVersion uint64 `cbor:",omitempty"`
	// PlacementVersion counts changes of log nodes and Layout.
	PlacementVersion uint64
	// RetiredNames holds the removed log nodes. A value is true once ServiceConfig.RetireNode has succeeded.
	RetiredNames map[string]bool `cbor:",omitempty"`
	// CopyToken is plan.CopyToken if the last command was a plan, and otherwise 0.
	CopyToken uint64 `cbor:",omitempty"`
}

type registeredNode struct {
	Node  Node
	State NodeState
	// JoinTime is when the node last joined. It counts as a heartbeat.
	JoinTime statemachine.Time
}

type leaderRecord struct {
	Name string
	Term uint64
}

func newReplicatedState() replicatedState {
	return replicatedState{FormatVersion: stateFormatVersion, Nodes: map[string]registeredNode{}}
}

type machine struct {
	statemachine.Registry
	delays            replacementDelays
	finalizationDelay time.Duration
	isDirty           bool

	mutex        sync.Mutex // guards the fields below; reads run concurrently, and a readMap outlasts the host's lock
	state        replicatedState
	observations observations
	publisher    publisher
}

func newMachine(replacementDelay time.Duration) *machine {
	m := &machine{
		delays:       getReplacementDelays(replacementDelay),
		isDirty:      true, // Every checkpoint has the key, as a rebuilt one does.
		state:        newReplicatedState(),
		observations: observations{heartbeats: map[string]receivedHeartbeat{}},
	}
	s := &m.state
	m.AddCommand(commandCreate, version.Base, handleCommand(s.createCluster))
	m.AddCommand(commandJoin, version.Base, func(command *statemachine.Command) ([]byte, error) {
		return nil, handleMessage(command.Body, func(node Node) error { return s.joinNode(node, command.Time) })
	})
	m.AddCommand(commandLeave, version.Base, handleCommand(s.leaveNode))
	m.AddCommand(commandSetDraining, version.Base, handleCommand(s.setDraining))
	m.AddCommand(commandRemove, version.Base, handleCommand(s.removeLogNode))
	m.AddCommand(commandApplyPlan, version.Base, handleCommand(m.applyPlanLocked))
	m.registerGrowthCommands()
	m.AddKeyType(stateKey[0], version.Base, m.writeState, m.loadState)
	return m
}

func handleCommand[Message any](apply func(Message) error) statemachine.ApplyFunc {
	return func(command *statemachine.Command) ([]byte, error) { return nil, handleMessage(command.Body, apply) }
}

// Admit refuses to drain a running node if that relies on nodes that are down. Apply cannot, because liveness is not replicated.
func (m *machine) Admit(command *statemachine.Command, _ statemachine.LogStatus) (statemachine.Admission, error) {
	if command.Kind != commandSetDraining {
		return statemachine.Admission{}, nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return statemachine.Admission{}, handleMessage(command.Body, func(drain drainCommand) error {
		var runningNames, downNames []string
		for _, node := range m.state.listNodes(RoleLog) {
			switch registered := m.state.Nodes[node.Name]; {
			case registered.State != StateActive:
			case m.observations.isDownLocked(registered, command.Time):
				downNames = append(downNames, node.Name)
			default:
				runningNames = append(runningNames, node.Name)
			}
		}
		if drain.IsDraining && len(downNames) > 0 && slices.Contains(runningNames, drain.Name) && len(runningNames) <= m.state.ReplicationFactor {
			return errcode.Errorf(errcode.InvalidArgument, "draining node=%q would leave %d running log nodes, fewer than replication_factor=%d; start nodes=%v or add a log node first",
				drain.Name, len(runningNames)-1, m.state.ReplicationFactor, downNames)
		}
		return nil
	})
}

func (m *machine) Apply(command *statemachine.Command) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.applyCommandLocked(command); err != nil {
		if m.state.CopyToken != 0 { // The command may have succeeded on a replica whose state differs.
			m.observations.scheduleStateCopyLocked()
		}
		return nil, err
	}
	if command.Kind != commandApplyPlan {
		m.state.CopyToken = 0
	}
	m.isDirty = true
	m.state.MapVersion++
	m.publisher.invalidateLocked()
	return nil, nil
}

func (m *machine) applyCommandLocked(command *statemachine.Command) error {
	if command.Kind != commandCreate && !m.state.isCreated() {
		return errcode.Errorf(errcode.Unavailable, "the cluster is not created yet")
	}
	_, err := m.Registry.Apply(command)
	return err
}

func (m *machine) applyPlanLocked(plan plan) error {
	if plan.State == nil {
		return m.state.applyPlan(plan)
	}
	m.applyStateCopyLocked(plan.State)
	return nil
}

func (s *replicatedState) isCreated() bool { return len(s.Targets) > 0 }

func (s *replicatedState) createCluster(command createCommand) error {
	if s.isCreated() {
		return nil
	}
	s.ReplicationFactor, s.CellSize = command.ReplicationFactor, command.CellSize
	s.setPlacement(&command.Placement)
	return nil
}

func (s *replicatedState) setPlacement(initial *initialPlacement) {
	s.Layout = initial.Layout
	for _, node := range initial.LogNodes {
		s.storeNode(node, StateActive)
	}
}

func (s *replicatedState) storeNode(node Node, state NodeState) {
	if registered := s.Nodes[node.Name]; registered.Node != node || registered.State != state {
		s.Nodes[node.Name] = registeredNode{Node: node, State: state, JoinTime: registered.JoinTime}
		s.incrementVersion(node.Role)
	}
}

func (s *replicatedState) deleteNode(node Node) {
	delete(s.Nodes, node.Name)
	s.incrementVersion(node.Role)
}

func (s *replicatedState) incrementVersion(role Role) {
	if role == RoleLog {
		s.PlacementVersion++
	}
}

func (s *replicatedState) joinNode(node Node, now statemachine.Time) error {
	if err := validateNode(node); err != nil {
		return err
	}
	existing, isRegistered := s.Nodes[node.Name]
	_, isRetired := s.RetiredNames[node.Name]
	switch {
	case isRetired && node.Role == RoleLog:
		return errcode.Errorf(errcode.Fenced, "log node=%q was removed from the cluster and its name is retired; start it with a new name and an empty directory", node.Name)
	case isRegistered && existing.Node.Role != node.Role:
		return errcode.Errorf(errcode.AlreadyExists, "node=%q is registered with role=%s, not %s", node.Name, existing.Node.Role, node.Role)
	case !isRegistered && len(s.Nodes) >= maxNodeCount:
		return errcode.Errorf(errcode.Overloaded, "node=%q exceeds the limit of %d nodes", node.Name, maxNodeCount)
	}
	if existing.State != StateDraining {
		existing.State = StateActive
	}
	s.Nodes[node.Name] = registeredNode{Node: node, State: existing.State, JoinTime: now}
	s.incrementVersion(node.Role)
	return nil
}

func (s *replicatedState) leaveNode(node Node) error {
	if node.Role != RoleLog && s.Nodes[node.Name].Node == node {
		s.deleteNode(node)
	}
	return nil
}

func (s *replicatedState) getLogNode(name string) (registeredNode, error) {
	registered := s.Nodes[name]
	if registered.Node.Role != RoleLog {
		return registered, errcode.Errorf(errcode.NotFound, "no log node has name=%q", name)
	}
	return registered, nil
}

func (s *replicatedState) setDraining(command drainCommand) error {
	registered, err := s.getLogNode(command.Name)
	if err != nil {
		return err
	}
	if !command.IsDraining {
		s.storeNode(registered.Node, StateActive)
		return nil
	}
	otherNodeCount := 0
	for name, other := range s.Nodes {
		if name != command.Name && other.Node.Role == RoleLog && other.State == StateActive {
			otherNodeCount++
		}
	}
	if otherNodeCount < s.ReplicationFactor {
		return errcode.Errorf(errcode.InvalidArgument, "draining node=%q would leave %d active log nodes, fewer than replication_factor=%d; add a log node first",
			command.Name, otherNodeCount, s.ReplicationFactor)
	}
	s.storeNode(registered.Node, StateDraining)
	return nil
}

// removeLogNode retires name. An empty node with a former member's name would answer the poll of a rolled-back
// replica without the newer configuration, which could then lose acknowledged writes (I3).
func (s *replicatedState) removeLogNode(name string) error {
	if _, isRetired := s.RetiredNames[name]; isRetired {
		return nil
	}
	registered, err := s.getLogNode(name)
	if err != nil {
		return err
	}
	for shard, target := range s.Targets {
		if slices.Contains(target, name) {
			return errcode.Errorf(errcode.InvalidArgument, "node=%q still has a replica of shard=%d; drain it first", name, shard)
		}
	}
	s.deleteNode(registered.Node)
	if s.RetiredNames == nil {
		s.RetiredNames = map[string]bool{}
	}
	s.RetiredNames[name] = false
	return nil
}

// listRetiredNames returns the sorted names whose retirement is finished or unfinished.
func (s *replicatedState) listRetiredNames(isFinished bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.RetiredNames)), func(name string) bool { return s.RetiredNames[name] != isFinished })
}

// applyPlan ignores the placement changes of a plan that an intervening command has made stale.
func (s *replicatedState) applyPlan(plan plan) error {
	if plan.PlacementVersion != s.PlacementVersion {
		plan.DeadNames, plan.Targets = nil, nil
	}
	for shard, target := range plan.Targets {
		isInvalid := slices.ContainsFunc(target, func(name string) bool { return s.Nodes[name].Node.Role != RoleLog })
		if isInvalid || len(target) != s.ReplicationFactor {
			return errcode.Errorf(errcode.InvalidArgument, "target=%v of shard=%d does not name %d log nodes", target, shard, s.ReplicationFactor)
		}
	}
	for _, name := range plan.ExpiredNames {
		if registered, isRegistered := s.Nodes[name]; isRegistered && registered.Node.Role != RoleLog {
			s.deleteNode(registered.Node)
		}
	}
	for _, name := range plan.RetiredNames {
		if _, isRetired := s.RetiredNames[name]; isRetired {
			s.RetiredNames[name] = true
		}
	}
	for _, name := range plan.DeadNames {
		if registered, err := s.getLogNode(name); err == nil {
			s.storeNode(registered.Node, StateDead)
		}
	}
	if len(plan.Targets) == len(s.Targets) {
		s.Layout = plan.Layout
		s.PlacementVersion++
	}
	if s.Leaders == nil {
		s.Leaders = map[statemachine.ShardID]leaderRecord{}
	}
	for shard, leader := range plan.Leaders {
		if leader.Term > s.Leaders[shard].Term {
			s.Leaders[shard] = leader
		}
	}
	if len(plan.Collections) > 0 {
		s.Collections = s.Collections.ApplyChanges(plan.Collections)
	}
	s.MapVersion, s.CopyToken = max(s.MapVersion, plan.MinMapVersion), plan.CopyToken
	return nil
}

// listNodes returns the nodes with role, sorted by name.
func (s *replicatedState) listNodes(role Role) []Node {
	var nodes []Node
	for registered := range maps.Values(s.Nodes) {
		if registered.Node.Role == role {
			nodes = append(nodes, registered.Node)
		}
	}
	slices.SortFunc(nodes, placement.CompareNames)
	return nodes
}

func (m *machine) MarkAllKeysChanged() { m.isDirty = true }

func (m *machine) writeState(writer statemachine.ChangeWriter) {
	if m.isDirty {
		writer.SetKey([]byte(stateKey), wire.Marshal(&m.state))
		m.isDirty = false
	}
}

func (m *machine) loadState(key, value []byte) error {
	if string(key) != stateKey {
		return errcode.Errorf(errcode.NewerFormat, "membership key=%q is unknown; use a newer release", key)
	}
	var state replicatedState
	if err := wire.Unmarshal(value, &state); err != nil {
		return fmt.Errorf("load membership state: %w", err)
	}
	if err := version.CheckFormat("membership state", state.FormatVersion, stateFormatVersion); err != nil {
		return err
	}
	if state.Nodes == nil {
		return errcode.Errorf(errcode.Corruption, "membership state has no node table")
	}
	m.state = state
	return nil
}

func (m *machine) FinishLoad() error { return nil }
