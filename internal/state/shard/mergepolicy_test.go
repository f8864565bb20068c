package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestBurstsWithinAnHourShareOneMerge(t *testing.T) {
	driver, getReference := createIdleCollections(1, 1)
	mergeCount := 0
	driver.editOutput = func(job *shardclient.Job, _ *shardclient.JobOutput) {
		if job.Class == shardproto.ClassPackMerge {
			mergeCount++
		}
	}
	for range 3 {
		driver.appendBatch(getReference(0), makeBatch(record.OperationUpsert, 4, 2))
		driver.runDueJobs(time.Minute)
		driver.runDueJobs(59 * time.Minute)
	}
	earlyMergeCount := mergeCount
	driver.runDueJobs(time.Minute)
	if segmentCount := len(driver.registry.FindVisible(getReference(0).ID).GetEntries()); earlyMergeCount != 0 || mergeCount != 1 || segmentCount != 1 {
		t.Errorf("early_merge_count=%d merge_count=%d segment_count=%d, expected 0, 1 and 1", earlyMergeCount, mergeCount, segmentCount)
	}
}

func TestSmallChangeIsMergedOnlyOnRequestOrForThePurge(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		runWithFixture(t, Config{FlushAge: 10 * time.Second, PurgeAge: 20 * time.Minute}, func(f *fixture) {
			reference := f.createCollection(1, "tenant")
			for _, recordCount := range []int{500, 4} {
				f.appendRecords(reference, recordCount)
				time.Sleep(time.Minute)
				f.commitJob(f.requireJob(shardproto.ClassFlush))
			}
			time.Sleep(13 * time.Minute)
			f.expectDueClasses(shardproto.JobScope{})
			if isRequested {
				f.expectCode(f.client.RequestIndexing(f.Context(), reference.ID), errcode.OK)
			} else {
				time.Sleep(time.Minute)
			}
			f.requireJob(shardproto.ClassPackMerge)
		})
	}
}
