package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// AppendBatches appends batches of 1,000 records and 1.5 MB, and calls advance after each.
func (s *loadSimulation) appendBatches(batchCount int, advance func()) {
	batch := makeBatch(record.OperationAdd, 1000, 384)
	for range batchCount {
		s.appendBatch(makeSpec(1, "a").Reference, batch)
		advance()
	}
}

func TestOnlyAFastLoadSplitsBeforeItsFirstLargeFlush(t *testing.T) {
	for _, test := range []struct {
		batchCount, batchesPerSecond int
		partitionBits                uint8
	}{{120, 30, planner.LoadPartitionBits}, {60, 30, 0}, {120, 5, 0}} {
		s, unpartitionedCount := newLoadSimulation(), 0
		s.editOutput = func(job *shardclient.Job, _ *shardclient.JobOutput) {
			if job.Class == shardproto.ClassDrain && job.Inputs[0].Manifest.PartitionBits == 0 {
				unpartitionedCount = int(job.Inputs[0].Offsets.End)
			}
		}
		s.appendBatches(test.batchCount, func() { s.runDueJobs(time.Second / time.Duration(test.batchesPerSecond)) })
		s.runDueJobs(5 * time.Second)
		if c := s.collection; c.Stored.PartitionBits != test.partitionBits || c.Stored.CompactedOffset < simulatedFlushRows || (c.Stored.PartitionBits > 0 && unpartitionedCount != 1000) {
			t.Errorf("partition_bits=%d, compacted_offset=%d, unpartitioned_count=%d for %+v", c.Stored.PartitionBits, c.Stored.CompactedOffset, unpartitionedCount, test)
		}
	}
}

func TestLeadersCompactorWaitsForTheAssignmentAfterAnEarlySplit(t *testing.T) {
	s := newLoadSimulation()
	s.appendBatches(70, func() { s.now += statemachine.Time(time.Second / 30) })
	s.commitJob(s.acquireJob(shardproto.ClassDrain))
	for _, isExpected := range []bool{false, true} {
		job := requireResult(shardclient.NewClient(s).AcquireJob(t.Context(), 1, shardproto.ClassDrain, shardproto.JobScope{Large: shardproto.Secondary}))
		if (job != nil) != isExpected {
			t.Errorf("job=%+v, is_expected=%v", job, isExpected)
		}
		s.now += statemachine.Time(planner.AssignmentDelay)
	}
}
