// Package deletion resolves a delete by filter to record IDs, and logs those, so that no fold evaluates the filter.
//
// A delete reads its matches, and appends them on the condition that no write since then can have changed them. After
// a conflict it reserves the collection, evaluates the filter on the records that changed, and appends again. Conflicting
// deletes of one collection on one node share those steps. See journal/decisions/delete-by-filter.md.
//
// Invariants:
//  1. A delete takes effect at its batch's offset, and removes exactly the first matches there. One that finds no match
//     takes effect at that read.
//  2. Only the conditional append changes the collection, so every other failure is a rejection.
//  3. A batch has only the members whose matches are valid at the offset of its condition.
//  4. The reads of a group have memory priority, because the deletes and writes that wait for it hold memory.
package deletion

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const maxGroupLength = 256

// maxCommutingIDBytes bounds the IDs of a delete that the log compares with concurrent writes.
const maxCommutingIDBytes = 64 << 10

// A batch takes no further member once the matches of its members exceed maxBatchMatchBytes. Members may list the same
// records, and hold that memory until they complete. Queued deletes may hold their tenant's whole share, so the reads
// of one batch must fit into the 64 MiB by which reads with priority can exceed it.
const maxBatchMatchBytes = 4 << 20

// After a rejected batch, the members whose deadline is more than minRetryExtension after the earliest one try again.
const minRetryExtension = time.Second

// maxGroupListBytes bounds the lists of changed IDs that the concurrent reads of a group send, and thereby their results.
const maxGroupListBytes = 8 << 20

const maxReservedScanDuration = 20 * time.Millisecond

// Selector restricts a read to the records that match both IDs and Filter.
type Selector struct {
	// IDs is nil for no restriction.
	IDs [][]byte
	// Filter is the output of filter.AppendFilter.
	Filter []byte
	// ExpectedBytes, if not 0, estimates the size of a list, so that the reader needs no scan to measure it.
	ExpectedBytes int
}

// Reader runs linearizable reads of a collection.
type Reader interface {
	// ListMatches returns the IDs of the first limit matches in insertion order. limit may be table.NoLimit.
	ListMatches(ctx context.Context, reference collection.Reference, selector Selector, limit int) (table.Rows, error)
	CountMatches(ctx context.Context, reference collection.Reference, selector Selector) (int, error)
	// NotifyWrite reports an applied batch, which the collection's views have yet to fold.
	NotifyWrite(reference collection.Reference, byteCount int)
}

// Coordinator runs the deletes by filter that one node receives. It is safe for concurrent use.
type Coordinator struct {
	shards *shardclient.Client
	reader Reader

	mutex sync.Mutex // guards feeds and queues
	feeds map[collection.Reference]*changeFeed
	// queues has a key for each collection with a running group, and holds the deletes that wait for the next one.
	queues map[collection.Reference][]*pendingDelete
}

// NewCoordinator returns a Coordinator that reads through reader and appends through shards.
func NewCoordinator(shards *shardclient.Client, reader Reader) *Coordinator {
	return &Coordinator{shards: shards, reader: reader, feeds: map[collection.Reference]*changeFeed{}, queues: map[collection.Reference][]*pendingDelete{}}
}

// DeleteMatches removes the first limit matches of selector, and returns their count. limit may be table.NoLimit.
// ctx must have a deadline. key may be nil; otherwise it is stored with the count, atomically with the removal.
func (c *Coordinator) DeleteMatches(
	ctx context.Context, reference collection.Reference, selector Selector, limit int, key *shardproto.WriteKey,
) (int, error) {
	if len(selector.Filter) == 0 {
		return 0, errcode.Errorf(errcode.InvalidArgument, "delete by filter in collection %v has an empty filter", reference.ID)
	}
	headOffset, err := c.shards.WaitForEarlierWrites(ctx, reference)
	if err != nil {
		return 0, err
	}
	pending := &pendingDelete{
		ctx: ctx, reader: c.reader, reference: reference, selector: selector, limit: limit, validOffset: headOffset, isDone: make(chan struct{}),
		isFilterCheap: isFilterCheap(selector.Filter), key: key,
	}
	unsubscribe := c.subscribeToChanges(pending)
	defer unsubscribe()
	if pending.evaluateAll(0); pending.isFilterLogged && !pending.isCounted && !c.canSkipFirstCount(pending) {
		pending.countLoggedMatches()
	}
	if pending.err != nil || len(pending.matches) == 0 && !pending.isFilterLogged {
		if pending.err == nil && key != nil {
			// A repetition must not delete the records that match later.
			return 0, c.shards.StoreKey(ctx, reference, pending.buildKey())
		}
		return 0, pending.err
	}
	if pending.isFilterLogged {
		c.commitGroup(reference, []*pendingDelete{pending})
	} else if pending.sumIDBytes() > maxCommutingIDBytes || !c.tryCommutingAppend(pending) {
		c.commitMatches(pending)
	}
	if pending.err != nil {
		return 0, pending.err
	}
	return pending.removedCount, nil
}

// commitMatches completes a delete that logs IDs.
func (c *Coordinator) commitMatches(pending *pendingDelete) {
	switch c.evaluateFeed(pending); {
	case pending.err != nil:
	case pending.estimateMatchBytes() > maxBatchMatchBytes:
		c.commitGroup(pending.reference, []*pendingDelete{pending})
	default:
		c.waitForGroup(pending)
	}
}

