package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	commandSetShardTarget statemachine.Kind = iota + 32 // targetCommand
	commandAddShards                                    // ShardChange
	commandRecordSlots                                  // slottable.Table
	commandRecreateShards                               // recreationCommand
)

const readGrowth statemachine.Kind = 96 // the last ShardID that must exist -> Growth

// A node needs a few shards to lead, so that leaderships can balance its load.
const (
	// The shard count changes to plannedShardsPerNode when joins take it below minShardsPerNode, or drains above
	// maxShardsPerNode.
	minShardsPerNode, plannedShardsPerNode, maxShardsPerNode = 3, 4, 6
	// nodeCountPeriod is how long a new node count must last, so that servers that join together cause one change.
	nodeCountPeriod = 30 * time.Second
	// minUndersizedNodeCount exempts small clusters that were founded with fewer shards than nodes on purpose.
	minUndersizedNodeCount = 15
	// maxFoundingsPerNode bounds the shards that are being created, each of which costs its nodes a few syncs.
	maxFoundingsPerNode = 4
)

// ShardTarget says how many shards should have slots.
type ShardTarget struct {
	// ShardCount is 0 until the first leader has set it.
	ShardCount int
	// IsManual keeps ShardCount when nodes join or leave.
	IsManual bool `cbor:",omitempty"`
	// NodeCount is the number of log nodes for which ShardCount was chosen.
	NodeCount int
}

// growthState is part of replicatedState.
type growthState struct {
	Target ShardTarget `cbor:",omitzero"`
	// Slots is nil until the first change of the shard count.
	Slots slottable.Table `cbor:",omitempty"`
	// AddedShardCount is the number of shards beyond the founding ones.
	AddedShardCount int `cbor:",omitempty"`
	// Founders has each added shard until that has a leader, and a replica on each voter.
	Founders ShardFounders `cbor:",omitempty"`
	// FoundingHistories has the shards that were created after an accepted loss.
	FoundingHistories map[statemachine.ShardID]statemachine.HistoryNumber `cbor:",omitempty"`
}

// ShardFounders has the initial voters of shards.
type ShardFounders map[statemachine.ShardID][]placement.Founder

type recreationCommand struct {
	History  statemachine.HistoryNumber
	Founders ShardFounders
}

type targetCommand struct {
	// Previous, if not nil, must be the current target.
	Previous *ShardTarget `cbor:",omitempty"`
	// Target has the ShardCount 0 to return to the automatic one.
	Target ShardTarget
}

// ShardChange adds shards, and ends the founding of earlier ones.
type ShardChange struct {
	// FirstShard is the ID of Added[0].
	FirstShard statemachine.ShardID
	History    statemachine.HistoryNumber `cbor:",omitempty"`
	Added      []placement.Assignment     `cbor:",omitempty"`
	Founded    []statemachine.ShardID     `cbor:",omitempty"`
}

// Growth is what the system shard's leader needs to change the shard count.
type Growth struct {
	// Version is the cluster's. Only a controller of release 8c53c575 reads it.
	Version version.Version `cbor:",omitempty"`
	Target  ShardTarget
	// DueTarget and DueChange, if not nil, are the arguments of Client.ReplaceShardTarget and Client.ChangeShards.
	DueTarget *ShardTarget `cbor:",omitempty"`
	DueChange *ShardChange `cbor:",omitempty"`
	// Slots is nil while no slot has been due to move.
	Slots    slottable.Table     `cbor:",omitempty"`
	HotShard *placement.HotShard `cbor:",omitempty"`
	// From a new History on, Slots may differ from what the shards own.
	History statemachine.HistoryNumber `cbor:",omitempty"`
	// IsShardReady is nil while the fields above are empty. It is indexed by ShardID.
	// A ready shard has a leader, all its voters and the cluster's version.
	IsShardReady []bool `cbor:",omitempty"`
	// Leaders is indexed by ShardID.
	Leaders []string `cbor:",omitempty"`
}

