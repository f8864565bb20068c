package membership

import (
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

// This file decides when a silent log node is dead (journal/decisions/fast-replacement.md).

const (
	// An outage is widespread if more than one log node, and more than one in widespreadOutageDivisor, await replacement.
	widespreadOutageDivisor = 10
	// downtimeStepCount bounds the commands that store one node's downtime after replacementDelays.single.
	downtimeStepCount = 20
)

// replacementDelays holds durations of silence.
type replacementDelays struct {
	// single applies to a log node that has failed alone. Its replicas then move, which costs a flush and their keys.
	single time.Duration
	// shutdownGrace is added to the other delays of a log node that has announced its shutdown.
	shutdownGrace time.Duration
	// permanent precedes the expensive moves: the replacements in a widespread outage, a new grouping of the cells,
	// and new copies of large collections.
	permanent time.Duration
}

// getReplacementDelays interprets ServiceConfig.ReplacementDelay. By default, single outlasts the restart of a
// process, and the others a reboot.
func getReplacementDelays(configuredDelay time.Duration) replacementDelays {
	if configuredDelay != 0 {
		return replacementDelays{single: configuredDelay, permanent: configuredDelay}
	}
	return replacementDelays{single: 15 * time.Second, shutdownGrace: 105 * time.Second, permanent: 5 * time.Minute}
}

// collectDeadNamesLocked includes draining nodes, whose stored state never becomes StateDead.
func (m *machine) collectDeadNamesLocked(now statemachine.Time) map[string]bool {
	isDead, downNodes, logNodeCount := map[string]bool{}, []registeredNode(nil), 0
	for name, registered := range m.state.Nodes {
		switch {
		case registered.Node.Role != RoleLog:
		case registered.State == StateDead || m.getDowntimeLocked(registered, now) >= m.delays.permanent &&
			m.observations.isDownLocked(registered, now):
			isDead[name] = true
		case registered.State == StateDraining && !m.state.HasReplicaOn(name):
		default:
			logNodeCount++
			if m.observations.isDownLocked(registered, now) {
				downNodes = append(downNodes, registered)
			}
		}
	}
	if len(downNodes) > max(1, logNodeCount/widespreadOutageDivisor) {
		// The nodes of an outage do not all return at once, so the last one gets the delay of a single failure.
		m.observations.nextReplacementTime = now + statemachine.Time(m.delays.single)
	}
	for _, registered := range downNodes {
		if m.getDowntimeLocked(registered, now) >= m.delays.single && now >= m.observations.nextReplacementTime {
			isDead[registered.Node.Name] = true
		}
	}
	return isDead
}

// getDowntimeLocked returns the silence of node, including that which earlier leaders stored. It is negative during
// replacementDelays.shutdownGrace.
func (m *machine) getDowntimeLocked(node registeredNode, now statemachine.Time) time.Duration {
	o := &m.observations
	downtime := o.getSilenceLocked(node, now)
	switch received, hasHeartbeat := o.heartbeats[node.Node.Name]; {
	case received.IsStopping:
		return downtime - m.delays.shutdownGrace
	case !hasHeartbeat && node.JoinTime <= o.startTime:
		return downtime + o.inheritedDowntimes[node.Node.Name]
	}
	return downtime
}

// mayReturnLocked reports whether node is dead, and keeps its position in its cell.
func (m *machine) mayReturnLocked(node registeredNode, now statemachine.Time) bool {
	return node.State == StateDead && m.state.NodeCells[node.Node.Name] != placement.NoCell &&
		m.getDowntimeLocked(node, now) < m.delays.permanent && m.delays.single < m.delays.permanent
}

// collectDowntimesLocked returns the next value of Layout.Downtimes. A leader change loses at most one step.
func (m *machine) collectDowntimesLocked(now statemachine.Time) map[string]time.Duration {
	downtimes := map[string]time.Duration{}
	for name, registered := range m.state.Nodes {
		if registered.Node.Role != RoleLog || registered.State == StateDead && !m.mayReturnLocked(registered, now) {
			continue
		}
		downtime, step := min(m.getDowntimeLocked(registered, now), m.delays.permanent), LivenessTimeout
		if downtime > m.delays.single || m.delays.single == m.delays.permanent {
			step = max(step, m.delays.permanent/downtimeStepCount)
		}
		if downtime.Truncate(step) != 0 {
			downtimes[name] = downtime.Truncate(step)
		}
	}
	return downtimes
}
