package shard

// The life of a job, and what a crash or a pause of any length leaves behind after each step:
//
//  1. acquireJob assigns a new epoch and claims ranges. The lease expires, and revokeJob frees them.
//  2. The compactor uploads under the epoch's prefix. No manifest refers to those keys; revokeJob queues
//     the prefix for deletion, and queueOrphans finds uploads that arrive after that deletion.
//  3. commitJob changes manifests, compacted offsets, the retained log index and the deletion queue in one
//     entry. If revokeJob came first the epoch is gone, and the commit is fenced.
//  4. A ClassDelete job deletes the head of the queue. Deleting twice is harmless, as keys are never reused.

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxRecentCommits bounds the results kept for repeated commits. An older repetition is reported as fenced.
	maxRecentCommits = 256
	minBackoff       = 250 * time.Millisecond
	// maxBackoff, a handover and a poll together stay below the 30 s in which compaction resumes after an outage.
	maxBackoff = 20 * time.Second
	// maxFlushBackoff is short, because a tail retains the shared log.
	maxFlushBackoff = 2 * time.Second
	// commitRetryDelay is the wait of a flush that is ready before its predecessor.
	commitRetryDelay = 10 * time.Millisecond
)

// jobPlan is the leader's proposal for a job, with the policy that replicas need to apply it.
type jobPlan struct {
	Class         JobClass
	Tasks         taskList
	LeaseDuration time.Duration
	PartitionRows int
	// DeleteBefore makes the job delete the queued entries with lower sequence numbers.
	DeleteBefore uint64
}

func (p *jobPlan) isEmpty() bool { return len(p.Tasks) == 0 && p.DeleteBefore == 0 }

type jobState struct {
	Plan      jobPlan
	RenewTime statemachine.Time
	// startTime is not stored.
	startTime statemachine.Time
}

// jobTable holds the running jobs, and the results of the latest ones.
type jobTable struct {
	nextEpoch     collection.FencingEpoch
	jobs          map[collection.FencingEpoch]*jobState
	recentCommits []commitRecord
}

type commitRecord struct {
	_                            struct{} `cbor:",toarray"`
	Epoch                        collection.FencingEpoch
	AcceptedCount, RejectedCount int
}

func (m *machine) findJob(epoch collection.FencingEpoch) (*jobState, error) {
	if job := m.jobs[epoch]; job != nil {
		return job, nil
	}
	return nil, errcode.Errorf(errcode.Fenced, "job is not running: shard=%d epoch=%d next_epoch=%d", m.shardID, epoch, m.nextEpoch)
}

// acquireJob starts the tasks of plan that are still possible. It returns epoch 0 if there are none.
func (m *machine) acquireJob(plan jobPlan, now statemachine.Time) (collection.FencingEpoch, error) {
	if plan.Class >= ClassCount || plan.PartitionRows <= 0 || (plan.Class == ClassDelete) != (plan.DeleteBefore > 0) {
		return 0, errcode.Errorf(errcode.InvalidArgument,
			"acquire job: class=%d, partition_rows=%d, delete_before=%d", plan.Class, plan.PartitionRows, plan.DeleteBefore)
	}
	if plan.Class == ClassDelete && !m.canDeleteBefore(plan.DeleteBefore) {
		return 0, nil
	}
	// Collections point into the array of accepted tasks, so it must not be reallocated.
	proposed := plan.Tasks
	plan.Tasks = make([]Task, 0, len(proposed))
	for index, task := range proposed {
		c := m.findVisible(task.ID)
		if c == nil {
			continue
		}
		// A delta flush claims no segment, so it changes no merge.
		var entries []manifestEntry
		if task.Kind != TaskFlushDelta {
			entries = c.getEntries()
		}
		if c.canStartTask(&task, entries) {
			plan.Tasks = append(plan.Tasks, task)
			activity := c.ensureActivity()
			activity.tasks = append(activity.tasks, &plan.Tasks[len(plan.Tasks)-1])
			m.updateTailQueues(c)
		}
		if task.Kind != TaskFlushDelta && proposed.isLastOfCollection(index) {
			m.updateMergeQueues(c, entries)
		}
	}
	if plan.isEmpty() {
		return 0, nil
	}
	epoch := m.nextEpoch
	m.nextEpoch++
	m.jobs[epoch] = &jobState{Plan: plan, RenewTime: now, startTime: now}
	m.markJob(epoch)
	return epoch, nil
}

func (m *machine) renewJob(epoch collection.FencingEpoch, now statemachine.Time) (empty, error) {
	job, err := m.findJob(epoch)
	if err == nil {
		job.RenewTime = now
		m.markJob(epoch)
	}
	return empty{}, err
}