func (m *machine) registerGrowthCommands() {
	m.AddCommand(commandSetShardTarget, version.SlotMoves, handleCommand(m.state.setShardTarget))
	m.AddCommand(commandAddShards, version.SlotMoves, handleCommand(m.state.changeShards))
	m.AddCommand(commandRecordSlots, version.SlotMoves, handleCommand(m.state.recordSlots))
	m.AddCommand(commandRecreateShards, version.SlotMoves, handleCommand(m.state.recreateShards))
}

func (s *replicatedState) getFoundingShardCount() int {
	return len(s.Targets) - 1 - s.Growth.AddedShardCount
}

func (s *replicatedState) getSlotTable() slottable.Table {
	if s.Growth.Slots == nil {
		return slottable.NewFoundingTable(s.getFoundingShardCount())
	}
	return s.Growth.Slots
}

// countLogNodes includes dead nodes, so that an outage moves no slot.
func (s *replicatedState) countLogNodes() (nodeCount int) {
	for _, registered := range s.Nodes {
		if registered.Node.Role == RoleLog && registered.State != StateDraining {
			nodeCount++
		}
	}
	return nodeCount
}

// computeAutomaticTarget keeps shardCount if that suits the nodes.
func (s *replicatedState) computeAutomaticTarget(shardCount int) ShardTarget {
	nodeCount := s.countLogNodes()
	if shardCount < minShardsPerNode*nodeCount || shardCount > maxShardsPerNode*nodeCount {
		shardCount = min(plannedShardsPerNode*nodeCount, int(statemachine.MaxShardID))
	}
	return ShardTarget{ShardCount: max(shardCount, s.getFoundingShardCount()), NodeCount: nodeCount}
}

func (s *replicatedState) setShardTarget(command targetCommand) error {
	target := command.Target
	switch {
	case command.Previous != nil && *command.Previous != s.Growth.Target:
		return errcode.Errorf(errcode.Fenced, "the shard target has changed from %+v", *command.Previous)
	case !target.IsManual && target.ShardCount == 0:
		target = s.computeAutomaticTarget(cmp.Or(s.Growth.Target.ShardCount, s.getFoundingShardCount()))
	case target.ShardCount < 1 || target.ShardCount > int(statemachine.MaxShardID):
		return errcode.Errorf(errcode.InvalidArgument,
			"shard_count=%d is outside 1 to %d", target.ShardCount, statemachine.MaxShardID)
	case target.ShardCount >= len(s.Targets) && target.ShardCount > maxManualShardsPerNode*s.countLogNodes():
		return errcode.Errorf(errcode.InvalidArgument, "shard_count=%d exceeds %d for each of the %d log nodes; add nodes first",
			target.ShardCount, maxManualShardsPerNode, s.countLogNodes())
	}
	if s.Growth.Target = target; target.ShardCount != s.getFoundingShardCount() {
		s.Growth.Slots = s.getSlotTable()
	}
	return nil
}

// maxManualShardsPerNode keeps a mistyped count from overloading the nodes with Raft groups.
const maxManualShardsPerNode = 100

func (s *replicatedState) changeShards(change ShardChange) error {
	if int(change.FirstShard) != len(s.Targets) || len(s.ShardCells) != len(s.Targets) {
		return errcode.Errorf(errcode.Fenced, "first_shard=%d is not the next shard", change.FirstShard)
	}
	for _, added := range change.Added {
		if slices.ContainsFunc(added.Replicas, func(name string) bool { return s.Nodes[name].Node.Role != RoleLog }) {
			return errcode.Errorf(errcode.Fenced, "replicas=%v include a removed node", added.Replicas)
		}
	}
	for _, shard := range change.Founded {
		delete(s.Growth.Founders, shard)
	}
	s.Growth.Slots = s.getSlotTable()
	s.Targets, s.ShardCells = slices.Clip(s.Targets), slices.Clip(s.ShardCells)
	for _, added := range change.Added {
		s.setFounders(statemachine.ShardID(len(s.Targets)), added.Founders, change.History)
		s.Targets, s.ShardCells = append(s.Targets, added.Replicas), append(s.ShardCells, added.Cell)
		s.Growth.AddedShardCount++
	}
	return nil
}

