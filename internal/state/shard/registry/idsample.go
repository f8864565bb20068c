package registry

import (
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// An idSample keeps one in idSampleRate IDs, by their hash.
	idSampleRate = 16
	// A tail is sampled from minSampledTailBytes on, so ordinary traffic pays nothing.
	minSampledTailBytes = 4 << 20
	// idSampleTolerance hashes cover the sampling error of a tail with few, large records.
	idSampleTolerance = 8
)

// idSample estimates the number of distinct record IDs that an unpartitioned collection has received since its last
// flush. The backlog limit bounds it. Like ScheduleState, it is not stored, and no result of Apply may depend on it.
type idSample struct {
	recordCount int
	hashes      map[uint64]struct{}
}

// SampleIDs precedes the append of a batch or a chunk to its target.
func (a *Append) SampleIDs() {
	c := a.Target
	if c.Stored.PartitionBits > 0 || c.GetTailSize(c.Stored.CompactedOffset).Bytes < minSampledTailBytes {
		return
	}
	if c.Activity.idSample == nil {
		c.Activity.idSample = &idSample{hashes: map[uint64]struct{}{}}
	}
	sample := c.Activity.idSample
	for id := range record.IterateIDsInPrefix(a.batchPrefix) {
		sample.recordCount++
		if hash := collection.HashRecordID(id); hash%idSampleRate == 0 {
			sample.hashes[hash] = struct{}{}
		}
	}
}

// HasRepeatedIDs reports whether over a quarter of the sampled records of the tail repeat an ID of another one.
func (c *Collection) HasRepeatedIDs() bool {
	if c.Activity == nil || c.Activity.idSample == nil {
		return false
	}
	sample := c.Activity.idSample
	return 4*idSampleRate*(len(sample.hashes)+idSampleTolerance) < 3*sample.recordCount
}
