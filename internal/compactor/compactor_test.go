package compactor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A compactor pauses for 60 s. Its replacement commits later versions, the log is truncated and objects are
// deleted. The stale compactor then changes nothing, and leaks nothing.
func TestStaleCompactorIsFenced(t *testing.T) {
	for _, class := range []shardproto.JobClass{shardproto.ClassFlush, shardproto.ClassPackMerge, shardproto.ClassDelete} {
		for pauseStep := StepAcquired; pauseStep <= StepCommitted; pauseStep++ {
			t.Run(fmt.Sprintf("class=%s/step=%d", class, pauseStep), func(t *testing.T) {
				runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
					runStaleCompactor(f, class, pauseStep)
				})
			})
		}
	}
}

func runStaleCompactor(f *fixture, class shardproto.JobClass, pauseStep Step) {
	var staleEpoch atomic.Uint64
	var didCommit atomic.Bool
	f.startCompactor(Config{SweepInterval: time.Hour, OnStep: func(step Step, job *shardclient.Job) {
		if step == pauseStep && job.Class == class && staleEpoch.CompareAndSwap(0, uint64(job.Epoch)) {
			time.Sleep(time.Minute)
		}
		if step == StepCommitted && uint64(job.Epoch) == staleEpoch.Load() {
			didCommit.Store(true)
		}
	}})
	reference := f.createCollection(0)
	f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "first"))
	time.Sleep(2 * time.Second)
	f.appendBatch(reference, makeBatch(record.OperationAdd, 10, 10, "second"))
	f.waitUntil(20*time.Second, "a job is paused", func() bool { return staleEpoch.Load() != 0 })

	f.startCompactor(Config{SweepInterval: time.Hour})
	f.appendBatch(reference, makeBatch(record.OperationDelete, 5, 10, ""))
	f.waitUntilIndexed(40*time.Second, reference)
	f.waitUntilNoLeak(10 * time.Second)
	f.cluster.Truncate()
	f.cluster.Restart()
	version := f.describeCollection(reference).Version

	time.Sleep(time.Minute)
	if isExpected := pauseStep == StepCommitted; didCommit.Load() != isExpected {
		f.Fatalf("did_commit=%t, expected %t", didCommit.Load(), isExpected)
	}
	if current := f.describeCollection(reference).Version; current != version {
		f.Fatalf("the stale job changed version=%d to %d", version, current)
	}
	f.expectRowCount(reference, 10)
	f.waitUntilNoLeak(time.Second)
}

func TestFailedUploadsAdvanceNothing(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
		f.store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
			if err := execute(); method != objectstore.MethodPut {
				return err
			}
			return errors.New("the reply was lost")
		})
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "document"))
		time.Sleep(time.Minute)
		f.cluster.Truncate()
		if description := f.describeCollection(reference); description.CompactedOffset != 0 {
			f.Fatalf("description=%+v, expected compacted offset 0", description)
		}
		f.store.SetInterceptor(nil)
		f.waitUntilIndexed(time.Minute, reference)
		f.waitUntilNoLeak(time.Second)
		f.expectRowCount(reference, 10)
	})
}

func TestCorruptCollectionRetainsNeitherLogNorOtherCollections(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, MaxBacklogRecords: 1000}, func(f *fixture) {
		var jobCount atomic.Int64
		f.startCompactor(Config{OnStep: func(step Step, _ *shardclient.Job) {
			if step == StepAcquired {
				jobCount.Add(1)
			}
		}})
		corrupt, healthy := f.createCollection(0), f.createCollection(1)
		for _, reference := range []collection.Reference{corrupt, healthy} {
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "document"))
		}
		f.waitUntilIndexed(5*time.Second, corrupt)
		key := f.listObjects()[0].Key
		pack, err := f.store.GetObject(f.Context(), key)
		f.expectSuccess(err)
		pack[f.getManifest(corrupt).Segments[0].Position+5] ^= 1
		f.expectSuccess(f.store.PutObject(f.Context(), key, pack))

		f.appendBatch(corrupt, makeBatch(record.OperationUpsert, 0, 300, "large"))
		f.appendBatch(healthy, makeBatch(record.OperationUpsert, 5, 10, "small"))
		time.Sleep(5 * time.Minute)
		if f.cluster.Truncate(); f.cluster.GetEntryCount() > 0 || f.describeCollection(corrupt).BacklogRecords != 300 {
			f.Fatalf("entry_count=%d, description=%+v, expected a delta flush", f.cluster.GetEntryCount(), f.describeCollection(corrupt))
		}
		if backlog := f.describeCollection(healthy).BacklogRecords; backlog > 0 || jobCount.Load() > 60 {
			f.Fatalf("healthy backlog=%d, job_count=%d, expected 0 and a backoff", backlog, jobCount.Load())
		}
		f.expectRowCount(healthy, 15)
	})
}

