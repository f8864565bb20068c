package membership

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// maxObservationGap is the longest time between two plans that does not suggest a pause of the leader itself.
const maxObservationGap = 4 * planInterval

// observations is the leader's soft state. It is neither replicated nor stored.
type observations struct {
	mutex      sync.Mutex // guards the fields below; reads run concurrently
	heartbeats map[string]receivedHeartbeat
	// controllerID identifies the leadership that has been listening since startTime. Silence before that time does not count.
	controllerID            uint64
	startTime, lastPlanTime statemachine.Time
	// The encoded replies to outdated nodes are shared, so that a change is encoded once, not once per node.
	placementReply, queryNodesReply cachedReply
}

type receivedHeartbeat struct {
	heartbeat
	receiveTime statemachine.Time
}

type cachedReply struct {
	version uint64
	body    []byte
}

func (m *machine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	m.observations.mutex.Lock()
	defer m.observations.mutex.Unlock()
	var reply statemachine.Reply
	var err error
	switch {
	case query.Kind == readPlan:
		err = handleMessage(query.Body, func(controllerID uint64) error {
			m.observations.recordControllerLocked(controllerID, query.Time)
			reply.Body = m.encodePlanLocked(query.Time)
			return nil
		})
	case !m.state.isCreated():
		err = errcode.Errorf(errcode.Unavailable, "the cluster is not created yet")
	case query.Kind == readHeartbeat:
		err = handleMessage(query.Body, func(message heartbeat) error {
			reply.Body = m.recordHeartbeatLocked(message, query.Time)
			return nil
		})
	case query.Kind == readStatus:
		reply.Body = wire.Marshal(m.buildStatusLocked(query.Time))
	default:
		err = errcode.Errorf(errcode.InvalidArgument, "unknown membership read kind=%d", query.Kind)
	}
	return reply, err
}

// recordHeartbeatLocked returns the encoded heartbeatReply, or nil if the sender is registered and up to date.
func (m *machine) recordHeartbeatLocked(message heartbeat, now statemachine.Time) []byte {
	if registered := m.state.Nodes[message.Node.Name]; registered.Node != message.Node || registered.State == StateDead {
		return wire.Marshal(heartbeatReply{NeedsJoin: true})
	}
	if len(message.Statistics) > maxStatisticCount {
		message.Statistics = nil
	}
	m.observations.heartbeats[message.Node.Name] = receivedHeartbeat{heartbeat: message, receiveTime: now}
	version, cached := m.state.QueryVersion, &m.observations.queryNodesReply
	if message.Node.Role == RoleLog {
		version, cached = m.state.PlacementVersion, &m.observations.placementReply
	}
	if message.Version >= version {
		return nil
	}
	if cached.version != version {
		reply := heartbeatReply{Version: version}
		if message.Node.Role == RoleLog {
			reply.Placement = &Placement{LogNodes: m.state.listNodes(RoleLog), Targets: m.state.Targets}
		} else {
			reply.QueryNodes = &QueryNodes{Nodes: m.state.listNodes(RoleQuery)}
		}
		*cached = cachedReply{version: version, body: wire.Marshal(reply)}
	}
	return cached.body
}

// recordControllerLocked restarts the measurement of silence after a leader change or a pause, during
// which this replica could not have received heartbeats.
func (o *observations) recordControllerLocked(controllerID uint64, now statemachine.Time) {
	if controllerID != o.controllerID || time.Duration(now-o.lastPlanTime) > maxObservationGap {
		o.controllerID, o.startTime = controllerID, now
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

// leaderReport is the ShardReport with the highest term among live nodes. Its leader is empty if there is none.
type leaderReport struct {
	ShardReport
	leader string
}

func (r *leaderReport) matchesTarget(target []string) bool {
	return len(r.Learners) == 0 && slices.Equal(slices.Sorted(slices.Values(r.Voters)), slices.Sorted(slices.Values(target)))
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
