// Package planner decides which compaction jobs of a shard are due. Of the registry it changes only
// registry.ScheduleState, the retry times and the flags of the text index in StoredState.
package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/blobs"
	"github.com/nerola/logvec/internal/state/shard/dispatch"
	"github.com/nerola/logvec/internal/state/shard/jobs"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxPackBytes bounds the input of a pack job, which the compactor holds in memory.
	maxPackBytes = 32 << 20
	// A task of minLargeTaskBytes shares its pack only with such tasks, because a pack commits after its slowest part.
	minLargeTaskBytes = maxPackBytes / 8
	// maxPackSegments bounds the GETs of a pack job whose inputs cannot be coalesced.
	maxPackSegments = 8192
	// MaxJobEntries bounds a collection's tasks in one job times its manifest entries, because each task reads and
	// installs the whole manifest while it holds the shard. A job may always have the partitions of one split.
	MaxJobEntries = 1 << 15
	// drainGracePeriod is how long an overdue large tail waits for a ClassDrain job before it is flushed as a delta.
	drainGracePeriod = statemachine.Time(5 * time.Second)
	// From UrgentDiskUsage of the WAL budget, secondary compactors help to free it, and a large tail that retains it gets
	// MaxIndexingDelay to be indexed.
	UrgentDiskUsage  = 0.7
	MaxIndexingDelay = statemachine.Time(10 * time.Second)
)

// Planner answers the polls of compactors. It only reads the other parts of the machine.
type Planner struct {
	shardID     statemachine.ShardID
	config      *policy.Config
	registry    *registry.Registry
	jobs        *jobs.Table
	blobs       *blobs.Table
	queues      *Queues
	listBlocked BlockedLister
	slowJobs    slowJobTable
}

// BlockedLister returns the collections in which a recent write did not fit below the backlog limit.
type BlockedLister func(now statemachine.Time) []collection.ID

// New returns a planner for the collections of queues.
func New(
	shardID statemachine.ShardID, queues *Queues, runningJobs *jobs.Table, blobTable *blobs.Table,
	listBlocked BlockedLister,
) *Planner {
	return &Planner{
		shardID: shardID, config: queues.policy.config, registry: queues.registry,
		jobs: runningJobs, blobs: blobTable, queues: queues, listBlocked: listBlocked,
		slowJobs: slowJobTable{reports: map[collection.FencingEpoch]slowJobReport{}},
	}
}

// planBuilder builds one JobPlan from the queues.
type planBuilder struct {
	*Planner
	scope *shardproto.JobScope
	log   statemachine.LogStatus
	// now is the cutoff time of scope.Default. The actual time is queryTime.
	now, queryTime statemachine.Time
	maxTasks       int

	tasks        []shardproto.Task
	byteCount    uint64
	segmentCount int
	// hasLargeTasks is the size class of the pack. deferredCount tasks of the other class are left for the next job.
	hasLargeTasks bool
	deferredCount int
	// splitPartitionRows, if not 0, is the JobPlan.PartitionRows of an early split.
	splitPartitionRows int
}

// buildPlan also returns planner.splitPartitionRows.
func (p *Planner) buildPlan(
	class shardproto.JobClass,
	scope *shardproto.JobScope,
	query *statemachine.Query,
	maxTasks int,
) (shardproto.JobPlan, int) {
	builder := planBuilder{
		Planner:   p,
		scope:     scope,
		log:       query.Log,
		now:       getCutoffTime(scope.Default, p.config, query.Time),
		queryTime: query.Time,
		maxTasks:  maxTasks,
	}
	plan := shardproto.JobPlan{Class: class, LeaseDuration: p.config.LeaseDuration, PartitionRows: p.config.PartitionRows}
	if query.Log.History > p.blobs.GetHistory() {
		return plan, 0 // The next epoch may be that of a lost job, whose blobs a backup needs.
	}
	switch class {
	case shardproto.ClassFlush:
		builder.planPackFlush()
	case shardproto.ClassDrain:
		builder.planDrain()
	case shardproto.ClassPackMerge:
		builder.planPackMerge()
	case shardproto.ClassLargeMerge:
		builder.queues.visitQueue(queueLargeMerge, makeQueueKey(builder.queryTime), builder.planLargeMerge)
	case shardproto.ClassDelete:
		if !query.Log.HasRollback {
			plan.DeleteBefore = p.blobs.PlanDeletions(builder.now)
		}
	case shardproto.ClassCount:
	}
	plan.Tasks = builder.tasks
	return plan, builder.splitPartitionRows
}

