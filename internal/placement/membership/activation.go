package membership

// The cluster's version is that of the system shard. An activation has two steps:
//
//  1. The system shard is raised, once every registered node runs a binary with the new version. From then on
//     the heartbeats of older binaries are refused.
//  2. Each data shard is raised. After a crash or an outage, the system shard's leader raises each shard whose leader
//     reports a lower version.
//
// The reported versions are soft state. A shard reaches version.Floor without these steps (lognode/floor.go).

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// DefaultFinalizationDelay keeps a downgrade possible through one daily peak (journal/decisions/cluster-version.md).
	DefaultFinalizationDelay = 24 * time.Hour
	// ManualFinalization is the delay that turns automatic finalization off.
	ManualFinalization time.Duration = -1
	// foundingTimeout bounds the wait for the data shards of a new cluster, some of whose founders may not be running.
	foundingTimeout = 5 * time.Second
)

// activation names the shards that are due to be raised to Target.
type activation struct {
	Target version.Version
	Shards []statemachine.ShardID
}

// pendingUpgrade says that the leader has seen no binary below target since startTime. It is zero without an upgrade.
type pendingUpgrade struct {
	target    version.Version
	startTime statemachine.Time
}

// checkBinaryVersion returns errcode.Fenced, at which a node exits.
func (h *heartbeat) checkBinaryVersion(active version.Version) error {
	if h.Build.BinaryVersion >= active {
		return nil
	}
	return errcode.Errorf(errcode.Fenced,
		"node=%q has binary_version=%d, but the upgrade to cluster_version=%d is finalized; start it with a newer release",
		h.Node.Name, h.Build.BinaryVersion, active)
}

// getBuildLocked returns the build in the last heartbeat of node, and false if this leadership has received none.
func (o *observations) getBuildLocked(node registeredNode, now statemachine.Time) (version.Build, bool) {
	received, hasHeartbeat := o.heartbeats[node.Node.Name]
	if !hasHeartbeat || !o.isLiveLocked(node.Node.Name, now) && !o.isDownLocked(node, now) {
		return version.Build{}, false
	}
	return received.Build, true
}

// observeUpgradeLocked updates observations.upgrade. A node that has not reported its build does not restart the
// delay, because nodes join a large cluster all the time.
func (m *machine) observeUpgradeLocked(query *statemachine.Query) {
	supported, hasAllReports := version.Binary, true
	for _, node := range m.state.Nodes {
		build, isReported := m.observations.getBuildLocked(node, query.Time)
		if isReported {
			supported = min(supported, build.BinaryVersion)
		}
		hasAllReports = hasAllReports && isReported
	}
	switch upgrade := &m.observations.upgrade; {
	case supported <= query.Version || supported < upgrade.target:
		*upgrade = pendingUpgrade{}
	case supported > upgrade.target && hasAllReports:
		*upgrade = pendingUpgrade{target: supported, startTime: query.Time}
	}
}

// isFinalizationDueLocked requires a heartbeat of every node after the delay, because a node may have stopped for a
// downgrade since an earlier one.
func (m *machine) isFinalizationDueLocked(query *statemachine.Query) bool {
	if _, isScheduled := m.getTimeUntilFinalizationLocked(query); !isScheduled {
		return false
	}
	o := &m.observations
	dueTime := o.upgrade.startTime + statemachine.Time(m.finalizationDelay)
	for name := range m.state.Nodes {
		if !o.isLiveLocked(name, query.Time) || o.heartbeats[name].receiveTime <= dueTime {
			return false
		}
	}
	return true
}

// getTimeUntilFinalizationLocked returns false if no automatic finalization is scheduled.
func (m *machine) getTimeUntilFinalizationLocked(query *statemachine.Query) (time.Duration, bool) {
	upgrade := m.observations.upgrade
	if upgrade.target <= query.Version || m.finalizationDelay == ManualFinalization {
		return 0, false
	}
	return max(0, m.finalizationDelay-time.Duration(query.Time-upgrade.startTime)), true
}

// encodeActivationLocked returns the encoded activation, or nil if no shard is due.
func (m *machine) encodeActivationLocked(query *statemachine.Query) []byte {
	m.observeUpgradeLocked(query)
	systemShard := []statemachine.ShardID{statemachine.SystemShard}
	if m.isFinalizationDueLocked(query) {
		return wire.Marshal(activation{Target: m.observations.upgrade.target, Shards: systemShard})
	}
	due := activation{Target: query.Version}
	for _, report := range m.collectReportsLocked(query.Time) {
		// A rollback has lost the finalization. Its repetition waits for every binary, but for no delay.
		if report.Version > query.Version && report.Version <= m.observations.upgrade.target {
			return wire.Marshal(activation{Target: report.Version, Shards: systemShard})
		}
		if report.leader != "" && report.Shard != statemachine.SystemShard && report.Version < query.Version {
			due.Shards = append(due.Shards, report.Shard)
		}
	}
	if len(due.Shards) == 0 {
		return nil
	}
	return wire.Marshal(due)
}

// runActivations has its own goroutine, so that a shard without a quorum delays no plan.
func (c *controller) runActivations(ctx context.Context) {
	for clock.SleepFor(ctx, HeartbeatInterval) {
		body, err := c.client.ReadHint(ctx, getAddress(readActivation), nil)
		if err == nil && len(body) > 0 {
			err = handleMessage(body, func(due activation) error {
				c.config.Logger.Info("activating a cluster version", "version", due.Target, "shards", due.Shards)
				return raiseShardVersions(ctx, c.client, due.Shards, due.Target)
			})
		}
		if err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("activation of the cluster version failed; retrying", "error", err)
		}
	}
}

// activateFoundingVersion precedes commandCreate, before which no node can join or be ready. It goes through the logs
// because founders must have equal initial states, also one whose first start follows an upgrade of the others.
func (c *controller) activateFoundingVersion(ctx context.Context) error {
	target := c.config.Build.BinaryVersion
	if c.config.IsRestored != nil && c.config.IsRestored() {
		return nil
	}
	if err := statemachine.RaiseVersion(ctx, c.client, statemachine.SystemShard, target); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, foundingTimeout)
	defer cancel()
	_ = raiseShardVersions(ctx, c.client, listDataShards(c.client.GetShardCount()), target) // runActivations raises the rest.
	return nil
}

func listDataShards(shardCount int) []statemachine.ShardID {
	shards := make([]statemachine.ShardID, shardCount)
	for index := range shards {
		shards[index] = statemachine.ShardID(index + 1)
	}
	return shards
}

// raiseShardVersions tries all shards concurrently, and returns the first error.
func raiseShardVersions(
	ctx context.Context, client statemachine.Client, shards []statemachine.ShardID, target version.Version,
) error {
	var proposals errgroup.Group
	for _, shard := range shards {
		proposals.Go(func() error { return statemachine.RaiseVersion(ctx, client, shard, target) })
	}
	return proposals.Wait()
}
