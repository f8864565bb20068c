package shard

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/blobs"
	"github.com/nerola/logvec/internal/state/shard/jobs"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// commitRetryDelay is the wait of a flush that is ready before its predecessor.
	commitRetryDelay = 10 * time.Millisecond
)

func (m *Machine) applyAcquisition(plan shardproto.JobPlan, command *statemachine.Command) (collection.FencingEpoch, error) {
	getRules(command).restrictPlan(&plan)
	return m.AcquireJob(plan, command.Time)
}

// AcquireJob starts the tasks of plan that are still possible. It returns epoch 0 if there are none.
func (m *Machine) AcquireJob(plan shardproto.JobPlan, now statemachine.Time) (collection.FencingEpoch, error) {
	if plan.Class >= shardproto.ClassCount || plan.PartitionRows <= 0 ||
		(plan.Class == shardproto.ClassDelete) != (plan.DeleteBefore > 0) {
		return 0, errcode.Errorf(errcode.InvalidArgument,
			"acquire job: class=%d, partition_rows=%d, delete_before=%d", plan.Class, plan.PartitionRows, plan.DeleteBefore)
	}
	if plan.Class == shardproto.ClassDelete && !m.blobs.CanDeleteBefore(plan.DeleteBefore) {
		return 0, nil
	}
	// Collections point into the array of accepted tasks, so it must not be reallocated.
	proposed := plan.Tasks
	plan.Tasks = make([]shardproto.Task, 0, len(proposed))
	for index, task := range proposed {
		c := m.registry.FindVisible(task.ID)
		if c == nil {
			continue
		}
		// A delta flush claims no segment, so it changes no merge.
		var entries []manifest.Entry
		if task.Kind != shardproto.TaskFlushDelta {
			entries = c.GetEntries()
		}
		if c.CanStartTask(&task, entries) {
			plan.Tasks = append(plan.Tasks, task)
			c.AddTask(&plan.Tasks[len(plan.Tasks)-1])
			m.queues.UpdateTailQueues(c)
		}
		if task.Kind != shardproto.TaskFlushDelta && proposed.IsLastOfCollection(index) {
			m.queues.UpdateMergeQueues(c, entries)
		}
	}
	if plan.IsEmpty() {
		return 0, nil
	}
	plan.Retentions = m.changeFeeds.PlanRetentions(plan.Tasks, now)
	return m.jobs.StartJob(plan, now), nil
}

func (m *Machine) revokeJob(epoch collection.FencingEpoch, now statemachine.Time) (shardproto.Empty, error) {
	job := m.jobs.FindJob(epoch)
	if job == nil {
		return shardproto.Empty{}, nil
	}
	for index := range job.Plan.Tasks {
		m.endTask(job, index, nil, now)
	}
	if job.Plan.Class != shardproto.ClassDelete {
		m.blobs.QueueJobUploads(epoch, now)
	}
	m.jobs.EndJob(epoch)
	return shardproto.Empty{}, nil
}

// endTask releases the claim of the job's task at index. installed is the manifest that the task produced, or nil after
// a failure, which delays only its own collection. The caller ends all tasks of the job, in order.
func (m *Machine) endTask(job *jobs.Job, index int, installed []manifest.Entry, now statemachine.Time) {
	task := &job.Plan.Tasks[index]
	c := m.registry.FindCollection(task.ID)
	if c == nil {
		return
	}
	c.RemoveTask(task)
	if installed == nil {
		planner.RecordFailure(c, task, job.StartTime, now)
	} else if task.Kind != shardproto.TaskFlushDelta {
		schedule := c.GetSchedule()
		schedule.FailureCount = 0
		c.SetSchedule(schedule)
	}
	if job.Plan.Tasks.IsLastOfCollection(index) {
		if installed == nil {
			installed = c.GetEntries()
		}
		m.queues.UpdateQueues(c, installed)
		c.ReleaseActivity()
	}
}

