package shard

import (
	"bytes"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func (f *fixture) getManifest(reference collection.Reference) *collection.Manifest {
	return f.readTail(shardproto.TailRequest{Reference: reference, OmitBatches: true}).Manifest
}

// flushRecords appends, waits for the flush age of one second, and commits the flush.
func (f *fixture) flushRecords(reference collection.Reference, recordCount int) {
	f.Helper()
	f.appendRecords(reference, recordCount)
	time.Sleep(time.Second)
	f.commitJob(f.requireJob(shardproto.ClassFlush))
}

func (f *fixture) expectNoJob(class shardproto.JobClass) {
	f.Helper()
	if job := f.acquireJob(class); job != nil {
		f.Fatalf("unexpected job=%+v", job)
	}
}

func TestFirstOfCommitAndRevokeEndsJob(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second, DeletionDelay: NoDelay}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 4)
		time.Sleep(time.Second)
		revoked := f.requireJob(shardproto.ClassFlush)
		f.expectNoJob(shardproto.ClassFlush)
		f.expectCode(f.client.RevokeJob(f.Context(), revoked), errcode.OK)
		time.Sleep(time.Second)
		committed := f.requireJob(shardproto.ClassFlush)
		f.cluster.Restart()
		_, err := f.client.CommitJob(f.Context(), revoked, simulateOutput(revoked))
		f.expectCode(err, errcode.Fenced)
		f.expectCode(f.client.RenewJob(f.Context(), revoked), errcode.Fenced)

		for range 2 {
			if result := f.commitJob(committed); result != (shardproto.CommitResult{AcceptedCount: 1}) {
				f.Fatalf("result=%+v, expected one accepted task", result)
			}
			f.expectCode(f.client.RevokeJob(f.Context(), committed), errcode.OK)
			f.cluster.Restart()
		}
		if manifest := f.getManifest(reference); manifest.Version != 2 || manifest.Segments[0].Object.Epoch != committed.Epoch {
			f.Fatalf("manifest=%+v, expected version 2 from epoch=%d", manifest, committed.Epoch)
		}
		expected := shardproto.Deletion{Key: collection.FormatJobPrefix(1, revoked.Epoch), IsPrefix: true}
		if deletions := f.requireJob(shardproto.ClassDelete).Deletions; len(deletions) != 1 || deletions[0] != expected {
			f.Fatalf("deletions=%+v, expected only %+v", deletions, expected)
		}
	})
}

func TestLeaseExpiresUnlessRenewed(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "a"), 4)
		time.Sleep(time.Second)
		job := f.requireJob(shardproto.ClassFlush)
		for range 5 {
			time.Sleep(job.LeaseDuration - time.Second)
			f.expectCode(f.client.RenewJob(f.Context(), job), errcode.OK)
		}
		time.Sleep(job.LeaseDuration + time.Second)
		f.expectCode(f.client.RenewJob(f.Context(), job), errcode.Fenced)
	})
}

func TestCommitRejectsOnlyInvalidTasks(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		var references []collection.Reference
		for number := 1; number <= 5; number++ {
			references = append(references, f.createCollection(number, "a"))
			f.appendRecords(references[number-1], 4)
		}
		time.Sleep(time.Second)
		job := f.requireJob(shardproto.ClassFlush)
		output := simulateOutput(job)
		output.Segments[0][0].Object.Epoch++
		_, err := f.client.CommitJob(f.Context(), job, output)
		f.expectCode(err, errcode.InvalidArgument)

		output = simulateOutput(job)
		f.expectCode(f.client.DeleteCollection(f.Context(), references[0].ID), errcode.OK)
		output.Segments[1][0].Offsets.Start++
		output.Segments[2][0].Offsets.End--
		output.Segments[3] = nil
		result, err := f.client.CommitJob(f.Context(), job, output)
		if err != nil || result != (shardproto.CommitResult{AcceptedCount: 1, RejectedCount: 4}) {
			f.Fatalf("result=%+v, error=%v, expected only the last task to be accepted", result, err)
		}
		f.cluster.Truncate()
		for _, reference := range references[1:4] {
			if tail := f.readTail(shardproto.TailRequest{Reference: reference}); tail.CompactedOffset != 0 || tail.Offsets.End != 4 {
				f.Fatalf("tail=%+v of a rejected task, expected the whole log", tail)
			}
		}
	})
}

