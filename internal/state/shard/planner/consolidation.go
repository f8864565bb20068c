package planner

import (
	"time"

	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A consolidation leaves a partition one large indexed segment and at most two newer ones, because each segment adds
// to the cost of every query. The numbers are compared in journal/decisions/consolidation.md.
const (
	consolidatedSegmentCount = 3
	// A segment is rewritten once the newer ones have 1/consolidationDivisor of its size.
	consolidationDivisor = 4
	// Consolidations write at most consolidationRateFactor * Config.LargeBytes per partition and Config.FlushAge,
	// which is 64 MiB per minute by default. A partition with many writes therefore has more segments.
	consolidationRateFactor = 4
)

// appendConsolidation plans the merge that leaves at most consolidatedSegmentCount of a partition's indexed segments.
func (p mergePolicy) appendConsolidation(
	merges []plannedMerge, c *registry.Collection, indexed []manifest.Entry, isLoading bool,
) []plannedMerge {
	if len(indexed) <= consolidatedSegmentCount || c.HasClaimedEntry(indexed) {
		return merges
	}
	run := indexed
	for range consolidatedSegmentCount - 1 {
		if consolidationDivisor*manifest.SumByteShares(run[1:]) < run[0].GetByteShare() {
			run = run[1:]
		}
	}
	// The first excess segment is newer than the inputs of the last consolidation, so this delay bounds their rate.
	flushAgeCount := float64(manifest.SumByteShares(run)) / (consolidationRateFactor * float64(p.config.LargeBytes))
	dueTime := indexed[consolidatedSegmentCount].WriteTime + statemachine.Time(flushAgeCount*float64(p.config.FlushAge))
	if isLoading {
		loadEndDelay := max(p.config.GetIdleDelay(), statemachine.Time(loadWindowSeconds*time.Second))
		dueTime = max(dueTime, c.Stored.LastFlushTime+loadEndDelay)
	}
	return append(merges, newMerge(c, shardproto.TaskMerge, run, queueLargeMerge, dueTime))
}