func (p *Planner) planJob(request shardproto.PlanRequest, query *statemachine.Query) (shardproto.JobPlan, error) {
	maxTasks := p.config.MaxPackCollections
	if request.Class == shardproto.ClassDrain {
		maxTasks = 1 << manifest.MaxPartitionBits
	}
	plan, splitPartitionRows := p.buildPlan(request.Class, &request.JobScope, query, maxTasks)
	for index := range plan.Tasks {
		c := p.registry.FindVisible(plan.Tasks[index].ID)
		if request.Class == shardproto.ClassDrain || request.Class == shardproto.ClassLargeMerge {
			plan.PartitionRows = cmp.Or(splitPartitionRows, p.queues.policy.getPartitionRows(c))
			break
		}
		// The collections of a pack share one limit. The highest only postpones a split.
		if c.Stored.PartitionBits >= LoadPartitionBits {
			plan.PartitionRows = max(plan.PartitionRows, p.queues.policy.getPartitionRows(c))
		}
	}
	if len(plan.Tasks) > 0 {
		plan.DeadRowTime = new(p.findDeadRowTime(plan.Tasks, query.Time))
	}
	return plan, nil
}

// findDeadRowTime returns shardproto.JobPlan.DeadRowTime. The commit cannot compute it for a collection that is gone by then.
func (p *Planner) findDeadRowTime(tasks shardproto.TaskList, now statemachine.Time) statemachine.Time {
	earliest, readsSegments := now, false
	for index := range tasks {
		if readsSegments = readsSegments || tasks[index].Kind != shardproto.TaskFlushDelta; !tasks.IsLastOfCollection(index) {
			continue
		}
		c := p.registry.FindVisible(tasks[index].ID)
		if tail, _ := c.FindBatches(c.Stored.CompactedOffset); len(tail) > 0 {
			earliest = min(earliest, tail[0].Time)
		}
		if readsSegments {
			for partition := range manifest.IteratePartitions(c.GetEntries()) {
				if deadRowTime, hasDeadRows := manifest.FindDeadRowTime(partition); hasDeadRows {
					earliest = min(earliest, deadRowTime)
				}
			}
		}
		readsSegments = false
	}
	return earliest
}

func (p *Planner) getDueClasses(scope shardproto.JobScope, query *statemachine.Query) (shardproto.DueClasses, error) {
	due := shardproto.DueClasses{
		PollDelay:   p.getPollDelay(&scope),
		PurgeAge:    p.config.PurgeAge,
		SlowFlushes: p.listSlowFlushes(&scope, query),
		SlowJobs:    p.exchangeSlowJobs(&scope, query.Time),
	}
	for class := range shardproto.ClassCount {
		if plan, _ := p.buildPlan(class, &scope, query, 1); !plan.IsEmpty() {
			due.Classes = append(due.Classes, class)
			if class == shardproto.ClassFlush {
				due.FlushBytes = p.registry.FindVisible(plan.Tasks[0].ID).GetTailSize(plan.Tasks[0].Offsets.Start).Bytes
			}
		}
	}
	return due, nil
}

func (p *Planner) getDueClassesWithoutScope(
	held []shardproto.HeldLog,
	query *statemachine.Query,
) (shardproto.DueClasses, error) {
	return p.getDueClasses(shardproto.JobScope{Held: held}, query)
}