func countRequests(store *objectstore.Memory, counted objectstore.Method) *atomic.Int64 {
	var count atomic.Int64
	store.SetInterceptor(func(_ context.Context, method objectstore.Method, _ string, execute func() error) error {
		if method == counted {
			count.Add(1)
		}
		return execute()
	})
	return &count
}

func TestRequestsFollowPacksNotCollections(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
		f.startCompactor(Config{})
		references := make([]collection.Reference, 500)
		for number := range references {
			references[number] = f.createCollection(number)
		}
		getCount := countRequests(f.store, objectstore.MethodGet)
		for round := range 3 {
			for _, reference := range references {
				f.appendBatch(reference, makeBatch(record.OperationAdd, 4*round, 4, "document"))
			}
			time.Sleep(2 * time.Second)
			if objectCount := len(f.listObjects()); objectCount != round+1 {
				f.Fatalf("object_count=%d after %d flushes", objectCount, round+1)
			}
		}
		time.Sleep(10 * time.Second)
		if objectCount := len(f.listObjects()); objectCount != 1 || getCount.Load() != 3 {
			f.Fatalf("object_count=%d, get_count=%d, expected one merged pack from one GET per input pack", objectCount, getCount.Load())
		}

		for _, reference := range references[:300] {
			f.expectSuccess(f.client.DeleteCollection(f.Context(), reference.ID))
		}
		f.waitUntil(30*time.Second, "the pack under half live is rewritten", func() bool {
			storedBytes, liveBytes, _ := f.measureStorage()
			return storedBytes == liveBytes
		})
		f.expectRowCount(references[499], 12)
	})
}

func TestDeadRowsLeaveWithinPurgeAge(t *testing.T) {
	config := shard.Config{FlushAge: time.Second, DeletionDelay: 10 * time.Second, PurgeAge: 5 * time.Minute, LargeBytes: 64 << 10}
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{PollInterval: time.Second})
		small, large, dropped, untouched := f.createCollection(0), f.createCollection(1), f.createCollection(2), f.createCollection(3)
		f.appendBatch(untouched, makeBatch(record.OperationAdd, 0, 200, strings.Repeat("x", 200)))
		f.appendBatch(large, makeBatch(record.OperationAdd, 1, 2000, strings.Repeat("x", 100)))
		for _, reference := range []collection.Reference{small, large, dropped} {
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "secret"))
		}
		time.Sleep(config.PurgeAge)
		if !f.isTextStored("secret") {
			f.Fatal("the search does not find a live document")
		}
		f.appendBatch(small, makeBatch(record.OperationUpsert, 0, 1, "public"))
		f.appendBatch(large, makeBatch(record.OperationDelete, 0, 1, ""))
		f.expectSuccess(f.client.DeleteCollection(f.Context(), dropped.ID))
		time.Sleep(config.PurgeAge / 2)
		f.cluster.Restart()
		time.Sleep(config.PurgeAge / 2)
		if f.isTextStored("secret") {
			f.Fatalf("a dead row is stored after purge_age=%v", config.PurgeAge)
		}
		f.expectRowCount(large, 2000)
		f.expectRowCount(untouched, 200)
	})
}

func TestOnlyInsertsSplitPartitions(t *testing.T) {
	runWithFixture(t, shard.Config{MaxBacklogRecords: 4000, LargeBytes: 1 << 10, PartitionRows: 1000}, func(f *fixture) {
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		writeAndCheck := func(firstNumber int, expectedBits uint8) {
			f.appendBatch(reference, makeBatch(record.OperationUpsert, firstNumber, 900, "text"))
			f.waitUntilIndexed(time.Minute, reference)
			if bits := f.getManifest(reference).PartitionBits; bits != expectedBits {
				f.Fatalf("partition_bits=%d, expected %d", bits, expectedBits)
			}
		}
		for range 5 {
			writeAndCheck(0, 0)
		}
		writeAndCheck(900, 1)
	})
}

