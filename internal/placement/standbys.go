package placement

// spreadStandbys replaces the standbys that are slow. With evensOut or a dead node it also divides the shards of each leader
// evenly among its followers, which inherit them if it fails.
func (c *draftCell) spreadStandbys(evensOut bool) {
	type succession struct{ leader, standby *draftNode }
	shardCounts := make(map[succession]int, 2*len(c.nodes))
	for _, shard := range c.shards {
		if len(shard.target) > 1 {
			shardCounts[succession{shard.target[0], shard.target[1]}] += shard.getWeight()
		}
	}
	for _, shard := range c.shards {
		// The standby of a shard in transition is its next leader, or has its views.
		if len(shard.target) < 3 || shard.successor != "" || shard.Leader != shard.target[0].Name || !shard.isConverged() {
			continue
		}
		for index := 2; index < len(shard.target); index++ {
			current, other := succession{shard.target[0], shard.target[1]}, succession{shard.target[0], shard.target[index]}
			isSuitable := other.standby.isAvailable() && !other.standby.IsSlow && shard.getLeaderRank(other.standby) == 0
			isUneven := shard.getWeight()*shardCounts[current] > shardCounts[other]+1
			if isSuitable && (current.standby.IsSlow || (evensOut || shard.hasLostNode) && isUneven) {
				shard.moveToIndex(other.standby, 1)
				shardCounts[current] -= shard.getWeight()
				shardCounts[other] += shard.getWeight()
			}
		}
	}
}
