// Package routing selects the query nodes for a collection or a partition, from the placement map and the health of peers.
//
// An assignment only decides where data is cached: every node can answer for every collection, so nodes
// with different maps or different opinions of a peer's health still give correct answers.
package routing

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// MaxAttemptCount bounds the nodes that one operation tries in sequence. Only the local node can be the last of them.
	MaxAttemptCount = 4
	// A node is avoided for avoidDuration after slowCallThreshold consecutive calls that another node answered first.
	slowCallThreshold = 8
	avoidDuration     = 2 * time.Second
	// spreadDuration is how long a node passes on the reads of hot collections after it was last saturated.
	spreadDuration = time.Minute
	// A collection is also hot from minSpreadRate reads per second, if it has 1 / dominantShareDivisor of a saturated owner's reads.
	minSpreadRate, dominantShareDivisor = 64, 3
	// A process is busy above busyCPUUsage of its processors, where random arrivals begin to queue, over minCPUWindow.
	busyCPUUsage, minCPUWindow = 0.6, 250 * time.Millisecond
	allReadsKey                = 0
)

// Config holds the dependencies of a Router.
type Config struct {
	LocalAddress string
	// GetMap is nil for a node that owns everything.
	GetMap      func() *placement.Map
	IsReachable func(address string) bool
	// HotReadRate is the cluster-wide reads per second of one collection that each node serves.
	HotReadRate int
	// IsSaturated reports whether this node lacks CPU. Only RouteRead needs it.
	IsSaturated func() bool
	// GetCPUTime, if not nil, returns the CPU time of the process per processor. It shows a saturation before requests queue.
	GetCPUTime func() time.Duration
	// GetLaggingVoters, if not nil, returns the log nodes that have not caught up with a shard that this process leads.
	GetLaggingVoters func(shard statemachine.ShardID) []string
}

// Node is a query node and this node's record of its health.
type Node struct {
	Address string
	IsLocal bool

	slowCallCount atomic.Int32
	avoidDeadline atomic.Pointer[time.Time]
}

// ReportAnswer records that the node answered a call before any other node.
func (n *Node) ReportAnswer() {
	if n.slowCallCount.Load() != 0 {
		n.slowCallCount.Store(0)
		n.avoidDeadline.Store(nil)
	}
}

// ReportSlowCall records that another node answered a call first.
func (n *Node) ReportSlowCall() {
	if n.slowCallCount.Add(1) >= slowCallThreshold {
		n.avoidDeadline.Store(new(time.Now().Add(avoidDuration)))
	}
}

// Router computes routes. It is safe for concurrent use.
type Router struct {
	config    Config
	localNode *Node
	table     atomic.Pointer[routingTable]
	readRates rateSketch
	// spreadEndTime is in Unix seconds.
	spreadEndTime atomic.Int64
	lastCPUSample atomic.Pointer[cpuSample]
}

// routingTable is a placement map and its query nodes. It is immutable.
type routingTable struct {
	*placement.Map
	nodes nodeSet
	// localName is empty if the map lacks this node.
	localName      string
	shardOwnership map[statemachine.ShardID]uint64
}

// nodeSet holds nodes by address. It is immutable.
type nodeSet map[string]*Node

// NewRouter returns a Router that follows the map of config.
func NewRouter(config Config) *Router {
	router := &Router{
		config:    config,
		localNode: &Node{Address: config.LocalAddress, IsLocal: true},
	}
	router.table.Store(&routingTable{Map: &placement.Map{}})
	return router
}

func (r *Router) getTable() *routingTable {
	table := r.table.Load()
	if r.config.GetMap == nil {
		return table
	}
	if latest := r.config.GetMap(); latest != table.Map && len(latest.QueryNodes)+len(latest.PoolNodes) > 0 {
		table = r.buildTable(latest, table.nodes)
		r.table.Store(table)
	}
	return table
}

func (r *Router) buildTable(latest *placement.Map, previous nodeSet) *routingTable {
	table := &routingTable{Map: latest, nodes: nodeSet{}}
	for _, member := range slices.Concat(latest.QueryNodes, latest.PoolNodes) {
		if table.nodes[member.Address] = r.findNode(previous, member.Address); member.Address == r.localNode.Address {
			table.localName = member.Name
		}
	}
	table.shardOwnership = table.computeShardOwnership()
	return table
}

func (r *Router) getNodeSet() nodeSet { return r.getTable().nodes }

// GetMap returns the map from which routes are computed.
func (r *Router) GetMap() *placement.Map { return r.getTable().Map }

