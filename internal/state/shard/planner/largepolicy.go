package planner

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// When the indexed segments of a large collection are merged, and when it splits. A bulk load writes each row
// about twice: in its flush, and in one merge. The numbers are compared in journal/decisions/merge-policy.md.
const (
	// tierRatio is how many times larger than its largest input a tiered merge's total input must be.
	tierRatio = 6
	// A segment with 1/finalDivisor of a partition's limit and finalBytesFactor * Config.LargeBytes bytes is
	// final: its fixed cost per query is small beside its scan, so only a merge of the whole partition rewrites it.
	finalDivisor     = 20
	finalBytesFactor = 4
	// MaxFinalSegments exceeds what the live rows of a full partition need, so only dead rows reach it.
	MaxFinalSegments = 48
	// A partition that has grown waits one Config.FlushAge per consolidationRateFactor * Config.LargeBytes of its size
	// before it is merged: a minute per 64 MiB by default (journal/decisions/consolidation.md).
	consolidationRateFactor = 4

	// A collection is loading while it gets loadRecordRate records or loadByteRate bytes per second, measured
	// over as many as it gets in loadWindowSeconds at that rate.
	loadRecordRate    = 5000
	loadByteRate      = 10 << 20
	loadWindowSeconds = 40
	// While it is loading, each partition merges once in LoadMergeFlushCount flushes.
	LoadMergeFlushCount = 20
	// LoadPartitionBits is the least that the split of a loading collection produces. With that many partitions,
	// a split rewrites tens of gigabytes, so they grow to twice Config.PartitionRows.
	LoadPartitionBits = 3
)

// isLoading reports whether a bulk load was running at the collection's last flush.
func isLoading(c *registry.Collection, entries []manifest.Entry) bool {
	var total collection.LogSize
	for _, entry := range slices.Backward(entries) {
		total = total.AddSize(
			collection.LogSize{Records: entry.GetLogSize().Records, Bytes: entry.GetByteShare() << c.Stored.PartitionBits},
		)
		if seconds := max(total.Records/loadRecordRate, total.Bytes/loadByteRate); seconds >= loadWindowSeconds {
			return time.Duration(c.Stored.LastFlushTime-entry.WriteTime).Seconds() <= float64(seconds)
		}
		if entry.Offsets.Start == 0 {
			break
		}
	}
	return false
}

// getRowLimit returns Config.PartitionRows, or fewer if that many rows of mean size exceed Config.PartitionBytes.
// The mean includes the backlog, because the rows that a job adds count against the limit too.
func (p mergePolicy) getRowLimit(entries []manifest.Entry, backlog collection.LogSize) int {
	rowCount, byteCount := backlog.Records, backlog.Bytes
	for index := range entries {
		if entry := &entries[index]; entry.Kind == collection.SegmentIndexed {
			rowCount, byteCount = rowCount+entry.GetShare(uint64(entry.RowCount)), byteCount+entry.GetByteShare()
		}
	}
	meanRowBytes := max(1, byteCount/max(1, rowCount))
	return min(p.config.PartitionRows, int(max(1, uint64(p.config.PartitionBytes)/meanRowBytes)))
}

// getPartitionRows returns the JobPlan.PartitionRows of a job on one large collection. A split rewrites every row,
// and one query node gets the whole log until then. So a loading collection splits early, and into enough partitions
// for 100 times its size (journal/decisions/large-collection-pool.md).
func (p mergePolicy) getPartitionRows(c *registry.Collection) int {
	entries := c.GetEntries()
	rowCount, partitionRows := int(manifest.EstimateRowCount(entries)), p.getRowLimit(entries, c.GetBacklog())
	switch meanRowCount := rowCount >> c.Stored.PartitionBits; {
	case c.Stored.PartitionBits >= LoadPartitionBits && meanRowCount <= 2*partitionRows:
		return 4 * partitionRows // This job's own rows cause no split. The next job does.
	case c.Stored.PartitionBits < LoadPartitionBits && 8*meanRowCount > partitionRows && isLoading(c, entries):
		// Up to twice rowCount, this gives exactly LoadPartitionBits.
		return max(1, min(partitionRows, rowCount>>(LoadPartitionBits-1)-1))
	}
	return partitionRows
}

