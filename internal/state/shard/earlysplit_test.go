package shard

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// makeUpsertBatch returns records of 1.5 KB with consecutive IDs.
func makeUpsertBatch(firstNumber, recordCount int) []byte {
	builder, vector := record.StartBatch(nil, record.OperationUpsert, nil), make([]float32, 384)
	for index := range recordCount {
		builder.AddRecord(&record.Record{ID: fmt.Append(nil, firstNumber+index), Vector: vector})
	}
	return builder.FinishBatch()
}

// appendBatches appends batches of 1,000 new records, and calls advance after each.
func (s *loadSimulation) appendBatches(batchCount int, advance func()) {
	for index := range batchCount {
		s.appendBatch(makeSpec(1, "a").Reference, makeUpsertBatch(1000*index, 1000))
		advance()
	}
}

func TestFastOverwritesDoNotSplitACollection(t *testing.T) {
	// A batch of 5,000 records is logged in chunks.
	for _, test := range []struct{ rowCount, batchSize int }{{1000, 100}, {5000, 5000}, {40_000, 1000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithFixture(t, Config{}, func(f *fixture) {
				reference := f.createCollection(1, "tenant")
				_, err := f.client.Append(f.Context(), reference, makeUpsertBatch(0, test.rowCount))
				f.expectCode(err, errcode.OK)
				time.Sleep(time.Minute)
				f.commitJob(cmp.Or(f.acquireJob(shardproto.ClassDrain), f.acquireJob(shardproto.ClassFlush)))
				for writtenCount := 0; writtenCount < 100_000; writtenCount += test.batchSize {
					_, err := f.client.Append(f.Context(), reference, makeUpsertBatch(writtenCount%test.rowCount, test.batchSize))
					f.expectCode(err, errcode.OK)
					if job := f.acquireJob(shardproto.ClassDrain); job != nil {
						f.commitJob(job)
						if bits := f.readTail(shardproto.TailRequest{Reference: reference, OmitBatches: true}).Manifest.PartitionBits; bits > 0 {
							f.Errorf("partition_bits=%d, expected 0", bits)
						}
						return
					}
				}
				f.Error("no flush was planned")
			})
		})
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