// findNode returns a new Node if nodes lacks address.
func (r *Router) findNode(nodes nodeSet, address string) *Node {
	if address == r.localNode.Address {
		return r.localNode
	}
	if node := nodes[address]; node != nil {
		return node
	}
	return &Node{Address: address}
}

// CreateRoute returns the route that asks owners in order, and then the local node.
func (r *Router) CreateRoute(owners []*placement.Member) Route {
	return r.createRoute(r.getNodeSet(), owners)
}

func (r *Router) createRoute(nodes nodeSet, owners []*placement.Member) Route {
	route := Route{router: r, nodes: nodes, owners: owners, Owner: r.localNode}
	if len(owners) > 0 {
		route.Owner = r.findNode(nodes, owners[0].Address)
	}
	return route
}

// RouteCollection returns the route to the node that serves an unpartitioned collection, or coordinates a partitioned one.
func (r *Router) RouteCollection(id collection.ID) Route {
	table := r.getTable()
	if assignment := table.Collections[id]; assignment != nil {
		return r.routeSlice(table, assignment, 0)
	}
	return r.createRoute(table.nodes, table.GetRange(xxhash.Sum64(id[:])).Owners)
}

// RouteRead is RouteCollection, but spreads the reads of a hot collection over several nodes.
//
// A routing load balancer sends all of a collection's reads to one of its owners, and any other load balancer sends an
// equal share to every node. So an owner knows only that the collection's rate is at least its local rate, and any
// other node multiplies its local rate by the node count.
func (r *Router) RouteRead(id collection.ID, now time.Time) Route {
	table, hash := r.getTable(), xxhash.Sum64(id[:])
	if assignment := table.Collections[id]; assignment != nil {
		return r.routeSlice(table, assignment, 0)
	}
	route := r.createRoute(table.nodes, table.GetRange(hash).Owners)
	localRate, sequence := r.readRates.countEvent(hash, now)
	if localRate < r.config.HotReadRate {
		route.LocalRate = localRate
	}
	if r.isSaturatedBy(localRate, sequence, now) && route.Owner.IsLocal {
		route.Owner, route.LocalRate = r.selectReader(table, &route, hash, sequence, max(len(route.owners), 1+localRate/r.config.HotReadRate)), 0
		return route
	}
	rate := localRate * len(table.QueryNodes)
	if rate < r.config.HotReadRate {
		return route
	}
	if slices.ContainsFunc(route.owners, func(owner *placement.Member) bool { return owner.Address == r.localNode.Address && !owner.IsSlow }) {
		route.PreferLocalNode()
	}
	if route.Owner.IsLocal {
		if rate = localRate; rate < r.config.HotReadRate || !r.wasSaturated(now) {
			return route
		}
	}
	route.Owner = r.selectReader(table, &route, hash, sequence, 1+rate/r.config.HotReadRate)
	return route
}

// isSaturatedBy counts a read. It reports whether the node lacks CPU because of that read's collection,
// which has localRate. Expensive reads do that far below Config.HotReadRate.
func (r *Router) isSaturatedBy(localRate, sequence int, now time.Time) bool {
	if sequence%minSpreadRate == 0 {
		r.wasSaturated(now)
	}
	if now.Unix() >= r.spreadEndTime.Load() {
		return false
	}
	totalRate, _ := r.readRates.countEvent(allReadsKey, now)
	return localRate >= minSpreadRate && localRate*dominantShareDivisor >= totalRate
}

// wasSaturated reports whether forwarding a read is useful. It saves this node's CPU, but doubles the bytes on its link.
func (r *Router) wasSaturated(now time.Time) bool {
	if r.isCPUBusy(now) || r.config.IsSaturated() {
		r.spreadEndTime.Store(now.Add(spreadDuration).Unix())
	}
	return now.Unix() < r.spreadEndTime.Load()
}

type cpuSample struct {
	time    time.Time
	cpuTime time.Duration
}

// isCPUBusy reports true at most once in each minCPUWindow.
func (r *Router) isCPUBusy(now time.Time) bool {
	previous := r.lastCPUSample.Load()
	if r.config.GetCPUTime == nil || previous != nil && now.Sub(previous.time) < minCPUWindow {
		return false
	}
	sample := &cpuSample{now, r.config.GetCPUTime()}
	return r.lastCPUSample.CompareAndSwap(previous, sample) && previous != nil &&
		float64(sample.cpuTime-previous.cpuTime) > busyCPUUsage*float64(now.Sub(previous.time))
}

