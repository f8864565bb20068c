package shardclient

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Input is what a task reads.
type Input struct {
	shardproto.Task
	Space     collection.Space
	Dimension int
	// Manifest has no segments for TaskFlushDelta.
	Manifest collection.Manifest
	// RetainedOffset, if not nil, is the offset from which a change feed needs the tombstones.
	RetainedOffset *collection.Offset
	// IndexesText is set if the collection has requested a text index.
	IndexesText bool
	// Batches is the log range of a flush, after ReadJobLog.
	Batches []byte
	// Err is set if the task cannot run, for example because its collection was deleted.
	Err error
}

// Job is a fenced unit of compaction work. It uploads only under collection.FormatJobPrefix(Shard, Epoch).
type Job struct {
	Shard         statemachine.ShardID
	Epoch         collection.FencingEpoch
	Class         shardproto.JobClass
	LeaseDuration time.Duration
	// Inputs and Deletions are set by ReadJob.
	Inputs    []Input
	Deletions []shardproto.Deletion
	// IsUrgent is set by ReadJob for a flush while the log is short of WAL space.
	IsUrgent bool
	// ClusterVersion is set by ReadJob to that of the shard. It selects the formats that the job may write.
	ClusterVersion version.Version
	// LogBuffer, if large enough, is the memory that ReadJobLog uses for the Batches of one input.
	LogBuffer []byte
	// LogMemory is set by ReadJobLog.
	LogMemory LogMemory
	// ObserveLogRead, if not nil, encloses the read of each page of the log.
	ObserveLogRead func(byteCount int) (finish func())
	logRanges      shardproto.LogRangeList
}

// GetDueClasses asks a shard, without a quorum round, for which classes it has work.
func (c *Client) GetDueClasses(
	ctx context.Context,
	shardID statemachine.ShardID,
	scope shardproto.JobScope,
) (shardproto.DueClasses, error) {
	return shardproto.CallControl[shardproto.DueClasses](
		ctx,
		c.log.ReadHint,
		shardID,
		shardproto.ReadDueClassesInScope,
		scope,
	)
}

// AcquireJob starts a job of class, or returns nil if there is no work or another compactor took it.
func (c *Client) AcquireJob(
	ctx context.Context,
	shardID statemachine.ShardID,
	class shardproto.JobClass,
	scope shardproto.JobScope,
) (*Job, error) {
	plan, err := shardproto.CallControl[shardproto.JobPlan](
		ctx,
		c.log.ReadHint,
		shardID,
		shardproto.ReadPlan,
		shardproto.PlanRequest{Class: class, JobScope: scope},
	)
	if err != nil || plan.IsEmpty() {
		return nil, err
	}
	epoch, err := shardproto.CallControl[collection.FencingEpoch](
		ctx,
		c.log.Propose,
		shardID,
		shardproto.CommandAcquireJob,
		plan,
	)
	if err != nil || epoch == 0 {
		return nil, err
	}
	return &Job{Shard: shardID, Epoch: epoch, Class: class, LeaseDuration: plan.LeaseDuration}, nil
}

// ReadJob sets the job's Inputs and Deletions from the shard's current state, or returns errcode.Fenced.
func (c *Client) ReadJob(ctx context.Context, job *Job) error {
	reply, err := shardproto.CallControl[shardproto.JobReply](
		ctx,
		c.log.ReadBulk,
		job.Shard,
		shardproto.ReadJob,
		job.Epoch,
	)
	if err != nil {
		return err
	}
	job.Inputs, job.Deletions, job.logRanges = make([]Input, len(reply.Tasks)), reply.Deletions, reply.LogRanges
	job.IsUrgent, job.ClusterVersion = reply.IsUrgent, reply.ClusterVersion
	reader := wire.NewReader(reply.Collections)
	for index, task := range reply.Tasks {
		if reader.ReadBool() {
			job.Inputs[index] = Input{
				Task:      task,
				Space:     collection.Space(reader.ReadUint8()),
				Dimension: int(reader.ReadUvarint()),
				Manifest:  manifest.ReadManifest(&reader),
			}
			_, job.Inputs[index].IndexesText = slices.BinarySearch(reply.TextIndexedTasks, index)
			if retention := reply.Retentions.FindRetention(task.ID); retention != nil {
				job.Inputs[index].RetainedOffset = &retention.Offset
			}
		} else {
			job.Inputs[index] = Input{
				Task: task,
				Err:  errcode.Errorf(errcode.Fenced, "collection_id=%s was deleted or flushed by another job", task.ID),
			}
		}
	}
	return reader.Err()
}

// RenewJob extends the job's lease, or returns errcode.Fenced.
func (c *Client) RenewJob(ctx context.Context, job *Job) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx,
		c.log.Propose,
		job.Shard,
		shardproto.CommandRenewJob,
		job.Epoch,
	)
	return err
}

// RevokeJob ends a job without a result, and queues its uploads for deletion. It does nothing if the job has ended.
func (c *Client) RevokeJob(ctx context.Context, job *Job) error {
	_, err := shardproto.CallControl[shardproto.Empty](
		ctx,
		c.log.Propose,
		job.Shard,
		shardproto.CommandRevokeJob,
		job.Epoch,
	)
	return err
}

// JobOutput is what a job uploaded.
type JobOutput struct {
	// BlobSizes is indexed by collection.ObjectID.Sequence.
	BlobSizes []uint64
	// Segments is indexed like Job.Inputs. A task without segments has failed.
	Segments [][]collection.Segment
}

// CommitJob ends a job and publishes its output. A repeated commit returns the first result. The error is
// errcode.Fenced if the job was revoked, and errcode.Overloaded while the flush before it has not ended.
func (c *Client) CommitJob(ctx context.Context, job *Job, output *JobOutput) (shardproto.CommitResult, error) {
	request := shardproto.CommitRequest{Epoch: job.Epoch, BlobSizes: output.BlobSizes}
	for _, segments := range output.Segments {
		request.Segments = wire.AppendUvarint(request.Segments, uint64(len(segments)))
		for index := range segments {
			request.Segments = collection.AppendSegment(request.Segments, &segments[index])
		}
	}
	return shardproto.CallControl[shardproto.CommitResult](
		ctx,
		c.log.Propose,
		job.Shard,
		shardproto.CommandCommitJob,
		request,
	)
}

// QueueOrphans reports blobs that exist in the object store. The shard queues for deletion those that
// it does not know and whose job has ended, and returns their count.
func (c *Client) QueueOrphans(
	ctx context.Context,
	shardID statemachine.ShardID,
	objects []collection.ObjectID,
) (int, error) {
	return shardproto.CallControl[int](ctx, c.log.Propose, shardID, shardproto.CommandQueueOrphans, objects)
}
