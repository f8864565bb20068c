package mutation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Deletes that have had a conflict share their later rounds with those of the same node and collection, as a group.
// A batch has only the members whose matches are valid at the offset of its condition. The reads of a group have
// memory priority, because the deletes and writes that wait for it hold memory.
const maxGroupLength = 256

// A batch takes no further member once the matches of its members exceed maxBatchMatchBytes. Members may list the same
// records, and hold that memory until they complete. Queued deletes may hold their tenant's whole share, so the reads
// of one batch must fit into the 64 MiB by which reads with priority can exceed it.
const maxBatchMatchBytes = 4 << 20

// After a rejected batch, the members whose deadline is more than minRetryExtension after the earliest one try again.
const minRetryExtension = time.Second

// maxGroupListBytes bounds the lists of changed IDs that the concurrent reads of a group send, and thereby their results.
const maxGroupListBytes = 8 << 20

const maxReservedScanDuration = 20 * time.Millisecond

// waitForGroup returns when a group has committed pending, or when its context ends before a group has taken it.
func (c *Coordinator) waitForGroup(pending *pendingDelete) {
	reference := pending.reference
	c.mutex.Lock()
	queue, isRunning := c.queues[reference]
	c.queues[reference] = append(queue, pending)
	c.mutex.Unlock()
	if !isRunning {
		go c.drainQueue(reference)
	}
	stop := context.AfterFunc(pending.ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if index := slices.Index(c.queues[reference], pending); index >= 0 {
			c.queues[reference] = slices.Delete(c.queues[reference], index, index+1)
			pending.err = newQueueTimeoutError(reference)
			close(pending.isDone)
		}
	})
	defer stop()
	defer stages.BeginSpan(pending.ctx, stages.Queue).End()
	<-pending.isDone
}

func newQueueTimeoutError(reference collection.Reference) error {
	return errcode.Errorf(errcode.Unavailable, "delete in collection %v waited for earlier deletes by filter until its deadline", reference.ID)
}

func (c *Coordinator) drainQueue(reference collection.Reference) {
	for group := c.takeGroup(reference); len(group) > 0; group = c.takeGroup(reference) {
		c.commitGroup(reference, group)
	}
}

// takeGroup removes the next group from a collection's queue, and removes the queue if it is empty.
func (c *Coordinator) takeGroup(reference collection.Reference) []*pendingDelete {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[reference]
	groupLength := min(len(queue), maxGroupLength)
	hasKey := func(member *pendingDelete) bool { return member.key != nil }
	if keyedIndex := slices.IndexFunc(queue[:groupLength], hasKey); keyedIndex >= 0 {
		groupLength = max(1, keyedIndex)
	}
	hasOtherHistory := func(member *pendingDelete) bool { return member.historyKey != queue[0].historyKey }
	if otherIndex := slices.IndexFunc(queue[:groupLength], hasOtherHistory); otherIndex >= 0 {
		groupLength = otherIndex
	}
	if c.queues[reference] = queue[groupLength:]; groupLength == 0 {
		delete(c.queues, reference)
	}
	return queue[:groupLength]
}

// commitGroup completes all members of group.
func (c *Coordinator) commitGroup(reference collection.Reference, group []*pendingDelete) {
	for len(group) > 0 {
		group = c.commitBatch(reference, group)
	}
}

// commitBatch logs members of group as one batch, within the earliest deadline of group. It completes at least one
// member, and returns the others, which have had no effect.
func (c *Coordinator) commitBatch(reference collection.Reference, group []*pendingDelete) (remaining []*pendingDelete) {
	deadline := group[0].getDeadline()
	for _, member := range group {
		if member.isDeferred = false; member.getDeadline().Before(deadline) {
			deadline = member.getDeadline()
		}
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(group[0].ctx), deadline)
	defer cancel()
	// The reservations serve all members, so they do not depend on the caller of the first.
	err := c.appendUntilUnchanged(statemachine.AttachCallerCheck(ctx, func() error { return nil }), reference, group)
	isRejected := errcode.GetCode(err) == errcode.Unavailable || errcode.GetCode(err) == errcode.Overloaded
	for _, member := range group {
		isRemaining := member.isDeferred
		if isRejected {
			isRemaining = member.getDeadline().Sub(deadline) > minRetryExtension
		}
		if member.err == nil && isRemaining {
			remaining = append(remaining, member)
			continue
		}
		member.err = cmp.Or(member.err, err)
		close(member.isDone)
	}
	return remaining
}