func (s *replicatedState) setFounders(shard statemachine.ShardID, founders []placement.Founder, history statemachine.HistoryNumber) {
	if s.Growth.Founders == nil {
		s.Growth.Founders = ShardFounders{}
	}
	if s.Growth.Founders[shard] = founders; history > 0 {
		if s.Growth.FoundingHistories == nil {
			s.Growth.FoundingHistories = map[statemachine.ShardID]statemachine.HistoryNumber{}
		}
		s.Growth.FoundingHistories[shard] = history
	}
	s.PlacementVersion++
}

// recreateShards creates a shard at most once per history. planShardsLocked adds those that are not registered.
func (s *replicatedState) recreateShards(command recreationCommand) error {
	for shard, founders := range command.Founders {
		if slottable.IsDataShard(shard) && int(shard) < len(s.Targets) && s.Growth.Founders[shard] == nil &&
			s.Growth.FoundingHistories[shard] < command.History {
			s.setFounders(shard, founders, command.History)
		}
	}
	return nil
}

func (s *replicatedState) recordSlots(runs slottable.Table) error {
	merged := s.getSlotTable().MergeRuns(runs)
	if err := merged.ValidateRuns(); err != nil {
		return err
	}
	s.Growth.Slots = merged
	return nil
}

// buildGrowthLocked answers readGrowth.
func (m *machine) buildGrowthLocked(lastShard statemachine.ShardID, query *statemachine.Query) (growth Growth) {
	growth = Growth{Version: query.Version, Target: m.state.Growth.Target, Slots: m.state.Growth.Slots, History: query.Log.History}
	if due := m.planTargetLocked(query.Time); due != growth.Target {
		growth.DueTarget = &due
	}
	reports := m.collectReportsLocked(query.Time)
	for _, run := range growth.Slots {
		lastShard = max(lastShard, run.Owner)
	}
	change := ShardChange{FirstShard: statemachine.ShardID(len(reports)), History: growth.History}
	change.Added = m.planShardsLocked(reports, lastShard, query.Time)
	growth.HotShard = m.state.findHotShard(reports)
	if growth.Slots == nil && change.Added == nil && growth.HotShard == nil && growth.History == 0 {
		return growth
	}
	for shard, report := range reports {
		// The version shows that the shard has committed an entry.
		isReady := report.Version >= query.Version && len(report.Voters) >= m.state.ReplicationFactor
		if _, isNew := m.state.Growth.Founders[statemachine.ShardID(shard)]; isNew && isReady {
			if isReady = m.hasAllReplicasLocked(&report.ShardReport); isReady {
				change.Founded = append(change.Founded, statemachine.ShardID(shard))
			}
		}
		growth.IsShardReady, growth.Leaders = append(growth.IsShardReady, isReady), append(growth.Leaders, report.leader)
	}
	if len(change.Added)+len(change.Founded) > 0 {
		growth.DueChange = &change
	}
	return growth
}

// hasAllReplicasLocked is for an added shard, whose founders are voters before they have created their replicas.
func (m *machine) hasAllReplicasLocked(report *ShardReport) bool {
	return !slices.ContainsFunc(report.Voters, func(name string) bool {
		received, exists := m.observations.heartbeats[name]
		return !exists || int(report.Shard) > m.state.getFoundingShardCount() && !slices.Contains(received.AddedShards, report.Shard)
	})
}

// findHotShard returns nil while the rate of a shard is unknown.
func (s *replicatedState) findHotShard(reports []leaderReport) *placement.HotShard {
	var rates []float64
	for _, report := range reports[1:min(len(reports), s.Growth.Target.ShardCount+1)] {
		if report.RequestRate == nil {
			return nil
		}
		rates = append(rates, *report.RequestRate)
	}
	return placement.FindHotShard(rates, s.countLogNodes())
}

