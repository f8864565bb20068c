package placement

// maxPairCountDifference exceeds the difference that even standbys of each leader leave between two pairs of nodes.
const maxPairCountDifference = 2

// spreadStandbys divides the shards evenly among the pairs of a leader and its standby, so that all peers of a failed node
// inherit its shards. A new standby downloads the shard. A pair therefore has no order, which a handover would reverse.
func (c *draftCell) spreadStandbys(isMovable func(*draftShard) bool) (hasChanged bool) {
	type pair struct{ first, second *draftNode }
	getPair := func(shard *draftShard, index int) pair {
		if leader, standby := shard.target[0], shard.target[index]; leader.Name < standby.Name {
			return pair{leader, standby}
		}
		return pair{shard.target[index], shard.target[0]}
	}
	shardCounts := make(map[pair]int, 2*len(c.nodes))
	for _, shard := range c.shards {
		if len(shard.target) > 1 {
			shardCounts[getPair(shard, 1)] += shard.getWeight()
		}
	}
	for _, shard := range c.shards {
		if shard.getWeight() == 0 || !isMovable(shard) {
			continue
		}
		for index := 2; index < len(shard.target); index++ {
			current, other := getPair(shard, 1), getPair(shard, index)
			if shard.getLeaderRank(shard.target[index]) == 0 && shardCounts[current] > shardCounts[other]+maxPairCountDifference {
				shard.moveToIndex(shard.target[index], 1)
				shardCounts[current]--
				shardCounts[other]++
				hasChanged = true
			}
		}
	}
	return hasChanged
}

// canChangeStandby is false while a replica is slow or restarts, and in a transition, whose standby is the next leader or has the views.
func (s *draftShard) canChangeStandby() bool {
	isSteady := func(node *draftNode) bool { return node.isAvailable() && node.isHealthy() }
	return s.successor == "" && s.Leader == s.target[0].Name && s.isConverged() && countMatches(s.target, isSteady) == len(s.target)
}
