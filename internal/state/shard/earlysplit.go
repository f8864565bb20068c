package shard

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// A fast load splits its collection before its first large flush, which would otherwise be rewritten while one query node
// folds the whole log. Only a commit can split, so a flush of a few records comes first (journal/decisions/large-collection-pool.md).
const (
	// A load is fast if its tail has minFastLoadBytes, and has grown by fastLoadByteRate per second.
	minFastLoadBytes = 64 << 20
	fastLoadByteRate = 16 << 20
	// It splits at 1/earlySplitDivisor of a partition's limit, with a flush of splitFlushRecordCount records or splitFlushBytes.
	earlySplitDivisor                      = 32
	splitFlushRecordCount, splitFlushBytes = 512, 16 << 20
	// assignmentDelay is how long the placement map may take to list a collection that has split.
	assignmentDelay = 3 * time.Second
)

// hasFastLoad reports whether an unpartitioned collection gets a fast load, and has so far mostly grown.
func (p *planner) hasFastLoad(c *collectionState) bool {
	tail := c.getTailSize(c.compactedOffset)
	if c.partitionBits > 0 || tail.bytes < minFastLoadBytes || !p.canIndex(c) {
		return false
	}
	batches, _ := c.findBatches(c.compactedOffset)
	indexedCount := int64(c.compactedOffset) - int64(c.deltaSize.records)
	return float64(tail.bytes) >= fastLoadByteRate*time.Duration(p.queryTime-batches[0].time).Seconds() &&
		4*estimateRowCount(c.getEntries()) >= 3*indexedCount
}

// planEarlySplit replaces a due flush of the tail's start with the one that splits. It returns false if flush must wait
// for that one, or for the records that justify it. The wait ends when the load is no longer fast.
func (p *planner) planEarlySplit(c *collectionState, flush *Task) bool {
	if c.partitionBits > 0 {
		return !p.awaitsAssignment(c)
	}
	if !p.hasFastLoad(c) {
		return true
	}
	entries := c.getEntries()
	rowCount := uint64(estimateRowCount(entries)) + c.deltaSize.records
	splitRowCount := uint64(p.policy.getRowLimit(entries, c.getBacklog()) / earlySplitDivisor)
	switch {
	case rowCount+2*uint64(flush.Offsets.End-flush.Offsets.Start) < splitRowCount:
		return true // Waiting for that many records would fill the backlog.
	case flush.Offsets.Start > c.compactedOffset || rowCount+uint64(c.headOffset-c.compactedOffset) < splitRowCount:
		return false
	}
	batches, _ := c.findBatches(c.compactedOffset)
	*flush, _ = newFlush(c, TaskFlushIndexed, batches, logSize{splitFlushRecordCount, splitFlushBytes})
	p.splitPartitionRows = int((rowCount+uint64(flush.Offsets.End-flush.Offsets.Start))>>loadPartitionBits) + 1
	return true
}

// awaitsAssignment keeps the first flushes after an early split from a compactor that will not get the later ones.
func (p *planner) awaitsAssignment(c *collectionState) bool {
	return p.scope.Large == Secondary && !slices.Contains(p.scope.LargeCollections, c.id) &&
		c.compactedOffset < collection.Offset(p.config.getDrainSize().records) && time.Duration(p.queryTime-c.lastFlushTime) < assignmentDelay
}