func TestSweepDeletesOnlyBlobsOfEndedJobs(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, LeaseDuration: time.Hour}, func(f *fixture) {
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "document"))
		f.startCompactor(Config{SweepInterval: 100 * time.Millisecond, OnStep: func(step Step, job *shardclient.Job) {
			if step == StepUploaded && job.Class == shardproto.ClassFlush {
				time.Sleep(10 * time.Second) // Sweeps see the upload before its commit.
			}
		}})
		f.waitUntilIndexed(time.Minute, reference)
		committed := f.getManifest(reference).Segments[0].Object
		orphan, future := committed, committed
		orphan.Sequence++
		future.Epoch += 1000
		for _, key := range []string{orphan.FormatKey() + ".000003", future.FormatKey() + ".000000", collection.SegmentKeyPrefix + "other"} {
			f.expectSuccess(f.store.PutObject(f.Context(), key, []byte("data")))
		}
		time.Sleep(10 * time.Second)
		if _, _, leakedKeys := f.measureStorage(); len(leakedKeys) != 2 || strings.HasPrefix(leakedKeys[0], orphan.FormatKey()) {
			f.Fatalf("unreferenced keys=%v, expected only the unissued epoch and the unknown key", leakedKeys)
		}
		f.expectRowCount(reference, 10)
	})
}

func TestClientWithoutRetriesFinishesThrottledLoad(t *testing.T) {
	const batchCount, batchLength = 200, 50
	config := shard.Config{CompactionRate: 100, MaxBacklogRecords: 2000, DeletionDelay: shard.NoDelay}
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{})
		reference, startTime := f.createCollection(0), time.Now()
		for index := range batchCount {
			f.appendBatch(reference, makeBatch(record.OperationAdd, index*batchLength, batchLength, "document"))
			description := f.describeCollection(reference)
			indexedCount := float64(uint64(description.HeadOffset) - description.BacklogRecords)
			if description.BacklogRecords > 2000 || indexedCount > 100*time.Since(startTime).Seconds() {
				f.Fatalf("description=%+v after %v exceeds the backlog limit or the compaction rate", description, time.Since(startTime))
			}
		}
		// The last 1,600 records fit below the pacing threshold.
		if elapsed := time.Since(startTime); elapsed > 90*time.Second {
			f.Fatalf("the load took %v of virtual time, expected about 84 s", elapsed)
		}
		f.expectRowCount(reference, batchCount*batchLength)
	})
}

func TestParallelFlushesResolveAgainstUncommittedRanges(t *testing.T) {
	runWithFixture(t, shard.Config{MaxBacklogRecords: 500}, func(f *fixture) {
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 100, "first"))
		f.appendBatch(reference, makeBatch(record.OperationDelete, 0, 10, ""))
		f.appendBatch(reference, makeBatch(record.OperationAdd, 50, 90, "second"))
		f.appendBatch(reference, makeBatch(record.OperationUpdate, 5, 99, "third"))
		deleteSecond := record.StartBatch(nil, record.OperationDeleteWhere, filter.AppendFilter(nil, filter.NewDocumentContains([]byte("second"))))
		f.appendBatch(reference, deleteSecond.FinishBatch())
		var uploadCount atomic.Int64
		f.startCompactor(Config{OnStep: func(step Step, _ *shardclient.Job) {
			if step == StepUploaded {
				uploadCount.Add(1)
				time.Sleep(time.Second)
			}
		}})
		time.Sleep(time.Second / 2)
		if uploadCount.Load() != 3 {
			f.Fatalf("upload_count=%d before the first commit, expected 3", uploadCount.Load())
		}
		f.waitUntilIndexed(2*time.Second, reference)
		rows := f.readRows(reference)
		if len(rows) != 94 || string(rows[0].ID) != "id-10" || rows[0].InsertionOffset != 10 || string(rows[93].Document) != "third" {
			f.Fatalf("row_count=%d, first=%+v, expected id-10 to id-103", len(rows), rows[0])
		}
	})
}
