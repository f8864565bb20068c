package compactor

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// indexDeletions returns a log with one delete per element of batchIDs, each of whose bytes is an ID.
func indexDeletions(t *testing.T, batchIDs ...string) (log []byte, batches []record.IndexedBatch) {
	for _, ids := range batchIDs {
		builder := record.StartBatch(nil, record.OperationDelete, nil)
		for _, id := range []byte(ids) {
			builder.AddRecord(&record.Record{ID: []byte{id}})
		}
		log = append(log, builder.FinishBatch()...)
	}
	batches, err := record.IndexBatches(log)
	if err != nil {
		t.Fatal(err)
	}
	return log, batches
}

// A flush releases its predecessors before it folds their records, and another flush then reuses their buffer.
func TestRelatedRecordsDoNotAliasTheEarlierLog(t *testing.T) {
	earlierLog, earlier := indexDeletions(t, "ab", "bc", "cd")
	_, batches := indexDeletions(t, "ab")
	selected, _, err := selectRelatedRecords(earlier, batches)
	expected := bytes.Join(selected, nil)
	clear(earlierLog)
	if actual := bytes.Join(selected, nil); err != nil || len(actual) == 0 || !bytes.Equal(actual, expected) {
		t.Errorf("selected batches=%x and error=%v after the buffer's reuse, expected %x", actual, err, expected)
	}
}

func TestIndexedFlushesStayWithinTheMemoryBudget(t *testing.T) {
	const recordCount, documentBytes = 100, 1000
	const flushBytes = valueExpansionFactor * recordCount * documentBytes
	for budgetBytes, expectedCount := range map[int64]int64{flushBytes / 2: 1, flushBytes * 5 / 2: 2, 0: 3} {
		runWithFixture(t, shard.Config{MaxBacklogRecords: 5 * recordCount}, func(f *fixture) {
			reference := f.createCollection(0)
			for index := range 3 {
				f.appendBatch(reference, makeBatch(record.OperationAdd, index*recordCount, recordCount, strings.Repeat("x", documentBytes)))
			}
			var readCount atomic.Int64
			f.startCompactor(Config{FlushMemoryBytes: budgetBytes, OnStep: func(step Step, _ *shardclient.Job) {
				if step == StepRead {
					readCount.Add(1)
					time.Sleep(time.Second)
				}
			}})
			if time.Sleep(time.Second / 2); readCount.Load() != expectedCount {
				f.Errorf("budget_bytes=%d: %d flushes hold their log, expected %d", budgetBytes, readCount.Load(), expectedCount)
			}
			f.waitUntilIndexed(5*time.Second, reference)
			f.expectRowCount(reference, 3*recordCount)
		})
	}
}

func TestRelatedRecordsAliasALogThatIsMostlyRelated(t *testing.T) {
	log := makeBatch(record.OperationUpsert, 0, 1, strings.Repeat("x", minAliasedLogBytes))
	batches, err := record.IndexBatches(log)
	if err != nil {
		t.Fatal(err)
	}
	selected, isAliased, err := selectRelatedRecords(batches, batches)
	log[len(log)-1]++
	if err != nil || !isAliased || !bytes.Equal(bytes.Join(selected, nil), log) {
		t.Errorf("is_aliased=%t error=%v, expected the earlier log without a copy", isAliased, err)
	}
}

func TestAliasedLogIsNotReusedByALaterFlush(t *testing.T) {
	const recordCount, documentBytes = 100, 50_000
	runWithFixture(t, shard.Config{MaxBacklogRecords: 5 * recordCount}, func(f *fixture) {
		reference := f.createCollection(0)
		addRecords := func(firstNumber int, character string) {
			for number := firstNumber; number < firstNumber+recordCount; number += 10 {
				f.appendBatch(reference, makeBatch(record.OperationAdd, number, 10, strings.Repeat(character, documentBytes)))
			}
		}
		addRecords(0, "a")
		updates := record.StartBatch(nil, record.OperationUpdate, nil)
		for number := range recordCount {
			updates.AddRecord(&record.Record{ID: fmt.Appendf(nil, "id-%d", number), URI: []byte("updated")})
		}
		f.appendBatch(reference, updates.FinishBatch())
		// The flush of the updates folds its log after the first flush has ended, and the third has read its own.
		delays := map[collection.Offset]time.Duration{0: time.Second / 2, recordCount: 3 * time.Second}
		f.startCompactor(Config{OnStep: func(step Step, job *shardclient.Job) {
			if step == StepRead && job.Class == shardproto.ClassDrain {
				time.Sleep(delays[job.Inputs[0].Offsets.Start])
			}
		}})
		time.Sleep(time.Second)
		addRecords(recordCount, "b")
		f.waitUntilIndexed(4*time.Second, reference)
		f.expectRowCount(reference, 2*recordCount)
		for index, row := range f.readRows(reference) {
			if expected := "ab"[index/recordCount:][:1]; string(row.Document) != strings.Repeat(expected, documentBytes) {
				f.Fatalf("id=%s has document=%.10q, expected only %q", row.ID, row.Document, expected)
			}
		}
		if rowCount := f.getManifest(reference).Segments[1].RowCount; rowCount != recordCount {
			f.Errorf("the segment of the updates has row_count=%d, expected %d", rowCount, recordCount)
		}
	})
}

