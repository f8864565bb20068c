package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
)

// overwriteResult describes the indexed segments of the first partition, and all written bytes.
type overwriteResult struct {
	writeAmplification, meanSegmentCount float64
	maxSegmentCount                      int
}

func (s *loadSimulation) countIndexedSegments() int {
	for partition := range manifest.IteratePartitions(s.collection.GetEntries()) {
		indexed, _ := manifest.SplitByKind(partition)
		return len(indexed)
	}
	return 0
}

// overwriteRows appends a batch every 20 s to a collection that keeps liveRowCount rows.
func (s *loadSimulation) overwriteRows(liveRowCount, rowsPerSecond int, duration time.Duration) (result overwriteResult) {
	const stepSeconds = 20
	var writtenRowCount uint64
	s.editOutput = func(_ *shardclient.Job, output *shardclient.JobOutput) {
		var blobBytes uint64
		for _, segments := range output.Segments {
			for index := range segments {
				written := &segments[index]
				written.RowCount = min(written.RowCount, uint32(liveRowCount)>>written.Hashes.Bits)
				if written.Kind == collection.SegmentIndexed && written.Offsets.Start >= collection.Offset(liveRowCount) {
					written.OverwriteCount = written.RowCount
				}
				written.Position, written.Length = blobBytes, 100*uint64(max(1, written.RowCount))
				blobBytes, writtenRowCount = blobBytes+written.Length, writtenRowCount+uint64(written.RowCount)
				output.BlobSizes = []uint64{blobBytes}
			}
		}
	}
	batch, stepCount := makeBatch(record.OperationUpsert, stepSeconds*rowsPerSecond, 0), int(duration.Seconds())/stepSeconds
	for range stepCount {
		s.appendBatch(makeSpec(1, "a").Reference, batch)
		s.runDueJobs(stepSeconds * time.Second)
		segmentCount := s.countIndexedSegments()
		result.meanSegmentCount += float64(segmentCount) / float64(stepCount)
		result.maxSegmentCount = max(result.maxSegmentCount, segmentCount)
	}
	result.writeAmplification = float64(writtenRowCount) / float64(stepCount*stepSeconds*rowsPerSecond)
	return result
}

func TestLoadedPartitionsAreConsolidatedOnce(t *testing.T) {
	const rowCount = 3_200_000
	s := newLoadSimulation()
	s.loadRows(rowCount, 30_000)
	s.runDueJobs(4 * time.Minute)
	if segmentCount := s.countIndexedSegments(); segmentCount <= 3 {
		t.Fatalf("segment_count=%d in a pause of the load, expected more than 3", segmentCount)
	}
	loadedBytes := s.writtenBytes
	s.runDueJobs(11 * time.Minute)
	if s.getSegmentsPerPartition() != 1 || s.writtenBytes-loadedBytes != 100*rowCount {
		t.Errorf("segment_count=%d written_bytes=%d, expected 1 and %d",
			s.getSegmentsPerPartition(), s.writtenBytes-loadedBytes, 100*rowCount)
	}
}

func simulateOverwritesAfterLoad(rowCount, rowsPerSecond int, duration time.Duration) overwriteResult {
	s := newLoadSimulation()
	s.loadRows(rowCount, 30_000)
	s.runDueJobs(4 * time.Hour)
	return s.overwriteRows(rowCount, rowsPerSecond, duration)
}

// BenchmarkOverwritesAfterLoad simulates 20 million rows. Run it with -benchtime 1x.
func BenchmarkOverwritesAfterLoad(b *testing.B) {
	for _, test := range []struct{ rowsPerSecond, hourCount int }{{13, 36}, {200, 36}, {1600, 8}, {4500, 3}} {
		b.Run(fmt.Sprint("rows_per_second=", test.rowsPerSecond), func(b *testing.B) {
			var result overwriteResult
			for b.Loop() {
				result = simulateOverwritesAfterLoad(20_000_000, test.rowsPerSecond, time.Duration(test.hourCount)*time.Hour)
			}
			b.ReportMetric(result.writeAmplification, "write-amplification")
			b.ReportMetric(result.meanSegmentCount, "mean-segments")
			b.ReportMetric(float64(result.maxSegmentCount), "max-segments")
		})
	}
}
