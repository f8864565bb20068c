package routing

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/engine/collection"
)

// computeScore is the SplitMix64 finalizer of the node's seed and the routing key.
func (n *Node) computeScore(key uint64) uint64 {
	score := n.seed ^ key
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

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

// createHashedRoute orders the nodes for large collections by their scores for key.
func (r *Router) createHashedRoute(nodes *nodeSet, key uint64) Route {
	return Route{router: r, nodes: nodes, key: key, Owner: nodes.nodes[nodes.findBestNode(key, func(int, uint64) bool { return true })]}
}
