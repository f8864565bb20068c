package planner

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// A fast load splits its collection before its first large flush, which would otherwise be rewritten while one query
// node folds the whole log. Only a commit can split, so a flush of a few records comes first
// (journal/decisions/large-collection-pool.md).
const (
	// A load is fast if its tail has minFastLoadBytes, and has grown by fastLoadByteRate per second.
	minFastLoadBytes = 64 << 20
	fastLoadByteRate = 16 << 20
	// It splits at 1/earlySplitDivisor of a partition's limit, with a flush of splitFlushRecordCount records or
	// splitFlushBytes.
	earlySplitDivisor                      = 32
	splitFlushRecordCount, splitFlushBytes = 512, 16 << 20
	// AssignmentDelay is how long the placement map may take to list a collection that has split.
	AssignmentDelay = 3 * time.Second
)

// hasFastLoad reports whether an unpartitioned collection gets a fast load, and has so far mostly grown. A split is
// permanent, so overwrites of a few rows must not count, whether they are in its segments or in its tail.
func (p *planBuilder) hasFastLoad(c *registry.Collection) bool {
	tail := c.GetTailSize(c.Stored.CompactedOffset)
	if c.Stored.PartitionBits > 0 || tail.Bytes < minFastLoadBytes || !p.canIndex(c) || c.HasRepeatedIDs() {
		return false
	}
	batches, _ := c.FindBatches(c.Stored.CompactedOffset)
	indexedCount := int64(c.Stored.CompactedOffset) - int64(c.Derived.DeltaSize.Records)
	return float64(tail.Bytes) >= fastLoadByteRate*time.Duration(p.queryTime-batches[0].Time).Seconds() &&
		4*manifest.EstimateRowCount(c.GetEntries()) >= 3*indexedCount
}

// planEarlySplit replaces a due flush of the tail's start with the one that splits. It returns false if flush must wait
// for that one, or for the records that justify it. The wait ends when the load is no longer fast.
func (p *planBuilder) planEarlySplit(c *registry.Collection, flush *shardproto.Task) bool {
	if c.Stored.PartitionBits > 0 {
		return !p.awaitsAssignment(c)
	}
	if !p.hasFastLoad(c) {
		return true
	}
	entries := c.GetEntries()
	rowCount := uint64(manifest.EstimateRowCount(entries)) + c.Derived.DeltaSize.Records
	splitRowCount := uint64(p.queues.policy.getRowLimit(entries, c.GetBacklog()) / earlySplitDivisor)
	// The tail may overwrite the stored rows, so only the larger of the two counts is certain.
	switch {
	case max(rowCount, 2*uint64(flush.Offsets.End-flush.Offsets.Start)) < splitRowCount:
		return true // Waiting for that many records would fill the backlog.
	case flush.Offsets.Start > c.Stored.CompactedOffset || max(rowCount, uint64(c.Stored.HeadOffset-c.Stored.CompactedOffset)) < splitRowCount:
		return false
	}
	batches, _ := c.FindBatches(c.Stored.CompactedOffset)
	*flush, _ = newFlush(
		c,
		shardproto.TaskFlushIndexed,
		batches,
		collection.LogSize{Records: splitFlushRecordCount, Bytes: splitFlushBytes},
	)
	p.splitPartitionRows = int((rowCount+uint64(flush.Offsets.End-flush.Offsets.Start))>>LoadPartitionBits) + 1
	return true
}

// awaitsAssignment keeps the first flushes after an early split from a compactor that will not get the later ones.
func (p *planBuilder) awaitsAssignment(c *registry.Collection) bool {
	return p.scope.Large == shardproto.Secondary && !slices.Contains(p.scope.LargeCollections, c.ID) &&
		c.Stored.CompactedOffset < collection.Offset(
			p.config.GetDrainSize().Records,
		) && time.Duration(p.queryTime-c.Stored.LastFlushTime) < AssignmentDelay
}