func TestFlushReservesTheIndexOfInheritedVectors(t *testing.T) {
	const dimension, deltaRecordCount, tailRecordCount, budgetBytes = 4096, 5000, 7000, 1 << 30
	var input shardclient.Input
	input.Dimension, input.Manifest.CompactedOffset = dimension, 100+deltaRecordCount
	input.Offsets = collection.OffsetRange{Start: input.Manifest.CompactedOffset, End: input.Manifest.CompactedOffset + tailRecordCount}
	input.Manifest.Segments = []collection.Segment{
		{Kind: collection.SegmentIndexed, Offsets: collection.OffsetRange{End: 100}},
		{Kind: collection.SegmentDelta, Offsets: collection.OffsetRange{Start: 100, End: input.Manifest.CompactedOffset}},
	}
	run := jobRun{
		Compactor: &Compactor{config: Config{FlushMemoryBytes: budgetBytes}, flushMemory: semaphore.NewWeighted(budgetBytes)},
		job:       &shardclient.Job{Inputs: []shardclient.Input{input}},
	}
	const indexBytes = (deltaRecordCount + tailRecordCount) * dimension * 5 / 8
	if err := run.reserveFlushMemory(t.Context()); err != nil || run.reservedBytes < indexBytes || run.reservedBytes > 2*indexBytes {
		t.Errorf("reserved_bytes=%d error=%v, expected about %d", run.reservedBytes, err, indexBytes)
	}
}

func TestFlushBeyondTheDiskCacheReservesItsBuffers(t *testing.T) {
	const dimension, recordCount, cacheBytes, budgetBytes = 384, 6000, 1 << 30, 1 << 30
	const indexBytes = 4 * dimension * recordCount / vectorBytesPerIndexByte
	for _, test := range []struct {
		segmentBytes  uint64
		partitionBits uint8
		expectedBytes int64
	}{{cacheBytes, 0, indexBytes}, {cacheBytes + 1, 0, indexBytes + uncachedBuildBytes}, {cacheBytes + 1, 3, indexBytes + 2*uncachedBuildBytes}} {
		var input shardclient.Input
		input.Dimension, input.Offsets = dimension, collection.OffsetRange{Start: 100, End: 100 + recordCount}
		input.Manifest.CompactedOffset, input.Manifest.PartitionBits = 100, test.partitionBits
		input.Manifest.Segments = []collection.Segment{{Kind: collection.SegmentIndexed, Offsets: collection.OffsetRange{End: 100}, Length: test.segmentBytes}}
		run := jobRun{
			Compactor: &Compactor{config: Config{FlushMemoryBytes: budgetBytes}, flushMemory: semaphore.NewWeighted(budgetBytes), mergeSpaceBytes: cacheBytes},
			job:       &shardclient.Job{Inputs: []shardclient.Input{input}},
		}
		if err := run.reserveFlushMemory(t.Context()); err != nil || run.reservedBytes != test.expectedBytes {
			t.Errorf("%+v: reserved_bytes=%d error=%v", test, run.reservedBytes, err)
		}
	}
}

// An upsert that has its own vector can still inherit a document or metadata. The fixture has 0 bytes of both log and vectors.
func TestFlushThatInheritsNoVectorsReservesItsBuffers(t *testing.T) {
	const cacheBytes, budgetBytes = 1 << 30, 1 << 30
	var input shardclient.Input
	input.Offsets, input.Manifest.CompactedOffset = collection.OffsetRange{Start: 100, End: 6000}, 100
	input.Manifest.Segments = []collection.Segment{{Kind: collection.SegmentIndexed, Offsets: collection.OffsetRange{End: 100}, Length: cacheBytes + 1}}
	run := jobRun{
		Compactor: &Compactor{config: Config{FlushMemoryBytes: budgetBytes}, flushMemory: semaphore.NewWeighted(budgetBytes), mergeSpaceBytes: cacheBytes},
		job:       &shardclient.Job{Inputs: []shardclient.Input{input}},
	}
	if err := run.reserveFlushMemory(t.Context()); err != nil || run.reservedBytes != uncachedBuildBytes {
		t.Errorf("reserved_bytes=%d error=%v, expected %d", run.reservedBytes, err, uncachedBuildBytes)
	}
}
