package planner

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// MaxSmallSegments is the segment count of a small collection, or the delta count of a partition, above which
// a merge is due at once. A cold load is one round of about that many GETs (journal/decisions/merge-policy.md).
const MaxSmallSegments = 8

// An idle small collection whose changes are below 1/minChangeDivisor of its oldest segment waits for its purge. With 4
// of 500 rows changed every two hours, a merge after each write rewrote every byte 79 times.
const minChangeDivisor = 4

// mergePolicy decides from one collection's state which merges it needs, and when it splits.
type mergePolicy struct{ config *policy.Config }

// plannedMerge is a task on existing segments, and the time from which it is worth its cost.
type plannedMerge struct {
	task    shardproto.Task
	queue   queueID
	dueTime statemachine.Time
	// byteCount and segmentCount measure the input.
	byteCount    uint64
	segmentCount int
	firstObject  collection.ObjectID
}

func newMerge(
	c *registry.Collection,
	kind shardproto.TaskKind,
	run []manifest.Entry,
	queue queueID,
	dueTime statemachine.Time,
) plannedMerge {
	merge := plannedMerge{
		task: shardproto.Task{
			ID: c.ID, Kind: kind, Hashes: run[0].Hashes,
			Offsets: collection.OffsetRange{Start: run[0].Offsets.Start, End: run[len(run)-1].Offsets.End},
		},
		queue: queue, dueTime: max(dueTime, c.GetSchedule().RetryTime), segmentCount: len(run), firstObject: run[0].Object,
	}
	for index := range run {
		merge.byteCount += run[index].Length
	}
	return merge
}

// isSmall reports whether all of the collection's segments fit a share of a pack.
func (p mergePolicy) isSmall(c *registry.Collection) bool {
	return c.Stored.PartitionBits == 0 && c.Derived.SegmentBytes < uint64(p.config.LargeBytes)
}

// listMerges returns the merges that a collection will need if it does not change, on unclaimed segments,
// in order of preference. They may overlap.
func (p mergePolicy) listMerges(c *registry.Collection, entries []manifest.Entry) []plannedMerge {
	if len(entries) == 0 {
		return nil
	}
	if p.isSmall(c) && !c.Derived.DeltaSize.ReachesLimit(p.config.GetDrainSize()) {
		return p.listSmallMerges(c, entries)
	}
	var merges []plannedMerge
	isLoading := isLoading(c, entries)
	for partition := range manifest.IteratePartitions(entries) {
		indexed, deltas := manifest.SplitByKind(partition)
		merges = p.appendDeltaMerges(merges, c, deltas)
		merges = p.appendIndexedMerges(merges, c, indexed, isLoading)
		merges = p.appendTextIndexMerge(merges, c, indexed)
	}
	return merges
}

// getIdleTime returns when to index deltas that wait for the end of a burst.
func getIdleTime(c *registry.Collection, delay statemachine.Time) statemachine.Time {
	if schedule := c.GetSchedule(); schedule.IsIndexingRequested || schedule.IsPurgeRequested {
		return c.Stored.LastFlushTime
	}
	return c.Stored.LastFlushTime + delay
}

func (q *Queues) requestIndexing(id collection.ID, _ statemachine.Time) (shardproto.Empty, error) {
	if c := q.registry.FindVisible(id); c != nil && c.Derived.DeltaSize.Records > 0 {
		schedule := c.GetSchedule()
		schedule.IsIndexingRequested = true
		c.SetSchedule(schedule)
		q.UpdateMergeQueues(c, c.GetEntries())
	}
	return shardproto.Empty{}, nil
}

// getPurgeTime returns when to rewrite segments in which a row may have been deleted or overwritten at deadRowTime.
func (p mergePolicy) getPurgeTime(deadRowTime statemachine.Time) statemachine.Time {
	return deadRowTime + statemachine.Time(p.config.PurgeAge/4*3)
}

// getThrottleTime returns when Config.CompactionRate allows deltas to be indexed.
func (p mergePolicy) getThrottleTime(c *registry.Collection, deltas []manifest.Entry) statemachine.Time {
	if len(deltas) == 0 || p.config.CompactionRate <= 0 {
		return 0
	}
	recordCount := uint64(deltas[len(deltas)-1].Offsets.End - deltas[0].Offsets.Start)
	return max(c.GetSchedule().IndexedUntil, deltas[0].WriteTime) + p.config.GetIndexingTime(recordCount)
}

