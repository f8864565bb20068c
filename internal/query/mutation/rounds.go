package mutation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// round is one attempt of a mutation.
type round struct {
	// AppendCondition has no keys.
	shardproto.AppendCondition
	// isPrepared says that a command has returned ReadOffset. The shard then tracks the later writes, and no earlier
	// write with an unknown outcome can take effect.
	isPrepared, isReserved bool
}

// conditionalWrite is the result of a round's reads.
type conditionalWrite struct {
	batch []byte
	// conflictKeys is empty if the batch depends on the whole collection.
	conflictKeys []shardproto.ConflictKey
	// key may be nil.
	key *shardproto.WriteKey
}

// mutation is the part of a request that commitMutation repeats.
type mutation interface {
	buildWrite(ctx context.Context, current *round) (conditionalWrite, error)
	// prepareRetry follows a conflict. It returns the duration of the next round's reservation, or 0 for none.
	prepareRetry(ctx context.Context, failed *round) (time.Duration, error)
}

// commitMutation repeats m until its append has no conflict, and returns the offsets of its batch.
func (c *Coordinator) commitMutation(
	ctx context.Context, target Target, current round, m mutation,
) (offsets collection.OffsetRange, err error) {
	current.Token = rand.Uint64() | 1
	isReservationHeld := false
	defer func() {
		if isReservationHeld && ctx.Err() == nil {
			c.releaseReservation(ctx, target.Collection, &current)
		}
	}()
	for {
		write, err := m.buildWrite(ctx, &current)
		if err != nil {
			return offsets, err
		}
		condition := current.AppendCondition
		slices.Sort(write.conflictKeys)
		if keys := slices.Compact(write.conflictKeys); len(keys) <= shardproto.MaxConditionKeyCount {
			condition.Keys = keys
		}
		options := shardclient.AppendOptions{Condition: &condition, Key: write.key}
		offsets, err = target.Append(ctx, target.Collection, write.batch, options)
		if code := errcode.GetCode(err); code != errcode.Conflict {
			isReservationHeld = isReservationHeld && code != errcode.OK && code != errcode.UnknownOutcome
			return offsets, err
		}
		duration, err := m.prepareRetry(ctx, &current)
		if err != nil {
			return offsets, err
		}
		if err := statemachine.CheckCaller(ctx); err != nil {
			return offsets, err
		}
		isReservationHeld = duration > 0 // The leader grants it at the admission, also if the command then fails.
		headOffset, err := c.reserveAppend(ctx, target.Collection, current.Token, duration)
		if err != nil {
			return offsets, err
		}
		current.ReadOffset, current.isPrepared, current.isReserved = headOffset, true, duration > 0
		if current.isReserved {
			c.includeDueExpiry(ctx, target.Collection, &current)
		}
	}
}

// includeDueExpiry logs an expiry that was due before the reservation of current, and advances ReadOffset past it.
// The round's own read would otherwise log it, and conflict with it. A failure costs only that conflict.
func (c *Coordinator) includeDueExpiry(ctx context.Context, reference collection.Reference, current *round) {
	request := shardproto.TailRequest{Reference: reference, OmitManifest: true, OmitBatches: true, IsHint: true}
	tail, _ := c.shards.ReadTail(ctx, request)
	if tail.IsExpiryDue {
		tail.HeadOffset, _ = c.readHeadOffset(ctx, reference, false)
	}
	current.ReadOffset = max(current.ReadOffset, tail.HeadOffset)
}

// reserveAppend continues after the caller has left, so that a release cannot precede the grant. Nothing can be released
// after the deadline, so duration ends there.
func (c *Coordinator) reserveAppend(
	ctx context.Context, reference collection.Reference, token uint64, duration time.Duration,
) (collection.Offset, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		duration = min(duration, time.Until(deadline))
	}
	return c.shards.ReserveAppend(ignoreCaller(ctx), reference, token, duration)
}

func ignoreCaller(ctx context.Context) context.Context {
	return statemachine.AttachCallerCheck(ctx, func() error { return nil })
}

func (c *Coordinator) releaseReservation(ctx context.Context, reference collection.Reference, current *round) {
	options := shardclient.AppendOptions{Condition: &current.AppendCondition}
	_, _ = c.shards.AppendWithOptions(ignoreCaller(ctx), reference, createEmptyBatch(), options) // Otherwise the reservation expires.
}

// createEmptyBatch returns a batch that takes no offset. Its append checks the condition, and ends the reservation even if that fails.
func createEmptyBatch() []byte {
	builder := record.StartBatch(nil, record.OperationDelete, nil)
	return builder.FinishBatch()
}

// singleMutation is a mutation of one request. Its first conflict may only mean that the shard does not track the
// collection, so it reserves from the second.
type singleMutation struct {
	coordinator   *Coordinator
	reference     collection.Reference
	computeWrite  func(ctx context.Context, current *round) (conditionalWrite, error)
	buildDuration time.Duration
	// leaveQueue is nil until the mutation is the first in its reservationQueue.
	leaveQueue func()
	lastRound  round
	// roundContext is the memory scope of lastRound, until finishRound.
	roundContext context.Context
	releaseRound []func()
}

