package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/statemachine"
)

// Layout holds the planner's decisions. It is stored, and immutable.
type Layout struct {
	// Targets holds the desired replicas of each ShardID: the preferred leader, its standby, and the others.
	Targets [][]string
	// ShardCells is indexed by ShardID. It and NodeCells are empty in a cluster that predates cells.
	ShardCells []CellID          `cbor:",omitempty"`
	NodeCells  map[string]CellID `cbor:",omitempty"`
	// Backoffs marks the slow nodes. Only plans of release 52382ff have CellBackoffs.
	Backoffs     map[string]Backoff `cbor:",omitempty"`
	CellBackoffs map[CellID]Backoff `cbor:",omitempty"`
	// FollowsLoad is set from the first shard that changes its cell because of request rates or slow nodes, until a node
	// changes its cell, or an empty cell is refilled.
	FollowsLoad bool `cbor:",omitempty"`
	// Downtimes carries the silence of log nodes over a leader change. Package membership sets it, and the Planner ignores it.
	Downtimes map[string]time.Duration `cbor:",omitempty"`
}

// IsEqual reports whether both layouts hold the same decisions.
func (l *Layout) IsEqual(other *Layout) bool {
	return slices.EqualFunc(l.Targets, other.Targets, slices.Equal) && slices.Equal(l.ShardCells, other.ShardCells) &&
		maps.Equal(l.NodeCells, other.NodeCells) && maps.Equal(l.Backoffs, other.Backoffs) &&
		maps.Equal(l.CellBackoffs, other.CellBackoffs) && l.FollowsLoad == other.FollowsLoad && maps.Equal(l.Downtimes, other.Downtimes)
}

// HasReplicaOn reports whether a target includes the named node.
func (l *Layout) HasReplicaOn(name string) bool {
	return slices.ContainsFunc(l.Targets, func(target []string) bool { return slices.Contains(target, name) })
}

// NeedsMoves reports whether the next plan moves a replica, a shard or a node, for a reason other than load.
func (l *Layout) NeedsMoves(observed *Observation) bool {
	next := new(Planner).PlanLayout(l, observed)
	hasEqualNodes := func(left, right []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(left)), slices.Sorted(slices.Values(right)))
	}
	return !slices.EqualFunc(l.Targets, next.Targets, hasEqualNodes) || !slices.Equal(l.ShardCells, next.ShardCells) || !maps.Equal(l.NodeCells, next.NodeCells)
}

// Observation is what the controller knows of the cluster.
type Observation struct {
	Time statemachine.Time
	// CellSize is the least number of nodes in a cell, if the cluster has that many. The replication factor is its minimum.
	CellSize int
	// Nodes holds every log node that the Layout names.
	Nodes []NodeObservation
	// Shards is indexed by ShardID.
	Shards []ShardObservation
}

// NodeObservation describes a log node.
type NodeObservation struct {
	Node
	// IsActive is false for a dead or draining node, and IsLive without a recent heartbeat.
	IsActive, IsLive bool
	// IsDead is set after the replacement delay, also for a draining node.
	IsDead bool
	// MayReturn keeps a dead node in its cell, so that only its own replicas move, and move back after a reboot.
	MayReturn bool
	// MayBeSuccessor is set for all new nodes until every other node of their zones is known to be running or down.
	MayBeSuccessor bool
	// Silence is the time since the last heartbeat.
	Silence time.Duration
	// Delay is what the node adds to a request as a leader, or 0 if that is unknown.
	Delay time.Duration
	// CPUUsage is the share of its processors that its process uses, or 0 if that is unknown.
	CPUUsage float64
	// IsSlow is the node's report of a fault of its own. It is ignored unless IsLive.
	IsSlow bool
	// IsStarting is set from a start until the node is ready, and IsStopping from SIGTERM until the next start.
	IsStarting, IsStopping bool
	// CachedCounts holds the number of segments of each shard in the disk cache of a server.
	CachedCounts map[statemachine.ShardID]int
}

