package shardproto

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// JobPlan is the leader's proposal for a job, with the policy that replicas need to apply it.
type JobPlan struct {
	Class         JobClass
	Tasks         TaskList
	LeaseDuration time.Duration
	PartitionRows int
	// DeleteBefore makes the job delete the queued entries with lower sequence numbers.
	DeleteBefore uint64
	// Retentions is set by the acquisition.
	Retentions TombstoneRetentions `cbor:",omitempty"`
	// DeadRowTime, if not nil, is the earliest time at which a row of the outputs may have been deleted or overwritten.
	DeadRowTime *statemachine.Time `cbor:",omitempty"`
}

func (p *JobPlan) IsEmpty() bool { return len(p.Tasks) == 0 && p.DeleteBefore == 0 }

// IsLastOfCollection reports whether the task at index ends a run of tasks of one collection.
func (l TaskList) IsLastOfCollection(index int) bool {
	return index+1 == len(l) || l[index+1].ID != l[index].ID
}

type CommitRequest struct {
	Epoch     collection.FencingEpoch
	BlobSizes []uint64
	// Segments holds, per task, a uvarint count and that many segments.
	Segments []byte
	// LacksWriteOffsets says that the job was read below version.ConditionalWrites.
	LacksWriteOffsets bool `cbor:",omitempty"`
}

type JobReply struct {
	Tasks TaskList
	// Collections holds, per task, a boolean and then, if that is true, uint8 space, uvarint dimension and the manifest.
	Collections    []byte
	LogRanges      LogRangeList
	Deletions      []Deletion
	IsUrgent       bool                `cbor:",omitempty"`
	ClusterVersion version.Version     `cbor:",omitempty"`
	Retentions     TombstoneRetentions `cbor:",omitempty"`
	// TextIndexedTasks holds the ascending indexes of the tasks whose collection has requested a text index.
	TextIndexedTasks []int `cbor:",omitempty"`
}

// MaxParallelFlushes bounds the flushes of one collection. They run on one compactor.
const MaxParallelFlushes = 4

// ClaimsSegment reports whether the task's output replaces a segment of its collection's manifest.
func (t *Task) ClaimsSegment(segment *collection.Segment) bool {
	if t.IsFlush() {
		return t.Kind == TaskFlushIndexed && segment.Kind == collection.SegmentDelta
	}
	return t.Hashes.ContainsRange(segment.Hashes) && t.Offsets.Start <= segment.Offsets.Start &&
		segment.Offsets.End <= t.Offsets.End
}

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

// TaskList is encoded by hand inside control messages, because replicas decode thousands of tasks in one
// Apply. A task is 16 bytes of ID, uint8 kind and hash bits, and the uvarints hash prefix, start and end offset.
type TaskList []Task

func (l TaskList) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, 24*len(l))
	for _, task := range l {
		encoded = append(append(encoded, task.ID[:]...), byte(task.Kind), task.Hashes.Bits)
		encoded = AppendOffsets(wire.AppendUvarint(encoded, uint64(task.Hashes.Prefix)), task.Offsets)
	}
	return encoded, nil
}

func (l *TaskList) UnmarshalBinary(encoded []byte) error {
	*l = make(TaskList, 0, len(encoded)/20)
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		*l = append(*l, Task{
			ID:   ReadID(&reader),
			Kind: TaskKind(reader.ReadUint8()),
			Hashes: collection.HashRange{
				Bits:   reader.ReadUint8(),
				Prefix: uint32(reader.ReadUvarint()),
			},
			Offsets: ReadOffsets(&reader),
		})
	}
	return reader.Err()
}

// IsFlush reports whether the task reads the tail.
func (t *Task) IsFlush() bool { return t.Kind == TaskFlushDelta || t.Kind == TaskFlushIndexed }

// Deletion is an entry of the deletion queue: a blob of known size, or every key with a prefix.
type Deletion struct {
	Key      string
	Size     int64
	IsPrefix bool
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
	// SlowJobs are those of other compactors in the poll's scope, the slowest first.
	SlowJobs []SlowJob `cbor:",omitempty"`
}

// SlowFlushDuration is the time of the largest pack at about 3 MB/s.
const SlowFlushDuration = 10 * time.Second

// HeldLog says that a compactor has a collection's log in memory, from the compacted offset to EndOffset.
// Only that compactor is offered the flush that starts there before the earlier ones have committed.
type HeldLog struct {
	ID        collection.ID
	EndOffset collection.Offset
}

type PlanRequest struct {
	Class JobClass
	JobScope
}

// CommitResult counts the tasks whose output entered a manifest, and the others.
type CommitResult struct{ AcceptedCount, RejectedCount int }

// LogPageBytes is the size of one reply of a job's log read. Assembling it holds a processor for about 2 ms.
const LogPageBytes = 1 << 20

// LogRange is a part of one task's log input. It ends at the first batch that reaches LogPageBytes.
type LogRange struct {
	TaskIndex int
	ID        collection.ID
	Offsets   collection.OffsetRange
	ByteCount int
}

// LogRangeList is encoded by hand inside control messages, like TaskList.
type LogRangeList []LogRange

func (l LogRangeList) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, 28*len(l))
	for _, part := range l {
		encoded = AppendOffsets(append(wire.AppendUvarint(encoded, uint64(part.TaskIndex)), part.ID[:]...), part.Offsets)
		encoded = wire.AppendUvarint(encoded, uint64(part.ByteCount))
	}
	return encoded, nil
}

func (l *LogRangeList) UnmarshalBinary(encoded []byte) error {
	*l = make(LogRangeList, 0, len(encoded)/20)
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		*l = append(*l, LogRange{
			TaskIndex: int(
				reader.ReadUvarint(),
			),
			ID:        ReadID(&reader),
			Offsets:   ReadOffsets(&reader),
			ByteCount: int(reader.ReadUvarint()),
		})
	}
	return reader.Err()
}