// appendUntilUnchanged returns the outcome of the members that it has not deferred.
func (c *Coordinator) appendUntilUnchanged(ctx context.Context, reference collection.Reference, members []*pendingDelete) (err error) {
	defer panics.Recover(&err)
	group, readOffset := &groupDelete{coordinator: c, members: members, minReservation: shardproto.MinReservation}, collection.Offset(0)
	for _, member := range members {
		readOffset = max(readOffset, member.validOffset)
		group.minReservation = max(group.minReservation, 2*member.feedEvaluationDuration)
	}
	_, err = c.commitMutation(ctx, Target{Collection: reference, Append: group.appendBatch}, newPreparedRound(readOffset), group)
	return err
}

// groupDelete is the mutation of the members of a group that have not been deferred.
type groupDelete struct {
	coordinator                     *Coordinator
	members                         []*pendingDelete
	minReservation, nextReservation time.Duration
	isRetry                         bool
}

func (g *groupDelete) buildWrite(ctx context.Context, current *round) (write conditionalWrite, _ error) {
	c, reference, startTime := g.coordinator, g.members[0].reference, time.Now()
	if g.isRetry && c.mayHaveLeftHistory(ctx, reference, g.members[0].historyKey) {
		for _, member := range g.members {
			member.discardMatches()
		}
	}
	c.refreshGroup(ctx, g.members, current.ReadOffset)
	write.batch = buildBatch(g.members, current.ReadOffset, func(scan func()) {
		scanTime := time.Now()
		c.scanOrRelease(ctx, reference, current, scan)
		startTime = startTime.Add(time.Since(scanTime)) // The next reservation need not cover a scan.
	})
	if ctx.Err() != nil {
		return write, errcode.Errorf(errcode.Unavailable,
			"deletes by filter in collection %v read their matches until their deadline", reference.ID)
	}
	g.members = slices.DeleteFunc(slices.Clone(g.members), func(member *pendingDelete) bool { return member.isDeferred })
	first := g.members[0]
	g.nextReservation = max(g.minReservation, 2*time.Since(startTime), 2*(first.firstReadDuration+first.countDuration))
	if first.err == nil { // The batch of a failed delete only ends the reservation, and must not use up its key.
		write.key = copyKey(first.key, first.removedCount)
	}
	return write, nil
}

// appendBatch is an AppendFunc.
func (g *groupDelete) appendBatch(
	ctx context.Context, reference collection.Reference, batch []byte, options shardclient.AppendOptions,
) (collection.OffsetRange, error) {
	members := g.members
	ctx = statemachine.AttachCallerCheck(ctx, func() error { return checkCallers(members) })
	return g.coordinator.appendDelete(ctx, reference, batch, options)
}

func (g *groupDelete) prepareRetry(_ context.Context, failed *round) (time.Duration, error) {
	first := g.members[0]
	if g.isRetry = true; !failAbandonedMembers(g.members) {
		return 0, errcode.Errorf(errcode.Conflict, "no delete of the batch has a caller that waits")
	}
	if !failed.isReserved {
		if first.trackLoggedMatches(); first.areMatchesTracked {
			g.coordinator.evaluateFeed(first)
		}
	}
	return g.nextReservation, nil
}

// checkCallers is the statemachine.CallerCheck of a group's batch. It reports a conflict, so that the batch is built again.
func checkCallers(group []*pendingDelete) error {
	for _, member := range group {
		if member.err == nil && statemachine.CheckCaller(member.ctx) != nil {
			return errcode.Errorf(errcode.Conflict, "the batch has a delete whose caller no longer waits")
		}
	}
	return nil
}

