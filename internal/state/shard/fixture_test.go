package shard

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// fixture is one data shard in virtual time. Its jobs commit manifest entries without uploading anything.
type fixture struct {
	*testing.T
	cluster *statemachinetest.Cluster
	client  *shardclient.Client
	held    []shardproto.HeldLog
}

func runWithFixture(t *testing.T, config Config, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(1, NewService(config))
		defer cluster.Close()
		test(&fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)})
	})
}

func makeSpec(number int, tenant string) shardproto.CollectionSpec {
	spec := shardproto.CollectionSpec{Reference: collection.Reference{Tenant: tenant, Database: "database"}, Space: collection.SpaceCosine}
	binary.BigEndian.PutUint64(spec.Reference.ID[8:], uint64(number))
	copy(spec.DatabaseID[:], tenant)
	return spec
}

func makeBatch(operation record.Operation, recordCount, dimension int) []byte {
	builder := record.StartBatch(nil, operation, nil)
	for index := range recordCount {
		builder.AddRecord(&record.Record{ID: fmt.Appendf(nil, "record-%d", index), Vector: make([]float32, dimension)})
	}
	return builder.FinishBatch()
}

func (f *fixture) expectCode(err error, expected errcode.Code) {
	f.Helper()
	if errcode.GetCode(err) != expected {
		f.Fatalf("error=%v has code=%d, expected code=%d", err, errcode.GetCode(err), expected)
	}
}

func (f *fixture) createCollection(number int, tenant string) collection.Reference {
	f.Helper()
	spec := makeSpec(number, tenant)
	f.expectCode(f.client.CreateCollection(f.Context(), spec), errcode.OK)
	return spec.Reference
}

func (f *fixture) appendRecords(reference collection.Reference, recordCount int) collection.OffsetRange {
	f.Helper()
	offsets, err := f.client.Append(f.Context(), reference, makeBatch(record.OperationUpsert, recordCount, 2))
	f.expectCode(err, errcode.OK)
	return offsets
}

func (f *fixture) readTail(request shardproto.TailRequest) shardproto.Tail {
	f.Helper()
	tail, err := f.client.ReadTail(f.Context(), request)
	f.expectCode(err, errcode.OK)
	return tail
}

func (f *fixture) describeCollection(reference collection.Reference) shardproto.Description {
	f.Helper()
	descriptions, err := f.client.DescribeCollections(f.Context(), []collection.Reference{reference})
	f.expectCode(err, errcode.OK)
	return descriptions[0]
}

// AcquireJob returns nil if no job of class is due.
func (f *fixture) acquireJob(class shardproto.JobClass) *shardclient.Job {
	f.Helper()
	job, err := f.client.AcquireJob(f.Context(), 1, class, shardproto.JobScope{Held: f.held})
	f.expectCode(err, errcode.OK)
	if job != nil {
		f.expectCode(f.client.ReadJob(f.Context(), job), errcode.OK)
		if class == shardproto.ClassDrain {
			f.held = append(f.held, shardproto.HeldLog{ID: job.Inputs[0].ID, EndOffset: job.Inputs[0].Offsets.End})
		}
	}
	return job
}

func (f *fixture) requireJob(class shardproto.JobClass) *shardclient.Job {
	f.Helper()
	job := f.acquireJob(class)
	if job == nil {
		f.Fatalf("no job of class=%s is due", class)
	}
	return job
}

// simulateOutput returns one pack with 100 bytes per offset, as if every operation inserted a row.
func simulateOutput(job *shardclient.Job) *shardclient.JobOutput {
	output := &shardclient.JobOutput{Segments: make([][]collection.Segment, len(job.Inputs))}
	var packSize uint64
	for index, input := range job.Inputs {
		segment := collection.Segment{
			Object: collection.ObjectID{Shard: uint32(job.Shard), Epoch: job.Epoch}, Position: packSize,
			Kind: collection.SegmentIndexed, Hashes: input.Hashes, Offsets: input.Offsets,
		}
		if input.Kind == shardproto.TaskFlushDelta || input.Kind == shardproto.TaskConcatenate {
			segment.Kind = collection.SegmentDelta
		}
		for _, existing := range input.Manifest.SelectSegments(input.Hashes) {
			if input.Kind == shardproto.TaskCopy && existing.Offsets == input.Offsets {
				segment.Kind = existing.Kind
			}
			if input.Kind == shardproto.TaskFlushIndexed && existing.Kind == collection.SegmentDelta && input.Offsets.Start == input.Manifest.CompactedOffset {
				segment.Offsets.Start = min(segment.Offsets.Start, existing.Offsets.Start)
			}
		}
		segment.RowCount = uint32(segment.Offsets.End-segment.Offsets.Start) >> input.Hashes.Bits
		segment.Length = 100 * uint64(max(1, segment.RowCount))
		packSize += segment.Length
		output.Segments[index] = []collection.Segment{segment}
		output.BlobSizes = []uint64{packSize}
	}
	return output
}

func (f *fixture) commitJob(job *shardclient.Job) shardproto.CommitResult {
	f.Helper()
	result, err := f.client.CommitJob(f.Context(), job, simulateOutput(job))
	f.expectCode(err, errcode.OK)
	return result
}