// selectReader returns the node for read number sequence, among up to readerCount nodes that are not slow: the first of
// route, its other owners, and then further nodes from a position that depends on hash.
func (r *Router) selectReader(table *routingTable, route *Route, hash uint64, sequence, readerCount int) *Node {
	addresses := append(make([]string, 0, 8), route.Owner.Address)
	start := hash % uint64(max(1, len(table.QueryNodes))) // Only pool nodes may be left.
	for _, members := range [][]*placement.Member{route.owners, table.QueryNodes[start:], table.QueryNodes[:start]} {
		for index := 0; index < len(members) && len(addresses) < readerCount; index++ {
			if member := members[index]; !member.IsSlow && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return r.findNode(table.nodes, addresses[sequence%len(addresses)])
}

// HasLocalFollower reports whether this node's machine has a replica of the collection's shard that does not lead it.
func (r *Router) HasLocalFollower(id collection.ID) bool {
	table := r.getTable()
	machine := table.Members[table.localName].Machine
	if machine == "" {
		return false
	}
	shard := &table.Shards[table.SelectShard(id)]
	return shard.HasReplicaOn(machine) && shard.Leader.Machine != machine
}

// SelectStandby returns the node that takes over a collection without an assignment if this node fails, or nil.
// It omits a server whose replica lags: its views would read every record through the links of the other replicas.
func (r *Router) SelectStandby(id collection.ID) *Node {
	if r.IsAssigned(id) {
		return nil
	}
	standby := r.RouteCollection(id).SelectNode(r.localNode)
	if standby == nil || r.hasLaggingReplica(standby, id) {
		return nil
	}
	return standby
}

// hasLaggingReplica reports whether the machine of node has a replica that lags in the shard of collection id.
func (r *Router) hasLaggingReplica(node *Node, id collection.ID) bool {
	table := r.getTable()
	if r.config.GetLaggingVoters == nil || len(table.Shards) <= 1 {
		return false
	}
	return slices.ContainsFunc(r.config.GetLaggingVoters(table.SelectShard(id)), func(name string) bool {
		voter := table.Members[name]
		return voter.Machine != "" && slices.ContainsFunc(table.QueryNodes, func(member *placement.Member) bool {
			return member.Address == node.Address && member.Machine == voter.Machine
		})
	})
}

// Route is the order in which nodes are asked for one partition: Owner, then owners.
type Route struct {
	// Owner is the assigned node, whatever its health.
	Owner *Node
	// LocalRate is the collection's reads per second that arrive at this node. RouteRead sets it if one node can serve them.
	LocalRate int
	router    *Router
	nodes     nodeSet
	owners    []*placement.Member
	// The first copyCount of owners have a large collection's slice. They precede the others even if they are slow.
	copyCount int
	// partialName is that of the slice's standby, if it is a partial one.
	partialName string
}

// PreferLocalNode makes this node the first of the route.
func (r *Route) PreferLocalNode() { r.Owner = r.router.localNode }

// IsPrimaryOwner reports whether the placement map assigns the data to node, whichever node is the first of the route.
func (r Route) IsPrimaryOwner(node *Node) bool {
	return len(r.owners) > 0 && r.owners[0].Address == node.Address
}

// SelectNode returns the first healthy node that is not excluded. The local node is the last resort, also
// if it is not in the node list, and the only choice for attempt number MaxAttemptCount. The result is nil only if the local node is excluded.
func (r Route) SelectNode(excluded ...*Node) *Node {
	isExcluded := func(node *Node) bool {
		return slices.ContainsFunc(excluded, func(other *Node) bool { return other.Address == node.Address })
	}
	isEligible := func(node *Node) bool { return !isExcluded(node) && r.router.isHealthy(node) }
	if len(excluded)+1 >= MaxAttemptCount {
		r.Owner, r.owners = r.router.localNode, nil
	}
	if isEligible(r.Owner) {
		return r.Owner
	}
	for index, owner := range r.owners {
		if node := r.router.findNode(r.nodes, owner.Address); isEligible(node) {
			return node
		}
		if index+1 != r.copyCount {
			continue
		}
		for _, holder := range r.owners[:r.copyCount] {
			node := r.router.findNode(r.nodes, holder.Address)
			if !isExcluded(node) && r.router.config.IsReachable(node.Address) {
				return node
			}
		}
	}
	if isEligible(r.router.localNode) {
		return r.router.localNode
	}
	return nil
}

func (r *Router) isHealthy(node *Node) bool {
	if node.IsLocal {
		return true
	}
	deadline := node.avoidDeadline.Load()
	return (deadline == nil || time.Now().After(*deadline)) && r.config.IsReachable(node.Address)
}
