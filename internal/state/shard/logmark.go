package shard

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// LogMark identifies a prefix of a collection's log. A log whose replicas were all rolled back assigns the lost offsets
// again, so an offset alone does not. The zero value matches every log.
type LogMark struct {
	Offset collection.Offset
	// Fingerprint is odd if it is that of the batch that ends at Offset, even if it is that of the segments that end
	// there, and 0 if it is unknown.
	Fingerprint uint32
}

// computeFingerprint hashes the Raft index and the shard time, which are the same on every replica. It never returns 0.
func (b *tailBatch) computeFingerprint() uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((uint64(b.location.Index)*multiplier+uint64(b.time))*multiplier>>32) | 1
}

// getFingerprint returns the fingerprint of the batch that precedes the last followingCount known batches. If that batch is
// unknown and the segments end with it, their entries stand for it.
func (c *collectionState) getFingerprint(followingCount int) uint32 {
	if c.activity == nil || len(c.activity.batches) == followingCount {
		if c.trimmedFingerprint == 0 && (c.activity == nil || c.activity.compactedCount == 0) {
			return wire.ComputeChecksum(c.getEncodedEntries()) &^ 1
		}
		return c.trimmedFingerprint
	}
	return c.activity.batches[len(c.activity.batches)-followingCount-1].computeFingerprint()
}

// checkMark returns errcode.Fenced if mark is not a prefix of this replica's log. It returns false without an error
// if the replica cannot tell.
func (c *collectionState) checkMark(mark LogMark) (isConfirmed bool, _ error) {
	if mark.Offset == 0 {
		return true, nil
	}
	following, isBoundary := c.findBatches(mark.Offset)
	if isBoundary {
		fingerprint := c.getFingerprint(len(following))
		if areBatches := fingerprint&mark.Fingerprint&1 != 0; fingerprint == mark.Fingerprint || !areBatches {
			return fingerprint == mark.Fingerprint && fingerprint != 0, nil
		}
	} else if mark.Offset < c.compactedOffset {
		return false, nil
	}
	return false, errcode.Errorf(errcode.Fenced, "read tail: collection_id=%s mark=%+v is not a prefix of the log with head_offset=%d", c.id, mark, c.headOffset)
}