// ShardObservation is the report of a shard's leader. It is zero if no live node leads the shard.
type ShardObservation struct {
	Leader           string
	Voters, Learners []string
	// LaggingVoters are silent, or lack entries that were committed a second ago.
	LaggingVoters []string
	// RequestRate is the commands and read barriers per second, or nil if that is unknown.
	RequestRate *float64
	// HasBulkLoad keeps the shard with a busy leader, which hands over its other shards instead. The load would saturate a successor too.
	HasBulkLoad bool
	// IsUnused is set for a shard that has neither slots nor a catalog, and gets none.
	IsUnused bool
}

// Planner computes each Layout from the previous one. Its results depend only on the sequence of its arguments.
// The zero value is ready, and replacing a Planner only delays decisions by a few seconds.
type Planner struct {
	previousTime statemachine.Time
	// shardHistories is indexed by ShardID.
	shardHistories []shardHistory
	histories      histories
}

// histories holds for how long nodes and cells have been in their conditions.
type histories struct {
	nodes               map[string]nodeHistory
	imbalanceStartTimes map[CellID]statemachine.Time
	// slowMajorityStartTimes has at most one cell. emptyStartTimes has the healthy cells without a shard.
	slowMajorityStartTimes, emptyStartTimes map[CellID]statemachine.Time
}

// PlanLayout returns the next layout. In order of priority it keeps replicas on active nodes, in distinct zones,
// within one cell, and evenly spread; and leaders off slow nodes, and spread by load.
func (p *Planner) PlanLayout(current *Layout, observed *Observation) Layout {
	newWeight := p.recordRates(observed)
	d := newDraft(current, observed, p.shardHistories)
	d.previous, p.histories = p.histories, d.next
	d.assignSuccessors()
	d.formCells(observed.CellSize)
	d.markDeposedNodes()
	d.recordNodeLoads(newWeight)
	d.assignShardsToCells()
	d.adoptElectedLeaders()
	d.moveReplicas()
	d.moveLeaders()
	return d.buildLayout()
}

// ComputeInitialLayout returns the layout of a new cluster. Founding nodes bootstrap their Raft groups from it
// independently, so the result must be equal on all of them.
func ComputeInitialLayout(nodes []Node, shardCount, replicationFactor, cellSize int) Layout {
	observed := &Observation{Shards: make([]ShardObservation, shardCount+1)}
	for _, node := range nodes {
		observed.Nodes = append(observed.Nodes, NodeObservation{Node: node, IsActive: true, IsLive: true})
	}
	d := newDraft(&Layout{Targets: make([][]string, shardCount+1)}, observed, make([]shardHistory, shardCount+1))
	d.replicationFactor = replicationFactor
	d.formCells(cellSize)
	d.assignShardsToCells()
	for _, cell := range d.cells {
		cell.placeInitialReplicas(replicationFactor)
		cell.placeInitialLeaders()
	}
	return d.buildLayout()
}

// draft is a layout that the steps of one plan edit.
type draft struct {
	now               statemachine.Time
	replicationFactor int
	followsLoad       bool
	previous, next    histories
	// nodes is sorted by name, cells by ID, and shards by ShardID.
	nodes  []*draftNode
	cells  []*draftCell
	shards []*draftShard
}

type draftNode struct {
	NodeObservation
	nodeHistory
	// zone is the failure domain. A node without a Zone is its own.
	zone   string
	seed   uint64
	cellID CellID
	// replicaCount, leaderCount and leaderLoad omit the system shard, whose load is negligible.
	replicaCount, leaderCount int
	leaderLoad                float64
	// laggingCount is the number of shards whose ShardObservation.LaggingVoters has the node.
	laggingCount int
	// chargedShardCount and leaderRate describe the data shards in leaderLoad.
	chargedShardCount int
	leaderRate        float64
	isCongested       bool
	// isDeposed is set if the node has lost a leadership since the last plan, without a handover or a shutdown.
	isDeposed bool
	// handoverCount is the number of shards for which the node is warming up.
	handoverCount int
	// incomingCount is the number of replicas that are moving to the node.
	incomingCount int
	// isReserved keeps a successor out of the cells until its predecessor is dead or has returned.
	isReserved bool
}

func (n *draftNode) isAvailable() bool { return n.IsActive && n.IsLive }

