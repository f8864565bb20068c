package view

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// A standby of large segments is loaded only if it and the owned segments fit in standbyAdmissionShare of the disk
// cache, and is released above standbyReleaseShare. The difference prevents a cycle of downloads.
const (
	standbyAdmissionShare = 0.85
	standbyReleaseShare   = 0.95
)

// maxStandbyLagRecords is what a collection with a standby gets between two refreshes: 4,000 records per second for 2 s.
const maxStandbyLagRecords = 8192

// isSecondary reports whether another node owns the view's hash range.
func (v *View) isSecondary() bool { return !v.cache.config.IsOwner(v.key.Collection.ID, v.key.Hashes) }

// isPartial reports whether this node is a standby that keeps only the indexes of the view's segments.
func (v *View) isPartial() bool {
	return v.cache.config.IsPartial != nil && v.cache.config.IsPartial(v.key.Collection.ID, v.key.Hashes)
}

// IsFarBehind reports whether a large table lacks more records than a standby does between two refreshes. If hedges
// made it catch up, it would follow a bulk load beside the owner, and double the load's traffic. partitionHeadOffset
// is that of the coordinator's Snapshot; a root view asks the shard.
func (v *View) IsFarBehind(ctx context.Context, partitionHeadOffset collection.Offset) bool {
	rows, headOffset := v.table.Load(), partitionHeadOffset
	if rows == nil || v.IsSmall() {
		return false
	}
	if v.key.Hashes.Bits == 0 {
		// After an error, the caller's own barrier reports it.
		tail, _ := v.cache.config.Shards.ReadTail(ctx, shardproto.TailRequest{Reference: v.key.Collection, OmitManifest: true, OmitBatches: true, IsHint: true})
		headOffset = tail.HeadOffset
	}
	return headOffset > rows.GetOffset()+maxStandbyLagRecords
}

// hasStandbySpace reports whether the owned segments, the open standbys and segments fit in a share of the disk cache.
func (c *Cache) hasStandbySpace(segments []collection.Segment, share float64) bool {
	occupancy := c.config.Blobs.GetOccupancy()
	sizeBytes := occupancy.PrimaryBytes + occupancy.OpenSecondaryBytes + sumLengths(segments)
	return occupancy.CapacityBytes == 0 || float64(sizeBytes) <= share*float64(occupancy.CapacityBytes)
}

// releaseStandbys removes unqueried views of other nodes' large segments while owned segments need their disk space.
func (c *Cache) releaseStandbys() {
	if c.hasStandbySpace(nil, standbyReleaseShare) {
		return
	}
	var idleViews []*View
	c.mutex.Lock()
	for view := range c.mappedViews {
		if time.Since(view.windowStartTime) > maxBusyInterval {
			idleViews = append(idleViews, view)
		}
	}
	c.mutex.Unlock()
	for _, view := range idleViews {
		if view.isSecondary() && !c.hasStandbySpace(nil, standbyReleaseShare) {
			c.RemoveView(view.key)
			c.evictionCount.Inc()
		}
	}
}