func TestParallelFlushesCommitInOrder(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 500}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		for range shardproto.MaxParallelFlushes + 1 {
			f.appendRecords(reference, 100)
		}
		first := f.requireJob(shardproto.ClassDrain)
		if job, err := f.client.AcquireJob(f.Context(), 1, shardproto.ClassDrain, shardproto.JobScope{}); job != nil || err != nil {
			f.Fatalf("job=%+v, error=%v for a compactor without the first range, expected neither", job, err)
		}
		second, third, fourth := f.requireJob(shardproto.ClassDrain), f.requireJob(shardproto.ClassDrain), f.requireJob(shardproto.ClassDrain)
		f.cluster.Restart()
		f.expectNoJob(shardproto.ClassDrain)
		_, err := f.client.CommitJob(f.Context(), second, simulateOutput(second))
		f.expectCode(err, errcode.Overloaded)
		f.commitJob(first)
		f.expectCode(f.client.RevokeJob(f.Context(), second), errcode.OK)
		for _, job := range []*shardclient.Job{third, fourth} {
			if result := f.commitJob(job); result.AcceptedCount != 0 || f.describeCollection(reference).CompactedOffset != 100 {
				f.Fatalf("result=%+v: a flush committed after a gap", result)
			}
		}
		if input := f.requireJob(shardproto.ClassDrain).Inputs[0]; input.Kind != shardproto.TaskFlushDelta || input.Offsets.Start != 100 {
			f.Fatalf("task=%+v, expected a delta flush from offset 100 after the failure", input.Task)
		}
	})
}

func TestFlushAndMergeCommute(t *testing.T) {
	for _, isMergeFirst := range []bool{true, false} {
		runWithFixture(t, Config{FlushAge: time.Second, LeaseDuration: time.Hour}, func(f *fixture) {
			reference := f.createCollection(1, "a")
			f.flushRecords(reference, 4)
			f.flushRecords(reference, 4)
			time.Sleep(5 * time.Second)
			first := f.requireJob(shardproto.ClassPackMerge)
			f.appendRecords(reference, 4)
			time.Sleep(time.Second)
			second := f.requireJob(shardproto.ClassFlush)
			if !isMergeFirst {
				first, second = second, first
			}
			f.commitJob(first)
			f.commitJob(second)
			if segments := f.getManifest(reference).Segments; len(segments) != 2 || segments[0].Offsets.End != 8 || segments[1].Offsets.End != 12 {
				f.Fatalf("is_merge_first=%t: segments=%+v", isMergeFirst, segments)
			}
		})
	}
}

func TestFlushPlannedBeforeSplitCoversBothHalves(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 500, PartitionRows: 99, DeletionDelay: NoDelay}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 100)
		first := f.requireJob(shardproto.ClassDrain)
		f.appendRecords(reference, 100)
		second := f.requireJob(shardproto.ClassDrain)
		f.commitJob(first)
		f.commitJob(second)
		f.cluster.Restart()
		if manifest := f.getManifest(reference); manifest.PartitionBits != 2 || len(manifest.Segments) != 8 {
			f.Fatalf("manifest=%+v, expected 4 partitions that share 2 segments", manifest)
		}
		// Each shared segment has partition_rows rows, so it is rewritten by its own job, for all partitions.
		merges := []*shardclient.Job{f.requireJob(shardproto.ClassLargeMerge), f.requireJob(shardproto.ClassLargeMerge)}
		f.expectNoJob(shardproto.ClassLargeMerge)
		output := simulateOutput(merges[0])
		output.Segments[3] = nil
		_, err := f.client.CommitJob(f.Context(), merges[0], output)
		f.expectCode(err, errcode.OK)
		f.expectNoJob(shardproto.ClassDelete) // The partition whose task failed still refers to the shared blob.
		f.commitJob(merges[1])
		time.Sleep(planner.MinBackoff)
		f.commitJob(f.requireJob(shardproto.ClassLargeMerge))
		f.expectNoJob(shardproto.ClassLargeMerge)
		if deletions := f.requireJob(shardproto.ClassDelete).Deletions; len(deletions) != 2 || len(f.getManifest(reference).Segments) != 8 {
			f.Fatalf("deletions=%+v, manifest=%+v", deletions, f.getManifest(reference))
		}
	})
}

func TestDeletionWaitsForDelay(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.flushRecords(reference, 4)
		expected := shardproto.Deletion{Key: f.getManifest(reference).Segments[0].Object.FormatKey(), Size: 400}
		f.expectCode(f.client.DeleteCollection(f.Context(), reference.ID), errcode.OK)
		time.Sleep(9 * time.Minute)
		f.cluster.Restart()
		f.expectNoJob(shardproto.ClassDelete)
		time.Sleep(time.Minute)
		job := f.requireJob(shardproto.ClassDelete)
		if len(job.Deletions) != 1 || job.Deletions[0] != expected {
			f.Fatalf("deletions=%+v, expected %+v", job.Deletions, expected)
		}
		f.commitJob(job)
		f.cluster.Restart()
		f.expectNoJob(shardproto.ClassDelete)
	})
}

