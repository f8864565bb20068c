package membership

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// planInterval bounds the delay between a leader's first report and its appearance in the map.
	planInterval = 100 * time.Millisecond
	// layoutInterval is the time between two comparisons of all else in the heartbeats with the replicated state.
	layoutInterval = 500 * time.Millisecond
	// retirementTimeout keeps a plan within maxObservationGap while the object store stalls.
	retirementTimeout = time.Second
)

// ServiceConfig configures the membership service. The zero value describes a cluster of one log node, for unit tests.
type ServiceConfig struct {
	// InitialCluster is created if the system shard is empty.
	InitialCluster InitialCluster
	// ReplacementDelay is the silence after which a log node's replicas move. With 0 it depends on the fault.
	ReplacementDelay time.Duration
	// FinalizationDelay is the time from the upgrade of the last node until its version is activated, or
	// ManualFinalization. The default is DefaultFinalizationDelay.
	FinalizationDelay time.Duration
	// RetireNode, if not nil, records a removed log node's name where a node with an empty disk finds it without a quorum.
	RetireNode func(ctx context.Context, name string) error
	// RunResharding, if not nil, runs while the node leads the system shard, and executes the result of GetGrowth.
	RunResharding func(context.Context, statemachine.Client)
	// Build defaults to version.GetBuild. A new cluster starts at its version.
	Build version.Build
	// IsRestored, if not nil, reports whether the shards come from a backup, whose version the cluster then keeps.
	IsRestored func() bool
	Logger     *slog.Logger
}

// NewService returns the membership service. Its leader task creates the cluster, expires silent nodes, runs the
// planner and activates versions.
func NewService(config ServiceConfig) statemachine.Service {
	config.Build = cmp.Or(config.Build, version.GetBuild())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return statemachine.Service{
		ID: statemachine.ServiceMembership, IsSystem: true,
		NewMachine: func(statemachine.ShardID) statemachine.Machine {
			created := newMachine(config.ReplacementDelay)
			created.finalizationDelay = cmp.Or(config.FinalizationDelay, DefaultFinalizationDelay)
			return created
		},
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, client statemachine.Client) {
			controller := controller{config: config, client: client, id: rand.Uint64()}
			var tasks sync.WaitGroup
			defer tasks.Wait()
			tasks.Go(func() { controller.runActivations(ctx) })
			if config.RunResharding != nil {
				tasks.Go(func() { config.RunResharding(ctx, client) })
			}
			for ctx.Err() == nil {
				if err := controller.executePlan(ctx); err != nil && ctx.Err() == nil {
					config.Logger.Warn("membership update failed", "error", err)
				}
				clock.SleepFor(ctx, planInterval)
			}
		},
	}
}

type controller struct {
	config            ServiceConfig
	client            statemachine.Client
	id                uint64
	loggedLayout      placement.Layout
	loggedAssignments pool.Table
}

func (c *controller) executePlan(ctx context.Context) error {
	body, err := c.client.ReadHint(ctx, getAddress(readPlan), wire.Marshal(c.id))
	if err != nil || len(body) == 0 {
		return err
	}
	return handleMessage(body, func(plan plan) error {
		if plan.NeedsCreation {
			return c.createCluster(ctx)
		}
		plan.RetiredNames = slices.DeleteFunc(plan.RetiredNames, func(name string) bool { return !c.retireNode(ctx, name) })
		if plan.isEmpty() {
			return nil
		}
		c.logPlan(&plan)
		return proposeCommand(ctx, c.client, commandApplyPlan, plan)
	})
}

func (c *controller) logPlan(plan *plan) {
	if len(plan.ExpiredNames)+len(plan.DeadNames) > 0 {
		c.config.Logger.Info("changing membership", "expired_nodes", plan.ExpiredNames, "dead_log_nodes", plan.DeadNames)
	}
	c.logAssignments(plan.Collections)
	if plan.Targets == nil {
		return
	}
	if !maps.Equal(plan.Backoffs, c.loggedLayout.Backoffs) {
		c.config.Logger.Warn("the set of slow nodes has changed", "slow_nodes", slices.Sorted(maps.Keys(plan.Backoffs)))
	}
	for shard, previousCell := range c.loggedLayout.ShardCells {
		if cell := plan.ShardCells[shard]; cell != previousCell {
			c.config.Logger.Info("moving a shard to another cell", "shard", shard, "previous_cell", previousCell, "cell", cell)
		}
	}
	c.loggedLayout = plan.Layout
}

// retireNode reports whether ServiceConfig.RetireNode succeeded. The next plan repeats a failed call.
func (c *controller) retireNode(ctx context.Context, name string) bool {
	if c.config.RetireNode == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	err := c.config.RetireNode(ctx, name)
	if err != nil {
		c.config.Logger.Warn("recording a retired name in the object store failed; retrying", "node", name, "error", err)
	}
	return err == nil
}

func (p *plan) isEmpty() bool {
	return len(p.ExpiredNames)+len(p.DeadNames)+len(p.RetiredNames)+len(p.Targets)+len(p.Leaders)+len(p.Collections) == 0 &&
		p.MinMapVersion == 0 && p.CopyToken == 0 && p.State == nil
}

func (c *controller) createCluster(ctx context.Context) error {
	cluster := c.config.InitialCluster
	if len(cluster.LogNodes) == 0 {
		cluster.LogNodes = []Node{{Name: "log-0", Address: "log-0"}}
	}
	cluster.ShardCount = c.client.GetShardCount()
	cluster, err := cluster.ApplyDefaults()
	if err != nil {
		return err
	}
	if err := c.activateFoundingVersion(ctx); err != nil {
		return err
	}
	return proposeCommand(ctx, c.client, commandCreate, createCommand{
		ReplicationFactor: cluster.ReplicationFactor, CellSize: cluster.CellSize, Placement: *cluster.computePlacement(),
	})
}

