package view

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/state/shard"
)

// Every view of up to three hash bits gets the snapshot of every subset of four partitions.
func TestViewFoldsOnlyASnapshotThatCoversItsHashRange(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		const partitionBits = 2
		var keys []Key
		for bits := range uint8(partitionBits + 2) {
			keys = append(keys, Key{Collection: f.reference}.ListPartitions(bits)...)
		}
		var ids []string
		for subset := range 1 << (1 << partitionBits) {
			cursor := len(ids)
			for range 32 {
				ids = append(ids, fmt.Sprint(len(ids)))
			}
			f.insertIDs(ids[cursor:]...)
			tail, err := f.shards.ReadTail(t.Context(), shard.TailRequest{Reference: f.reference, Cursor: collection.Offset(cursor)})
			f.requireNoError(err)
			state := State{Snapshot: makeSnapshot(&tail), PartitionBits: partitionBits}
			state.BatchOffset, state.Batches = tail.Offsets.Start, tail.Batches
			isOmitted := func(prefix uint32) bool { return subset>>prefix&1 == 0 }
			snapshot, err := state.SelectPartitions(slices.DeleteFunc([]uint32{0, 1, 2, 3}, isOmitted))
			f.requireNoError(err)

			for _, key := range keys {
				isCovered := !slices.ContainsFunc([]uint32{0, 1, 2, 3}, func(prefix uint32) bool {
					return isOmitted(prefix) && key.Hashes.OverlapsRange(collection.HashRange{Prefix: prefix, Bits: partitionBits})
				})
				readCount := f.log.readCount.Load()
				advanced := f.retryTruncated(key.Hashes, func(view *View) (State, error) { return view.AdvanceToSnapshot(t.Context(), &snapshot) })
				f.requireIDs(table.Group{advanced.Table}, slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
					return !key.Hashes.ContainsHash(collection.HashRecordID([]byte(id)))
				})...)
				if hasReadLog := f.log.readCount.Load() > readCount; hasReadLog == isCovered {
					t.Fatalf("hashes=%+v, subset=%04b: has_read_log=%v, is_covered=%v", key.Hashes, subset, hasReadLog, isCovered)
				}
			}
		}
	})
}