// tryCommutingAppend lets the log compare the delete with concurrent writes. It returns false if pending is not complete.
func (c *Coordinator) tryCommutingAppend(pending *pendingDelete) (isComplete bool) {
	if len(pending.selector.Filter) > shardproto.MaxConditionFilterBytes || !pending.isFilterCheap {
		return false
	}
	batch := buildBatch([]*pendingDelete{pending}, pending.validOffset, func(scan func()) { scan() })
	condition := shardproto.AppendCondition{Token: rand.Uint64(), HeadOffset: pending.validOffset, Filter: pending.selector.Filter}
	err := c.appendBatch(pending.ctx, pending.reference, batch, condition, pending.buildKey())
	if isComplete = errcode.GetCode(err) != errcode.Fenced; isComplete {
		pending.err = err
	}
	return isComplete
}

func (c *Coordinator) appendBatch(
	ctx context.Context, reference collection.Reference, batch []byte,
	condition shardproto.AppendCondition, key *shardproto.WriteKey,
) error {
	_, err := c.shards.AppendWithOptions(ctx, reference, batch, shardclient.AppendOptions{Condition: &condition, Key: key})
	if err == nil {
		c.reader.NotifyWrite(reference, len(batch))
	}
	return err
}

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
func (c *Coordinator) appendUntilUnchanged(ctx context.Context, reference collection.Reference, group []*pendingDelete) (err error) {
	defer panics.Recover(&err)
	condition, minReservation := shardproto.AppendCondition{Token: rand.Uint64()}, shardproto.MinReservation
	for _, member := range group {
		condition.HeadOffset = max(condition.HeadOffset, member.validOffset)
		minReservation = max(minReservation, 2*member.feedEvaluationDuration)
	}
	for isReserved := false; ; isReserved = true {
		startTime := time.Now()
		c.refreshGroup(ctx, group, condition.HeadOffset)
		batch := buildBatch(group, condition.HeadOffset, func(scan func()) {
			scanTime := time.Now()
			c.scanOrRelease(ctx, reference, condition, isReserved, scan)
			startTime = startTime.Add(time.Since(scanTime)) // The next reservation need not cover a scan.
		})
		if ctx.Err() != nil {
			return errcode.Errorf(errcode.Unavailable, "deletes by filter in collection %v read their matches until their deadline", reference.ID)
		}
		group = slices.DeleteFunc(slices.Clone(group), func(member *pendingDelete) bool { return member.isDeferred })
		reservation := max(minReservation, 2*time.Since(startTime), 2*(group[0].firstReadDuration+group[0].countDuration))
		checkedContext := statemachine.AttachCallerCheck(ctx, func() error { return checkCallers(group) })
		var key *shardproto.WriteKey
		if group[0].err == nil { // The batch of a failed delete only ends the reservation, and must not use up its key.
			key = group[0].buildKey()
		}
		err := c.appendBatch(checkedContext, reference, batch, condition, key)
		if code := errcode.GetCode(err); isReserved && (code == errcode.AlreadyExists || code == errcode.Expired) {
			c.releaseReservation(ctx, reference, condition)
		}
		if errcode.GetCode(err) != errcode.Fenced {
			return err
		}
		if !failAbandonedMembers(group) {
			if isReserved {
				c.releaseReservation(ctx, reference, condition)
			}
			return err
		}
		if !isReserved {
			if group[0].trackLoggedMatches(); group[0].areMatchesTracked {
				c.evaluateFeed(group[0])
			}
		}
		if condition.HeadOffset, err = c.shards.ReserveAppend(ctx, reference, condition.Token, reservation); err != nil {
			return err
		}
	}
}

// checkCallers is the statemachine.CallerCheck of a group's batch. It reports a conflict, so that the batch is built again.
func checkCallers(group []*pendingDelete) error {
	for _, member := range group {
		if member.err == nil && statemachine.CheckCaller(member.ctx) != nil {
			return errcode.Errorf(errcode.Fenced, "the batch has a delete whose caller no longer waits")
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
func (c *Coordinator) scanOrRelease(ctx context.Context, reference collection.Reference, condition shardproto.AppendCondition, isReserved bool, scan func()) {
	if !isReserved {
		scan()
		return
	}
	isReleased := make(chan struct{})
	timer := time.AfterFunc(maxReservedScanDuration, func() {
		defer close(isReleased)
		c.releaseReservation(ctx, reference, condition)
	})
	defer func() {
		if !timer.Stop() {
			<-isReleased
		}
	}()
	scan()
}

func (c *Coordinator) releaseReservation(ctx context.Context, reference collection.Reference, condition shardproto.AppendCondition) {
	builder := record.StartBatch(nil, record.OperationDelete, nil)
	_ = c.shards.AppendIfUnchanged(ctx, reference, builder.FinishBatch(), condition) // Otherwise the reservation expires.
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
		// This batch takes no offset. It confirms that the reads saw one state, and ends the reservation.
		builder = record.StartBatch(nil, record.OperationDelete, nil)
	}
	return builder.FinishBatch()
}