// planTargetLocked returns the current target unless the number of log nodes calls for another.
func (m *machine) planTargetLocked(now statemachine.Time) ShardTarget {
	current, nodeCount, o := m.state.Growth.Target, m.state.countLogNodes(), &m.observations
	if o.logNodeCount != nodeCount || o.logNodeCountTime > now {
		o.logNodeCount, o.logNodeCountTime = nodeCount, now
	}
	if shardCount := m.state.getFoundingShardCount(); current.ShardCount == 0 {
		// A cluster with more nodes than shards has grown before its upgrade, or was restored from a backup of that time.
		return ShardTarget{ShardCount: shardCount, NodeCount: min(nodeCount, max(shardCount, minUndersizedNodeCount))}
	}
	// A restored cluster may have far fewer nodes than its source.
	if maxShardCount := max(len(m.state.Targets)-1, maxManualShardsPerNode*nodeCount); current.ShardCount > maxShardCount {
		current.ShardCount = maxShardCount
		return current
	}
	automatic := m.state.computeAutomaticTarget(current.ShardCount)
	hasGrown := automatic.ShardCount > current.ShardCount && nodeCount >= current.NodeCount+m.state.ReplicationFactor
	hasShrunk := automatic.ShardCount < current.ShardCount && nodeCount < current.NodeCount
	if current.IsManual || time.Duration(now-o.logNodeCountTime) < nodeCountPeriod || !hasGrown && !hasShrunk {
		return current
	}
	return automatic
}

// planShardsLocked returns the shards to add next. After an accepted loss, the system shard may lack shards up to
// lastUsedShard. One that still exists must not get other founders.
func (m *machine) planShardsLocked(
	reports []leaderReport, lastUsedShard statemachine.ShardID, now statemachine.Time,
) []placement.Assignment {
	s, o := &m.state, &m.observations
	nextShard, endShard := len(reports), max(int(lastUsedShard), s.Growth.Target.ShardCount)+1
	for name, received := range o.heartbeats {
		for _, report := range received.Shards {
			if int(report.Shard) == nextShard && len(report.Voters) == s.ReplicationFactor {
				return []placement.Assignment{{Cell: s.NodeCells[name], Replicas: report.Voters}}
			}
		}
		for _, shard := range received.AddedShards {
			if int(shard) >= nextShard {
				endShard = min(endShard, int(shard))
			}
		}
	}
	missingCount := min(endShard-nextShard, maxFoundingsPerNode*s.countLogNodes()-len(s.Growth.Founders))
	if missingCount <= 0 {
		return nil
	}
	nodes, absentDiskCount := m.buildObservationLocked(reports, now).Nodes, 0
	for index := range nodes {
		node := &nodes[index]
		received := o.heartbeats[node.Name]
		node.IsLive = node.IsLive && received.Process != (placement.Process{})
		if (!node.IsLive || received.AwaitsEarlierDisk) && s.Nodes[node.Name].State != StateDraining {
			absentDiskCount++
		}
	}
	if nextShard <= int(lastUsedShard) && absentDiskCount >= s.ReplicationFactor {
		return nil // Those disks may have all of its replicas.
	}
	added := placement.PlanNewShards(&s.Layout, nodes, missingCount)
	for index := range added {
		for _, name := range added[index].Replicas {
			founder := placement.Founder{Name: name, Address: s.Nodes[name].Node.Address, Process: o.heartbeats[name].Process}
			added[index].Founders = append(added[index].Founders, founder)
		}
	}
	return added
}

// Resharding describes the distribution of the hash slots.
type Resharding struct {
	// TargetShardCount is the number of shards that should have slots. IsManual says that an operator has set it.
	TargetShardCount int  `json:"target_shard_count"`
	IsManual         bool `json:"is_manual"`
	SlotCount        int  `json:"slot_count"`
	// PendingMoves are running or waiting.
	PendingMoves []placement.SlotMove `json:"pending_moves,omitempty"`
}

