package pool

import (
	"math"
	"math/bits"
)

const (
	// maxWriteRate is the log that a node can follow. Flushes and merges triple those bytes on its link.
	maxWriteRate = 48 << 20
	// scanBytesPerCore is the Demand.MemoryBytes per second that a core searches when all cores share the memory bus. A
	// node scans its share of one query within maxScanSeconds (journal/decisions/large-collection-pool.md).
	scanBytesPerCore, maxScanSeconds = 5e9, 0.025
	// maxSliceShare is how much of any resource of a node one slice may need. A node then has room for a
	// standby beside it, and for that standby's queries after a failure.
	maxSliceShare = 0.42
)

// usage holds shares of a node's memory, disk, cores and write rate.
type usage [4]float64

const diskResource = 1

// computeUsage returns the share of capacity that one of sliceCount slices needs on its owner.
func computeUsage(demand *Demand, sliceCount int, capacity Capacity) (shares usage) {
	needs := usage{float64(demand.MemoryBytes), float64(demand.DiskBytes), demand.CoreCount, demand.WriteRate}
	for resource, limit := range (usage{float64(capacity.MemoryBytes), float64(capacity.DiskBytes), float64(capacity.CoreCount), maxWriteRate}) {
		if limit > 0 {
			shares[resource] = needs[resource] / float64(sliceCount) / limit
		}
	}
	return shares
}

func (u usage) addScaled(other usage, factor float64) usage {
	for resource := range u {
		u[resource] += factor * other[resource]
	}
	return u
}

// computeCost returns how much added raises the sum of squares of u, which is lowest for balanced nodes.
func (u usage) computeCost(added usage) (cost float64) {
	for resource := range u {
		cost += added[resource] * (2*u[resource] + added[resource])
	}
	return cost
}

func (u usage) getMaximum() float64 { return max(u[0], u[1], u[2], u[3]) }

// computeNodeNeed returns how many nodes of capacity a collection needs.
func computeNodeNeed(demand *Demand, capacity Capacity) float64 {
	scanSeconds := float64(demand.MemoryBytes) / scanBytesPerCore / float64(max(1, capacity.CoreCount))
	return max(computeUsage(demand, 1, capacity).getMaximum()/maxSliceShare, scanSeconds/maxScanSeconds)
}

// computeSliceCount returns the fewest slices for nodeNeed. A collection that needs every node gets enough to divide evenly.
func computeSliceCount(nodeNeed float64, nodeCount int) int {
	roundUp := func(count int) int { return 1 << bits.Len(uint(max(1, count)-1)) }
	if count := roundUp(int(math.Ceil(min(nodeNeed, float64(nodeCount))))); count <= nodeCount {
		return count
	}
	return 2 * roundUp(nodeCount)
}
