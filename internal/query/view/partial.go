package view

import (
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
)

// PartialSnapshot is a Snapshot whose Batches hold only the records of Partitions. It says nothing about the records of
// other hash ranges, so a view that Partitions do not cover takes only the head from it.
type PartialSnapshot struct {
	Snapshot
	// PartitionBits is the width of the prefixes.
	PartitionBits uint8
	// Partitions is in strictly ascending order of prefix.
	Partitions []SnapshotPartition
	// HasPredecessors is set if the receiver was sent snapshots up to the quiet offsets. It only decides whether that waits for them.
	HasPredecessors bool
}

// SnapshotPartition is one hash range of a PartialSnapshot.
type SnapshotPartition struct {
	Prefix uint32
	// The log has no operation on the partition from QuietOffset to BatchOffset. Snapshots reach a partition through many
	// nodes and in any order, and this lets it miss those that hold none of its records.
	QuietOffset collection.Offset
}

// deliveries holds the head of the newest snapshot of each partition that a coordinator has sent to each node.
type deliveries struct {
	// log has the records of the snapshots that a node may have missed.
	log recentLog

	mutex   sync.Mutex // guards offsets
	offsets map[deliveryKey]collection.Offset
}

type deliveryKey struct {
	receiver string
	prefix   uint32
}

// recordSnapshot reports whether receiver was already sent the records of snapshot. It extends snapshot by the records of
// earlier barriers that no query has taken to receiver, as far as they are retained, and sets its HasPredecessors.
func (d *deliveries) recordSnapshot(receiver string, snapshot *PartialSnapshot) (isRepeated bool) {
	if d == nil {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	missed, isRepeated := collection.OffsetRange{Start: snapshot.HeadOffset, End: snapshot.HeadOffset}, true
	for _, partition := range snapshot.Partitions {
		key := deliveryKey{receiver, partition.Prefix}
		sentOffset := d.offsets[key]
		if sentOffset < partition.QuietOffset {
			missed.Start = min(missed.Start, sentOffset)
		}
		d.offsets[key], isRepeated = max(sentOffset, snapshot.HeadOffset), isRepeated && sentOffset >= snapshot.HeadOffset
	}
	var parts [][]byte
	if parts, snapshot.HasPredecessors = d.log.listBatches(missed); snapshot.HasPredecessors && len(parts) > 0 {
		snapshot.BatchOffset, snapshot.Batches = missed.Start, slices.Concat(parts...)
		for index := range snapshot.Partitions {
			snapshot.Partitions[index].QuietOffset = min(snapshot.Partitions[index].QuietOffset, missed.Start)
		}
	}
	return isRepeated
}

// SelectPartitions returns the snapshot of s for the partitions with the ascending prefixes, which the caller sends to the node
// with the address receiver. Of the queries that share a barrier, only the first takes the records there.
func (s *State) SelectPartitions(receiver string, prefixes []uint32) (selected PartialSnapshot, err error) {
	selected = PartialSnapshot{Snapshot: s.Snapshot, PartitionBits: s.PartitionBits, Partitions: make([]SnapshotPartition, len(prefixes))}
	isSelected := make([]bool, 1<<s.PartitionBits)
	for index, prefix := range prefixes {
		isSelected[prefix], selected.Partitions[index] = true, SnapshotPartition{prefix, s.BatchOffset}
		if s.quietOffsets != nil {
			selected.Partitions[index].QuietOffset = s.quietOffsets[prefix]
		}
	}
	if s.deliveries.recordSnapshot(receiver, &selected) {
		selected.BatchOffset, selected.Batches = s.HeadOffset, nil
		for index, prefix := range prefixes {
			if selected.Partitions[index].QuietOffset = s.HeadOffset; s.nextQuietOffsets != nil {
				selected.Partitions[index].QuietOffset = s.nextQuietOffsets[prefix]
			}
		}
		return selected, nil
	}
	selected.Batches, err = record.SelectRecords(nil, selected.Batches, func(hash uint64) bool { return isSelected[hash>>(64-s.PartitionBits)] })
	return selected, err
}

// selectRecords returns what s says about the log of hashes: it has no operation in quietOffsets, and batches follow
// up to s.HeadOffset. Both are empty if s does not cover hashes.
func (s *PartialSnapshot) selectRecords(hashes collection.HashRange) (quietOffsets collection.OffsetRange, batches []byte) {
	missingCount := 1 << (s.PartitionBits - min(s.PartitionBits, hashes.Bits))
	for _, partition := range s.Partitions {
		if hashes.OverlapsRange(collection.HashRange{Prefix: partition.Prefix, Bits: s.PartitionBits}) {
			missingCount, quietOffsets.Start = missingCount-1, max(quietOffsets.Start, partition.QuietOffset)
		}
	}
	if missingCount != 0 {
		return collection.OffsetRange{Start: s.HeadOffset, End: s.HeadOffset}, nil
	}
	quietOffsets.End = s.BatchOffset
	return quietOffsets, s.Batches
}