func (s *replicatedState) addReshardingStatus(status *Status) {
	table, target := s.getSlotTable(), s.Growth.Target
	shardCount := cmp.Or(target.ShardCount, s.getFoundingShardCount())
	status.Resharding = Resharding{
		TargetShardCount: shardCount, IsManual: target.IsManual, SlotCount: table.GetAllSlots().GetLength(),
		PendingMoves: placement.PlanSlotMoves(table, shardCount),
	}
	slotCounts := table.CountSlotsByOwner()
	for index := range status.Shards {
		status.Shards[index].SlotCount = slotCounts[status.Shards[index].Shard]
	}
}

// CountPendingSlots returns the number of slots in PendingMoves.
func (r *Resharding) CountPendingSlots() (slotCount int) {
	for _, move := range r.PendingMoves {
		slotCount += move.Slots.GetLength()
	}
	return slotCount
}

// DescribeResharding returns the state of the slots as a sentence for an operator.
func (s *Status) DescribeResharding() string {
	r, origin := &s.Resharding, "automatic"
	if r.IsManual {
		origin = "set by 'logvec cluster reshard'"
	}
	switch {
	case r.SlotCount == 0:
		return ""
	case len(r.PendingMoves) == 0:
		return fmt.Sprintf("%d slots are in %d shards (%s).", r.SlotCount, r.TargetShardCount, origin)
	}
	return fmt.Sprintf("Resharding to %d shards (%s): %d shards to create, %d of %d slots to move.",
		r.TargetShardCount, origin, max(0, r.TargetShardCount-s.ShardCount), r.CountPendingSlots(), r.SlotCount)
}

// SetShardCount makes the cluster spread its slots over shardCount shards, whatever its number of nodes.
func (c *Client) SetShardCount(ctx context.Context, shardCount int) error {
	return c.proposeTarget(ctx, ShardTarget{ShardCount: shardCount, IsManual: true})
}

// ResetShardCount undoes SetShardCount.
func (c *Client) ResetShardCount(ctx context.Context) error {
	return c.proposeTarget(ctx, ShardTarget{})
}

func (c *Client) proposeTarget(ctx context.Context, target ShardTarget) error {
	return proposeCommand(ctx, c.client, commandSetShardTarget, targetCommand{Target: target})
}

// GetGrowth asks the presumed leader. The shards up to lastShard are added even if they get no slots.
func (c *Client) GetGrowth(ctx context.Context, lastShard statemachine.ShardID) (growth Growth, _ error) {
	body, err := c.client.ReadHint(ctx, getAddress(readGrowth), wire.Marshal(lastShard))
	if err == nil {
		err = wire.Unmarshal(body, &growth)
	}
	return growth, err
}

// ReplaceShardTarget returns errcode.Fenced unless previous is the current target.
func (c *Client) ReplaceShardTarget(ctx context.Context, previous, target ShardTarget) error {
	return proposeCommand(ctx, c.client, commandSetShardTarget, targetCommand{Previous: &previous, Target: target})
}

// ChangeShards returns errcode.Fenced if change is stale.
func (c *Client) ChangeShards(ctx context.Context, change *ShardChange) error {
	return proposeCommand(ctx, c.client, commandAddShards, change)
}

// RecordSlots merges sorted runs into the map's slot table.
func (c *Client) RecordSlots(ctx context.Context, runs []slottable.Run) error {
	return proposeCommand(ctx, c.client, commandRecordSlots, runs)
}

// RecreateShards creates shards again, empty. No disk may have had a replica of them when history started.
func (c *Client) RecreateShards(ctx context.Context, history statemachine.HistoryNumber, founders ShardFounders) error {
	return proposeCommand(ctx, c.client, commandRecreateShards, recreationCommand{History: history, Founders: founders})
}