func (p mergePolicy) isFinal(entry *manifest.Entry) bool {
	isLarge := int(entry.RowCount) >= p.config.PartitionRows/finalDivisor ||
		entry.Length >= uint64(p.config.PartitionBytes/finalDivisor)
	return entry.SharedBits == 0 && isLarge && entry.Length >= finalBytesFactor*uint64(p.config.LargeBytes)
}

// appendIndexedMerges plans a merge of the whole partition, and one merge in each run between final or claimed
// segments.
func (p mergePolicy) appendIndexedMerges(
	merges []plannedMerge,
	c *registry.Collection,
	indexed []manifest.Entry,
	isLoading bool,
) []plannedMerge {
	if !c.HasClaimedEntry(indexed) && (len(indexed) > 1 || len(indexed) == 1 && indexed[0].HasFeedTombstones()) {
		merges = append(
			merges,
			newMerge(c, shardproto.TaskMerge, indexed, queueLargeMerge, p.getFullMergeTime(c, indexed, isLoading)),
		)
	}
	for end := len(indexed); end > 0; {
		start := end
		for start > 0 && !c.IsClaimed(&indexed[start-1]) && !p.isFinal(&indexed[start-1]) {
			start--
		}
		if run := p.selectRun(indexed[start:end], isShared); len(run) > 0 {
			merges = append(merges, newMerge(c, shardproto.TaskMerge, run, queueLargeMerge, run[len(run)-1].WriteTime))
		} else if run := p.selectTier(indexed[start:end]); len(run) > 0 {
			dueTime := run[len(run)-1].WriteTime
			if isLoading && !p.isLoadMergeDue(run) {
				dueTime = c.Stored.LastFlushTime + statemachine.Time(loadWindowSeconds*time.Second)
			}
			merges = append(merges, newMerge(c, shardproto.TaskMerge, run, queueLargeMerge, dueTime))
		}
		end = start - 1
	}
	return merges
}

// isLoadMergeDue reports whether run crosses the end of one of its partition's merge intervals. The intervals of the
// partitions are staggered, so that merges and the downloads of their outputs follow the load at an even rate.
func (p mergePolicy) isLoadMergeDue(run []manifest.Entry) bool {
	hashes := run[0].Hashes
	if len(run) >= 2*LoadMergeFlushCount || hashes.Bits == 0 {
		// Before that many flushes, a growing collection splits, which would rewrite the merge's output.
		return len(run) >= 2*LoadMergeFlushCount
	}
	interval := collection.Offset(LoadMergeFlushCount * p.config.GetDrainSize().Records)
	phase := interval * collection.Offset(hashes.Prefix) >> hashes.Bits
	return (run[0].Offsets.Start+phase)/interval != (run[len(run)-1].Offsets.End+phase)/interval
}

// isShared reports whether a split has left entry shared with other partitions.
func isShared(entry manifest.Entry) bool { return entry.SharedBits > 0 }

// selectRun returns the oldest entries that need a rewrite, and those between them. The run ends
// once its segments reach a partition's limit, which bounds the disk space that its merge needs.
func (p mergePolicy) selectRun(entries []manifest.Entry, needsRewrite func(manifest.Entry) bool) []manifest.Entry {
	start := slices.IndexFunc(entries, needsRewrite)
	if start < 0 {
		return nil
	}
	end, total, limit := start, collection.LogSize{}, collection.LogSize{
		Records: uint64(p.config.PartitionRows),
		Bytes:   uint64(p.config.PartitionBytes),
	}
	for index := start; index < len(entries) && !total.ReachesLimit(limit); index++ {
		total = total.AddSize(
			collection.LogSize{Records: uint64(entries[index].RowCount), Bytes: entries[index].Length},
		)
		if needsRewrite(entries[index]) {
			end = index + 1
		}
	}
	return entries[start:end]
}

