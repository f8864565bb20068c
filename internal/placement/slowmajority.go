package placement

import (
	"cmp"
	"slices"
	"time"
)

// slowMajorityPeriod exceeds a node's first hold-down, so that a brief fault moves no shard.
const slowMajorityPeriod = 2 * time.Minute

// hasSlowMajority reports whether every quorum of a shard within its cell has a slow node, although no replica is down.
func (s *draftShard) hasSlowMajority() bool {
	return !s.isInTransit() && countMatches(s.target, (*draftNode).isAvailable) == len(s.target) && !s.hasHealthyMajority()
}

func (s *draftShard) isInTransit() bool { return s.countReplicasIn(s.cellID) < len(s.target) }

// relieveSlowCell reassigns the busiest shard that has a slow majority to one of receivers. The copies can make further nodes
// slow, so it does nothing if several cells have such shards, and it limits the moves of the whole cluster
// (journal/bugs/q16-two-slow-nodes.md).
func (d *draft) relieveSlowCell(receivers []*draftCell) {
	sources := slices.DeleteFunc(slices.Clone(d.cells), func(cell *draftCell) bool {
		return !slices.ContainsFunc(cell.shards, (*draftShard).hasSlowMajority)
	})
	if len(sources) != 1 {
		return
	}
	source := sources[0]
	startTime := cmp.Or(d.previous.slowMajorityStartTimes[source.id], d.now)
	d.next.slowMajorityStartTimes[source.id] = startTime
	isMoving := func(shard *draftShard) bool { return shard.isInTransit() || !shard.isConverged() }
	if d.getAge(startTime) < slowMajorityPeriod || countMatches(d.shards, isMoving) >= maxTransitCount {
		return
	}
	var best *draftShard
	var bestDestinations []*draftCell
	for _, shard := range source.shards {
		if !shard.hasSlowMajority() || d.now < shard.nextMoveTime || best != nil && shard.smoothedRate <= best.smoothedRate {
			continue
		}
		destinations := slices.DeleteFunc(slices.Clone(receivers), func(cell *draftCell) bool { return !cell.canCarry(shard.smoothedRate) })
		if len(destinations) > 0 {
			best, bestDestinations = shard, destinations
		}
	}
	if best != nil {
		d.moveShardForLoad(best, source, findEmptiestCell(bestDestinations))
	}
}

// refillEmptyCells resumes the balancing of shard counts once one of receivers has had neither a shard nor a slow node for
// minResidencePeriod. Only a saturation would otherwise return shards to a relieved cell.
func (d *draft) refillEmptyCells(receivers []*draftCell) {
	for _, cell := range receivers {
		if len(cell.shards) == 0 && countMatches(cell.nodes, (*draftNode).isHealthy) == len(cell.nodes) {
			startTime := cmp.Or(d.previous.emptyStartTimes[cell.id], d.now)
			if d.next.emptyStartTimes[cell.id] = startTime; d.getAge(startTime) >= minResidencePeriod {
				d.followsLoad = false
			}
		}
	}
}
