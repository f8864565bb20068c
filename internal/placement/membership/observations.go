package membership

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxObservationGap is the longest time between two plans that does not suggest a pause of the leader itself.
const maxObservationGap = 2 * time.Second

// maxOvertakingCount exceeds the heartbeats that a node sends while an earlier one is in transit.
const maxOvertakingCount = 1024

// observations is the leader's soft state. It is neither replicated nor stored.
type observations struct {
	heartbeats map[string]receivedHeartbeat
	// controllerID identifies the leadership that has been listening since startTime. Silence before that time does not count.
	controllerID            uint64
	startTime, lastPlanTime statemachine.Time
	planner                 placement.Planner
	nextLayoutTime          statemachine.Time
	// nextReplacementTime follows a widespread outage.
	nextReplacementTime statemachine.Time
	// inheritedDowntimes is the value of Layout.Downtimes at startTime.
	inheritedDowntimes map[string]time.Duration
	// absenceTimes holds since when each node of a large collection has been absent.
	absenceTimes map[string]statemachine.Time
	// copyToken identifies the scheduled copy of this replica's state, or is 0.
	copyToken uint64
	upgrade   pendingUpgrade
	// logNodeCount has been the result of countLogNodes since logNodeCountTime.
	logNodeCount     int
	logNodeCountTime statemachine.Time
}

type receivedHeartbeat struct {
	heartbeat
	receiveTime statemachine.Time
}

func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var reply statemachine.Reply
	var err error
	switch {
	case query.Kind == readPlan:
		err = handleMessage(query.Body, func(controllerID uint64) error {
			if controllerID != m.observations.controllerID {
				m.observations.startLeadershipLocked(query.Version)
			}
			m.observations.recordControllerLocked(controllerID, m.state.Downtimes, query.Time)
			reply.Body = m.encodePlanLocked(query.Time)
			return nil
		})
	case !m.state.isCreated():
		err = errcode.Errorf(errcode.Unavailable, "the cluster is not created yet")
	case query.Kind == readHeartbeat:
		err = handleMessage(query.Body, func(message heartbeat) error {
			if err := message.checkBinaryVersion(query.Version); err != nil {
				return err
			}
			reply.Body = m.recordHeartbeatLocked(message, query.Time)
			return nil
		})
	case query.Kind == readMap:
		err = handleMessage(query.Body, func(request mapRequest) error {
			reply.Await = func(ctx context.Context) []byte { return m.waitForUpdate(ctx, request) }
			return nil
		})
	case query.Kind == readSilentLogNodes:
		reply.Body = wire.Marshal(m.listSilentLogNodesLocked(query.Time))
	case query.Kind == readActivation:
		reply.Body = m.encodeActivationLocked(query)
	case query.Kind == readGrowth:
		err = handleMessage(query.Body, func(lastShard statemachine.ShardID) error {
			reply.Body = wire.Marshal(m.buildGrowthLocked(lastShard, query))
			return nil
		})
	case query.Kind == readStatus:
		reply.Body = wire.Marshal(m.buildStatusLocked(query))
	default:
		err = errcode.Errorf(errcode.InvalidArgument, "unknown membership read kind=%d", query.Kind)
	}
	return reply, err
}

// recordHeartbeatLocked returns the encoded heartbeatReply, or nil for a zero one.
func (m *machine) recordHeartbeatLocked(message heartbeat, now statemachine.Time) []byte {
	if registered := m.state.Nodes[message.Node.Name]; registered.Node != message.Node || registered.State == StateDead {
		return wire.Marshal(heartbeatReply{NeedsJoin: true})
	}
	if len(message.Statistics) > maxStatisticCount {
		message.Statistics = nil
	}
	if lag := m.observations.heartbeats[message.Node.Name].Sequence - message.Sequence; lag == 0 || lag > maxOvertakingCount {
		previous := m.observations.heartbeats[message.Node.Name]
		if message.SlowCause != "" && previous.SlowCause == "" || message.IsStopping && !previous.IsStopping {
			m.observations.nextLayoutTime = now
		}
		m.observations.heartbeats[message.Node.Name] = receivedHeartbeat{heartbeat: message, receiveTime: now}
	}
	if message.IsStopping && m.awaitsHandoversLocked(&message, now) {
		return wire.Marshal(heartbeatReply{AwaitsHandovers: true})
	}
	return nil
}

// awaitsHandoversLocked reports whether the stopping sender of message leads a data shard that keeps a quorum without it.
func (m *machine) awaitsHandoversLocked(message *heartbeat, now statemachine.Time) bool {
	return slices.ContainsFunc(message.Shards, func(report ShardReport) bool {
		remainingCount := 0
		for _, name := range report.Voters {
			if !m.observations.heartbeats[name].IsStopping && !m.observations.isDownLocked(m.state.Nodes[name], now) {
				remainingCount++
			}
		}
		return report.Shard != statemachine.SystemShard && 2*remainingCount > len(report.Voters)
	})
}

// startLeadershipLocked restarts the finalization delay, because nodes may have been downgraded under another leader.
func (o *observations) startLeadershipLocked(active version.Version) {
	o.upgrade = pendingUpgrade{}
	if active <= version.Floor {
		o.scheduleStateCopyLocked()
	}
}

// recordControllerLocked restarts the measurement of silence after a leader change or a pause, during
// which this replica could not have received heartbeats.
func (o *observations) recordControllerLocked(controllerID uint64, downtimes map[string]time.Duration, now statemachine.Time) {
	if controllerID != o.controllerID || time.Duration(now-o.lastPlanTime) > maxObservationGap {
		o.controllerID, o.startTime, o.planner, o.nextLayoutTime = controllerID, now, placement.Planner{}, now
		o.inheritedDowntimes = downtimes
		maps.DeleteFunc(o.heartbeats, func(name string, _ receivedHeartbeat) bool { return !o.isLiveLocked(name, now) })
	}
	o.lastPlanTime = now
}

func (o *observations) isLiveLocked(name string, now statemachine.Time) bool {
	received, hasHeartbeat := o.heartbeats[name]
	return hasHeartbeat && received.receiveTime <= now && time.Duration(now-received.receiveTime) < LivenessTimeout
}

// getSilenceLocked returns how long this leader has been listening without a sign of life from node.
func (o *observations) getSilenceLocked(node registeredNode, now statemachine.Time) time.Duration {
	return time.Duration(now - max(o.heartbeats[node.Node.Name].receiveTime, node.JoinTime, o.startTime))
}

// isDownLocked differs from !isLiveLocked for a node whose first heartbeat has yet to reach this leader. It is false
// before the first plan of a leadership, which restarts the measurement of silence.
func (o *observations) isDownLocked(node registeredNode, now statemachine.Time) bool {
	return time.Duration(now-o.lastPlanTime) <= maxObservationGap && o.getSilenceLocked(node, now) >= LivenessTimeout
}

// leaderReport is the ShardReport with the highest term among live nodes. Its leader is empty if there is none.
type leaderReport struct {
	ShardReport
	leader string
}

// collectReportsLocked returns one report per ShardID.
func (m *machine) collectReportsLocked(now statemachine.Time) []leaderReport {
	reports := make([]leaderReport, len(m.state.Targets))
	for name, received := range m.observations.heartbeats {
		for _, report := range received.Shards {
			if int(report.Shard) < len(reports) && report.Term > reports[report.Shard].Term && m.observations.isLiveLocked(name, now) {
				reports[report.Shard] = leaderReport{ShardReport: report, leader: name}
			}
		}
	}
	return reports
}