// ChargeIndexing spends Config.CompactionRate. The time that a job itself took is credited up to one second.
func (q *Queues) ChargeIndexing(c *registry.Collection, recordCount uint64, now statemachine.Time) {
	if q.policy.config.CompactionRate <= 0 {
		return
	}
	schedule := c.GetSchedule()
	schedule.IndexedUntil = max(schedule.IndexedUntil+q.policy.config.GetIndexingTime(recordCount), now-statemachine.Time(time.Second))
	c.SetSchedule(schedule)
}

// listSmallMerges rewrites a small collection as one indexed segment when it has become idle after enough changes. The
// collections last flushed in one pack become due together, so their merge reads that pack sequentially.
// While a collection stays busy it is rewritten only once its changes are half of its size.
func (p mergePolicy) listSmallMerges(c *registry.Collection, entries []manifest.Entry) []plannedMerge {
	deadRowTime, hasDeadRows := manifest.FindDeadRowTime(entries)
	isTextOutdated := slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return hasOutdatedTextIndex(c, &entry) })
	if !hasDeadRows && !isTextOutdated || c.HasClaimedEntry(entries) {
		return nil
	}
	indexed, deltas := manifest.SplitByKind(entries)
	baseBytes := manifest.SumByteShares(indexed[:min(1, len(indexed))])
	changedBytes := max(1, c.Derived.SegmentBytes-baseBytes)
	dueTime := p.getPurgeTime(deadRowTime)
	schedule := c.GetSchedule()
	// Deletes have few bytes, so the records count too.
	hasManyChanges := changedBytes*minChangeDivisor >= baseBytes ||
		c.Derived.DeltaSize.Records*minChangeDivisor >= uint64(entries[0].RowCount)
	isWorthRewriting := hasManyChanges || p.config.HasPromptCompaction() || schedule.IsIndexingRequested || schedule.IsPurgeRequested
	if isWorthRewriting && (len(entries) > 1 || !entries[0].HasFeedTombstones()) {
		dueTime = min(dueTime, getIdleTime(c, p.config.GetSmallIdleDelay()))
	}
	hasManySegments := len(entries) > MaxSmallSegments
	if isTextOutdated || hasManySegments && (2*changedBytes >= baseBytes || len(indexed) > 1) {
		dueTime = c.Stored.LastFlushTime
	}
	merges := []plannedMerge{
		newMerge(c, shardproto.TaskMerge, entries, queuePackMerge, max(dueTime, p.getThrottleTime(c, deltas))),
	}
	if hasManySegments {
		merges = p.appendConcatenation(merges, c, deltas)
	}
	return merges
}

// appendConcatenation joins the newest deltas. Unlike indexing, that reads no older segment.
func (p mergePolicy) appendConcatenation(
	merges []plannedMerge,
	c *registry.Collection,
	deltas []manifest.Entry,
) []plannedMerge {
	limit := p.config.GetDrainSize()
	limit.Bytes = min(limit.Bytes, uint64(p.config.LargeBytes))
	var total collection.LogSize
	start := len(deltas)
	for ; start > 0; start-- {
		older := &deltas[start-1]
		isTierComplete := len(deltas)-start >= MaxSmallSegments/2 && older.Length > total.Bytes
		if isTierComplete || total.AddSize(older.GetLogSize()).ReachesLimit(limit) || c.IsClaimed(older) {
			break
		}
		total = total.AddSize(older.GetLogSize())
	}
	if len(deltas)-start < MaxSmallSegments/2 {
		return merges
	}
	return append(merges, newMerge(c, shardproto.TaskConcatenate, deltas[start:], queuePackMerge, c.Stored.LastFlushTime))
}

// appendDeltaMerges indexes the oldest deltas of a partition.
func (p mergePolicy) appendDeltaMerges(
	merges []plannedMerge,
	c *registry.Collection,
	deltas []manifest.Entry,
) []plannedMerge {
	if len(deltas) == 0 {
		return merges
	}
	limit := p.config.GetDrainSize()
	var total collection.LogSize
	count := 0
	for ; count < len(deltas) && !total.ReachesLimit(limit); count++ {
		total = total.AddSize(deltas[count].GetLogSize())
	}
	if run := deltas[:count]; !c.HasClaimedEntry(run) {
		dueTime := min(getIdleTime(c, p.config.GetIdleDelay()), p.getPurgeTime(run[0].WriteTime))
		if len(deltas) >= MaxSmallSegments || total.ReachesLimit(limit) {
			dueTime = run[0].WriteTime
		}
		merges = append(merges, newMerge(c, shardproto.TaskMerge, run, queueDrain, max(dueTime, p.getThrottleTime(c, run))))
	}
	// Deltas accumulate beyond one run only while indexing is throttled or failing.
	if len(deltas)-count > MaxSmallSegments {
		merges = p.appendConcatenation(merges, c, deltas[count:])
	}
	return merges
}
