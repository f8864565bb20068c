package membership

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/statemachine"
)

// planCollectionsLocked returns the changes to the assignments of large collections.
func (m *machine) planCollectionsLocked(now statemachine.Time) pool.Table {
	o := &m.observations
	if time.Duration(now-o.startTime) < 2*HeartbeatInterval {
		return nil // A new leader has not heard from every node yet.
	}
	var nodes []pool.Node
	isLive, hasChanges := map[string]bool{}, false
	for name, received := range o.heartbeats {
		if o.isLiveLocked(name, now) && received.Pool != nil {
			nodes = append(nodes, pool.Node{Name: name, Zone: received.Node.Zone, IsPool: received.Node.IsPool, Report: *received.Pool})
			isLive[name], hasChanges = true, hasChanges || len(received.Pool.Changes) > 0
		}
	}
	if len(m.state.Collections) == 0 && !hasChanges {
		return nil
	}
	isStarting := false
	absenceTimes, restartingNames := map[string]statemachine.Time{}, map[string]bool{}
	for _, assignment := range m.state.Collections {
		for _, slice := range assignment.Slices {
			for _, name := range [...]string{slice.Owner, slice.Standby} {
				if name == "" || isLive[name] {
					continue
				}
				absenceTime, wasAbsent := o.absenceTimes[name]
				if !wasAbsent {
					absenceTime = now
				}
				absenceTimes[name], restartingNames[name] = absenceTime, time.Duration(now-absenceTime) < m.delays.permanent
				isStarting = isStarting || o.isLiveLocked(name, now) && time.Duration(now-absenceTime) < LivenessTimeout
			}
		}
	}
	// The first heartbeats of a restarted node have no report. A partial standby would start to download its slices.
	if o.absenceTimes = absenceTimes; isStarting {
		return nil
	}
	return pool.PlanAssignments(m.state.Collections, nodes, restartingNames)
}

// logAssignments logs the changes that affect the nodes of a collection.
func (c *controller) logAssignments(changes pool.Table) {
	if len(changes) == 0 {
		return
	}
	for id, assignment := range changes {
		if logged := c.loggedAssignments[id]; assignment != nil && (logged == nil || !slices.Equal(logged.Slices, assignment.Slices)) {
			c.config.Logger.Info("assigning a large collection", "collection_id", id, "slices", assignment.Slices, "demand", assignment.Demand)
		}
	}
	c.loggedAssignments = c.loggedAssignments.ApplyChanges(changes)
}
