package shard

import (
	"cmp"
	"fmt"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
)

// CheckLastChange implements statemachine.ChangeChecker. A commit validates its manifest before it installs it.
func (m *Machine) CheckLastChange() error { return m.registry.CheckLastChange() }

// CheckInvariants implements statemachine.InvariantChecker.
func (m *Machine) CheckInvariants() error {
	referenceCounts := map[collection.ObjectID]int{}
	for _, c := range m.registry.ListCollections() {
		entries := c.GetEntries()
		if err := cmp.Or(m.slots.CheckOwned(c.ID), checkOffsets(c, entries)); err != nil {
			return fmt.Errorf("collection_id=%s: %w", c.ID, err)
		}
		for index := range entries {
			referenceCounts[entries[index].Object]++
		}
	}
	return cmp.Or(m.registry.CheckInvariants(), m.blobs.CheckInvariants(referenceCounts, m.slots.HasTable()), m.writeKeys.CheckInvariants())
}

// checkOffsets checks the offsets and hash ranges of the package's invariants 1 and 2.
func checkOffsets(c *registry.Collection, entries []manifest.Entry) error {
	stored := &c.Stored
	if stored.CompactedOffset > stored.HeadOffset {
		return fmt.Errorf("compacted_offset=%d exceeds head_offset=%d", stored.CompactedOffset, stored.HeadOffset)
	}
	endOffsets := map[collection.HashRange]collection.Offset{}
	for index := range entries {
		entry := &entries[index]
		if entry.Hashes.Bits != stored.PartitionBits || entry.Offsets.Start != endOffsets[entry.Hashes] {
			return fmt.Errorf("entry=%+v does not continue its partition at offset=%d with partition_bits=%d",
				entry.Segment, endOffsets[entry.Hashes], stored.PartitionBits)
		}
		endOffsets[entry.Hashes] = entry.Offsets.End
	}
	for prefix := range uint32(1) << stored.PartitionBits {
		if end := endOffsets[collection.HashRange{Prefix: prefix, Bits: stored.PartitionBits}]; end != stored.CompactedOffset {
			return fmt.Errorf("partition=%d ends at offset=%d, expected compacted_offset=%d", prefix, end, stored.CompactedOffset)
		}
	}
	return nil
}
