package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// loadSimulation plans a load with instant jobs. Its rows have 100 bytes instead of 2,200, and so has LargeBytes.
type loadSimulation struct {
	*machineDriver
	collection      *registry.Collection
	maxSegmentCount int
}

const simulatedFlushRows = 50_000

func newLoadSimulation() *loadSimulation {
	driver := &machineDriver{Machine: requireResult(loadMachine(Config{LargeBytes: 16 << 20 / 22}, nil))}
	driver.createCollection(1, "a")
	return &loadSimulation{machineDriver: driver, collection: driver.registry.FindVisible(makeSpec(1, "a").Reference.ID)}
}

func (s *loadSimulation) loadRows(rowCount, rowsPerSecond int) {
	batch := makeBatch(record.OperationAdd, simulatedFlushRows, 0)
	for range rowCount / simulatedFlushRows {
		s.appendBatch(makeSpec(1, "a").Reference, batch)
		s.runDueJobs(simulatedFlushRows * time.Second / time.Duration(rowsPerSecond))
		s.maxSegmentCount = max(s.maxSegmentCount, s.getSegmentsPerPartition())
	}
}

func (s *loadSimulation) getSegmentsPerPartition() int {
	return len(s.collection.GetEntries()) >> s.collection.Stored.PartitionBits
}

func TestBulkLoadKeepsSegmentsAndRewritesBounded(t *testing.T) {
	for _, test := range []struct {
		rowCount, rowsPerSecond, maxSegmentCount int
		partitionBits                            uint8
		maxWriteAmplification                    float64
	}{
		{rowCount: 200_000, rowsPerSecond: 30_000, partitionBits: 0, maxSegmentCount: 4, maxWriteAmplification: 1},
		{rowCount: 1_000_000, rowsPerSecond: 30_000, partitionBits: 3, maxSegmentCount: 20, maxWriteAmplification: 2},
		{rowCount: 3_000_000, rowsPerSecond: 2_000, partitionBits: 1, maxSegmentCount: 15, maxWriteAmplification: 4},
		{rowCount: 20_000_000, rowsPerSecond: 30_000, partitionBits: 3, maxSegmentCount: 32, maxWriteAmplification: 2},
		{rowCount: 50_000_000, rowsPerSecond: 30_000, partitionBits: 5, maxSegmentCount: 44, maxWriteAmplification: 3},
	} {
		s := newLoadSimulation()
		s.loadRows(test.rowCount, test.rowsPerSecond)
		writeAmplification := float64(s.writtenBytes) / float64(100*test.rowCount)
		t.Logf("row_count=%d rows_per_second=%d partition_bits=%d max_segments_per_partition=%d write_amplification=%.2f",
			test.rowCount, test.rowsPerSecond, s.collection.Stored.PartitionBits, s.maxSegmentCount, writeAmplification)
		if s.collection.Stored.PartitionBits != test.partitionBits || s.maxSegmentCount > test.maxSegmentCount || writeAmplification > test.maxWriteAmplification {
			t.Errorf("expected %+v", test)
		}
	}
}

func TestMergesOfALoadAreStaggered(t *testing.T) {
	s := newLoadSimulation()
	s.loadRows(3_000_000, 30_000)
	mergeCount, flushCount := 0, 0
	s.editOutput = func(job *shardclient.Job, _ *shardclient.JobOutput) {
		switch job.Class {
		case shardproto.ClassDrain:
			flushCount = 1
		case shardproto.ClassLargeMerge:
			if mergeCount++; flushCount == 0 {
				t.Errorf("merge number %d follows another without a flush in between", mergeCount)
			}
			flushCount = 0
		default:
		}
	}
	if s.loadRows(2*planner.LoadMergeFlushCount*simulatedFlushRows, 30_000); mergeCount != 2<<planner.LoadPartitionBits {
		t.Errorf("merge_count=%d in two intervals, expected two per partition", mergeCount)
	}
}

func TestMergesThatALoadPostponedFollowItsEnd(t *testing.T) {
	s := newLoadSimulation()
	s.config.PartitionRows = 10_000_000 // The load ends before its split.
	s.loadRows(1_000_000, 30_000)
	if s.runDueJobs(time.Minute); s.getSegmentsPerPartition() != 1 {
		t.Errorf("segment_count=%d one minute after the load, expected 1", s.getSegmentsPerPartition())
	}
}

func TestLoadOfOverwritesNeitherSplitsNorAccumulatesSegments(t *testing.T) {
	const liveRowCount = 250_000
	s := newLoadSimulation()
	s.loadRows(liveRowCount, 100_000)
	s.editOutput = func(_ *shardclient.Job, output *shardclient.JobOutput) {
		for _, segments := range output.Segments {
			written := &segments[0]
			if written.RowCount = min(written.RowCount, liveRowCount); written.Offsets.Start >= liveRowCount {
				written.OverwriteCount = written.RowCount
			}
			written.Length = 100 * uint64(written.RowCount)
		}
	}
	if s.loadRows(30_000_000, 100_000); s.collection.Stored.PartitionBits != 0 || s.maxSegmentCount > planner.MaxFinalSegments+2*planner.LoadMergeFlushCount {
		t.Errorf("partition_bits=%d, max_segment_count=%d", s.collection.Stored.PartitionBits, s.maxSegmentCount)
	}
	t.Logf("max_segment_count=%d", s.maxSegmentCount)
}

func TestWideRowsSplitByBytes(t *testing.T) {
	const rowBytes, defaultMergeSpaceBytes = 14_000, 12 << 30 // 3,072 dimensions
	for _, rowsPerSecond := range []int{500, 30_000} {
		s := newLoadSimulation()
		s.editOutput = func(_ *shardclient.Job, output *shardclient.JobOutput) {
			var packBytes uint64
			for _, segments := range output.Segments {
				for index := range segments {
					segments[index].Position, segments[index].Length = packBytes, rowBytes*uint64(max(1, segments[index].RowCount))
					packBytes += segments[index].Length
					output.BlobSizes = []uint64{packBytes}
				}
			}
		}
		for range 100 {
			s.loadRows(100_000, rowsPerSecond)
			if meanBytes := s.collection.Derived.SegmentBytes >> s.collection.Stored.PartitionBits; meanBytes > defaultMergeSpaceBytes {
				t.Fatalf("rows_per_second=%d: partition_bits=%d, mean_partition_bytes=%d", rowsPerSecond, s.collection.Stored.PartitionBits, meanBytes)
			}
		}
		if s.collection.Stored.PartitionBits > 6 {
			t.Errorf("rows_per_second=%d: partition_bits=%d for 140 GB", rowsPerSecond, s.collection.Stored.PartitionBits)
		}
	}
}