func (m *machine) revokeJob(epoch collection.FencingEpoch, now statemachine.Time) (empty, error) {
	job := m.jobs[epoch]
	if job == nil {
		return empty{}, nil
	}
	for index := range job.Plan.Tasks {
		m.endTask(job, index, nil, now)
	}
	if job.Plan.Class != ClassDelete {
		m.queueDeletion(deletionEntry{Scope: scopeJob, Object: collection.ObjectID{Shard: uint32(m.shardID), Epoch: epoch}}, now)
	}
	delete(m.jobs, epoch)
	m.markJob(epoch)
	return empty{}, nil
}

// isLastOfCollection reports whether the task at index ends a run of tasks of one collection.
func (l taskList) isLastOfCollection(index int) bool {
	return index+1 == len(l) || l[index+1].ID != l[index].ID
}

// endTask releases the claim of the job's task at index. installed is the manifest that the task produced, or nil after
// a failure, which delays only its own collection. The caller ends all tasks of the job, in order.
func (m *machine) endTask(job *jobState, index int, installed []manifestEntry, now statemachine.Time) {
	task := &job.Plan.Tasks[index]
	c := m.collections.findCollection(task.ID)
	if c == nil {
		return
	}
	c.activity.tasks = slices.DeleteFunc(c.activity.tasks, func(running *Task) bool { return running == task })
	if installed == nil {
		c.recordFailure(task, job.startTime, now)
	} else if task.Kind != TaskFlushDelta {
		c.failureCount = 0
	}
	if job.Plan.Tasks.isLastOfCollection(index) {
		if installed == nil {
			installed = c.getEntries()
		}
		m.updateQueues(c, installed)
		c.releaseActivity()
	}
}

// recordFailure counts one failure for all tasks that ran at the same time, such as those of a collection's partitions.
func (c *collectionState) recordFailure(task *Task, startTime, now statemachine.Time) {
	const maxFailureCount = 16
	backoff := min(minBackoff<<c.failureCount, maxBackoff)
	if task.Kind == TaskFlushDelta {
		c.activity.flushRetryTime = now + statemachine.Time(min(backoff, maxFlushBackoff))
	}
	if c.failureCount > 0 && startTime < c.retryTime {
		return
	}
	// The duration of the attempt counts against maxBackoff, because it may have waited for a fault that has ended.
	c.retryTime = now + statemachine.Time(min(backoff, max(maxBackoff/4, maxBackoff-time.Duration(now-startTime))))
	if c.failureCount++; c.failureCount > maxFailureCount {
		c.failureCount -= 2 // isHandedOver needs the parity.
	}
}

type commitRequest struct {
	Epoch     collection.FencingEpoch
	BlobSizes []uint64
	// Segments holds, per task, a uvarint count and that many segments.
	Segments []byte
}

func (m *machine) decodeOutputs(request *commitRequest, taskCount int) ([][]collection.Segment, error) {
	outputs := make([][]collection.Segment, taskCount)
	reader := wire.NewReader(request.Segments)
	for index := range outputs {
		for range reader.ReadCount() {
			output := collection.ReadSegment(&reader)
			object, end := output.Object, output.Position+output.Length
			if object.Epoch != request.Epoch || object.Shard != uint32(m.shardID) || int(object.Sequence) >= len(request.BlobSizes) ||
				end < output.Position || end > request.BlobSizes[object.Sequence] {
				return nil, errcode.Errorf(errcode.InvalidArgument, "commit job: segment=%+v is outside the blobs of epoch=%d", output, request.Epoch)
			}
			outputs[index] = append(outputs[index], output)
		}
	}
	if reader.Err() != nil || reader.Len() > 0 {
		return nil, errcode.Errorf(errcode.InvalidArgument, "commit job: the outputs of epoch=%d do not match task_count=%d", request.Epoch, taskCount)
	}
	return outputs, nil
}

func (m *machine) commitJob(request commitRequest, now statemachine.Time) (CommitResult, error) {
	for _, commit := range m.recentCommits {
		if commit.Epoch == request.Epoch {
			return CommitResult{commit.AcceptedCount, commit.RejectedCount}, nil
		}
	}
	job, err := m.findJob(request.Epoch)
	if err != nil {
		return CommitResult{}, err
	}
	tasks := job.Plan.Tasks
	outputs, err := m.decodeOutputs(&request, len(tasks))
	if err != nil {
		return CommitResult{}, err
	}
	for index := range tasks {
		if c := m.findVisible(tasks[index].ID); c != nil && c.hasRunningPredecessor(&tasks[index]) {
			err := errcode.Errorf(errcode.Overloaded,
				"commit job: epoch=%d starts at offset=%d, compacted_offset=%d", request.Epoch, tasks[index].Offsets.Start, c.compactedOffset)
			err.RetryAfter = commitRetryDelay
			return CommitResult{}, err
		}
	}

	objects := make([]*objectState, len(request.BlobSizes))
	for sequence, size := range request.BlobSizes {
		objects[sequence] = m.addObject(collection.ObjectID{Epoch: request.Epoch, Shard: uint32(m.shardID), Sequence: uint32(sequence)}, size, now)
	}
	var result CommitResult
	for index := range tasks {
		installed := m.installOutput(&tasks[index], outputs[index], job.Plan.PartitionRows, now)
		if installed != nil {
			result.AcceptedCount++
		} else {
			result.RejectedCount++
		}
		m.endTask(job, index, installed, now)
	}
	for _, object := range objects {
		m.reviewObject(object, now, now)
	}
	m.finishDeletions(job.Plan.DeleteBefore)
	m.trimHistory(0, now, 2*len(tasks))
	delete(m.jobs, request.Epoch)
	m.markJob(request.Epoch)
	m.recentCommits = append(m.recentCommits[max(0, len(m.recentCommits)+1-maxRecentCommits):],
		commitRecord{Epoch: request.Epoch, AcceptedCount: result.AcceptedCount, RejectedCount: result.RejectedCount})
	return result, nil
}