// failAbandonedMembers excludes the members whose callers no longer wait from the next batch.
func failAbandonedMembers(group []*pendingDelete) (hasRemainingMember bool) {
	for _, member := range group {
		if member.err == nil {
			member.err = statemachine.CheckCaller(member.ctx)
		}
		hasRemainingMember = hasRemainingMember || member.err == nil
	}
	return hasRemainingMember
}

// scanOrRelease runs scan, and ends the reservation if that is slow.
func (c *Coordinator) scanOrRelease(ctx context.Context, reference collection.Reference, current *round, scan func()) {
	if !current.isReserved {
		scan()
		return
	}
	isReleased := make(chan struct{})
	timer := time.AfterFunc(maxReservedScanDuration, func() {
		defer close(isReleased)
		c.releaseReservation(ctx, reference, current)
	})
	defer func() {
		if !timer.Stop() {
			<-isReleased
		}
	}()
	scan()
}

// refreshGroup advances the validOffset of members to headOffset, until their matches fill a batch or ctx ends.
// The reads run in parallel, so they share barriers.
func (c *Coordinator) refreshGroup(ctx context.Context, group []*pendingDelete, headOffset collection.Offset) {
	stale := slices.DeleteFunc(slices.Clone(group), func(member *pendingDelete) bool { return member.err != nil || member.validOffset == headOffset })
	if len(stale) == 0 {
		return
	}
	oldest := slices.MinFunc(stale, func(left, right *pendingDelete) int { return cmp.Compare(left.validOffset, right.validOffset) })
	changes := c.collectChanges(ctx, oldest, collection.OffsetRange{Start: oldest.validOffset, End: headOffset})
	var reads sync.WaitGroup
	defer reads.Wait()
	var listedBytes atomic.Int64
	listMemory := semaphore.NewWeighted(maxGroupListBytes)
	startReads := func(members []*pendingDelete, candidates *candidateSet) {
		listBytes := int64(min(estimateLookupBytes(changes, candidates), maxGroupListBytes))
		for _, member := range members {
			reads.Go(func() {
				defer panics.Recover(&member.err)
				if member.selector.IDs == nil {
					_ = listMemory.Acquire(context.WithoutCancel(ctx), listBytes) // The deadlines of the other reads bound this wait.
					defer listMemory.Release(listBytes)
				}
				if ctx.Err() != nil || listedBytes.Load() > maxBatchMatchBytes {
					return
				}
				overload.GetRequest(member.ctx).RunWithMemoryPriority(func() { member.evaluateChanges(changes, candidates, headOffset) })
				listedBytes.Add(int64(member.estimateMatchBytes()))
			})
		}
	}
	startReads(slices.DeleteFunc(slices.Clone(stale), (*pendingDelete).canCombineFilter), nil)
	combined := slices.DeleteFunc(stale, func(member *pendingDelete) bool { return !member.canCombineFilter() })
	startReads(combined, selectCandidates(ctx, combined, changes))
}

// buildBatch sets the removedCount of each member, and returns the batch that removes those records at headOffset.
// It defers the members whose matches are not valid there, or do not fit.
func buildBatch(group []*pendingDelete, headOffset collection.Offset, runScan func(scan func())) []byte {
	if first := group[0]; first.isFilterLogged && first.err == nil {
		builder := record.StartBatch(nil, record.OperationDeleteWhere, first.selector.Filter)
		return builder.FinishBatch()
	}
	builder := record.StartBatch(nil, record.OperationDeleteWhere, nil)
	removedIDs, totalCount, listedBytes := map[string]struct{}{}, 0, 0
	for index, member := range group {
		if member.isDeferred = member.err == nil && (member.validOffset != headOffset || listedBytes > maxBatchMatchBytes); member.isDeferred {
			continue
		}
		selected := member.selectMatches(removedIDs, runScan)
		listedBytes += member.estimateMatchBytes()
		member.removedCount, totalCount = len(selected), totalCount+len(selected)
		for _, row := range selected {
			if builder.AddRecord(&record.Record{ID: row.id}); index < len(group)-1 {
				removedIDs[string(row.id)] = struct{}{}
			}
		}
	}
	if totalCount == 0 {
		return createEmptyBatch()
	}
	return builder.FinishBatch()
}