// encodePlanLocked returns the encoded plan, or nil if nothing should change.
func (m *machine) encodePlanLocked(now statemachine.Time) []byte {
	if !m.state.isCreated() {
		return wire.Marshal(plan{NeedsCreation: true})
	}
	plan := plan{PlacementVersion: m.state.PlacementVersion, Leaders: map[statemachine.ShardID]leaderRecord{}}
	reports := m.collectReportsLocked(now)
	for _, report := range reports {
		if report.Term > m.state.Leaders[report.Shard].Term {
			plan.Leaders[report.Shard] = leaderRecord{Name: report.leader, Term: report.Term}
		}
	}
	if now >= m.observations.nextLayoutTime {
		m.observations.nextLayoutTime = now + statemachine.Time(layoutInterval)
		m.planNodesLocked(&plan, now)
		plan.Collections = m.planCollectionsLocked(now)
		layout := m.observations.planner.PlanLayout(&m.state.Layout, m.buildObservationLocked(reports, now))
		if layout.Downtimes = m.collectDowntimesLocked(now); !layout.IsEqual(&m.state.Layout) {
			plan.Layout = layout
		}
	}
	if plan.isEmpty() {
		m.planStateCopyLocked(&plan)
	}
	if plan.isEmpty() {
		return nil
	}
	return wire.Marshal(plan)
}

// planNodesLocked adds the silent and the removed nodes to plan.
func (m *machine) planNodesLocked(plan *plan, now statemachine.Time) {
	plan.RetiredNames = m.state.listRetiredNames(false)
	for name, received := range m.observations.heartbeats {
		if _, isRegistered := m.state.Nodes[name]; !isRegistered {
			delete(m.observations.heartbeats, name)
		} else if received.MapVersion > m.state.MapVersion {
			plan.MinMapVersion = max(plan.MinMapVersion, received.MapVersion)
		}
	}
	isDead := m.collectDeadNamesLocked(now)
	for name, registered := range m.state.Nodes {
		switch {
		case !m.observations.isDownLocked(registered, now):
		case registered.Node.Role != RoleLog:
			plan.ExpiredNames = append(plan.ExpiredNames, name)
		case registered.State == StateActive && isDead[name]:
			plan.DeadNames = append(plan.DeadNames, name)
		}
	}
}

// isNewLogNodeLocked reports whether node awaits its first cell.
func (m *machine) isNewLogNodeLocked(node registeredNode) bool {
	return node.Node.Role == RoleLog && node.State == StateActive && m.state.NodeCells[node.Node.Name] == placement.NoCell
}

// hasUnsettledJoinLocked reports whether a new log node has joined within HeartbeatInterval, or may be the successor of one that still
// counts as live. All new nodes then wait, so that those that start together form one cell. A heartbeat that arrives within
// HeartbeatInterval after the join may have been sent before it.
func (m *machine) hasUnsettledJoinLocked(now statemachine.Time) bool {
	for _, node := range m.state.Nodes {
		if !m.isNewLogNodeLocked(node) {
			continue
		}
		if time.Duration(now-node.JoinTime) < HeartbeatInterval {
			return true
		}
		for name := range m.state.NodeCells {
			if other := m.state.Nodes[name]; other.Node.Zone == node.Node.Zone && !m.observations.isDownLocked(other, now) &&
				time.Duration(m.observations.heartbeats[name].receiveTime-node.JoinTime) < HeartbeatInterval {
				return true
			}
		}
	}
	return false
}

func (m *machine) buildObservationLocked(reports []leaderReport, now statemachine.Time) *placement.Observation {
	observed := &placement.Observation{Time: now, CellSize: m.state.CellSize}
	isDead, hasUnsettledJoin := m.collectDeadNamesLocked(now), m.hasUnsettledJoinLocked(now)
	for name, registered := range m.state.Nodes {
		if registered.Node.Role == RoleLog {
			observed.Nodes = append(observed.Nodes, placement.NodeObservation{
				Node: registered.Node, IsActive: registered.State == StateActive, IsLive: m.observations.isLiveLocked(name, now),
				IsDead: isDead[name], MayReturn: m.mayReturnLocked(registered, now),
				MayBeSuccessor: hasUnsettledJoin && m.isNewLogNodeLocked(registered),
				Silence:        m.observations.getSilenceLocked(registered, now), Delay: m.observations.heartbeats[name].Delay,
				CPUUsage: m.observations.heartbeats[name].CPUUsage, IsSlow: m.observations.heartbeats[name].SlowCause != "",
				IsStarting: m.observations.heartbeats[name].IsStarting, IsStopping: m.observations.heartbeats[name].IsStopping,
				CachedCounts: m.observations.heartbeats[name].CachedCounts,
			})
		}
	}
	for _, report := range reports {
		observed.Shards = append(observed.Shards, placement.ShardObservation{
			Leader: report.leader, Voters: report.Voters, Learners: report.Learners, RequestRate: report.RequestRate,
			LaggingVoters: report.LaggingVoters,
		})
	}
	slots := m.state.getSlotTable()
	for shard := max(m.state.Growth.Target.ShardCount, m.state.getFoundingShardCount()) + 1; shard < len(reports); shard++ {
		observed.Shards[shard].IsUnused = true
	}
	for _, run := range slots {
		if int(run.Owner) < len(reports) {
			observed.Shards[run.Owner].IsUnused = false
		}
	}
	for id, assignment := range m.state.Collections {
		if shard := slots.FindOwner(id); assignment.Demand.IsLoading() && int(shard) < len(reports) {
			observed.Shards[shard].HasBulkLoad = true
		}
	}
	return observed
}
