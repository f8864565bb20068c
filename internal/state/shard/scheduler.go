package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxPackBytes bounds the input of a pack job, which the compactor holds in memory.
	maxPackBytes = 32 << 20
	// maxPackSegments bounds the GETs of a pack job whose inputs cannot be coalesced.
	maxPackSegments = 8192
	// maxJobEntries bounds a collection's tasks in one job times its manifest entries, because each task reads and installs
	// the whole manifest while it holds the shard. A job may always have the partitions of one split.
	maxJobEntries = 1 << 15
	// drainGracePeriod is how long an overdue large tail waits for a ClassDrain job before it is flushed as a delta.
	drainGracePeriod = statemachine.Time(5 * time.Second)
	// From urgentDiskUsage of the WAL budget, secondary compactors help to free it, and a large tail that retains it gets
	// maxIndexingDelay to be indexed.
	urgentDiskUsage  = 0.7
	maxIndexingDelay = statemachine.Time(10 * time.Second)
)

// planner builds one jobPlan from the queues. It only reads the machine.
type planner struct {
	*machine
	scope *JobScope
	log   statemachine.LogStatus
	// now is the cutoff time of scope.Default. The actual time is queryTime.
	now, queryTime statemachine.Time
	maxTasks       int

	tasks        []Task
	byteCount    uint64
	segmentCount int
	// splitPartitionRows, if not 0, is the jobPlan.PartitionRows of an early split.
	splitPartitionRows int
}

// buildPlan also returns planner.splitPartitionRows.
func (m *machine) buildPlan(class JobClass, scope *JobScope, query *statemachine.Query, maxTasks int) (jobPlan, int) {
	p := planner{machine: m, scope: scope, log: query.Log, now: scope.Default.getCutoffTime(m.config, query.Time), queryTime: query.Time, maxTasks: maxTasks}
	plan := jobPlan{Class: class, LeaseDuration: m.config.LeaseDuration, PartitionRows: m.config.PartitionRows}
	switch class {
	case ClassFlush:
		p.planPackFlush()
	case ClassDrain:
		p.planDrain()
	case ClassPackMerge:
		p.planPackMerge()
	case ClassLargeMerge:
		p.visitQueue(queueLargeMerge, makeQueueKey(p.queryTime), p.planLargeMerge)
	case ClassDelete:
		if !query.Log.HasRollback {
			plan.DeleteBefore = m.planDeletions(p.now)
		}
	case ClassCount:
	}
	plan.Tasks = p.tasks
	return plan, p.splitPartitionRows
}

func (m *machine) planJob(request planRequest, query *statemachine.Query) (jobPlan, error) {
	maxTasks := m.config.MaxPackCollections
	if request.Class == ClassDrain {
		maxTasks = 1 << maxPartitionBits
	}
	plan, splitPartitionRows := m.buildPlan(request.Class, &request.JobScope, query, maxTasks)
	for index := range plan.Tasks {
		c := m.findVisible(plan.Tasks[index].ID)
		if request.Class == ClassDrain || request.Class == ClassLargeMerge {
			plan.PartitionRows = cmp.Or(splitPartitionRows, m.policy.getPartitionRows(c))
			break
		}
		// The collections of a pack share one limit. The highest only postpones a split.
		if c.partitionBits >= loadPartitionBits {
			plan.PartitionRows = max(plan.PartitionRows, m.policy.getPartitionRows(c))
		}
	}
	return plan, nil
}

func (m *machine) getDueClasses(scope JobScope, query *statemachine.Query) (DueClasses, error) {
	due := DueClasses{PollDelay: m.getPollDelay(&scope), PurgeAge: m.config.PurgeAge, SlowFlushes: m.listSlowFlushes(&scope, query)}
	for class := range ClassCount {
		if plan, _ := m.buildPlan(class, &scope, query, 1); !plan.isEmpty() {
			due.Classes = append(due.Classes, class)
			if class == ClassFlush {
				due.FlushBytes = m.findVisible(plan.Tasks[0].ID).getTailSize(plan.Tasks[0].Offsets.Start).bytes
			}
		}
	}
	return due, nil
}

