// Package jobs holds a shard's running compaction jobs, and assigns their fencing epochs.
package jobs

import (
	"iter"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxRecentCommits bounds the results kept for repeated commits. An older repetition is reported as fenced.
const maxRecentCommits = 256

type Job struct {
	Plan      shardproto.JobPlan
	RenewTime statemachine.Time
	// DeleteTime is the earliest deletion of a hidden collection that was removed during the job, or nil.
	DeleteTime *statemachine.Time `cbor:",omitempty"`
	// StartTime is not stored.
	StartTime statemachine.Time `cbor:"-"`
}

// Table holds the running jobs, and the results of the latest ones.
type Table struct {
	shardID       statemachine.ShardID
	nextEpoch     collection.FencingEpoch
	running       map[collection.FencingEpoch]*Job
	recentCommits []checkpoint.CommitRecord
	changedEpochs []collection.FencingEpoch
	isHeaderDirty bool
}

// NewTable returns a table whose first epoch is 1.
func NewTable(shardID statemachine.ShardID) *Table {
	return &Table{shardID: shardID, nextEpoch: 1, running: map[collection.FencingEpoch]*Job{}}
}

// GetNextEpoch returns the epoch of the next job.
func (t *Table) GetNextEpoch() collection.FencingEpoch { return t.nextEpoch }

// GetJobCount returns the number of running jobs.
func (t *Table) GetJobCount() int { return len(t.running) }

// IterateJobs yields the running jobs in an unspecified order.
func (t *Table) IterateJobs() iter.Seq2[collection.FencingEpoch, *Job] {
	return maps.All(t.running)
}

// FindJob returns nil unless the job is running.
func (t *Table) FindJob(epoch collection.FencingEpoch) *Job { return t.running[epoch] }

// RequireJob returns errcode.Fenced unless the job is running.
func (t *Table) RequireJob(epoch collection.FencingEpoch) (*Job, error) {
	if job := t.running[epoch]; job != nil {
		return job, nil
	}
	return nil, errcode.Errorf(errcode.Fenced,
		"job is not running: shard=%d epoch=%d next_epoch=%d", t.shardID, epoch, t.nextEpoch)
}

// StartJob assigns the next epoch to plan.
func (t *Table) StartJob(plan shardproto.JobPlan, now statemachine.Time) collection.FencingEpoch {
	epoch := t.nextEpoch
	t.nextEpoch++
	t.running[epoch] = &Job{Plan: plan, RenewTime: now, StartTime: now}
	t.markJob(epoch)
	return epoch
}

func (t *Table) renewJob(epoch collection.FencingEpoch, now statemachine.Time) (shardproto.Empty, error) {
	job, err := t.RequireJob(epoch)
	if err == nil {
		job.RenewTime = now
		t.markJob(epoch)
	}
	return shardproto.Empty{}, err
}

// IsLeaseExpired extends the lease of a large merge by a quarter of the time for which it was renewed, up to six more
// leases. No writer waits for it, and a shard that commits no renewal for seconds would discard minutes of work.
func (j *Job) IsLeaseExpired(now statemachine.Time) bool {
	lease := statemachine.Time(j.Plan.LeaseDuration)
	if j.Plan.Class == shardproto.ClassLargeMerge {
		lease += min((j.RenewTime-j.StartTime)/4, 6*lease)
	}
	return now-j.RenewTime > lease
}

// GetDeadRowTime returns the time from which the rejected outputs of a commit at now count as deleted.
func (j *Job) GetDeadRowTime(now statemachine.Time) statemachine.Time {
	if j.DeleteTime != nil {
		return min(now, *j.DeleteTime)
	}
	return now
}

// RecordDeletion tells the jobs of a hidden collection that their outputs hold rows that were deleted at deleteTime.
func (t *Table) RecordDeletion(id collection.ID, deleteTime statemachine.Time) {
	for epoch, job := range t.running {
		if slices.ContainsFunc(job.Plan.Tasks, func(task shardproto.Task) bool { return task.ID == id }) {
			job.DeleteTime = new(job.GetDeadRowTime(deleteTime))
			t.markJob(epoch)
		}
	}
}

// CancelTasks clears the IDs of the tasks for which isCanceled is true, so that their outputs are rejected even if the
// collections return. It returns, in order, the jobs that have thereby lost their last task.
func (t *Table) CancelTasks(isCanceled func(collection.ID) bool) (emptiedEpochs []collection.FencingEpoch) {
	for epoch, job := range t.running {
		hasCanceled, hasRemaining := false, false
		for index := range job.Plan.Tasks {
			switch task := &job.Plan.Tasks[index]; {
			case task.ID == collection.ID{}:
			case isCanceled(task.ID):
				task.ID, hasCanceled = collection.ID{}, true
			default:
				hasRemaining = true
			}
		}
		if hasCanceled {
			t.markJob(epoch)
		}
		if hasCanceled && !hasRemaining {
			emptiedEpochs = append(emptiedEpochs, epoch)
		}
	}
	slices.Sort(emptiedEpochs)
	return emptiedEpochs
}

// EndJob fences epoch.
func (t *Table) EndJob(epoch collection.FencingEpoch) {
	delete(t.running, epoch)
	t.markJob(epoch)
}

// RecordCommit ends a job, and keeps its result for FindCommit.
func (t *Table) RecordCommit(epoch collection.FencingEpoch, result shardproto.CommitResult) {
	t.EndJob(epoch)
	t.recentCommits = append(t.recentCommits[max(0, len(t.recentCommits)+1-maxRecentCommits):],
		checkpoint.CommitRecord{Epoch: epoch, AcceptedCount: result.AcceptedCount, RejectedCount: result.RejectedCount})
}

// FindCommit returns the result of a recent commit.
func (t *Table) FindCommit(epoch collection.FencingEpoch) (shardproto.CommitResult, bool) {
	for _, commit := range t.recentCommits {
		if commit.Epoch == epoch {
			return shardproto.CommitResult{AcceptedCount: commit.AcceptedCount, RejectedCount: commit.RejectedCount}, true
		}
	}
	return shardproto.CommitResult{}, false
}

// SkipToEpoch discards the recent commits, and continues the epochs at minEpoch or later.
func (t *Table) SkipToEpoch(minEpoch collection.FencingEpoch) {
	t.nextEpoch, t.recentCommits, t.isHeaderDirty = max(t.nextEpoch, minEpoch), nil, true
}

func (t *Table) markJob(epoch collection.FencingEpoch) {
	t.changedEpochs, t.isHeaderDirty = append(t.changedEpochs, epoch), true
}

// WriteChanges writes the changed jobs, sets the table's fields of header, and reports whether those have changed.
func (t *Table) WriteChanges(writer statemachine.ChangeWriter, header *checkpoint.Header) (isHeaderDirty bool) {
	for _, epoch := range t.changedEpochs {
		if job := t.running[epoch]; job != nil {
			writer.SetKey(checkpoint.MakeNumberKey(checkpoint.KeyJob, uint64(epoch)), checkpoint.EncodeRecord(job))
		} else {
			writer.DeleteKey(checkpoint.MakeNumberKey(checkpoint.KeyJob, uint64(epoch)))
		}
	}
	header.NextEpoch, header.RecentCommits, isHeaderDirty = t.nextEpoch, t.recentCommits, t.isHeaderDirty
	t.changedEpochs, t.isHeaderDirty = nil, false
	return isHeaderDirty
}

// LoadHeader restores the fields that WriteChanges sets.
func (t *Table) LoadHeader(header *checkpoint.Header) {
	t.nextEpoch, t.recentCommits = header.NextEpoch, header.RecentCommits
}

// LoadJob restores a running job.
func (t *Table) LoadJob(epoch collection.FencingEpoch, value []byte) (*Job, error) {
	job := &Job{}
	t.running[epoch] = job
	return job, wire.Unmarshal(value, job)
}

// Register adds the handlers of t to table.
func (t *Table) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandRenewJob, version.Base, t.renewJob)
}

// MarkAllKeysChanged makes the next WriteChanges write every key.
func (t *Table) MarkAllKeysChanged() {
	t.changedEpochs, t.isHeaderDirty = slices.AppendSeq(t.changedEpochs, maps.Keys(t.running)), true
}
