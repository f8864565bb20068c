// Package routing assigns collections and partitions to query nodes by rendezvous hashing.
//
// An assignment only decides where data is cached: every node can answer for every collection, so nodes
// with different node lists or different opinions of a peer's health still give correct answers.
package routing

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/engine/collection"
)

const (
	// A node is avoided for avoidDuration after slowCallThreshold consecutive calls that another node answered first.
	slowCallThreshold = 8
	avoidDuration     = 2 * time.Second
)

// Config holds the dependencies of a Router.
type Config struct {
	LocalAddress string
	// GetAddresses returns the live query nodes, as the same immutable slice until the set changes.
	GetAddresses func() []string
	IsReachable  func(address string) bool
	// HotReadRate is the cluster-wide reads per second of one collection that each node serves.
	HotReadRate int
}

// Node is a query node and this node's record of its health.
type Node struct {
	Address string
	IsLocal bool

	seed          uint64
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

// computeScore is the SplitMix64 finalizer of the node's seed and the routing key.
func (n *Node) computeScore(key uint64) uint64 {
	score := n.seed ^ key
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// Router computes routes. It is safe for concurrent use.
type Router struct {
	config    Config
	localNode *Node
	nodeSet   atomic.Pointer[nodeSet]
	readRates rateSketch
}

// nodeSet is immutable. nodes is never empty: without a node list it holds the local node.
type nodeSet struct {
	addresses      []string
	nodes          []*Node
	nodesByAddress map[string]*Node
	version        uint64
}

// NewRouter returns a Router that follows the node list of config.
func NewRouter(config Config) *Router {
	router := &Router{
		config:    config,
		localNode: &Node{Address: config.LocalAddress, IsLocal: true, seed: xxhash.Sum64String(config.LocalAddress)},
	}
	router.nodeSet.Store(&nodeSet{nodes: []*Node{router.localNode}})
	return router
}

func (r *Router) getNodeSet() *nodeSet {
	addresses, current := r.config.GetAddresses(), r.nodeSet.Load()
	if len(addresses) == 0 || (len(addresses) == len(current.addresses) && &addresses[0] == &current.addresses[0]) {
		return current
	}
	next := &nodeSet{addresses: addresses, nodesByAddress: make(map[string]*Node, len(addresses))}
	for _, address := range addresses {
		node := r.findNode(current, address)
		next.nodes, next.nodesByAddress[address] = append(next.nodes, node), node
		next.version += node.seed
	}
	r.nodeSet.Store(next)
	return next
}

// findNode returns a new Node if nodes lacks address.
func (r *Router) findNode(nodes *nodeSet, address string) *Node {
	if address == r.localNode.Address {
		return r.localNode
	}
	if node := nodes.nodesByAddress[address]; node != nil {
		return node
	}
	return &Node{Address: address, seed: xxhash.Sum64String(address)}
}

// GetNodeSetVersion returns a value that changes when the set of nodes does.
func (r *Router) GetNodeSetVersion() uint64 { return r.getNodeSet().version }

// computeKey aligns the prefix to the left, so that the lower half of a split keeps its parent's key, and
// with it the owner whose disk cache holds the parent's segments.
func computeKey(id collection.ID, hashes collection.HashRange) uint64 {
	return xxhash.Sum64(id[:]) + (uint64(hashes.Prefix)<<(32-hashes.Bits))*0x9e3779b97f4a7c15
}

// findBestNode returns the index of the eligible node with the highest score for key, or -1.
func (s *nodeSet) findBestNode(key uint64, isEligible func(index int, score uint64) bool) int {
	bestIndex, bestScore := -1, uint64(0)
	for index, node := range s.nodes {
		if score := node.computeScore(key); score >= bestScore && isEligible(index, score) {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

func (r *Router) createRoute(nodes *nodeSet, key uint64, rank int) Route {
	route := Route{router: r, nodes: nodes, key: key, Owner: nodes.nodes[0]}
	maxScore := uint64(math.MaxUint64)
	for range rank + 1 {
		if index := nodes.findBestNode(key, func(_ int, score uint64) bool { return score <= maxScore }); index >= 0 {
			route.Owner = nodes.nodes[index]
			maxScore = route.Owner.computeScore(key) - 1
		}
	}
	return route
}

// RouteCollection returns the route to the node that serves an unpartitioned collection, or coordinates a partitioned one.
func (r *Router) RouteCollection(id collection.ID) Route {
	return r.createRoute(r.getNodeSet(), computeKey(id, collection.HashRange{}), 0)
}

// RouteRead is RouteCollection, but rotates the reads of a hot collection over its highest-ranked nodes.
// It assumes that clients spread their requests evenly over the query nodes.
func (r *Router) RouteRead(id collection.ID, now time.Time) Route {
	nodes, key := r.getNodeSet(), computeKey(id, collection.HashRange{})
	localRate, sequence := r.readRates.countEvent(key, now)
	replicaCount := min(len(nodes.nodes), 1+localRate*len(nodes.nodes)/r.config.HotReadRate)
	route := r.createRoute(nodes, key, sequence%replicaCount)
	route.LocalRate = localRate
	return route
}

// IsOwner reports whether this node owns an unpartitioned collection, or a partition in the balanced placement.
func (r *Router) IsOwner(id collection.ID, hashes collection.HashRange) bool {
	if hashes.Bits == 0 {
		return r.RouteCollection(id).Owner.IsLocal
	}
	return r.PlacePartitions(id, hashes.Bits).Routes[hashes.Prefix].Owner.IsLocal
}

// AppendOwnedSegments appends those segments of a collection whose partition this node owns. Each segment has the
// hash range of one partition.
func (r *Router) AppendOwnedSegments(destination []collection.Segment, id collection.ID, partitionBits uint8, segments []collection.Segment) []collection.Segment {
	if partitionBits == 0 {
		if r.RouteCollection(id).Owner.IsLocal {
			destination = append(destination, segments...)
		}
		return destination
	}
	routes := r.PlacePartitions(id, partitionBits).Routes
	for _, entry := range segments {
		if int(entry.Hashes.Prefix) < len(routes) && routes[entry.Hashes.Prefix].Owner.IsLocal {
			destination = append(destination, entry)
		}
	}
	return destination
}

// SelectStandby returns the node that takes over the partition if this node fails, or nil.
func (r *Router) SelectStandby(id collection.ID, hashes collection.HashRange) *Node {
	return r.createRoute(r.getNodeSet(), computeKey(id, hashes), 0).SelectNode(r.localNode)
}

// Route is the order in which nodes are asked for one partition: Owner, then the others by score.
type Route struct {
	// Owner is the assigned node, whatever its health.
	Owner *Node
	// LocalRate is the collection's reads per second that arrive at this node. Only RouteRead sets it.
	LocalRate int
	router    *Router
	nodes     *nodeSet
	key       uint64
}

// PreferLocalNode makes this node the first of the route.
func (r *Route) PreferLocalNode() { r.Owner = r.router.localNode }

// SelectNode returns the first healthy node that is not excluded. The local node is the last resort, also
// if it is not in the node list. The result is nil only if the local node is excluded.
func (r Route) SelectNode(excluded ...*Node) *Node {
	isEligible := func(node *Node) bool { return !slices.Contains(excluded, node) && r.router.isHealthy(node) }
	if isEligible(r.Owner) {
		return r.Owner
	}
	if index := r.nodes.findBestNode(r.key, func(index int, _ uint64) bool { return isEligible(r.nodes.nodes[index]) }); index >= 0 {
		return r.nodes.nodes[index]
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