// listSlowFlushes omits a flush that scope could not acquire after its revocation.
func (m *machine) listSlowFlushes(scope *JobScope, query *statemachine.Query) (epochs []collection.FencingEpoch) {
	p := planner{machine: m, log: query.Log, queryTime: query.Time}
	for epoch, job := range m.jobs {
		responsibility := Excluded
		if plan := &job.Plan; plan.Class == ClassFlush {
			responsibility = scope.Default
		} else if plan.Class == ClassDrain && plan.Tasks[0].Kind == TaskFlushDelta {
			responsibility = scope.getResponsibility(plan.Tasks[0].ID)
		}
		isDue := func(task Task) bool {
			c := m.findVisible(task.ID)
			if c == nil {
				return false
			}
			tail, _ := c.findBatches(c.compactedOffset)
			return len(tail) > 0 && p.isFlushDue(&tail[0], responsibility.getCutoffTime(m.config, query.Time))
		}
		if responsibility != Excluded && query.Time-job.startTime >= statemachine.Time(SlowFlushDuration) && slices.ContainsFunc(job.Plan.Tasks, isDue) {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return epochs
}

func (m *machine) getPollDelay(scope *JobScope) time.Duration {
	if !scope.HasPrimary() {
		return m.config.getSecondaryPollDelay()
	}
	isDraining := false
	m.visitQueue(queueLargeTail, math.MaxUint64, func(c *collectionState) bool {
		isDraining = scope.getResponsibility(c.id) == Primary
		return !isDraining
	})
	for _, job := range m.jobs {
		isDraining = isDraining || job.Plan.Class == ClassDrain && scope.getResponsibility(job.Plan.Tasks[0].ID) == Primary
	}
	switch {
	case isDraining:
		return urgentPollDelay
	case scope.Default != Primary || len(m.jobs) == 0 && m.queues[queueRetention].Len() == 0:
		return max(m.config.getPollDelay(), min(m.config.FlushAge/8, idlePollDelay))
	default:
		return m.config.getPollDelay()
	}
}

// getCutoffTime returns the latest due time of a job that has only collection c.
func (p *planner) getCutoffTime(c *collectionState) statemachine.Time {
	return p.scope.getResponsibility(c.id).getCutoffTime(p.config, p.queryTime)
}

// getMergeCutoffTime counts a takeover's delay from the last flush, which may have made a merge due at an earlier time.
func (p *planner) getMergeCutoffTime(c *collectionState) statemachine.Time {
	if c.isHandedOver() {
		return p.scope.getResponsibility(c.id).getHandoverCutoffTime(p.config, p.queryTime)
	}
	if cutoffTime := p.getCutoffTime(c); c.lastFlushTime <= cutoffTime {
		// A failing merge would claim the deltas, or restart the backoff, before every attempt to move them.
		if c.failureCount >= 2 && c.partitionBits > 0 && slices.ContainsFunc(c.getEntries(), p.isSharedDeltaBlockingPurge) {
			return max(-1, cutoffTime-statemachine.Time(2*idlePollDelay))
		}
		return cutoffTime
	}
	return -1
}

func (p *planner) isSharedDeltaBlockingPurge(entry manifestEntry) bool {
	pack := p.objects[entry.Object]
	return entry.Kind == collection.SegmentDelta && entry.sharedBits > 0 && pack.hasDeadBytes && p.getPackPurgeTime(pack) <= p.queryTime
}

// getPackCutoffTime returns cutoffTime, unless the tasks of c in a pack merge are handed over.
func (p *planner) getPackCutoffTime(c *collectionState, cutoffTime statemachine.Time) statemachine.Time {
	if c.isHandedOver() {
		return p.scope.Default.getHandoverCutoffTime(p.config, p.queryTime)
	}
	return cutoffTime
}

// getTaskLimit returns the task count of the job above which a collection with entries adds no task.
func (p *planner) getTaskLimit(entries []manifestEntry) int {
	return len(p.tasks) + max(1<<loadPartitionBits, maxJobEntries/max(1, len(entries)))
}

func (p *planner) hasRoom() bool {
	return len(p.tasks) < p.maxTasks && p.byteCount < maxPackBytes && p.segmentCount < maxPackSegments
}

func (p *planner) isFlushDue(oldest *tailBatch, cutoffTime statemachine.Time) bool {
	return p.config.getFlushTime(p.shardID, oldest.time) <= cutoffTime || p.isReclaimDue(oldest, cutoffTime)
}

func (p *planner) isReclaimDue(oldest *tailBatch, cutoffTime statemachine.Time) bool {
	return oldest.location.Index < p.log.ReclaimIndex && (cutoffTime == p.queryTime || cutoffTime >= 0 && p.log.DiskUsage >= urgentDiskUsage)
}

// retainsFullLog reports whether batch keeps a log node from freeing a nearly full WAL.
func retainsFullLog(batch *tailBatch, log statemachine.LogStatus) bool {
	return batch.location.Index < log.ReclaimIndex && log.DiskUsage >= urgentDiskUsage
}

func newFlush(c *collectionState, kind TaskKind, batches []tailBatch, limit logSize) (Task, uint64) {
	batches, endOffset := c.cutBatches(batches, limit)
	return Task{ID: c.id, Kind: kind, Offsets: collection.OffsetRange{Start: batches[0].startOffset, End: endOffset}}, sumBatchBytes(batches)
}

// canIndex is false for a failing or throttled collection, whose log and segments are moved without indexing.
func (p *planner) canIndex(c *collectionState) bool {
	return c.failureCount == 0 && p.config.CompactionRate <= 0
}

func (p *planner) getDeltaLimit() logSize {
	limit := p.config.getDrainSize()
	limit.bytes = min(limit.bytes, maxPackBytes)
	return limit
}

// planPackFlush takes the due tails. When the log needs space, it also takes those of at least half of Config.FlushAge,
// so that packs are large and few.
func (p *planner) planPackFlush() {
	isReclaiming := false
	p.visitQueue(queueFlush, math.MaxUint64, func(c *collectionState) bool {
		batches, _ := c.findBatches(c.compactedOffset)
		age := p.now - batches[0].time
		if !p.isFlushDue(&batches[0], p.now) && (!isReclaiming || age < statemachine.Time(p.config.FlushAge/2)) {
			return false
		}
		awaitsDrain := c.queueKeys[queueLargeTail] != notQueued && age < statemachine.Time(p.config.FlushAge)+drainGracePeriod &&
			(age < maxIndexingDelay || !retainsFullLog(&batches[0], p.log))
		if awaitsDrain || p.queryTime < c.activity.flushRetryTime {
			return true
		}
		isReclaiming = isReclaiming || p.isReclaimDue(&batches[0], p.now)
		kind := TaskFlushDelta
		if c.compactedOffset == 0 && p.canIndex(c) {
			// With no older segment, indexing reads no object either, and saves a merge.
			kind = TaskFlushIndexed
		}
		task, byteCount := newFlush(c, kind, batches, p.getDeltaLimit())
		p.tasks = append(p.tasks, task)
		p.byteCount += byteCount
		return p.hasRoom()
	})
}

// planDrain plans one large flush, or else the indexing of one collection's deltas in all partitions.
func (p *planner) planDrain() {
	var flush Task
	flushKey := uint64(math.MaxUint64)
	p.visitQueue(queueLargeTail, math.MaxUint64, func(c *collectionState) bool {
		task, oldest, isPlanned := p.planLargeFlush(c)
		if isPlanned {
			flush, flushKey = task, makeQueueKey(oldest)
		}
		return !isPlanned
	})
	// The older work goes first, so that busy tails cannot starve the deltas of another collection.
	p.visitQueue(queueDrain, min(makeQueueKey(p.queryTime), flushKey), func(c *collectionState) bool {
		if c.id != flush.ID || flush.Kind != TaskFlushIndexed {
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
func (p *planner) planLargeFlush(c *collectionState) (Task, statemachine.Time, bool) {
	offset, flushCount, _ := c.getFlushProgress()
	if flushCount > 0 && !slices.Contains(p.scope.Held, HeldLog{c.id, offset}) {
		return Task{}, 0, false
	}
	batches, _ := c.findBatches(offset)
	cutoffTime := p.getCutoffTime(c)
	full, _ := c.cutBatches(batches, p.config.getDrainSize())
	isFull := c.getTailSize(offset).reachesLimit(p.config.getDrainSize()) && full[len(full)-1].time <= cutoffTime
	isOld := flushCount == 0 && p.isFlushDue(&batches[0], cutoffTime)
	if !isOld && !isFull {
		return Task{}, 0, false
	}
	if p.canIndex(c) {
		task, _ := newFlush(c, TaskFlushIndexed, batches, p.config.getDrainSize())
		if canStart := c.canStartTask(&task, c.getEntries()); canStart || !isOld {
			// While a merge holds deltas, a young tail waits for it: more deltas would have to be indexed in turn.
			isPlanned := canStart && (isOld || p.planEarlySplit(c, &task))
			return task, batches[0].time, isPlanned
		}
	}
	task, _ := newFlush(c, TaskFlushDelta, batches, p.getDeltaLimit())
	return task, batches[0].time, flushCount == 0 && p.now >= c.activity.flushRetryTime
}

// planLargeMerge adds the collection's most overdue merge, and returns true if it has none. The partitions that share
// the inputs after a split are merged in the same job, so that one compactor reads them once.
func (p *planner) planLargeMerge(c *collectionState) bool {
	entries := c.getEntries()
	merges := slices.DeleteFunc(p.policy.listMerges(c, entries), func(merge plannedMerge) bool {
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
		if merge.firstObject == first.firstObject && merge.task.Offsets == first.task.Offsets && isNewPartition && len(p.tasks) < taskLimit {
			p.addMerge(c, &merge)
		}
	}
	return false
}

func compareDueTimes(left, right plannedMerge) int { return cmp.Compare(left.dueTime, right.dueTime) }

// addDueMerges adds the collection's due merges of one queue, and reports whether the job has room for more.
func (p *planner) addDueMerges(c *collectionState, queue queueID, cutoffTime statemachine.Time) bool {
	if c.queueKeys[queue] > makeQueueKey(cutoffTime) {
		return p.hasRoom()
	}
	entries := c.getEntries()
	firstIndex, taskLimit, merges := len(p.tasks), p.getTaskLimit(entries), p.policy.listMerges(c, entries)
	if queue == queueDrain {
		// The job may not have room for all partitions, and the last ones must not starve.
		slices.SortStableFunc(merges, compareDueTimes)
	}
	for _, merge := range merges {
		isSamePartition := func(task Task) bool { return task.Hashes == merge.task.Hashes }
		if merge.queue == queue && merge.dueTime <= cutoffTime && len(p.tasks) < min(p.maxTasks, taskLimit) && !slices.ContainsFunc(p.tasks[firstIndex:], isSamePartition) {
			p.addMerge(c, &merge)
		}
	}
	return p.hasRoom()
}

func (p *planner) addMerge(c *collectionState, merge *plannedMerge) {
	p.tasks = append(p.tasks, merge.task)
	p.byteCount += merge.byteCount
	p.segmentCount += merge.segmentCount
	if merge.queue == queuePackMerge {
		// Each failure shrinks the job, which isolates a collection that crashes compactors.
		p.maxTasks = min(p.maxTasks, max(1, p.config.MaxPackCollections>>(2*c.failureCount)))
	}
}

// planPackMerge serves the merge queue and the rewrite queue, starting with the one that is more overdue.
func (p *planner) planPackMerge() {
	merge, hasMerge := p.queues[queuePackMerge].Min()
	pack, hasPack := p.rewriteQueue.Min()
	if hasPack && (!hasMerge || pack.rewriteKey < merge.key) {
		p.planRewrites()
	}
	if len(p.tasks) == 0 {
		p.visitQueue(queuePackMerge, makeQueueKey(p.queryTime), func(c *collectionState) bool {
			return p.scope.Default != Excluded && p.addDueMerges(c, queuePackMerge, p.getPackCutoffTime(c, p.now))
		})
	}
	if len(p.tasks) == 0 {
		p.planRewrites()
	}
}

// planRewrites copies the live segments out of packs that are under half live or hold old dead rows.
func (p *planner) planRewrites() {
	var visitedPacks []collection.ObjectID
	p.rewriteQueue.Ascend(func(pack *objectState) bool {
		if pack.rewriteKey > makeQueueKey(p.now) {
			return false
		}
		visitedPacks = append(visitedPacks, pack.id)
		for _, member := range pack.members {
			c := p.collections.getSlot(member)
			// Polls repeat this scan while the copies run, so it skips busy small collections without decoding them.
			isBusy := len(c.getTasks()) > 0 && p.policy.isSmall(c)
			if !c.isVisible() || p.getPackCutoffTime(c, p.queryTime) < c.retryTime || isBusy {
				continue
			}
			p.addRewrites(c, pack.id)
			if !p.hasRoom() {
				if c.failureCount > 0 {
					p.addLaterRewrites(c, visitedPacks)
				}
				return false
			}
		}
		return true
	})
}

// addLaterRewrites moves the segments of c out of its other due packs, regardless of maxTasks. A collection has one backoff, so a
// copy that always fails would otherwise take every attempt.
func (p *planner) addLaterRewrites(c *collectionState, visitedPacks []collection.ObjectID) {
	entries := c.getEntries()
	for index, taskLimit := 0, p.getTaskLimit(entries); index < len(entries) && len(p.tasks) < taskLimit && p.byteCount < maxPackBytes; index++ {
		pack := p.objects[entries[index].Object]
		if pack.rewriteKey != notQueued && pack.rewriteKey <= makeQueueKey(p.now) && !slices.Contains(visitedPacks, pack.id) {
			visitedPacks = append(visitedPacks, pack.id)
			p.addRewrites(c, pack.id)
		}
	}
}

// addRewrites moves a collection's segments out of a pack. If that would copy most of a collection that
// needs a merge later, the merge runs now instead.
func (p *planner) addRewrites(c *collectionState, pack collection.ObjectID) {
	entries := c.getEntries()
	for index, taskLimit := 0, p.getTaskLimit(entries); index < len(entries) && len(p.tasks) < taskLimit; index++ {
		entry := &entries[index]
		if entry.Object != pack || c.isClaimed(entry) {
			continue
		}
		// A shared segment is not copied once per partition: the merges that replace it are already planned. Those fail while
		// an older segment is damaged, so a due purge moves each partition's part of a delta.
		if entry.sharedBits > 0 {
			if p.isSharedDeltaBlockingPurge(*entry) {
				p.addMerge(c, new(newMerge(c, TaskConcatenate, entries[index:index+1], queuePackMerge, 0)))
			}
			continue
		}
		if len(entries) > 1 && 2*entry.Length >= c.segmentBytes && p.policy.isSmall(c) && p.canIndex(c) {
			p.addMerge(c, new(newMerge(c, TaskMerge, entries, queuePackMerge, 0)))
			return
		}
		p.addMerge(c, new(newMerge(c, TaskCopy, entries[index:index+1], queuePackMerge, 0)))
	}
}