func (m *singleMutation) buildWrite(ctx context.Context, current *round) (conditionalWrite, error) {
	roundContext, releaseMemory := overload.OpenMemoryScope(ctx)
	m.lastRound, m.roundContext, m.releaseRound = *current, roundContext, []func(){releaseMemory}
	if current.isReserved {
		m.releaseRound = append(m.releaseRound, overload.GetRequest(ctx).BeginLockedStep())
	}
	startTime := time.Now()
	write, err := m.computeWrite(roundContext, current)
	m.buildDuration = time.Since(startTime)
	return write, err
}

// finishRound releases the results and the batch of lastRound, so that the mutation does not queue with them.
func (m *singleMutation) finishRound() {
	for _, release := range m.releaseRound {
		release()
	}
	m.releaseRound = nil
}

func (m *singleMutation) prepareRetry(ctx context.Context, failed *round) (_ time.Duration, err error) {
	if m.finishRound(); !failed.isPrepared {
		return 0, nil
	}
	if m.leaveQueue == nil {
		m.leaveQueue, err = m.coordinator.enterReservationQueue(ctx, m.reference)
	}
	return max(shardproto.MinReservation, 2*m.buildDuration), err
}

// commitRounds is commitMutation for m. It leaves m without memory, a reservation or a position in the queue.
func (m *singleMutation) commitRounds(ctx context.Context, target Target, first round) (collection.OffsetRange, error) {
	defer func() {
		if m.finishRound(); m.leaveQueue != nil {
			m.leaveQueue()
		}
	}()
	appendBatch := target.Append
	target.Append = func(_ context.Context, reference collection.Reference, batch []byte, options shardclient.AppendOptions) (collection.OffsetRange, error) {
		return appendBatch(m.roundContext, reference, batch, options)
	}
	return m.coordinator.commitMutation(ctx, target, first, m)
}

// commitRequest is commitMutation for a singleMutation, whose reads see at least readOffset. A round with a reservation never
// waits for memory. If it lacks some, the mutation continues with a round without one, which may wait.
func (c *Coordinator) commitRequest(
	ctx context.Context, target Target, readOffset collection.Offset,
	computeWrite func(ctx context.Context, current *round) (conditionalWrite, error),
) (collection.OffsetRange, error) {
	for first := (round{AppendCondition: shardproto.AppendCondition{ReadOffset: readOffset}}); ; {
		m := &singleMutation{coordinator: c, reference: target.Collection, computeWrite: computeWrite}
		offsets, err := m.commitRounds(ctx, target, first)
		if !m.lastRound.isReserved || !overload.IsMemoryShortage(err) {
			return offsets, err
		}
		first = newPreparedRound(m.lastRound.ReadOffset)
	}
}

// readHeadOffset returns an offset that every later read sees. With isHint it may be stale, and needs no quorum.
func (c *Coordinator) readHeadOffset(
	ctx context.Context, reference collection.Reference, isHint bool,
) (collection.Offset, error) {
	request := shardproto.TailRequest{Reference: reference, OmitManifest: true, OmitBatches: true, IsHint: isHint}
	tail, err := c.shards.ReadTail(ctx, request)
	return tail.HeadOffset, err
}

// reservationQueue orders a node's reservations of one collection. The leader only polls, which would starve some.
type reservationQueue struct {
	slot *semaphore.Weighted
	// memberCount is guarded by Coordinator.mutex.
	memberCount int
}

// enterReservationQueue waits until the earlier members have left. leave is nil after an error.
func (c *Coordinator) enterReservationQueue(ctx context.Context, reference collection.Reference) (leave func(), _ error) {
	c.mutex.Lock()
	queue := c.reservationQueues[reference]
	if queue == nil {
		queue = &reservationQueue{slot: semaphore.NewWeighted(1)}
		c.reservationQueues[reference] = queue
	}
	queue.memberCount++
	c.mutex.Unlock()
	removeMember := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if queue.memberCount--; queue.memberCount == 0 {
			delete(c.reservationQueues, reference)
		}
	}
	defer stages.BeginSpan(ctx, stages.Queue).End()
	if queue.slot.Acquire(ctx, 1) != nil {
		removeMember()
		return nil, errcode.Errorf(errcode.Unavailable,
			"a write in collection %v waited for earlier conditional writes until its deadline", reference.ID)
	}
	return func() {
		queue.slot.Release(1)
		removeMember()
	}, nil
}

// copyKey returns key with recordCount, or nil if key is nil.
func copyKey(key *shardproto.WriteKey, recordCount int) *shardproto.WriteKey {
	if key == nil {
		return nil
	}
	copied := *key
	copied.RecordCount = uint64(recordCount)
	return &copied
}
