package view

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func queueAndAdvance(t *testing.T, snapshot *PartialSnapshot) func(*View) (State, error) {
	return func(view *View) (State, error) {
		view.QueueSnapshot(snapshot)
		return view.AdvanceToSnapshot(t.Context(), snapshot)
	}
}

// Every view of up to three hash bits gets the snapshot of every subset of four partitions.
func TestViewFoldsOnlyASnapshotThatCoversItsHashRange(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		synctest.Wait() // The first reads of the background tasks would change readCount.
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
			tail, err := f.shards.ReadTail(t.Context(), shardproto.TailRequest{Reference: f.reference, Cursor: collection.Offset(cursor)})
			f.requireNoError(err)
			state := State{Snapshot: makeSnapshot(&tail), PartitionBits: partitionBits}
			state.BatchOffset, state.Batches = tail.Offsets.Start, tail.Batches
			isOmitted := func(prefix uint32) bool { return subset>>prefix&1 == 0 }
			snapshot, err := state.SelectPartitions("", slices.DeleteFunc([]uint32{0, 1, 2, 3}, isOmitted))
			f.requireNoError(err)

			for _, key := range keys {
				isCovered := !slices.ContainsFunc([]uint32{0, 1, 2, 3}, func(prefix uint32) bool {
					return isOmitted(prefix) && key.Hashes.OverlapsRange(collection.HashRange{Prefix: prefix, Bits: partitionBits})
				})
				readCount := f.log.readCount.Load()
				advanced := f.retryTruncated(key.Hashes, queueAndAdvance(t, &snapshot))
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

func TestSnapshotsCarryRecordsOnceAndMayArriveInAnyOrder(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		ids, sent := []string{"first"}, &deliveries{offsets: map[deliveryKey]collection.Offset{}}
		// createSnapshots writes a record, and returns the snapshots of two queries that share the next barrier.
		createSnapshots := func() (snapshots []PartialSnapshot) {
			f.insertIDs(ids[len(ids)-1])
			tail, err := f.shards.ReadTail(t.Context(), shardproto.TailRequest{Reference: f.reference, Cursor: collection.Offset(len(ids) - 1)})
			f.requireNoError(err)
			state := State{Snapshot: makeSnapshot(&tail), deliveries: sent}
			state.BatchOffset, state.Batches, ids = tail.Offsets.Start, tail.Batches, append(ids, fmt.Sprint(len(ids)))
			for index := range 2 {
				snapshot, err := state.SelectPartitions("receiver", []uint32{0})
				if f.requireNoError(err); (len(snapshot.Batches) > 0) != (index == 0) {
					t.Errorf("snapshot %d has %d bytes of batches", index, len(snapshot.Batches))
				}
				snapshots = append(snapshots, snapshot)
			}
			return snapshots
		}
		advanceInReverse := func(snapshots []PartialSnapshot) (hasReadLog bool) {
			readCount := f.log.readCount.Load()
			var queries sync.WaitGroup
			for _, snapshot := range slices.Backward(snapshots) {
				queries.Go(func() {
					state := f.retryTruncated(collection.HashRange{}, queueAndAdvance(t, &snapshot))
					if int(snapshot.HeadOffset) == len(ids)-1 {
						f.requireIDs(table.Group{state.Table}, ids[:len(ids)-1]...)
					}
				})
				synctest.Wait()
			}
			queries.Wait()
			return f.log.readCount.Load() > readCount
		}
		advanceInReverse(createSnapshots())
		if advanceInReverse(append(createSnapshots(), createSnapshots()...)) {
			t.Error("reordered snapshots caused a read of the log")
		}
		view := f.cache.AcquireView(Key{Collection: f.reference})
		defer view.Release()
		for range 10 {
			view.QueueSnapshot(&createSnapshots()[0])
		}
		if advanceInReverse(createSnapshots()) {
			t.Error("the snapshots of calls that have yet to run caused a read of the log")
		}
		if !advanceInReverse(append(createSnapshots()[1:], createSnapshots()...)) {
			t.Error("a lost snapshot caused no read of the log")
		}
	})
}
