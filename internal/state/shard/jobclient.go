package shard

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// JobClass is a kind of job. Compactors reserve capacity for each, so that no class delays another. The values are stored.
type JobClass uint8

const (
	// ClassFlush writes the tails of many collections into one pack, and reads no object.
	ClassFlush JobClass = iota
	// ClassDrain reduces the backlog of one collection: it indexes a large tail or delta segments.
	ClassDrain
	// ClassPackMerge merges or copies the segments of many small collections into one pack.
	ClassPackMerge
	// ClassLargeMerge merges indexed segments of one partition.
	ClassLargeMerge
	// ClassDelete deletes the objects at the head of the deletion queue.
	ClassDelete
	// ClassCount is the number of classes.
	ClassCount
)

func (c JobClass) String() string {
	return [...]string{"flush", "drain", "pack_merge", "large_merge", "delete", "unknown"}[min(c, ClassCount)]
}

// TaskKind is what a job does for one collection. The values are stored.
type TaskKind uint8

const (
	// TaskFlushDelta writes a range of the tail as one delta segment.
	TaskFlushDelta TaskKind = iota + 1
	// TaskFlushIndexed writes a range of the tail as one indexed segment per partition. If the range starts
	// at the compacted offset, the output also replaces all delta segments.
	TaskFlushIndexed
	// TaskMerge replaces a run of segments with an indexed segment.
	TaskMerge
	// TaskConcatenate replaces a run of delta segments with one.
	TaskConcatenate
	// TaskCopy moves one segment out of a pack.
	TaskCopy
)

// Task is a job's exclusive claim on a range of one collection.
type Task struct {
	ID      collection.ID
	Kind    TaskKind
	Hashes  collection.HashRange
	Offsets collection.OffsetRange
}

// taskList is encoded by hand inside control messages, because replicas decode thousands of tasks in one
// Apply. A task is 16 bytes of ID, uint8 kind and hash bits, and the uvarints hash prefix, start and end offset.
type taskList []Task

func (l taskList) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, 24*len(l))
	for _, task := range l {
		encoded = append(append(encoded, task.ID[:]...), byte(task.Kind), task.Hashes.Bits)
		encoded = appendOffsets(wire.AppendUvarint(encoded, uint64(task.Hashes.Prefix)), task.Offsets)
	}
	return encoded, nil
}

func (l *taskList) UnmarshalBinary(encoded []byte) error {
	*l = make(taskList, 0, len(encoded)/20)
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		*l = append(*l, Task{
			ID: readID(&reader), Kind: TaskKind(reader.ReadUint8()),
			Hashes: collection.HashRange{Bits: reader.ReadUint8(), Prefix: uint32(reader.ReadUvarint())}, Offsets: readOffsets(&reader),
		})
	}
	return reader.Err()
}

// IsFlush reports whether the task reads the tail.
func (t *Task) IsFlush() bool { return t.Kind == TaskFlushDelta || t.Kind == TaskFlushIndexed }

// Input is what a task reads.
type Input struct {
	Task
	Space     collection.Space
	Dimension int
	// Manifest has no segments for TaskFlushDelta.
	Manifest collection.Manifest
	// Batches is the log range of a flush, after ReadJobLog.
	Batches []byte
	// Err is set if the task cannot run, for example because its collection was deleted.
	Err error
}

// Deletion is an entry of the deletion queue: a blob of known size, or every key with a prefix.
type Deletion struct {
	Key      string
	Size     int64
	IsPrefix bool
}

// Job is a fenced unit of compaction work. It uploads only under collection.FormatJobPrefix(Shard, Epoch).
type Job struct {
	Shard         statemachine.ShardID
	Epoch         collection.FencingEpoch
	Class         JobClass
	LeaseDuration time.Duration
	// Inputs and Deletions are set by ReadJob.
	Inputs    []Input
	Deletions []Deletion
	// IsUrgent is set by ReadJob for a flush while the log is short of WAL space.
	IsUrgent bool
	// LogBuffer, if large enough, is the memory that ReadJobLog uses for the Batches of one input.
	LogBuffer []byte
	logRanges logRangeList
}

// DueClasses is the answer to a poll.
type DueClasses struct {
	Classes []JobClass
	// PollDelay is the time until the next poll.
	PollDelay time.Duration
	// PurgeAge is the leader's Config.PurgeAge, or 0 if its release does not report it.
	PurgeAge time.Duration `cbor:",omitempty"`
	// FlushBytes is the size of the oldest tail that ClassFlush would take, or 0 if the leader's release does not report it.
	FlushBytes uint64 `cbor:",omitempty"`
	// SlowFlushes are the pack flushes and delta flushes in the poll's scope that have run for SlowFlushDuration.
	SlowFlushes []collection.FencingEpoch `cbor:",omitempty"`
}

