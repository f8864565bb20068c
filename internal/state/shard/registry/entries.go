package registry

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
)

// getCountedBytes returns the part of the segments that counts in the tenant's usage. Deleted IDs do not, because
// no request can remove those that a change feed holds.
func (c *Collection) getCountedBytes() uint64 {
	if !c.Derived.hasFeedTombstones {
		return c.Derived.SegmentBytes
	}
	return c.Derived.SegmentBytes - manifest.SumFeedTombstoneBytes(c.GetEntries())
}

// SetEntries replaces the entries, and updates the derived sizes and the tenant's usage.
func (c *Collection) SetEntries(entries []manifest.Entry) {
	c.GetDatabase().Tenant.usage.StoredBytes -= c.getCountedBytes()
	var buffer [512]byte
	encoded := buffer[:0]
	for index := range entries {
		encoded = manifest.AppendEntry(encoded, &entries[index])
	}
	c.setEncodedEntries(encoded)
	c.addSizes(entries)
}

// GetEntries returns a copy of the entries, which were validated when they were installed.
func (c *Collection) GetEntries() []manifest.Entry {
	entries, _ := manifest.DecodeEntries(c.GetEncodedEntries())
	return entries
}

// AppendManifest copies the stored entries, so that a read barrier does not decode them on the log node.
func (c *Collection) AppendManifest(destination []byte) []byte {
	destination = wire.AppendUvarint(destination, uint64(c.Stored.Version))
	destination = wire.AppendUvarint(destination, uint64(c.Stored.CompactedOffset))
	return wire.AppendBytes(append(destination, c.Stored.PartitionBits), c.GetEncodedEntries())
}

// addSizes takes the current entries, which the tenant's usage does not include yet.
func (c *Collection) addSizes(entries []manifest.Entry) {
	c.Derived.SegmentBytes, c.Derived.DeltaSize = manifest.SumByteShares(entries), collection.LogSize{}
	tombstoneBytes := manifest.SumFeedTombstoneBytes(entries)
	c.Derived.hasFeedTombstones = tombstoneBytes > 0
	c.GetDatabase().Tenant.usage.StoredBytes += c.Derived.SegmentBytes - tombstoneBytes
	c.Derived.HasOversizedMetadata = slices.ContainsFunc(
		entries,
		func(entry manifest.Entry) bool { return entry.HasOversizedMetadata },
	)
	for partition := range manifest.IteratePartitions(entries) {
		if _, deltas := manifest.SplitByKind(partition); len(deltas) > 0 {
			// A record leaves the backlog when every partition has indexed its offset.
			c.Derived.DeltaSize.Records = max(
				c.Derived.DeltaSize.Records,
				uint64(deltas[len(deltas)-1].Offsets.End-deltas[0].Offsets.Start),
			)
			c.Derived.DeltaSize.Bytes += manifest.SumByteShares(deltas)
		}
	}
}
