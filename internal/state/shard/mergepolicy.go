package shard

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxSmallSegments is the segment count of a small collection, or the delta count of a partition, above which
// a merge is due at once. A cold load is one round of about that many GETs (journal/decisions/merge-policy.md).
const maxSmallSegments = 8

// mergePolicy decides from one collection's state which merges it needs, and when it splits.
type mergePolicy struct{ config *Config }

// plannedMerge is a task on existing segments, and the time from which it is worth its cost.
type plannedMerge struct {
	task    Task
	queue   queueID
	dueTime statemachine.Time
	// byteCount and segmentCount measure the input.
	byteCount    uint64
	segmentCount int
	firstObject  collection.ObjectID
}

func newMerge(c *collectionState, kind TaskKind, run []manifestEntry, queue queueID, dueTime statemachine.Time) plannedMerge {
	merge := plannedMerge{
		task: Task{
			ID: c.id, Kind: kind, Hashes: run[0].Hashes,
			Offsets: collection.OffsetRange{Start: run[0].Offsets.Start, End: run[len(run)-1].Offsets.End},
		},
		queue: queue, dueTime: max(dueTime, c.retryTime), segmentCount: len(run), firstObject: run[0].Object,
	}
	for index := range run {
		merge.byteCount += run[index].Length
	}
	return merge
}

// isSmall reports whether all of the collection's segments fit a share of a pack.
func (p mergePolicy) isSmall(c *collectionState) bool {
	return c.partitionBits == 0 && c.segmentBytes < uint64(p.config.LargeBytes)
}

// listMerges returns the merges that a collection will need if it does not change, on unclaimed segments,
// in order of preference. They may overlap.
func (p mergePolicy) listMerges(c *collectionState, entries []manifestEntry) []plannedMerge {
	if len(entries) == 0 {
		return nil
	}
	if p.isSmall(c) && !c.deltaSize.reachesLimit(p.config.getDrainSize()) {
		return p.listSmallMerges(c, entries)
	}
	var merges []plannedMerge
	isLoading := c.isLoading(entries)
	for partition := range iteratePartitions(entries) {
		indexed, deltas := splitByKind(partition)
		merges = p.appendDeltaMerges(merges, c, deltas)
		merges = p.appendIndexedMerges(merges, c, indexed, isLoading)
	}
	return merges
}

func (c *collectionState) hasClaimedEntry(entries []manifestEntry) bool {
	for index := range entries {
		if c.isClaimed(&entries[index]) {
			return true
		}
	}
	return false
}

// getIdleTime returns when to index deltas that wait for the end of a burst.
func (c *collectionState) getIdleTime(delay statemachine.Time) statemachine.Time {
	if c.isIndexingRequested || c.isPurgeRequested {
		return c.lastFlushTime
	}
	return c.lastFlushTime + delay
}

func (m *machine) requestIndexing(id collection.ID, _ statemachine.Time) (empty, error) {
	if c := m.findVisible(id); c != nil && c.deltaSize.records > 0 {
		c.isIndexingRequested = true
		m.updateMergeQueues(c, c.getEntries())
	}
	return empty{}, nil
}

// getPurgeTime returns when to rewrite segments in which a row may have been deleted or overwritten at deadRowTime.
func (p mergePolicy) getPurgeTime(deadRowTime statemachine.Time) statemachine.Time {
	return deadRowTime + statemachine.Time(p.config.PurgeAge/4*3)
}

// getThrottleTime returns when Config.CompactionRate allows deltas to be indexed.
func (p mergePolicy) getThrottleTime(c *collectionState, deltas []manifestEntry) statemachine.Time {
	if len(deltas) == 0 || p.config.CompactionRate <= 0 {
		return 0
	}
	recordCount := uint64(deltas[len(deltas)-1].Offsets.End - deltas[0].Offsets.Start)
	return max(c.indexedUntil, deltas[0].writeTime) + p.config.getIndexingTime(recordCount)
}

// chargeIndexing spends Config.CompactionRate. The time that a job itself took is credited up to one second.
func (p mergePolicy) chargeIndexing(c *collectionState, recordCount uint64, now statemachine.Time) {
	c.indexedUntil = max(c.indexedUntil+p.config.getIndexingTime(recordCount), now-statemachine.Time(time.Second))
}

// listSmallMerges rewrites a small collection as one indexed segment when it has become idle. The
// collections last flushed in one pack become due together, so their merge reads that pack sequentially.
// While a collection stays busy it is rewritten only once its changes are half of its size.
func (p mergePolicy) listSmallMerges(c *collectionState, entries []manifestEntry) []plannedMerge {
	deadRowTime, hasDeadRows := findDeadRowTime(entries)
	if !hasDeadRows || c.hasClaimedEntry(entries) {
		return nil
	}
	indexed, deltas := splitByKind(entries)
	baseBytes := sumByteShares(indexed[:min(1, len(indexed))])
	changedBytes := max(1, c.segmentBytes-baseBytes)
	dueTime := min(c.getIdleTime(p.config.getSmallIdleDelay()), p.getPurgeTime(deadRowTime))
	hasManySegments := len(entries) > maxSmallSegments
	if hasManySegments && (2*changedBytes >= baseBytes || len(indexed) > 1) {
		dueTime = c.lastFlushTime
	}
	merges := []plannedMerge{newMerge(c, TaskMerge, entries, queuePackMerge, max(dueTime, p.getThrottleTime(c, deltas)))}
	if hasManySegments {
		merges = p.appendConcatenation(merges, c, deltas)
	}
	return merges
}

// appendConcatenation joins the newest deltas. Unlike indexing, that reads no older segment.
func (p mergePolicy) appendConcatenation(merges []plannedMerge, c *collectionState, deltas []manifestEntry) []plannedMerge {
	limit := p.config.getDrainSize()
	limit.bytes = min(limit.bytes, uint64(p.config.LargeBytes))
	var total logSize
	start := len(deltas)
	for ; start > 0; start-- {
		older := &deltas[start-1]
		isTierComplete := len(deltas)-start >= maxSmallSegments/2 && older.Length > total.bytes
		if isTierComplete || total.addSize(older.getLogSize()).reachesLimit(limit) || c.isClaimed(older) {
			break
		}
		total = total.addSize(older.getLogSize())
	}
	if len(deltas)-start < maxSmallSegments/2 {
		return merges
	}
	return append(merges, newMerge(c, TaskConcatenate, deltas[start:], queuePackMerge, c.lastFlushTime))
}

// appendDeltaMerges indexes the oldest deltas of a partition.
func (p mergePolicy) appendDeltaMerges(merges []plannedMerge, c *collectionState, deltas []manifestEntry) []plannedMerge {
	if len(deltas) == 0 {
		return merges
	}
	limit := p.config.getDrainSize()
	var total logSize
	count := 0
	for ; count < len(deltas) && !total.reachesLimit(limit); count++ {
		total = total.addSize(deltas[count].getLogSize())
	}
	if run := deltas[:count]; !c.hasClaimedEntry(run) {
		dueTime := min(c.getIdleTime(p.config.getIdleDelay()), p.getPurgeTime(run[0].writeTime))
		if len(deltas) >= maxSmallSegments || total.reachesLimit(limit) {
			dueTime = run[0].writeTime
		}
		merges = append(merges, newMerge(c, TaskMerge, run, queueDrain, max(dueTime, p.getThrottleTime(c, run))))
	}
	// Deltas accumulate beyond one run only while indexing is throttled or failing.
	if len(deltas)-count > maxSmallSegments {
		merges = p.appendConcatenation(merges, c, deltas[count:])
	}
	return merges
}
