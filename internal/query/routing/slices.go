package routing

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
)

// fallbackNodeCount is the number of nodes that follow a slice's owner and standby in its route.
const fallbackNodeCount = 3

// GetAssignments returns the assignments of large collections, and this node's name in them.
func (r *Router) GetAssignments() (assignments pool.Table, localName string) {
	table := r.getTable()
	if table.localName == "" {
		return nil, ""
	}
	return table.Collections, table.localName
}

// IsAssigned reports whether the collection has an assignment.
func (r *Router) IsAssigned(id collection.ID) bool { return r.getTable().Collections[id] != nil }

// routeSlice returns the route to a slice's owner, its standby, and then to nodes on which all routers agree.
func (r *Router) routeSlice(table *routingTable, assignment *pool.Assignment, index int) Route {
	slice, candidates := assignment.Slices[index], table.PoolNodes
	owners := make([]*placement.Member, 0, 2+fallbackNodeCount)
	for _, name := range [...]string{slice.Owner, slice.Standby} {
		if member := table.GetMember(name); member != nil {
			owners = append(owners, member)
		}
	}
	copyCount := len(owners)
	if len(candidates) == 0 {
		candidates = table.QueryNodes
	}
	start := int(xxhash.Sum64(assignment.Collection.ID[:])>>40) + index
	for count := range min(fallbackNodeCount, len(candidates)) {
		owners = append(owners, candidates[(start+count)%len(candidates)])
	}
	route := r.createRoute(table.nodes, owners)
	if route.copyCount = copyCount; slice.IsPartial {
		route.partialName = slice.Standby
	}
	return route
}

// HasWholeCopyOn reports whether node is the owner of the route's slice, or its standby and not a partial one.
func (r *Route) HasWholeCopyOn(node *Node) bool {
	return slices.ContainsFunc(r.owners[:r.copyCount], func(owner *placement.Member) bool {
		return owner.Address == node.Address && owner.Name != r.partialName
	})
}

// RoutePartitions returns the route of each of 2^partitionBits partitions. Without an assignment, all lead to this node.
func (r *Router) RoutePartitions(id collection.ID, partitionBits uint8) []Route {
	table := r.getTable()
	assignment := table.Collections[id]
	if assignment == nil {
		return slices.Repeat([]Route{r.createRoute(table.nodes, nil)}, 1<<partitionBits)
	}
	routes, previousIndex := make([]Route, 1<<partitionBits), -1
	for prefix := range routes {
		if index := prefix * len(assignment.Slices) >> partitionBits; index == previousIndex {
			routes[prefix] = routes[prefix-1]
		} else {
			routes[prefix], previousIndex = r.routeSlice(table, assignment, index), index
		}
	}
	return routes
}

// Receiver is a node that follows a bulk load into one slice.
type Receiver struct {
	Node   *Node
	Hashes collection.HashRange
}

// ListReceivers returns the owners and move targets of a queried collection under a bulk load, except those with a replica of its log.
func (r *Router) ListReceivers(reference collection.Reference) (receivers []Receiver) {
	table, id := r.getTable(), reference.ID
	assignment := table.Collections[id]
	if assignment == nil || assignment.Collection != reference ||
		!assignment.Demand.IsLoading() || !assignment.Demand.IsQueried || assignment.Demand.PartitionBits == 0 {
		return nil
	}
	shard := &table.Shards[table.SelectShard(id)]
	for index, slice := range assignment.Slices {
		for _, name := range slices.Compact([]string{slice.Owner, slice.GetFutureOwner()}) {
			if member := table.GetMember(name); member != nil && !shard.HasReplicaOn(member.Machine) {
				receivers = append(receivers, Receiver{r.findNode(table.nodes, member.Address), assignment.GetHashes(index)})
			}
		}
	}
	return receivers
}

// IsEnteringPool reports whether a bulk load is about to move a collection to the pool. Its owner then answers from the
// log alone, because the downloads of segments would double the load on its link.
func (r *Router) IsEnteringPool(id collection.ID) bool {
	table := r.getTable()
	assignment := table.Collections[id]
	if assignment == nil || !assignment.Demand.IsLoading() || len(table.PoolNodes) == 0 {
		return false
	}
	owner := table.GetMember(assignment.Slices[0].Owner)
	return owner != nil && !owner.IsPool
}

// IsLeaving is IsEnteringPool that also holds for a collection that has split, and has yet to be assigned to the pool.
func (r *Router) IsLeaving(id collection.ID, isSplit bool) bool {
	return r.IsEnteringPool(id) || (isSplit && !r.IsAssigned(id) && len(r.getTable().PoolNodes) > 0)
}

// IsOwner reports whether this node should cache a hash range: as the owner of its collection, or as the owner or standby of its slice.
func (r *Router) IsOwner(id collection.ID, hashes collection.HashRange) bool {
	if assignments, localName := r.GetAssignments(); assignments[id] != nil {
		return assignments[id].FindSlice(hashes).HasCopyOn(localName)
	}
	return r.RouteCollection(id).Owner.IsLocal
}

// IsPartialStandby reports whether this node keeps only the indexes of a hash range.
func (r *Router) IsPartialStandby(id collection.ID, hashes collection.HashRange) bool {
	assignments, localName := r.GetAssignments()
	return assignments[id] != nil && assignments[id].FindSlice(hashes).HasPartialCopyOn(localName)
}

// AppendOwnedSegments appends those segments of a collection that this node keeps whole.
func (r *Router) AppendOwnedSegments(destination []collection.Segment, id collection.ID, partitionBits uint8, segments []collection.Segment) []collection.Segment {
	if r.IsAssigned(id) {
		for _, entry := range segments {
			if r.IsOwner(id, entry.Hashes) && !r.IsPartialStandby(id, entry.Hashes) && !r.IsEnteringPool(id) {
				destination = append(destination, entry)
			}
		}
	} else if partitionBits == 0 && r.RouteCollection(id).Owner.IsLocal {
		destination = append(destination, segments...)
	}
	return destination
}