// installOutput replaces the task's inputs with outputs, and returns the new manifest, or nil if it would be
// invalid. The inputs are still in the manifest, because only the task that claims an entry can remove it.
func (m *machine) installOutput(task *Task, outputs []collection.Segment, partitionRows int, now statemachine.Time) []manifestEntry {
	c := m.findVisible(task.ID)
	if c == nil || len(outputs) == 0 || (task.IsFlush() && task.Offsets.Start != c.compactedOffset) {
		return nil
	}
	compactedOffset, tailTime := c.compactedOffset, now
	if task.IsFlush() {
		batches, _ := c.findBatches(c.compactedOffset)
		compactedOffset, tailTime = task.Offsets.End, batches[0].time
	}
	oldEntries := c.getEntries()
	entries := make([]manifestEntry, 0, len(oldEntries)+1)
	for index := range oldEntries {
		if !task.claimsEntry(&oldEntries[index]) {
			entries = append(entries, oldEntries[index])
		}
	}
	for _, output := range outputs {
		if output.Hashes.Bits > c.partitionBits || !task.Hashes.ContainsRange(output.Hashes) {
			return nil
		}
		entry := manifestEntry{Segment: output, writeTime: tailTime}
		for index := range oldEntries {
			if input := &oldEntries[index]; input.Hashes.OverlapsRange(output.Hashes) && task.claimsEntry(input) {
				entry.writeTime = min(entry.writeTime, input.writeTime)
			}
		}
		entries = appendPerPartition(entries, entry, c.partitionBits)
	}
	sortEntries(entries)
	if validateEntries(entries, c.partitionBits, compactedOffset) != nil {
		return nil
	}

	oldBacklog := c.deltaSize.records
	entries, c.partitionBits = splitPartitions(entries, c.partitionBits, partitionRows)
	m.replaceEntries(c, oldEntries, entries, now)
	if task.IsFlush() {
		m.advanceCompactedOffset(c, compactedOffset, now)
		c.isPurgeRequested = false
	} else if c.deltaSize.records < oldBacklog {
		m.policy.chargeIndexing(c, oldBacklog-c.deltaSize.records, now)
	}
	c.isIndexingRequested = c.isIndexingRequested && c.deltaSize.records >= max(1, oldBacklog)
	c.version++
	m.markCollection(c)
	return entries
}

type jobReply struct {
	Tasks taskList
	// Collections holds, per task, a boolean and then, if that is true, uint8 space, uvarint dimension and the manifest.
	Collections []byte
	LogRanges   logRangeList
	Deletions   []Deletion
	IsUrgent    bool `cbor:",omitempty"`
}

func (m *machine) getJob(epoch collection.FencingEpoch, query *statemachine.Query) (jobReply, error) {
	job, err := m.findJob(epoch)
	if err != nil {
		return jobReply{}, err
	}
	reply := jobReply{Tasks: job.Plan.Tasks, Deletions: m.listDeletions(job.Plan.DeleteBefore)}
	for index, task := range reply.Tasks {
		c := m.findVisible(task.ID)
		canRun := c != nil && (!task.IsFlush() || task.Offsets.Start >= c.compactedOffset)
		if reply.Collections = wire.AppendBool(reply.Collections, canRun); !canRun {
			continue
		}
		described := *c
		if task.Kind == TaskFlushDelta {
			described.entries = slab.Handle{}
		}
		reply.Collections = described.appendManifest(wire.AppendUvarint(append(reply.Collections, byte(c.space)), uint64(c.dimension)))
		if task.IsFlush() {
			reply.LogRanges = c.appendLogRanges(reply.LogRanges, index, task.Offsets)
			reply.IsUrgent = query.Log.ReclaimIndex > 0
		}
	}
	return reply, nil
}
