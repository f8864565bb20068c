package registry

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
)

func (c *Collection) SetEntries(entries []manifest.Entry) {
	var buffer [512]byte
	encoded := buffer[:0]
	for index := range entries {
		encoded = manifest.AppendEntry(encoded, &entries[index])
	}
	c.setEncodedEntries(encoded)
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

func (c *Collection) UpdateSizes(entries []manifest.Entry) {
	usage := &c.GetDatabase().Tenant.usage
	usage.StoredBytes -= c.Derived.SegmentBytes
	c.Derived.SegmentBytes, c.Derived.DeltaSize = manifest.SumByteShares(entries), collection.LogSize{}
	usage.StoredBytes += c.Derived.SegmentBytes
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
