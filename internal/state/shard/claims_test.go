package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// The second plan stands for that of a stale leader, which does not know the first job.
func TestTwoTasksNeverClaimOneSegment(t *testing.T) {
	tasks := []shardproto.Task{
		{Kind: shardproto.TaskFlushIndexed, Offsets: collection.OffsetRange{Start: 12, End: 16}},
		{Kind: shardproto.TaskMerge, Offsets: collection.OffsetRange{Start: 0, End: 12}},
		{Kind: shardproto.TaskConcatenate, Offsets: collection.OffsetRange{Start: 4, End: 12}},
		{Kind: shardproto.TaskCopy, Offsets: collection.OffsetRange{Start: 8, End: 12}},
	}
	for _, first := range tasks {
		for _, second := range tasks {
			runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
				reference := f.createCollection(1, "a")
				for range 3 {
					f.flushRecords(reference, 4)
				}
				f.appendRecords(reference, 4)
				acquireTask := func(task shardproto.Task) collection.FencingEpoch {
					task.ID = reference.ID
					plan := shardproto.JobPlan{Class: shardproto.ClassDrain, Tasks: shardproto.TaskList{task}, LeaseDuration: time.Hour, PartitionRows: 1000}
					epoch, err := shardproto.CallControl[collection.FencingEpoch](f.Context(), f.cluster.Propose, 1, shardproto.CommandAcquireJob, plan)
					f.expectCode(err, errcode.OK)
					return epoch
				}
				firstEpoch := acquireTask(first)
				f.cluster.Restart()
				if secondEpoch := acquireTask(second); firstEpoch == 0 || secondEpoch != 0 {
					f.Fatalf("task=%+v has epoch=%d and task=%+v has epoch=%d, expected only the first to start", first, firstEpoch, second, secondEpoch)
				}
				f.expectCode(f.client.RevokeJob(f.Context(), &shardclient.Job{Shard: 1, Epoch: firstEpoch}), errcode.OK)
				if acquireTask(second) == 0 {
					f.Fatalf("task=%+v does not start after the revocation of task=%+v", second, first)
				}
			})
		}
	}
}

// runJobs polls like a compactor for duration, and returns the number of jobs. It abandons, as a crash does,
// the jobs with an input for which isFatal is true.
func (f *fixture) runJobs(duration time.Duration, isFatal func(shardclient.Input) bool) (jobCount int) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(250 * time.Millisecond) {
		for class := range shardproto.ClassCount {
			if job := f.acquireJob(class); job != nil {
				if jobCount++; !slices.ContainsFunc(job.Inputs, isFatal) {
					f.commitJob(job)
				}
			}
		}
	}
	return jobCount
}

func TestCollectionThatCrashesCompactorsIsIsolated(t *testing.T) {
	const collectionCount, fatalNumber = 100, 50
	runWithFixture(t, Config{FlushAge: time.Second, DeletionDelay: NoDelay, LeaseDuration: time.Second}, func(f *fixture) {
		fatalID := makeSpec(fatalNumber, "a").Reference.ID
		isFatal := func(input shardclient.Input) bool {
			return input.ID == fatalID && (input.Kind == shardproto.TaskFlushIndexed || input.Kind == shardproto.TaskMerge)
		}
		for number := range collectionCount {
			f.appendRecords(f.createCollection(number, "a"), 4)
		}
		f.runJobs(3*time.Minute, isFatal)
		for number := range collectionCount {
			description := f.describeCollection(makeSpec(number, "a").Reference)
			if description.CompactedOffset != 4 || (description.BacklogRecords > 0) != (number == fatalNumber) {
				f.Fatalf("collection number=%d has description=%+v, expected a backlog only in number=%d", number, description, fatalNumber)
			}
		}
		// Each attempt is followed by the deletion of its uploads.
		if jobCount := f.runJobs(10*planner.MaxBackoff, isFatal); jobCount > 2*10 {
			f.Errorf("job_count=%d in ten times max_backoff=%v", jobCount, planner.MaxBackoff)
		}
	})
}

func TestDeletedCollectionsAndSlowWritesCauseBoundedJobs(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second, DeletionDelay: NoDelay}, func(f *fixture) {
		isFatal := func(shardclient.Input) bool { return false }
		slow, jobCount := f.createCollection(0, "a"), 0
		const roundCount = 20
		for round := range roundCount {
			for number := 1 + 10*round; number <= 10*(round+1); number++ {
				reference := f.createCollection(number, "a")
				f.appendRecords(reference, 1)
				f.expectCode(f.client.DeleteCollection(f.Context(), reference.ID), errcode.OK)
			}
			f.appendRecords(slow, 1)
			jobCount += f.runJobs(20*time.Second, isFatal)
		}
		// A write causes a flush, a merge and a deletion.
		if description := f.describeCollection(slow); jobCount > 3*roundCount || description.BacklogRecords > 0 {
			f.Errorf("job_count=%d and description=%+v after write_count=%d", jobCount, description, roundCount)
		}
		if idleJobCount := f.runJobs(time.Minute, isFatal); idleJobCount > 0 {
			f.Errorf("an idle shard started job_count=%d", idleJobCount)
		}
	})
}
