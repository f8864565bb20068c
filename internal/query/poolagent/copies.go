package poolagent

import (
	"context"
	"errors"
	"slices"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// diskCopy is the part of a collection that this node keeps whole on its disk. The view of a partial standby downloads its own part.
type diskCopy struct {
	reference     collection.Reference
	partitionBits uint8
	hashRanges    []collection.HashRange
}

// copier downloads the segments that a slice had when it was assigned. Package cachesync adds the later ones.
type copier struct {
	*Agent
	// copies holds those that are complete.
	copies map[collection.ID]diskCopy
}

func (c *copier) updateCopies(ctx context.Context) {
	table, localName := c.config.GetAssignments()
	for id := range c.copies {
		if table[id] == nil {
			delete(c.copies, id)
		}
	}
	for id := range table {
		// A download takes long, so each collection uses the newest assignment.
		newest, _ := c.config.GetAssignments()
		assignment := newest[id]
		if assignment == nil || assignment.Demand.IsSplitting || c.config.IsEnteringPool(id) {
			continue
		}
		expected := diskCopy{reference: assignment.Collection}
		for index, slice := range assignment.Slices {
			if slice.HasCopyOn(localName) && !slice.HasPartialCopyOn(localName) {
				expected.partitionBits, expected.hashRanges = assignment.Demand.PartitionBits, append(expected.hashRanges, assignment.GetHashes(index))
			}
		}
		if previous := c.copies[id]; previous.partitionBits == expected.partitionBits && slices.Equal(previous.hashRanges, expected.hashRanges) {
			continue
		}
		// After another error, the next call repeats the attempt.
		if err := c.copySegments(ctx, expected); err == nil || errcode.GetCode(err) == errcode.NotFound || errors.Is(err, blobcache.ErrFull) {
			c.copies[id] = expected
		}
	}
}

// copySegments downloads the segments of expected, and lets the cache evict the collection's other segments first.
func (c *copier) copySegments(ctx context.Context, expected diskCopy) error {
	tail, err := c.config.Shards.ReadTail(ctx, shardproto.TailRequest{Reference: expected.reference, OmitBatches: true, IsBulk: true})
	if err != nil {
		return err
	}
	blobs := c.config.Blobs
	var missing []collection.Segment
	for _, entry := range tail.Manifest.Segments {
		isAssigned := slices.ContainsFunc(expected.hashRanges, entry.Hashes.OverlapsRange)
		blobs.SetSecondary(entry.Object, int64(entry.Position), int64(entry.Length), !isAssigned)
		if isAssigned && !blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length)) {
			missing = append(missing, entry)
		}
	}
	ctx = blobs.WithPacing(ctx)
	c.isDownloading.Store(len(missing) > 0)
	defer c.isDownloading.Store(false)
	for _, entry := range missing {
		if occupancy := blobs.GetOccupancy(); occupancy.PrimaryBytes+int64(entry.Length) > occupancy.CapacityBytes {
			return blobcache.ErrFull
		}
		if segment.IsSmall(&entry) {
			err = blobs.FetchRun(ctx, collection.SegmentRun{entry}, segment.Verify)
		} else {
			err = blobs.FetchFile(ctx, entry.Object, int64(entry.Position), int64(entry.Length))
		}
		if code := errcode.GetCode(err); err != nil && code != errcode.NotFound && code != errcode.Corruption {
			return err
		}
	}
	return nil
}
