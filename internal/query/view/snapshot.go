package view

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// maxSnapshotBytes bounds the batches that travel with a query to the partitions.
	maxSnapshotBytes   = 512 << 10
	snapshotRetryDelay = time.Second
)

var errSnapshotTooLarge = errors.New("the batches exceed the size of a snapshot")

// makeSnapshot returns a snapshot without batches.
func makeSnapshot(tail *shardproto.Tail) Snapshot {
	return Snapshot{
		HeadOffset: tail.HeadOffset, Version: tail.Version, BatchOffset: tail.HeadOffset,
		HeadFingerprint: tail.HeadFingerprint, InstanceID: tail.InstanceID,
	}
}

// readHead is a barrier that returns no records. It may run beside other barriers.
func (v *View) readHead(ctx context.Context) (State, error) {
	tail, err := v.readTail(ctx, shardproto.TailRequest{Reference: v.key.Collection, OmitManifest: true, OmitBatches: true})
	return State{Snapshot: makeSnapshot(&tail), PartitionBits: tail.PartitionBits, Space: tail.Space}, err
}

// readSnapshot is the barrier of a view without a table. While batches are too large to pass on, it stops
// asking for them, and the partitions read the log themselves.
func (v *View) readSnapshot(ctx context.Context, previous *State, isPrefetch bool) (State, error) {
	now := time.Now()
	request := shardproto.TailRequest{
		Reference: v.key.Collection, Cursor: previous.HeadOffset, MaxBytes: maxSnapshotBytes, OmitManifest: true,
		OmitBatches:  isPrefetch || v.key.Hashes.Bits > 0 || now.Before(v.snapshotRetryTime) || v.receivesBatches(),
		OnLargeReply: func() error { return errSnapshotTooLarge },
	}
	tail, err := v.readTail(ctx, request)
	if errors.Is(err, errSnapshotTooLarge) {
		v.snapshotRetryTime, request.OmitBatches = now.Add(snapshotRetryDelay), true
		tail, err = v.readTail(ctx, request)
	}
	if err != nil {
		return State{}, err
	}
	state := State{Snapshot: makeSnapshot(&tail), PartitionBits: tail.PartitionBits, Space: tail.Space, deliveries: previous.deliveries}
	if state.deliveries == nil || state.PartitionBits != previous.PartitionBits {
		state.deliveries = &deliveries{offsets: map[deliveryKey]collection.Offset{}}
	}
	if len(tail.Batches) >= maxSnapshotBytes {
		v.snapshotRetryTime = now.Add(snapshotRetryDelay)
	} else if len(tail.Batches) > 0 && tail.Offsets.End == tail.HeadOffset {
		state.BatchOffset, state.Batches = tail.Offsets.Start, tail.Batches
	}
	if state.BatchOffset == previous.HeadOffset && state.PartitionBits == previous.PartitionBits {
		state.quietOffsets, state.isContinuous = previous.nextQuietOffsets, !request.OmitBatches
	}
	v.reservedBytes.Store(int64(state.deliveries.log.addSnapshot(&state.Snapshot)))
	return state, state.computeNextQuietOffsets()
}

func (s *State) computeNextQuietOffsets() error {
	if len(s.Batches) == 0 {
		s.nextQuietOffsets = s.quietOffsets
		return nil
	}
	next := slices.Clone(s.quietOffsets)
	if next == nil {
		next = slices.Repeat([]collection.Offset{s.BatchOffset}, 1<<s.PartitionBits)
	}
	for batches := s.Batches; len(batches) > 0; {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil || batch.HasFilter() {
			return err // A logged filter may affect every partition.
		}
		for _, written := range batch.IterateRecords() {
			next[collection.HashRecordID(written.ID)>>(64-s.PartitionBits)] = s.HeadOffset
		}
		batches = remaining
	}
	s.nextQuietOffsets = next
	return nil
}