func (m *Machine) decodeOutputs(request *shardproto.CommitRequest, taskCount int) ([][]collection.Segment, error) {
	outputs := make([][]collection.Segment, taskCount)
	reader := wire.NewReader(request.Segments)
	for index := range outputs {
		for range reader.ReadCount() {
			output := collection.ReadSegment(&reader)
			object, end := output.Object, output.Position+output.Length
			if object.Epoch != request.Epoch || object.Shard != uint32(m.shardID) || int(object.Sequence) >= len(request.BlobSizes) ||
				end < output.Position ||
				end > request.BlobSizes[object.Sequence] {
				return nil, errcode.Errorf(
					errcode.InvalidArgument,
					"commit job: segment=%+v is outside the blobs of epoch=%d",
					output,
					request.Epoch,
				)
			}
			outputs[index] = append(outputs[index], output)
		}
	}
	if reader.Err() != nil || reader.Len() > 0 {
		return nil, errcode.Errorf(
			errcode.InvalidArgument,
			"commit job: the outputs of epoch=%d do not match task_count=%d",
			request.Epoch,
			taskCount,
		)
	}
	return outputs, nil
}

func (m *Machine) CommitJob(
	request shardproto.CommitRequest, now statemachine.Time,
) (shardproto.CommitResult, error) {
	return m.commitJob(request, now, currentRules)
}

func (m *Machine) commitJob(request shardproto.CommitRequest, now statemachine.Time, rules applyRules) (shardproto.CommitResult, error) {
	if result, isRepeated := m.jobs.FindCommit(request.Epoch); isRepeated {
		return result, nil
	}
	job, err := m.jobs.RequireJob(request.Epoch)
	if err != nil {
		return shardproto.CommitResult{}, err
	}
	tasks := job.Plan.Tasks
	outputs, err := m.decodeOutputs(&request, len(tasks))
	if err != nil {
		return shardproto.CommitResult{}, err
	}
	for index := range tasks {
		if c := m.registry.FindVisible(tasks[index].ID); c != nil && c.HasRunningPredecessor(&tasks[index]) {
			err := errcode.Errorf(
				errcode.Overloaded,
				"commit job: epoch=%d starts at offset=%d, compacted_offset=%d",
				request.Epoch,
				tasks[index].Offsets.Start,
				c.Stored.CompactedOffset,
			)
			err.RetryAfter = commitRetryDelay
			return shardproto.CommitResult{}, err
		}
	}

	objects := make([]*blobs.Object, len(request.BlobSizes))
	for sequence, size := range request.BlobSizes {
		objects[sequence] = m.blobs.AddObject(
			collection.ObjectID{Epoch: request.Epoch, Shard: uint32(m.shardID), Sequence: uint32(sequence)},
			size,
			now,
		)
	}
	var result shardproto.CommitResult
	deadRowTime := job.GetDeadRowTime(now)
	for index := range tasks {
		outputs[index] = rules.restrictOutput(outputs[index])
		installed := m.installOutput(&tasks[index], outputs[index], &job.Plan, now)
		if installed != nil {
			result.AcceptedCount++
		} else {
			result.RejectedCount++
		}
		if installed == nil && len(outputs[index]) > 0 && job.Plan.DeadRowTime != nil {
			deadRowTime = min(deadRowTime, *job.Plan.DeadRowTime)
		}
		m.endTask(job, index, installed, now)
	}
	for _, object := range objects {
		m.blobs.ReviewObject(object, deadRowTime, now)
	}
	m.blobs.FinishDeletions(job.Plan.DeleteBefore)
	m.registry.TrimHistory(0, now, 2*len(tasks))
	m.jobs.RecordCommit(request.Epoch, result)
	return result, nil
}

