package shard

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestRevokedJobIsOneFailureForAllPartitions(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 4000, PartitionRows: 100}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "tenant"), 800)
		f.commitJob(f.requireJob(shardproto.ClassDrain))
		job := f.requireJob(shardproto.ClassLargeMerge)
		if len(job.Inputs) != 8 {
			f.Fatalf("task_count=%d, expected 8", len(job.Inputs))
		}
		f.expectCode(f.client.RevokeJob(f.Context(), job), errcode.OK)
		time.Sleep(planner.MinBackoff)
		f.requireJob(shardproto.ClassLargeMerge)
	})
}

func TestFailingMergeIsOfferedToTheSecondary(t *testing.T) {
	for class, partitionRows := range map[shardproto.JobClass]int{shardproto.ClassLargeMerge: 100, shardproto.ClassPackMerge: 0} {
		runWithFixture(t, Config{FlushAge: time.Second, MaxBacklogRecords: 4000, PartitionRows: partitionRows}, func(f *fixture) {
			reference := f.createCollection(1, "tenant")
			f.appendRecords(reference, 800)
			f.commitJob(f.requireJob(shardproto.ClassDrain))
			f.appendRecords(reference, 1)
			time.Sleep(time.Second)
			f.commitJob(f.requireJob(shardproto.ClassFlush))
			for range 20 {
				time.Sleep(time.Second)
				if job := f.acquireJob(class); job != nil {
					f.expectCode(f.client.RevokeJob(f.Context(), job), errcode.OK)
				}
				if job, _ := f.client.AcquireJob(f.Context(), 1, class, shardproto.JobScope{Default: shardproto.Secondary}); job != nil {
					return
				}
			}
			f.Errorf("the secondary got no job of class=%s", class)
		})
	}
}

func TestJobsOfManyPartitionsAreBoundedAndComplete(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 4000, PartitionRows: 2}, func(f *fixture) {
		f.appendRecords(f.createCollection(1, "tenant"), 1024)
		f.commitJob(f.requireJob(shardproto.ClassDrain))
		taskCount := 0
		for job := f.acquireJob(shardproto.ClassLargeMerge); job != nil; job = f.acquireJob(shardproto.ClassLargeMerge) {
			if entryCount := len(job.Inputs[0].Manifest.Segments); len(job.Inputs)*entryCount > planner.MaxJobEntries {
				f.Fatalf("task_count=%d with entry_count=%d", len(job.Inputs), entryCount)
			}
			taskCount += f.commitJob(job).AcceptedCount
		}
		if taskCount != 512 {
			f.Errorf("task_count=%d, expected one for each of 512 partitions", taskCount)
		}
	})
}

// Replicas of earlier releases compare whole manifests, and must queue the same deletions and publish the same feed.
func TestTrimmedPartitionsContainEveryChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	createEntries := func() (entries []manifest.Entry) {
		for prefix := range uint32(4) {
			for offset := range collection.Offset(2 + random.IntN(5)/4) {
				entries = append(entries, manifest.Entry{Segment: collection.Segment{
					Hashes: collection.HashRange{Prefix: prefix, Bits: 2}, Offsets: collection.OffsetRange{Start: offset, End: offset + 1},
					Position: random.Uint64N(10) / 9,
				}})
			}
		}
		return entries
	}
	// withPartition adds each entry's partition, from which the time of dead rows is derived.
	listMissing := func(entries, other []manifest.Entry, withPartition bool) (missing []manifest.Entry) {
		for partition := range manifest.IteratePartitions(entries) {
			for _, entry := range partition {
				if !manifest.ContainsEntry(other, &entry) {
					if missing = append(missing, entry); withPartition {
						missing = append(missing, partition...)
					}
				}
			}
		}
		return missing
	}
	for range 5000 {
		oldEntries, entries := createEntries(), createEntries()
		oldChanged, changed := manifest.TrimEqualPartitions(oldEntries, entries)
		if !slices.Equal(listMissing(oldChanged, changed, true), listMissing(oldEntries, entries, true)) ||
			!slices.Equal(listMissing(changed, oldChanged, false), listMissing(entries, oldEntries, false)) {
			t.Fatalf("old_entries=%+v and entries=%+v were trimmed to %+v and %+v", oldEntries, entries, oldChanged, changed)
		}
	}
}

func TestBlockedWriteMakesASmallBacklogDue(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runWithFixture(t, Config{MaxBacklogRecords: 1000}, func(f *fixture) {
			reference := f.createCollection(1, "tenant")
			f.appendRecords(reference, 200)
			f.commitJob(f.requireJob(shardproto.ClassDrain))
			if f.appendRecords(reference, 100); isFlushed {
				time.Sleep(time.Minute)
				f.commitJob(f.requireJob(shardproto.ClassFlush))
			}
			f.expectDueClasses(shardproto.JobScope{})
			var writer sync.WaitGroup
			var err error
			writer.Go(func() { err = f.tryAppend(reference, record.OperationUpsert, 950) })
			time.Sleep(policy.IdlePollDelay)
			if job := f.acquireJob(shardproto.ClassDrain); job != nil {
				f.commitJob(job)
			}
			writer.Wait()
			f.expectCode(err, errcode.OK)
		})
	}
}

func TestRequestedPurgeMergesForOneDeletedRow(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 5000, LargeBytes: 1 << 10}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 3000)
		f.commitJob(f.requireJob(shardproto.ClassDrain))
		f.appendRecords(reference, 1000)
		job := f.requireJob(shardproto.ClassDrain)
		output := simulateOutput(job)
		output.Segments[0][0].TombstoneCount = 1
		_, err := f.client.CommitJob(f.Context(), job, output)
		f.expectCode(err, errcode.OK)
		f.expectDueClasses(shardproto.JobScope{})
		f.expectCode(f.client.RequestPurge(f.Context(), 1, "tenant"), errcode.OK)
		f.expectDueClasses(shardproto.JobScope{}, shardproto.ClassLargeMerge)
	})
}

// A row that was deleted and inserted again is counted neither as a tombstone nor as an overwrite.
func TestRequestedPurgeMergesWithoutCountedDeadRows(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 5000, LargeBytes: 1 << 10}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		for _, recordCount := range []int{3000, 1000} {
			f.appendRecords(reference, recordCount)
			f.commitJob(f.requireJob(shardproto.ClassDrain))
		}
		f.expectDueClasses(shardproto.JobScope{})
		f.expectCode(f.client.RequestPurge(f.Context(), 1, "tenant"), errcode.OK)
		f.expectDueClasses(shardproto.JobScope{}, shardproto.ClassLargeMerge)
	})
}

// The flush of a delete in another partition adds an empty segment.
func TestRequestedPurgeSkipsAnUnchangedPartition(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 5000, LargeBytes: 1 << 10}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 3000)
		f.commitJob(f.requireJob(shardproto.ClassDrain))
		f.appendRecords(reference, 1000)
		job := f.requireJob(shardproto.ClassDrain)
		output := simulateOutput(job)
		output.Segments[0][0].RowCount = 0
		_, err := f.client.CommitJob(f.Context(), job, output)
		f.expectCode(err, errcode.OK)
		f.expectCode(f.client.RequestPurge(f.Context(), 1, "tenant"), errcode.OK)
		f.expectDueClasses(shardproto.JobScope{})
	})
}
