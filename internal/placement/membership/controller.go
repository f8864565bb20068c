package membership

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
)

// planInterval is the time between two comparisons of the heartbeats with the replicated state.
const planInterval = 500 * time.Millisecond

// retirementTimeout keeps a plan within maxObservationGap while the object store stalls.
const retirementTimeout = time.Second

// ServiceConfig configures the membership service. The zero value describes a cluster of one log node, for unit tests.
type ServiceConfig struct {
	// InitialCluster is created if the system shard is empty.
	InitialCluster InitialCluster
	// ReplacementDelay is the silence after which a log node's replicas move. The default is DefaultReplacementDelay.
	ReplacementDelay time.Duration
	// RetireNode, if not nil, records a removed log node's name where a node with an empty disk finds it without a quorum.
	RetireNode func(ctx context.Context, name string) error
	Logger     *slog.Logger
}

// NewService returns the membership service. Its leader task creates the cluster, expires silent nodes and moves replicas.
func NewService(config ServiceConfig) statemachine.Service {
	config.ReplacementDelay = cmp.Or(config.ReplacementDelay, DefaultReplacementDelay)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return statemachine.Service{
		ID: statemachine.ServiceMembership, IsSystem: true,
		NewMachine: func(statemachine.ShardID) statemachine.Machine { return newMachine(config.ReplacementDelay) },
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, client statemachine.Client) {
			controller := controller{config: config, client: client, id: rand.Uint64()}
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
	config ServiceConfig
	client statemachine.Client
	id     uint64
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
		c.config.Logger.Info("changing membership", "expired_nodes", plan.ExpiredNames, "dead_log_nodes", plan.DeadNames, "targets", plan.Targets)
		return proposeCommand(ctx, c.client, commandApplyPlan, plan)
	})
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
	return len(p.ExpiredNames)+len(p.DeadNames)+len(p.RetiredNames)+len(p.Targets) == 0
}

func (c *controller) createCluster(ctx context.Context) error {
	cluster := c.config.InitialCluster
	if len(cluster.LogNodes) == 0 {
		cluster = InitialCluster{LogNodes: []Node{{Name: "log-0", Address: "log-0"}}, ShardCount: c.client.GetShardCount()}
	}
	cluster, err := cluster.ApplyDefaults()
	if err != nil {
		return err
	}
	return proposeCommand(ctx, c.client, commandCreate, createCommand{ReplicationFactor: cluster.ReplicationFactor, Placement: *cluster.ComputePlacement()})
}

// encodePlanLocked returns the encoded plan, or nil if nothing should change.
func (m *machine) encodePlanLocked(now statemachine.Time) []byte {
	if !m.state.isCreated() {
		return wire.Marshal(plan{NeedsCreation: true})
	}
	maps.DeleteFunc(m.observations.heartbeats, func(name string, _ receivedHeartbeat) bool {
		_, isRegistered := m.state.Nodes[name]
		return !isRegistered
	})
	plan := plan{PlacementVersion: m.state.PlacementVersion, RetiredNames: m.state.listRetiredNames(false)}
	var candidates []candidateNode
	for name, registered := range m.state.Nodes {
		silence := m.observations.getSilenceLocked(registered, now)
		if registered.Node.Role != RoleLog {
			if silence >= LivenessTimeout {
				plan.ExpiredNames = append(plan.ExpiredNames, name)
			}
			continue
		}
		if registered.State == StateActive && silence >= max(m.replacementDelay, LivenessTimeout) {
			plan.DeadNames = append(plan.DeadNames, name)
		}
		candidates = append(candidates, candidateNode{
			Node: registered.Node, isActive: registered.State == StateActive, isLive: m.observations.isLiveLocked(name, now),
		})
	}
	isConverged := make([]bool, len(m.state.Targets))
	for shard, report := range m.collectReportsLocked(now) {
		isConverged[shard] = report.matchesTarget(m.state.Targets[shard])
	}
	if targets := improveTargets(candidates, m.state.Targets, isConverged); !slices.EqualFunc(targets, m.state.Targets, slices.Equal) {
		plan.Targets = targets
	}
	if plan.isEmpty() {
		return nil
	}
	return wire.Marshal(plan)
}
