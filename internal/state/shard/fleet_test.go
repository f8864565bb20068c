package shard

import (
	"flag"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

var fleetCollectionCount = flag.Int("fleet-collections", 3,
	"collections of 10, 20 and 50 million rows in one shard; 300 have 8 billion rows")

// TestFleetLoadKeepsManifestsAndTheMergeBacklogBounded loads all collections at once, at 30,000 rows/s each, while
// merges can write 2.5 times the initial rate of the load. The default is one of 100 equal shards of 8 billion rows.
func TestFleetLoadKeepsManifestsAndTheMergeBacklogBounded(t *testing.T) {
	const rowBytes, flushInterval = 100, simulatedFlushRows * time.Second / 30_000
	driver := newLoadSimulation().machineDriver
	rowCounts, batch := []int{10e6, 20e6, 50e6}, makeBatch(record.OperationAdd, simulatedFlushRows, 0)
	for number := range *fleetCollectionCount {
		driver.createCollection(number+1, "a")
	}
	var loadedBytes, mergeCreditBytes, maxSegmentCount int
	var maxMergeLag statemachine.Time
	for rowCount := 0; rowCount < rowCounts[2]; rowCount += simulatedFlushRows {
		for number := range *fleetCollectionCount {
			if reference := makeSpec(number+1, "a").Reference; rowCount < rowCounts[number%3] {
				driver.appendBatch(reference, batch)
				driver.commitJob(driver.acquireJob(shardproto.ClassDrain))
				loadedBytes += rowBytes * simulatedFlushRows
				maxSegmentCount = max(maxSegmentCount, len(driver.registry.FindVisible(reference.ID).GetEntries()))
			}
		}
		driver.now += statemachine.Time(flushInterval)
		mergeCreditBytes = min(0, mergeCreditBytes) + *fleetCollectionCount*rowBytes*simulatedFlushRows*5/2
		for mergeCreditBytes > 0 {
			job, previousBytes := driver.acquireJob(shardproto.ClassLargeMerge), driver.writtenBytes
			if job == nil {
				break
			}
			driver.commitJob(job)
			mergeCreditBytes -= int(driver.writtenBytes - previousBytes)
		}
		maxMergeLag = max(maxMergeLag, driver.queues.GetMergeLag(driver.now))
	}
	loadAmplification := float64(driver.writtenBytes) / float64(loadedBytes)
	driver.runDueJobs(4 * time.Hour)
	finalAmplification := float64(driver.writtenBytes) / float64(loadedBytes)
	t.Logf("row_count=%d max_segment_count=%d max_merge_lag=%v write_amplification=%.2f, and %.2f after consolidation",
		loadedBytes/rowBytes, maxSegmentCount, time.Duration(maxMergeLag), loadAmplification, finalAmplification)
	// With more collections in a shard, the merges of one split wait longer for those of the others.
	segmentLimit := 3000 + 2*(*fleetCollectionCount-3)
	if maxSegmentCount > segmentLimit || time.Duration(maxMergeLag) > 20*time.Minute || finalAmplification > 4 {
		t.Errorf("expected at most %d segments, a lag of 20 minutes and a write amplification of 4", segmentLimit)
	}
	for number := range *fleetCollectionCount {
		c := driver.registry.FindVisible(makeSpec(number+1, "a").Reference.ID)
		if segmentCount := len(c.GetEntries()); segmentCount != 1<<c.Stored.PartitionBits {
			t.Errorf("collection=%d: segment_count=%d, expected one per partition", number, segmentCount)
		}
	}
}