// installOutput replaces the task's inputs with outputs, and returns the new manifest, or nil if it would be
// invalid. The inputs are still in the manifest, because only the task that claims an entry can remove it.
func (m *Machine) installOutput(
	task *shardproto.Task,
	outputs []collection.Segment,
	plan *shardproto.JobPlan,
	now statemachine.Time,
) []manifest.Entry {
	c := m.registry.FindVisible(task.ID)
	if c == nil || m.slots.IsFrozen(task.ID) || len(outputs) == 0 ||
		(task.IsFlush() && task.Offsets.Start != c.Stored.CompactedOffset) {
		return nil
	}
	compactedOffset, tailTime := c.Stored.CompactedOffset, now
	if task.IsFlush() {
		batches, _ := c.FindBatches(c.Stored.CompactedOffset)
		compactedOffset, tailTime = task.Offsets.End, batches[0].Time
	}
	oldEntries := c.GetEntries()
	entries := make([]manifest.Entry, 0, len(oldEntries)+1)
	for index := range oldEntries {
		if !task.ClaimsSegment(&oldEntries[index].Segment) {
			entries = append(entries, oldEntries[index])
		}
	}
	for _, output := range outputs {
		if output.Hashes.Bits > c.Stored.PartitionBits || !task.Hashes.ContainsRange(output.Hashes) {
			return nil
		}
		entry := manifest.Entry{Segment: output, WriteTime: tailTime}
		for index := range oldEntries {
			if input := &oldEntries[index]; input.Hashes.OverlapsRange(output.Hashes) && task.ClaimsSegment(&input.Segment) {
				entry.WriteTime = min(entry.WriteTime, input.WriteTime)
				if input.HasFeedTombstones() && entry.HasFeedTombstones() {
					entry.TombstoneTime = input.TombstoneTime
				}
			}
		}
		if retention := plan.Retentions.FindRetention(task.ID); retention != nil && entry.HasFeedTombstones() && task.Kind != shardproto.TaskCopy {
			entry.TombstoneTime = retention.Time
		}
		entries = manifest.AppendPerPartition(entries, entry, c.Stored.PartitionBits)
	}
	manifest.SortEntries(entries)
	if manifest.ValidateEntries(entries, c.Stored.PartitionBits, compactedOffset) != nil {
		return nil
	}

	oldBacklog := c.Derived.DeltaSize.Records
	entries, c.Stored.PartitionBits = manifest.SplitPartitions(entries, c.Stored.PartitionBits, plan.PartitionRows)
	m.replaceEntries(c, oldEntries, entries, now)
	if task.IsFlush() {
		m.registry.AdvanceCompactedOffset(c, compactedOffset, now)
		m.uploads.RemoveFlushedUploads(c)
	} else if c.Derived.DeltaSize.Records < oldBacklog {
		m.queues.ChargeIndexing(c, oldBacklog-c.Derived.DeltaSize.Records, now)
	}
	schedule := c.GetSchedule()
	if task.IsFlush() {
		schedule.IsPurgeRequested, schedule.IsFlushRequested = schedule.IsFlushRequested, false
		schedule.IsIndexingRequested, schedule.HasIdleExpiry = schedule.IsIndexingRequested || schedule.HasIdleExpiry, false
	}
	schedule.IsIndexingRequested = schedule.IsIndexingRequested && c.Derived.DeltaSize.Records >= max(1, oldBacklog)
	c.SetSchedule(schedule)
	m.expiries.RecordManifest(c, entries)
	c.Stored.Version++
	m.registry.MarkCollection(c)
	return entries
}

func (m *Machine) getJob(epoch collection.FencingEpoch, query *statemachine.Query) (shardproto.JobReply, error) {
	job, err := m.jobs.RequireJob(epoch)
	if err != nil {
		return shardproto.JobReply{}, err
	}
	reply := shardproto.JobReply{Tasks: job.Plan.Tasks, Deletions: m.blobs.ListDeletions(job.Plan.DeleteBefore)}
	reply.ClusterVersion, reply.Retentions = query.Version, job.Plan.Retentions
	for index, task := range reply.Tasks {
		c := m.registry.FindVisible(task.ID)
		canRun := c != nil && (!task.IsFlush() || task.Offsets.Start >= c.Stored.CompactedOffset)
		if reply.Collections = wire.AppendBool(reply.Collections, canRun); !canRun {
			continue
		}
		if c.Stored.IndexesText {
			reply.TextIndexedTasks = append(reply.TextIndexedTasks, index)
		}
		described := *c
		if task.Kind == shardproto.TaskFlushDelta {
			described.Stored.Entries = slab.Handle{}
		}
		reply.Collections = described.AppendManifest(
			wire.AppendUvarint(append(reply.Collections, byte(c.Stored.Space)), uint64(c.Stored.Dimension)),
		)
		if task.IsFlush() {
			reply.LogRanges = c.AppendLogRanges(reply.LogRanges, index, task.Offsets)
			reply.IsUrgent = query.Log.ReclaimIndex > 0 && !query.Log.IsReclaimPaced
		}
	}
	return reply, nil
}