type draftCell struct {
	id     CellID
	nodes  []*draftNode
	shards []*draftShard
	// maxZoneReplicaCount is the most replicas of one shard that the cell needs to put in one zone.
	maxZoneReplicaCount int
	// capacity is the number of fully loaded nodes that the cell is worth.
	capacity, requestRate float64
}

type draftShard struct {
	ShardObservation
	*shardHistory
	id     statemachine.ShardID
	cellID CellID
	target []*draftNode
	// leaderLoad is what the shard adds to the leaderLoad of its leader.
	leaderLoad float64
	// hasLostNode is set while a node of the shard's cell is dead. Its replicas in other cells then count as the cell's own.
	hasLostNode bool
	// isReturning is set if this plan has a handover for which leaderBalancer.isReturn holds.
	isReturning bool
}

func newDraft(current *Layout, observed *Observation, shardHistories []shardHistory) *draft {
	d := &draft{now: observed.Time, replicationFactor: len(current.Targets[statemachine.SystemShard])}
	d.followsLoad = current.FollowsLoad
	d.next = histories{
		nodes:                  make(map[string]nodeHistory, len(observed.Nodes)),
		imbalanceStartTimes:    map[CellID]statemachine.Time{},
		slowMajorityStartTimes: map[CellID]statemachine.Time{},
		emptyStartTimes:        map[CellID]statemachine.Time{},
	}
	nodesByName := make(map[string]*draftNode, len(observed.Nodes))
	for _, observation := range observed.Nodes {
		name := observation.Name
		node := &draftNode{
			NodeObservation: observation, zone: observation.Zone, seed: xxhash.Sum64String(name),
			cellID: current.NodeCells[name],
		}
		if !node.IsLive {
			node.IsSlow = current.Backoffs[name].Level > 0
		}
		if node.zone == "" {
			node.zone = "\x00" + name
		}
		d.nodes, nodesByName[name] = append(d.nodes, node), node
	}
	slices.SortFunc(d.nodes, compareDraftNodes)
	for id, names := range current.Targets {
		shard := &draftShard{ShardObservation: observed.Shards[id], shardHistory: &shardHistories[id], id: statemachine.ShardID(id)}
		if id < len(current.ShardCells) {
			shard.cellID = current.ShardCells[id]
		}
		for _, name := range names {
			shard.appendReplica(nodesByName[name])
		}
		// The followers of a slow leader lag because of that leader.
		if leader := nodesByName[shard.Leader]; leader != nil && leader.IsSlow {
			shard.LaggingVoters = nil
		}
		for _, node := range shard.target {
			if slices.Contains(shard.LaggingVoters, node.Name) {
				node.laggingCount++
			}
		}
		d.shards = append(d.shards, shard)
	}
	return d
}

func compareDraftNodes(left, right *draftNode) int { return CompareNames(left.Node, right.Node) }

func (d *draft) buildLayout() Layout {
	layout := Layout{NodeCells: make(map[string]CellID, len(d.nodes)), Backoffs: map[string]Backoff{}, FollowsLoad: d.followsLoad}
	for _, node := range d.nodes {
		if node.cellID != NoCell {
			layout.NodeCells[node.Name] = node.cellID
		}
		if node.IsSlow {
			layout.Backoffs[node.Name] = Backoff{Level: noLoadLevel}
		}
	}
	for _, shard := range d.shards {
		names := make([]string, len(shard.target))
		for index, node := range shard.target {
			names[index] = node.Name
		}
		layout.Targets, layout.ShardCells = append(layout.Targets, names), append(layout.ShardCells, shard.cellID)
	}
	return layout
}

// getAge returns the time since start.
func (d *draft) getAge(start statemachine.Time) time.Duration { return time.Duration(d.now - start) }

func countMatches[Value any](values []Value, isMatch func(Value) bool) (matchCount int) {
	for _, value := range values {
		if isMatch(value) {
			matchCount++
		}
	}
	return matchCount
}

// removeValue removes value from values in place.
func removeValue[Value comparable](values []Value, value Value) []Value {
	return slices.DeleteFunc(values, func(other Value) bool { return other == value })
}
