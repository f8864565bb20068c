package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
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