// getFullMergeTime bounds the space amplification to about two, the segment count, and the time for which dead rows
// remain.
func (p mergePolicy) getFullMergeTime(
	c *registry.Collection,
	indexed []manifest.Entry,
	isLoading bool,
) statemachine.Time {
	deadRowTime, _ := manifest.FindDeadRowTime(indexed)
	purgeTime := p.getPurgeTime(deadRowTime)
	if len(indexed) == 1 {
		return purgeTime
	}
	var newerRows, deadRows uint64
	finalCount := 0
	for _, entry := range indexed[1:] {
		newerRows += entry.GetShare(uint64(entry.RowCount) + 2*uint64(entry.TombstoneCount))
		deadRows += entry.GetShare(uint64(entry.OverwriteCount) + 2*uint64(entry.TombstoneCount))
		if p.isFinal(&entry) {
			finalCount++
		}
	}
	oldestRows, changeTime := indexed[0].GetShare(uint64(indexed[0].RowCount)), indexed[1].WriteTime
	switch {
	// A requested purge ignores deadRows, which shows neither their size nor IDs that were deleted and inserted again.
	case finalCount >= MaxFinalSegments, c.GetSchedule().IsPurgeRequested && newerRows > 0:
		return changeTime
	case newerRows < oldestRows:
		return purgeTime
	case 2*deadRows >= oldestRows+newerRows:
	case c.Stored.PartitionBits > 0 && finalCount > 0:
		// The partition has grown, unless IDs were deleted and inserted again, which the counts do not show.
		return p.getConsolidationTime(c, indexed, isLoading)
	case isLoading:
		changeTime = c.Stored.LastFlushTime
	}
	return min(purgeTime, changeTime+p.config.GetIdleDelay())
}

// getConsolidationTime returns when to merge all segments of a partition that has at least doubled. That makes
// queries cheaper, but is not urgent, so the delay bounds the rate of these merges, and a load postpones them.
func (p mergePolicy) getConsolidationTime(
	c *registry.Collection, indexed []manifest.Entry, isLoading bool,
) statemachine.Time {
	changeTime := indexed[1].WriteTime
	flushAgeCount := float64(manifest.SumByteShares(indexed)) / float64(consolidationRateFactor*p.config.LargeBytes)
	dueTime := changeTime + max(p.config.GetIdleDelay(), statemachine.Time(flushAgeCount*float64(p.config.FlushAge)))
	if isLoading {
		loadEndDelay := max(p.config.GetIdleDelay(), statemachine.Time(loadWindowSeconds*time.Second))
		dueTime = max(dueTime, c.Stored.LastFlushTime+loadEndDelay)
	}
	return min(dueTime, changeTime+statemachine.Time(p.config.PurgeAge/8))
}

// selectTier returns the longest run of entries whose total size is tierRatio times its largest member.
// Segments below a floor count as that floor, so that they cannot form tiers of their own.
func (p mergePolicy) selectTier(entries []manifest.Entry) []manifest.Entry {
	floorBytes := max(1, uint64(p.config.LargeBytes)/4)
	var selected []manifest.Entry
	for start := 0; len(entries)-start > len(selected); start++ {
		var totalBytes, largestBytes uint64
		for end := start; end < len(entries); end++ {
			size := max(entries[end].GetByteShare(), floorBytes)
			totalBytes, largestBytes = totalBytes+size, max(largestBytes, size)
			// The tolerance lets tierRatio segments of nearly equal size qualify.
			if 2*totalBytes >= (2*tierRatio-1)*largestBytes && end+1-start > len(selected) {
				selected = entries[start : end+1]
			}
		}
	}
	return selected
}
