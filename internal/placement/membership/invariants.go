package membership

import (
	"fmt"
	"slices"
)

// CheckLastChange implements statemachine.ChangeChecker. A log node with a retired name could confirm the restart of a
// rolled-back replica (I3). joinNode refuses such a name, and removeLogNode deletes the node that it retires.
func (m *machine) CheckLastChange() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name := range m.state.RetiredNames {
		if m.state.Nodes[name].Node.Role == RoleLog {
			return fmt.Errorf("log node=%q is registered, although its name is retired", name)
		}
	}
	return nil
}

// CheckInvariants implements statemachine.InvariantChecker.
func (m *machine) CheckInvariants() error {
	if err := m.CheckLastChange(); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := &m.state
	for name, registered := range s.Nodes {
		if registered.Node.Name != name {
			return fmt.Errorf("node=%q is registered with name=%q", registered.Node.Name, name)
		}
	}
	for shard, target := range s.Targets {
		isNoLogNode := func(name string) bool { return s.Nodes[name].Node.Role != RoleLog }
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(target))))
		if len(target) != s.ReplicationFactor || distinctCount != len(target) || slices.ContainsFunc(target, isNoLogNode) {
			return fmt.Errorf("target=%v of shard=%d does not name %d different log nodes", target, shard, s.ReplicationFactor)
		}
	}
	if len(s.ShardCells) != 0 && len(s.ShardCells) != len(s.Targets) {
		return fmt.Errorf("%d shards have a cell, expected %d", len(s.ShardCells), len(s.Targets))
	}
	for shard := range s.Growth.Founders {
		if int(shard) >= len(s.Targets) {
			return fmt.Errorf("shard=%d has founders, but no target", shard)
		}
	}
	if s.Growth.Slots == nil {
		return nil
	}
	return s.Growth.Slots.ValidateRuns()
}