// listSlowFlushes omits a flush that scope could not acquire after its revocation.
func (p *Planner) listSlowFlushes(
	scope *shardproto.JobScope,
	query *statemachine.Query,
) (epochs []collection.FencingEpoch) {
	builder := planBuilder{Planner: p, log: query.Log, queryTime: query.Time}
	for epoch, job := range p.jobs.IterateJobs() {
		responsibility := shardproto.Excluded
		if plan := &job.Plan; plan.Class == shardproto.ClassFlush {
			responsibility = scope.Default
		} else if plan.Class == shardproto.ClassDrain && plan.Tasks[0].Kind == shardproto.TaskFlushDelta {
			responsibility = scope.GetResponsibility(plan.Tasks[0].ID)
		}
		isDue := func(task shardproto.Task) bool {
			c := p.registry.FindVisible(task.ID)
			if c == nil {
				return false
			}
			tail, _ := c.FindBatches(c.Stored.CompactedOffset)
			return len(tail) > 0 && builder.isFlushDue(&tail[0], getCutoffTime(responsibility, p.config, query.Time))
		}
		if responsibility != shardproto.Excluded &&
			query.Time-job.StartTime >= statemachine.Time(shardproto.SlowFlushDuration) &&
			slices.ContainsFunc(job.Plan.Tasks, isDue) {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return epochs
}

func (p *Planner) getPollDelay(scope *shardproto.JobScope) time.Duration {
	if !scope.HasPrimary() {
		return p.config.GetSecondaryPollDelay()
	}
	isDraining := false
	p.queues.visitQueue(queueLargeTail, math.MaxUint64, func(c *registry.Collection) bool {
		isDraining = scope.GetResponsibility(c.ID) == shardproto.Primary
		return !isDraining
	})
	for _, job := range p.jobs.IterateJobs() {
		isDraining = isDraining ||
			job.Plan.Class == shardproto.ClassDrain && scope.GetResponsibility(job.Plan.Tasks[0].ID) == shardproto.Primary
	}
	switch {
	case isDraining:
		return policy.UrgentPollDelay
	case scope.Default != shardproto.Primary || p.jobs.GetJobCount() == 0 && p.queues.queues[queueRetention].Len() == 0:
		return max(p.config.GetPollDelay(), min(p.config.FlushAge/8, policy.IdlePollDelay))
	default:
		return p.config.GetPollDelay()
	}
}

// getCutoffTime returns the latest due time of a job that has only collection c.
func (p *planBuilder) getCutoffTime(c *registry.Collection) statemachine.Time {
	return getCutoffTime(p.scope.GetResponsibility(c.ID), p.config, p.queryTime)
}

// getMergeCutoffTime counts a takeover's delay from the last flush, which may have made a merge due at an earlier time.
func (p *planBuilder) getMergeCutoffTime(c *registry.Collection) statemachine.Time {
	if isHandedOver(c) {
		return getHandoverCutoffTime(c, p.scope.GetResponsibility(c.ID), p.config, p.queryTime)
	}
	if cutoffTime := p.getCutoffTime(c); c.Stored.LastFlushTime <= cutoffTime {
		// A failing merge would claim the deltas, or restart the backoff, before every attempt to move them.
		if c.GetSchedule().FailureCount >= 2 && c.Stored.PartitionBits > 0 &&
			slices.ContainsFunc(c.GetEntries(), p.isSharedDeltaBlockingPurge) {
			return max(-1, cutoffTime-statemachine.Time(2*policy.IdlePollDelay))
		}
		return cutoffTime
	}
	return -1
}

func (p *planBuilder) isSharedDeltaBlockingPurge(entry manifest.Entry) bool {
	pack := p.blobs.FindObject(entry.Object)
	return entry.Kind == collection.SegmentDelta && entry.SharedBits > 0 && pack.HasDeadBytes &&
		p.blobs.GetPackPurgeTime(pack) <= p.queryTime
}

// getPackCutoffTime returns cutoffTime, unless the tasks of c in a pack merge are handed over.
func (p *planBuilder) getPackCutoffTime(c *registry.Collection, cutoffTime statemachine.Time) statemachine.Time {
	if isHandedOver(c) {
		return getHandoverCutoffTime(c, p.scope.Default, p.config, p.queryTime)
	}
	return cutoffTime
}

// getTaskLimit returns the task count of the job above which a collection with entries adds no task.
func (p *planBuilder) getTaskLimit(entries []manifest.Entry) int {
	return len(p.tasks) + max(1<<LoadPartitionBits, MaxJobEntries/max(1, len(entries)))
}

func (p *planBuilder) hasRoom() bool {
	return max(len(p.tasks), p.deferredCount) < p.maxTasks && p.byteCount < maxPackBytes && p.segmentCount < maxPackSegments
}

// admitToPack reports whether a task of byteCount has the size class of the pack's first task, which is the most overdue.
func (p *planBuilder) admitToPack(byteCount uint64) bool {
	isLarge := byteCount >= minLargeTaskBytes
	if len(p.tasks) > 0 && isLarge != p.hasLargeTasks {
		p.deferredCount++
		return false
	}
	p.hasLargeTasks = isLarge
	return true
}

func (p *planBuilder) isFlushDue(oldest *registry.Batch, cutoffTime statemachine.Time) bool {
	return p.config.GetFlushTime(p.shardID, oldest.Time) <= cutoffTime || p.isReclaimDue(oldest, cutoffTime)
}

func (p *planBuilder) isReclaimDue(oldest *registry.Batch, cutoffTime statemachine.Time) bool {
	return oldest.Location.Index < p.log.ReclaimIndex &&
		(cutoffTime == p.queryTime || cutoffTime >= 0 && p.log.DiskUsage >= UrgentDiskUsage)
}

// retainsFullLog reports whether batch keeps a log node from freeing a nearly full WAL.
func retainsFullLog(batch *registry.Batch, log statemachine.LogStatus) bool {
	return batch.Location.Index < log.ReclaimIndex && log.DiskUsage >= UrgentDiskUsage
}

func newFlush(
	c *registry.Collection,
	kind shardproto.TaskKind,
	batches []registry.Batch,
	limit collection.LogSize,
) (shardproto.Task, uint64) {
	batches, endOffset := c.CutBatches(batches, limit)
	return shardproto.Task{
			ID:      c.ID,
			Kind:    kind,
			Offsets: collection.OffsetRange{Start: batches[0].StartOffset, End: endOffset},
		}, registry.SumBatchBytes(
			batches,
		)
}

// canIndex is false for a failing or throttled collection, whose log and segments are moved without indexing.
func (p *planBuilder) canIndex(c *registry.Collection) bool {
	return c.GetSchedule().FailureCount == 0 && p.config.CompactionRate <= 0
}

func (p *planBuilder) getDeltaLimit() collection.LogSize {
	limit := p.config.GetDrainSize()
	limit.Bytes = min(limit.Bytes, maxPackBytes)
	return limit
}

// planPackFlush takes the due tails. When the log needs space, it also takes those of at least half of Config.FlushAge,
// so that packs are large and few.
func (p *planBuilder) planPackFlush() {
	isReclaiming := false
	p.queues.visitQueue(queueFlush, math.MaxUint64, func(c *registry.Collection) bool {
		batches, _ := c.FindBatches(c.Stored.CompactedOffset)
		age := p.now - batches[0].Time
		isDue := p.isFlushDue(&batches[0], p.now) || isRequestedFlushDue(c, &batches[0], p.now)
		if !isDue && (!isReclaiming || age < statemachine.Time(p.config.FlushAge/2)) {
			return c.GetSchedule().IsFlushRequested // Older tails may follow.
		}
		awaitsDrain := c.GetSchedule().QueueKeys[queueLargeTail] != notQueued &&
			age < statemachine.Time(p.config.FlushAge)+drainGracePeriod &&
			(age < MaxIndexingDelay || !retainsFullLog(&batches[0], p.log))
		if awaitsDrain || p.queryTime < c.Activity.FlushRetryTime {
			return true
		}
		isReclaiming = isReclaiming || p.isReclaimDue(&batches[0], p.now)
		kind := shardproto.TaskFlushDelta
		if c.Stored.CompactedOffset == 0 && p.canIndex(c) {
			// With no older segment, indexing reads no object either, and saves a merge.
			kind = shardproto.TaskFlushIndexed
		}
		if task, byteCount := newFlush(c, kind, batches, p.getDeltaLimit()); p.admitToPack(byteCount) {
			p.tasks = append(p.tasks, task)
			p.byteCount += byteCount
		}
		return p.hasRoom()
	})
}

// planDrain plans one large flush, or else the indexing of one collection's deltas in all partitions.
func (p *planBuilder) planDrain() {
	var flush shardproto.Task
	flushKey := uint64(math.MaxUint64)
	p.queues.visitQueue(queueLargeTail, math.MaxUint64, func(c *registry.Collection) bool {
		task, oldest, isPlanned := p.planLargeFlush(c)
		if isPlanned {
			flush, flushKey = task, makeQueueKey(oldest)
		}
		return !isPlanned
	})
	// The older work goes first, so that busy tails cannot starve the deltas of another collection.
	p.queues.visitQueue(queueDrain, min(makeQueueKey(p.queryTime), flushKey), func(c *registry.Collection) bool {
		if c.ID != flush.ID || flush.Kind != shardproto.TaskFlushIndexed {
			p.addDueMerges(c, queueDrain, p.getMergeCutoffTime(c))
		}
		return len(p.tasks) == 0
	})
	if len(p.tasks) == 0 && flush.Kind != 0 {
		p.tasks = append(p.tasks, flush)
	} else {
		p.splitPartitionRows = 0
	}
	if len(p.tasks) == 0 {
		p.planBlockedDrain()
	}
}

// planLargeFlush also returns the time of the task's oldest batch.
func (p *planBuilder) planLargeFlush(c *registry.Collection) (shardproto.Task, statemachine.Time, bool) {
	offset, flushCount, _ := c.GetFlushProgress()
	if flushCount > 0 && !slices.Contains(p.scope.Held, shardproto.HeldLog{ID: c.ID, EndOffset: offset}) {
		return shardproto.Task{}, 0, false
	}
	batches, _ := c.FindBatches(offset)
	cutoffTime := p.getCutoffTime(c)
	full, _ := c.CutBatches(batches, p.config.GetDrainSize())
	isFull := c.GetTailSize(offset).ReachesLimit(p.config.GetDrainSize()) && full[len(full)-1].Time <= cutoffTime
	isOld := flushCount == 0 && (p.isFlushDue(&batches[0], cutoffTime) || isRequestedFlushDue(c, &batches[0], cutoffTime))
	if !isOld && !isFull {
		return shardproto.Task{}, 0, false
	}
	if p.canIndex(c) {
		task, _ := newFlush(c, shardproto.TaskFlushIndexed, batches, p.config.GetDrainSize())
		if canStart := c.CanStartTask(&task, c.GetEntries()); canStart || !isOld {
			// While a merge holds deltas, a young tail waits for it: more deltas would have to be indexed in turn.
			isPlanned := canStart && (isOld || p.planEarlySplit(c, &task))
			return task, batches[0].Time, isPlanned
		}
	}
	task, _ := newFlush(c, shardproto.TaskFlushDelta, batches, p.getDeltaLimit())
	return task, batches[0].Time, flushCount == 0 && p.now >= c.Activity.FlushRetryTime
}

// planLargeMerge adds the collection's most overdue merge, and returns true if it has none. The partitions that share
// the inputs after a split are merged in the same job, so that one compactor reads them once.
func (p *planBuilder) planLargeMerge(c *registry.Collection) bool {
	entries := c.GetEntries()
	merges := slices.DeleteFunc(p.queues.policy.listMerges(c, entries), func(merge plannedMerge) bool {
		return merge.queue != queueLargeMerge || merge.dueTime > p.getMergeCutoffTime(c)
	})
	if len(merges) == 0 {
		return true
	}
	first := slices.MinFunc(merges, compareDueTimes)
	// Within a partition, the order of preference decides.
	first = merges[slices.IndexFunc(merges, func(merge plannedMerge) bool { return merge.task.Hashes == first.task.Hashes })]
	taskLimit := min(p.maxTasks, p.getTaskLimit(entries))
	for _, merge := range merges {
		isNewPartition := len(p.tasks) == 0 || p.tasks[len(p.tasks)-1].Hashes != merge.task.Hashes
		if merge.firstObject == first.firstObject && merge.task.Offsets == first.task.Offsets && isNewPartition &&
			len(p.tasks) < taskLimit {
			p.addMerge(c, &merge)
		}
	}
	return false
}

func compareDueTimes(left, right plannedMerge) int { return cmp.Compare(left.dueTime, right.dueTime) }

// addDueMerges adds the collection's due merges of one queue, and reports whether the job has room for more.
func (p *planBuilder) addDueMerges(c *registry.Collection, queue queueID, cutoffTime statemachine.Time) bool {
	if c.GetSchedule().QueueKeys[queue] > makeQueueKey(cutoffTime) {
		return p.hasRoom()
	}
	entries := c.GetEntries()
	taskLimit, merges := p.getTaskLimit(entries), p.queues.policy.listMerges(c, entries)
	if queue == queueDrain {
		// The job may not have room for all partitions, and the last ones must not starve.
		slices.SortStableFunc(merges, compareDueTimes)
	}
	var visitedPartitions []collection.HashRange
	for _, merge := range merges {
		if merge.queue != queue || merge.dueTime > cutoffTime || len(p.tasks) >= min(p.maxTasks, taskLimit) ||
			slices.Contains(visitedPartitions, merge.task.Hashes) {
			continue
		}
		// A deferred merge also excludes its partition's alternatives, which would claim its inputs.
		visitedPartitions = append(visitedPartitions, merge.task.Hashes)
		if queue != queuePackMerge || p.admitToPack(merge.byteCount) {
			p.addMerge(c, &merge)
		}
	}
	return p.hasRoom()
}

func (p *planBuilder) addMerge(c *registry.Collection, merge *plannedMerge) {
	p.tasks = append(p.tasks, merge.task)
	p.byteCount += merge.byteCount
	p.segmentCount += merge.segmentCount
	if merge.queue == queuePackMerge {
		// Each failure shrinks the job, which isolates a collection that crashes compactors.
		p.maxTasks = min(p.maxTasks, max(1, p.config.MaxPackCollections>>(2*c.GetSchedule().FailureCount)))
	}
}

// planPackMerge serves the merge queue and the rewrite queue, starting with the one that is more overdue.
func (p *planBuilder) planPackMerge() {
	merge, hasMerge := p.queues.queues[queuePackMerge].Min()
	pack, hasPack := p.blobs.FindFirstRewrite()
	if hasPack && (!hasMerge || makeQueueKey(pack.RewriteTime) < merge.key) {
		p.planRewrites()
	}
	if len(p.tasks) == 0 {
		p.queues.visitQueue(queuePackMerge, makeQueueKey(p.queryTime), func(c *registry.Collection) bool {
			return p.scope.Default != shardproto.Excluded && p.addDueMerges(c, queuePackMerge, p.getPackCutoffTime(c, p.now))
		})
	}
	if len(p.tasks) == 0 {
		p.planRewrites()
	}
}

// planRewrites copies the live segments out of packs that are under half live or hold old dead rows.
func (p *planBuilder) planRewrites() {
	var visitedPacks []collection.ObjectID
	p.blobs.VisitRewrites(func(pack *blobs.Object) bool {
		if pack.RewriteTime > p.now {
			return false
		}
		visitedPacks = append(visitedPacks, pack.ID)
		for _, member := range pack.Members {
			c := p.registry.GetSlot(member)
			// Polls repeat this scan while the copies run, so it skips busy small collections without decoding them.
			isBusy := len(c.GetTasks()) > 0 && p.queues.policy.isSmall(c)
			if !c.IsVisible() || p.getPackCutoffTime(c, p.queryTime) < c.GetSchedule().RetryTime || isBusy {
				continue
			}
			p.addRewrites(c, pack.ID)
			if !p.hasRoom() {
				if c.GetSchedule().FailureCount > 0 {
					p.addLaterRewrites(c, visitedPacks)
				}
				return false
			}
		}
		return true
	})
}

// addLaterRewrites moves the segments of c out of its other due packs, regardless of maxTasks. A collection has one
// backoff, so a copy that always fails would otherwise take every attempt.
func (p *planBuilder) addLaterRewrites(c *registry.Collection, visitedPacks []collection.ObjectID) {
	entries := c.GetEntries()
	for index, taskLimit := 0, p.getTaskLimit(entries); index < len(entries) && len(p.tasks) < taskLimit && p.byteCount < maxPackBytes; index++ {
		pack := p.blobs.FindObject(entries[index].Object)
		if pack.NeedsRewrite && pack.RewriteTime <= p.now && !slices.Contains(visitedPacks, pack.ID) {
			visitedPacks = append(visitedPacks, pack.ID)
			p.addRewrites(c, pack.ID)
		}
	}
}

// addRewrites moves a collection's segments out of a pack. If that would copy most of a collection that
// needs a merge later, the merge runs now instead.
func (p *planBuilder) addRewrites(c *registry.Collection, pack collection.ObjectID) {
	entries := c.GetEntries()
	for index, taskLimit := 0, p.getTaskLimit(entries); index < len(entries) && len(p.tasks) < taskLimit; index++ {
		entry := &entries[index]
		if entry.Object != pack || c.IsClaimed(entry) {
			continue
		}
		// A shared segment is not copied once per partition: the merges that replace it are already planned. Those fail while
		// an older segment is damaged, so a due purge moves each partition's part of a delta.
		if entry.SharedBits > 0 {
			if p.isSharedDeltaBlockingPurge(*entry) {
				p.addRewrite(c, shardproto.TaskConcatenate, entries[index:index+1])
			}
			continue
		}
		if len(entries) > 1 && 2*entry.Length >= c.Derived.SegmentBytes && p.queues.policy.isSmall(c) && p.canIndex(c) {
			p.addRewrite(c, shardproto.TaskMerge, entries)
			return
		}
		p.addRewrite(c, shardproto.TaskCopy, entries[index:index+1])
	}
}

// addRewrite defers a task of the other size class. It does not separate those of a failing collection, which share
// one backoff.
func (p *planBuilder) addRewrite(c *registry.Collection, kind shardproto.TaskKind, run []manifest.Entry) {
	merge := newMerge(c, kind, run, queuePackMerge, 0)
	sharesAttempt := c.GetSchedule().FailureCount > 0 &&
		slices.ContainsFunc(p.tasks, func(task shardproto.Task) bool { return task.ID == c.ID })
	if sharesAttempt || p.admitToPack(merge.byteCount) {
		p.addMerge(c, &merge)
	}
}

// Register adds the handlers of p to table.
func (p *Planner) Register(table *dispatch.Table) {
	dispatch.AddCommand(table, shardproto.CommandRequestIndexing, version.Base, p.queues.requestIndexing)
	dispatch.AddCommand(table, shardproto.CommandRequestPurge, version.Base, p.queues.requestPurge)
	dispatch.AddCommand(table, shardproto.CommandRequestTextIndex, version.TextSections, p.queues.requestTextIndex)
	dispatch.AddCommand(table, shardproto.CommandRequestCaseFoldedText, version.StateValidation, p.queues.requestCaseFoldedText)
	dispatch.AddRead(table, shardproto.ReadPurgeCandidates, p.queues.listPurgeCandidates)
	dispatch.AddRead(table, shardproto.ReadPlan, p.planJob)
	dispatch.AddRead(table, shardproto.ReadDueClassesInScope, p.getDueClasses)
	dispatch.AddRead(table, shardproto.ReadDueClasses, p.getDueClassesWithoutScope)
}
