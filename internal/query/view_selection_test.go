package query

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

func TestParentThatBeginsToServeIsNotReadBesideItsPartition(t *testing.T) {
	op := &operation{Plan: plan.Plan{Selector: Selector{IDs: [][]byte{[]byte("a")}}}, snapshot: view.PartialSnapshot{PartitionBits: 3}}
	for prefix := range uint32(8) {
		op.snapshot.Partitions = append(op.snapshot.Partitions, view.SnapshotPartition{Prefix: prefix})
	}
	for firstServedPrefix := range uint32(8) {
		keys := selectViews(op, func(key view.Key, _ uint8) view.Key {
			if key.Hashes.Prefix >= firstServedPrefix {
				key.Hashes = collection.HashRange{Prefix: key.Hashes.Prefix >> 2, Bits: 1}
			}
			return key
		})
		for _, partition := range op.snapshot.Partitions {
			viewCount := 0
			for _, key := range keys {
				if key.Hashes.ContainsRange(collection.HashRange{Prefix: partition.Prefix, Bits: 3}) {
					viewCount++
				}
			}
			if viewCount != 1 {
				t.Errorf("first_served_prefix=%d: prefix=%d is in %d views, expected 1", firstServedPrefix, partition.Prefix, viewCount)
			}
		}
	}
}
