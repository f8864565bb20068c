package routing

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/collection"
)

// Placement assigns the partitions of one collection to nodes. It is immutable. The collection's owner keeps using
// its placement after a split or a change of the node set, until the new owners have loaded their partitions.
type Placement struct {
	Bits uint8
	// Routes is indexed by prefix.
	Routes []Route
	// nodes is the node set for which the placement is balanced, or nil.
	nodes *nodeSet
}

// PlacePartitions returns the balanced placement of 2^partitionBits partitions. A query is as slow as its
// busiest node, so no node gets more than an even share. Each split keeps as many halves as that allows on
// the parent's owner, whose disk holds their segments: with as many partitions as nodes, hardly any moves.
func (r *Router) PlacePartitions(id collection.ID, partitionBits uint8) *Placement {
	nodes := r.getNodeSet()
	routes := []Route{r.createHashedRoute(nodes, computeKey(id, collection.HashRange{}))}
	if owner := r.RouteCollection(id).Owner; slices.Contains(nodes.nodes, owner) {
		routes[0].Owner = owner
	}
	for bits := uint8(1); bits <= partitionBits; bits++ {
		routes = splitRoutes(id, routes, bits)
		maxAssignedCount := (len(routes) + len(nodes.nodes) - 1) / len(nodes.nodes)
		assignedCounts := map[*Node]int{}
		var movedPrefixes []int
		for half := range 2 {
			for prefix := half; prefix < len(routes); prefix += 2 {
				if owner := routes[prefix].Owner; assignedCounts[owner] < maxAssignedCount {
					assignedCounts[owner]++
				} else {
					movedPrefixes = append(movedPrefixes, prefix)
				}
			}
		}
		for _, prefix := range movedPrefixes {
			route := &routes[prefix]
			route.Owner = nodes.nodes[nodes.findBestNode(route.key, func(index int, _ uint64) bool {
				return assignedCounts[nodes.nodes[index]] < maxAssignedCount
			})]
			assignedCounts[route.Owner]++
		}
	}
	return &Placement{Bits: partitionBits, Routes: routes, nodes: nodes}
}

// splitRoutes returns the routes of 2^partitionBits partitions, each with the owner of its ancestor in routes.
func splitRoutes(id collection.ID, routes []Route, partitionBits uint8) []Route {
	split := make([]Route, 0, 1<<partitionBits)
	for _, route := range routes {
		split = append(split, slices.Repeat([]Route{route}, cap(split)/len(routes))...)
	}
	for prefix := range split {
		split[prefix].key = computeKey(id, collection.HashRange{Prefix: uint32(prefix), Bits: partitionBits})
	}
	return split
}

// SplitInPlace returns a placement of narrower partitions in which no row changes its node.
func (p *Placement) SplitInPlace(id collection.ID, partitionBits uint8) *Placement {
	return &Placement{Bits: partitionBits, Routes: splitRoutes(id, p.Routes, partitionBits)}
}

// GetHashes returns the hash range of Routes[prefix].
func (p *Placement) GetHashes(prefix int) collection.HashRange {
	return collection.HashRange{Prefix: uint32(prefix), Bits: p.Bits}
}

// RoutePartition returns the route of a partition that a placement, possibly of another node, assigns to ownerAddress.
func (r *Router) RoutePartition(id collection.ID, hashes collection.HashRange, ownerAddress string) Route {
	nodes := r.getNodeSet()
	return Route{router: r, nodes: nodes, key: computeKey(id, hashes), Owner: r.findNode(nodes, ownerAddress)}
}

// PlaceLocally returns the placement of an unpartitioned collection that this node holds.
func (r *Router) PlaceLocally(id collection.ID) *Placement {
	route := r.RouteCollection(id)
	route.Owner = r.localNode
	return &Placement{Routes: []Route{route}}
}

// IsBalanced reports whether PlacePartitions returned placement for the current node set.
func (r *Router) IsBalanced(placement *Placement) bool { return placement.nodes == r.getNodeSet() }
