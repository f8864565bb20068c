package registry

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// computeFingerprint hashes the Raft index and the shard time, which are the same on every replica. It never returns 0.
func (b *Batch) computeFingerprint() uint32 {
	if b.movedFingerprint != 0 {
		return b.movedFingerprint
	}
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((uint64(b.Location.Index)*multiplier+uint64(b.Time))*multiplier>>32) | 1
}

// GetFingerprint returns the fingerprint of the batch that precedes the last followingCount known batches. If that
// batch is unknown and the segments end with it, their entries stand for it.
func (c *Collection) GetFingerprint(followingCount int) uint32 {
	if c.Activity == nil || len(c.Activity.batches) == followingCount {
		if c.Derived.trimmedFingerprint == 0 && (c.Activity == nil || c.Activity.compactedCount == 0) {
			return wire.ComputeChecksum(c.GetEncodedEntries()) &^ 1
		}
		return c.Derived.trimmedFingerprint
	}
	return c.Activity.batches[len(c.Activity.batches)-followingCount-1].computeFingerprint()
}

// CheckMark returns errcode.Fenced if mark is not a prefix of this replica's log. It returns false without an error
// if the replica cannot tell.
func (c *Collection) CheckMark(mark shardproto.LogMark) (isConfirmed bool, _ error) {
	if mark.Offset == 0 {
		return true, nil
	}
	following, isBoundary := c.FindBatches(mark.Offset)
	if isBoundary {
		fingerprint := c.GetFingerprint(len(following))
		if areBatches := fingerprint&mark.Fingerprint&1 != 0; fingerprint == mark.Fingerprint || !areBatches {
			return fingerprint == mark.Fingerprint && fingerprint != 0, nil
		}
	} else if mark.Offset < c.Stored.CompactedOffset {
		return false, nil
	}
	return false, errcode.Errorf(
		errcode.Fenced,
		"read tail: collection_id=%s mark=%+v is not a prefix of the log with head_offset=%d",
		c.ID,
		mark,
		c.Stored.HeadOffset,
	)
}
