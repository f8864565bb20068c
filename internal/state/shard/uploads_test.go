package shard

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/uploads"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// makeChunkedBatch returns a batch of three chunks.
func makeChunkedBatch() []byte {
	return makeBatch(record.OperationUpsert, 5*shardproto.MaxChunkBytes/2/20, 2)
}

// interceptChunks replaces the execution of each chunk command, and numbers them from 0.
func (f *fixture) interceptChunks(intercept func(chunkIndex int, execute func() ([]byte, error)) ([]byte, error)) {
	chunkCount := 0
	f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if !isCommand || address.Kind != shardproto.CommandAppendChunk {
			return execute()
		}
		chunkCount++
		return intercept(chunkCount-1, execute)
	})
}

func TestUploadIsAtomicAndRetainedUntilFlushed(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 10_000_000}, func(f *fixture) {
		reference, small, large := f.createCollection(1, "a"), makeBatch(record.OperationUpsert, 1, 2), makeChunkedBatch()
		f.interceptChunks(func(chunkIndex int, execute func() ([]byte, error)) ([]byte, error) {
			if headOffset := f.describeCollection(reference).HeadOffset; headOffset != collection.Offset(chunkIndex) {
				f.Errorf("head_offset=%d before chunk_index=%d, expected only the small writes", headOffset, chunkIndex)
			}
			f.cluster.Truncate()
			f.cluster.Restart()
			f.appendRecords(reference, 1)
			return execute()
		})
		offsets, err := f.client.Append(f.Context(), reference, large)
		f.expectCode(err, errcode.OK)
		f.cluster.Truncate()
		f.cluster.Restart()
		tail := f.readTail(shardproto.TailRequest{Reference: reference})
		if offsets.Start != 3 || tail.Offsets.End != offsets.End || !bytes.Equal(tail.Batches, slices.Concat(small, small, small, large)) {
			f.Fatalf("offsets=%v, tail_offsets=%v, tail_bytes=%d", offsets, tail.Offsets, len(tail.Batches))
		}
		hashes := collection.HashRange{Bits: 1}
		expected, _ := record.FilterBatches(nil, large, hashes)
		if !bytes.Equal(f.readTail(shardproto.TailRequest{Reference: reference, Cursor: 3, Hashes: hashes}).Batches, expected) {
			f.Fatal("a partition's share of the upload differs from that of the batch")
		}

		time.Sleep(2 * time.Minute)
		job := f.acquireJob(shardproto.ClassFlush)
		if job == nil {
			job = f.requireJob(shardproto.ClassDrain)
		}
		f.commitJob(job)
		if tail = f.readTail(shardproto.TailRequest{Reference: reference}); !tail.IsReset || tail.CompactedOffset != offsets.End {
			f.Fatalf("is_reset=%t, compacted_offset=%d after the flush, expected a reset at %d", tail.IsReset, tail.CompactedOffset, offsets.End)
		}
		requireEmptyLog(f.T, f.cluster)
	})
}

func requireEmptyLog(t *testing.T, cluster *statemachinetest.Cluster) {
	t.Helper()
	if cluster.Truncate(); cluster.GetEntryCount() != 0 {
		t.Fatalf("entry_count=%d after truncation, expected 0", cluster.GetEntryCount())
	}
}

func TestOnlyTheLastChunkHasAnUnknownOutcome(t *testing.T) {
	for lostIndex, expectedCode := range []errcode.Code{errcode.Unavailable, errcode.Unavailable, errcode.UnknownOutcome} {
		runWithFixture(t, Config{MaxBacklogRecords: 10_000_000}, func(f *fixture) {
			reference := f.createCollection(1, "a")
			f.interceptChunks(func(chunkIndex int, execute func() ([]byte, error)) ([]byte, error) {
				if reply, err := execute(); chunkIndex != lostIndex {
					return reply, err
				}
				return nil, errcode.Errorf(errcode.UnknownOutcome, "the reply was lost")
			})
			_, err := f.client.Append(f.Context(), reference, makeChunkedBatch())
			f.expectCode(err, expectedCode)
			isApplied := f.describeCollection(reference).HeadOffset > 0
			if isApplied != (expectedCode == errcode.UnknownOutcome) {
				f.Fatalf("lost_index=%d: is_applied=%t", lostIndex, isApplied)
			}
			if isApplied {
				f.expectCode(f.client.DeleteCollection(f.Context(), reference.ID), errcode.OK)
			} else {
				time.Sleep(time.Duration(uploads.UploadTimeout) + time.Second)
			}
			requireEmptyLog(f.T, f.cluster)
		})
	}
}

func TestChunkOfAnExpiredUploadIsRefused(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 10_000_000}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.interceptChunks(func(chunkIndex int, execute func() ([]byte, error)) ([]byte, error) {
			if chunkIndex == 1 {
				defer time.Sleep(time.Duration(uploads.UploadTimeout) + time.Second)
			}
			return execute()
		})
		_, err := f.client.Append(f.Context(), reference, makeChunkedBatch())
		f.expectCode(err, errcode.Unavailable)
		requireEmptyLog(f.T, f.cluster)
	})
}

func TestRefusedUploadLogsNothing(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 1000}, func(f *fixture) {
		_, err := f.client.Append(f.Context(), f.createCollection(1, "a"), makeChunkedBatch())
		f.expectCode(err, errcode.TooLarge)
		requireEmptyLog(f.T, f.cluster)
	})
}