// SlowFlushDuration is the time of the largest pack at about 3 MB/s.
const SlowFlushDuration = 10 * time.Second

// HeldLog says that a compactor has a collection's log in memory, from the compacted offset to EndOffset.
// Only that compactor is offered the flush that starts there before the earlier ones have committed.
type HeldLog struct {
	ID        collection.ID
	EndOffset collection.Offset
}

type planRequest struct {
	Class JobClass
	JobScope
}

// GetDueClasses asks a shard, without a quorum round, for which classes it has work.
func (c *Client) GetDueClasses(ctx context.Context, shardID statemachine.ShardID, scope JobScope) (DueClasses, error) {
	return callControl[DueClasses](ctx, c.log.ReadHint, shardID, readDueClassesInScope, scope)
}

// AcquireJob starts a job of class, or returns nil if there is no work or another compactor took it.
func (c *Client) AcquireJob(ctx context.Context, shardID statemachine.ShardID, class JobClass, scope JobScope) (*Job, error) {
	plan, err := callControl[jobPlan](ctx, c.log.ReadHint, shardID, readPlan, planRequest{class, scope})
	if err != nil || plan.isEmpty() {
		return nil, err
	}
	epoch, err := callControl[collection.FencingEpoch](ctx, c.log.Propose, shardID, commandAcquireJob, plan)
	if err != nil || epoch == 0 {
		return nil, err
	}
	return &Job{Shard: shardID, Epoch: epoch, Class: class, LeaseDuration: plan.LeaseDuration}, nil
}

// ReadJob sets the job's Inputs and Deletions from the shard's current state, or returns errcode.Fenced.
func (c *Client) ReadJob(ctx context.Context, job *Job) error {
	reply, err := callControl[jobReply](ctx, c.log.ReadBulk, job.Shard, readJob, job.Epoch)
	if err != nil {
		return err
	}
	job.Inputs, job.Deletions, job.logRanges = make([]Input, len(reply.Tasks)), reply.Deletions, reply.LogRanges
	job.IsUrgent = reply.IsUrgent
	reader := wire.NewReader(reply.Collections)
	for index, task := range reply.Tasks {
		if reader.ReadBool() {
			job.Inputs[index] = Input{
				Task: task, Space: collection.Space(reader.ReadUint8()), Dimension: int(reader.ReadUvarint()), Manifest: readManifest(&reader),
			}
		} else {
			job.Inputs[index] = Input{Task: task, Err: errcode.Errorf(errcode.Fenced, "collection_id=%s was deleted or flushed by another job", task.ID)}
		}
	}
	return reader.Err()
}

// RenewJob extends the job's lease, or returns errcode.Fenced.
func (c *Client) RenewJob(ctx context.Context, job *Job) error {
	_, err := callControl[empty](ctx, c.log.Propose, job.Shard, commandRenewJob, job.Epoch)
	return err
}

// RevokeJob ends a job without a result, and queues its uploads for deletion. It does nothing if the job has ended.
func (c *Client) RevokeJob(ctx context.Context, job *Job) error {
	_, err := callControl[empty](ctx, c.log.Propose, job.Shard, commandRevokeJob, job.Epoch)
	return err
}

// JobOutput is what a job uploaded.
type JobOutput struct {
	// BlobSizes is indexed by collection.ObjectID.Sequence.
	BlobSizes []uint64
	// Segments is indexed like Job.Inputs. A task without segments has failed.
	Segments [][]collection.Segment
}

// CommitResult counts the tasks whose output entered a manifest, and the others.
type CommitResult struct{ AcceptedCount, RejectedCount int }

// CommitJob ends a job and publishes its output. A repeated commit returns the first result. The error is
// errcode.Fenced if the job was revoked, and errcode.Overloaded while the flush before it has not ended.
func (c *Client) CommitJob(ctx context.Context, job *Job, output *JobOutput) (CommitResult, error) {
	request := commitRequest{Epoch: job.Epoch, BlobSizes: output.BlobSizes}
	for _, segments := range output.Segments {
		request.Segments = wire.AppendUvarint(request.Segments, uint64(len(segments)))
		for index := range segments {
			request.Segments = collection.AppendSegment(request.Segments, &segments[index])
		}
	}
	return callControl[CommitResult](ctx, c.log.Propose, job.Shard, commandCommitJob, request)
}

// QueueOrphans reports blobs that exist in the object store. The shard queues for deletion those that
// it does not know and whose job has ended, and returns their count.
func (c *Client) QueueOrphans(ctx context.Context, shardID statemachine.ShardID, objects []collection.ObjectID) (int, error) {
	return callControl[int](ctx, c.log.Propose, shardID, commandQueueOrphans, objects)
}