func TestDeletionWaitsWhileTheNodeReportsARollback(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.flushRecords(reference, 4)
		f.cluster.SetRollback(true)
		f.expectCode(f.client.DeleteCollection(f.Context(), reference.ID), errcode.OK)
		time.Sleep(11 * time.Minute)
		f.expectNoJob(shardproto.ClassDelete)
		f.cluster.SetRollback(false)
		f.commitJob(f.requireJob(shardproto.ClassDelete))
	})
}

func TestReclaimIndexFlushesYoungTail(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "a"), 1)
		f.expectNoJob(shardproto.ClassFlush)
		f.cluster.SetDiskPressure(0.5, true)
		f.commitJob(f.requireJob(shardproto.ClassFlush))
		if f.cluster.Truncate(); f.cluster.GetEntryCount() != 0 {
			f.Fatalf("entry_count=%d is retained after the flush", f.cluster.GetEntryCount())
		}
	})
}

func TestBusyCollectionHasFewSegmentsAndIsRarelyRewritten(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.flushRecords(reference, 1000)
		rewriteCount := 0
		for range 300 {
			f.flushRecords(reference, 2)
			for job := f.acquireJob(shardproto.ClassPackMerge); job != nil; job = f.acquireJob(shardproto.ClassPackMerge) {
				if job.Inputs[0].Kind == shardproto.TaskMerge {
					rewriteCount++
				}
				f.commitJob(job)
			}
			if segmentCount := len(f.getManifest(reference).Segments); segmentCount > planner.MaxSmallSegments {
				f.Fatalf("segment_count=%d is above %d", segmentCount, planner.MaxSmallSegments)
			}
		}
		if rewriteCount != 1 {
			f.Fatalf("rewrite_count=%d while the collection grew by 60%%, expected 1", rewriteCount)
		}
	})
}

func TestJobReadsLogAcrossPages(t *testing.T) {
	t.Run("small tasks", func(t *testing.T) { checkJobReadsLogAcrossPages(t, []int{1, 4, 2}) })
	t.Run("large tasks", func(t *testing.T) { checkJobReadsLogAcrossPages(t, []int{6, 12, 7}) })
}

func checkJobReadsLogAcrossPages(t *testing.T, batchCounts []int) {
	runWithFixture(t, Config{}, func(f *fixture) {
		expected := make([][]byte, 3)
		for index, batchCount := range batchCounts {
			reference := f.createCollection(index+1, "a")
			for recordCount := 200; recordCount < 200+batchCount; recordCount++ {
				batch := makeBatch(record.OperationAdd, recordCount, 1024)
				expected[index] = append(expected[index], batch...)
				_, err := f.client.Append(f.Context(), reference, batch)
				f.expectCode(err, errcode.OK)
			}
		}
		time.Sleep(time.Minute)
		job := f.requireJob(shardproto.ClassFlush)
		f.expectCode(f.client.DeleteCollection(f.Context(), job.Inputs[0].ID), errcode.OK)
		f.expectCode(f.client.ReadJobLog(f.Context(), job), errcode.OK)
		f.expectCode(job.Inputs[0].Err, errcode.Truncated)
		for index := 1; index < 3; index++ {
			if input := job.Inputs[index]; input.Err != nil || !bytes.Equal(input.Batches, expected[index]) {
				f.Fatalf("task_index=%d read %d bytes with error=%v, expected %d", index, len(input.Batches), input.Err, len(expected[index]))
			}
		}
	})
}

func TestRequestedIndexingSkipsTheIdleDelayOnce(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		flushRecords := func(recordCount int) {
			f.appendRecords(reference, recordCount)
			time.Sleep(time.Minute)
			f.commitJob(f.requireJob(shardproto.ClassFlush))
		}
		flushRecords(100)
		for range 2 {
			flushRecords(1)
			if f.acquireJob(shardproto.ClassPackMerge) != nil || !f.describeCollection(reference).CanRequestIndexing {
				f.Fatal("the merge of one delta is due without a request")
			}
			f.expectCode(f.client.RequestIndexing(f.Context(), reference.ID), errcode.OK)
			f.commitJob(f.requireJob(shardproto.ClassPackMerge))
			if description := f.describeCollection(reference); description.BacklogRecords != 0 || description.CanRequestIndexing {
				f.Fatalf("description=%+v after the merge", description)
			}
		}
	})
}
