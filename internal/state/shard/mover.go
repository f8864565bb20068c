package shard

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/policy"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// movePauseFactor leaves a source idle for that many times the duration of each move, so load slows the moves.
	movePauseFactor = 4
	minMovePause    = 20 * time.Millisecond
	maxMovePause    = 2 * time.Second
	// moveRetryDelay follows a failed step, and a plan whose slots wait for a flush.
	moveRetryDelay = 100 * time.Millisecond
	// A lender asks its borrowers every 1/grantIntervalDivisor of the purge age, within these bounds.
	grantIntervalDivisor               = 128
	minGrantInterval, maxGrantInterval = 250 * time.Millisecond, time.Minute
)

// mover executes the moves of a shard while this node leads it, and ends the grants that are no longer needed.
type mover struct {
	shardID       statemachine.ShardID
	shards        *shardclient.Client
	metrics       *metrics
	flow          *overload.Flow
	onStep        func(policy.MoveStep)
	grantInterval time.Duration
	nextGrantTime time.Time
	limits        moveLimits
}

func newMover(shardID statemachine.ShardID, client statemachine.Client, config *policy.Config, metrics *metrics) *mover {
	return &mover{
		shardID: shardID, shards: shardclient.NewClient(client), metrics: metrics, limits: newMoveLimits(),
		flow:   config.MoveFlow,
		onStep: config.OnMoveStep, grantInterval: min(max(config.PurgeAge/grantIntervalDivisor, minGrantInterval), maxGrantInterval),
	}
}

// runMoves returns when the shard has neither a move nor an order, or ctx ends.
func (m *mover) runMoves(ctx context.Context) {
	for {
		plan, err := m.shards.PlanMove(ctx, m.shardID, m.limits.maxBytes)
		if err != nil {
			return // The next maintenance poll starts again.
		}
		delay := moveRetryDelay
		switch {
		case plan.Move != nil:
			_, _ = m.finishMove(ctx, *plan.Move, plan.FoundingShardCount, false) // The next plan repeats it.
		case plan.Next != nil:
			// The wait precedes the freeze, because no write may wait for background work.
			_ = m.flow.AcquireBytesWithin(ctx, plan.ByteCount, maxMovePause) // It fails only if ctx has ended.
			delay = m.executeMove(ctx, *plan.Next)
		default:
			if m.releaseUnusedState(ctx, &plan); !plan.HasOrder {
				return
			}
		}
		if !clock.SleepFor(ctx, delay) {
			return
		}
	}
}

// executeMove takes all steps of one move, and returns the pause before the next.
func (m *mover) executeMove(ctx context.Context, order shardproto.MoveOrder) time.Duration {
	target, err := m.shards.PrepareTarget(ctx, m.shardID, order)
	if err != nil {
		return 5 * moveRetryDelay
	}
	// The preparation may have taken long enough for the tails to grow, or for the order to end.
	plan, err := m.shards.PlanMove(ctx, m.shardID, m.limits.maxBytes)
	if err != nil || plan.Next == nil || plan.Next.Target != order.Target || plan.Next.Slots.End != order.Slots.End {
		return moveRetryDelay
	}
	startTime := time.Now()
	move, err := m.shards.FreezeSlots(ctx, m.shardID, *plan.Next)
	if err != nil {
		return minMovePause
	}
	freezeTime := time.Now()
	m.reportStep(policy.MoveStepFrozen)
	installDuration, err := m.installCopy(ctx, order.Target, &shardproto.TransferRequest{
		Sequence: move.Sequence, Target: target, MaxFlushedBytes: min(m.limits.maxBytes, targetMoveBytes) / flushedBytesDivisor,
	})
	isInstalled := err == nil
	m.reportStep(policy.MoveStepInstalled)
	resumeTime, err := m.finishMove(ctx, move, order.FoundingShardCount, isInstalled)
	if err != nil {
		return 0
	}
	m.metrics.moveSeconds.Observe(resumeTime.Sub(freezeTime).Seconds())
	if isInstalled {
		m.limits.recordSuccess(plan.ByteCount, installDuration)
	} else {
		m.limits.recordAbort(plan.ByteCount)
	}
	return min(max(movePauseFactor*time.Since(startTime), minMovePause), maxMovePause)
}

// installCopy takes step 2. The timeout is no deadline of the command, because the client's estimate of the target's
// clock can be off by more than that. A late copy is harmless: step 4 discards or fences it.
func (m *mover) installCopy(ctx context.Context, target statemachine.ShardID, request *shardproto.TransferRequest) (time.Duration, error) {
	ctx, cancel := context.WithCancel(statemachine.AllowReordering(ctx))
	defer cancel()
	defer time.AfterFunc(m.limits.installTimeout, cancel).Stop()
	startTime := time.Now()
	err := m.shards.CopySlots(ctx, m.shardID, target, request)
	return time.Since(startTime), err
}

// finishMove takes steps 3 to 5, and returns the time from which the source or the target has accepted writes again.
func (m *mover) finishMove(
	ctx context.Context, move shardproto.Move, foundingShardCount int, isInstalled bool,
) (resumeTime time.Time, err error) {
	if move.Phase == shardproto.PhaseFrozen {
		move, err = m.shards.DecideMove(ctx, m.shardID, shardproto.Decision{Sequence: move.Sequence, IsInstalled: isInstalled})
		if err != nil {
			return resumeTime, err
		}
	}
	resumeTime = time.Now()
	m.reportStep(policy.MoveStepDecided)
	assignment := shardproto.Assignment{
		DecidedSequences:   map[statemachine.ShardID]shardproto.MoveSequence{m.shardID: move.Sequence},
		FoundingShardCount: foundingShardCount,
	}
	outcome := "aborted"
	if move.Phase == shardproto.PhaseReleased {
		assignment.Runs, outcome = []slottable.Run{move.Run}, "moved"
	}
	if err := m.shards.AssignSlots(ctx, move.Run.Owner, assignment); err != nil {
		return resumeTime, err
	}
	if move.Phase == shardproto.PhaseReleased {
		resumeTime = time.Now()
	}
	m.reportStep(policy.MoveStepAssigned)
	m.metrics.slotCounts.WithLabelValues(outcome).Add(float64(move.Run.GetRange().GetLength()))
	return resumeTime, m.shards.FinishMove(ctx, m.shardID, move.Sequence)
}

func (m *mover) reportStep(step policy.MoveStep) {
	if m.onStep != nil {
		m.onStep(step)
	}
}

// releaseUnusedState needs a plan without a move, which shows that each borrower has activated all of its copies. A
// removal of databases can abort a move to this shard, so it has the interval of the grants too.
func (m *mover) releaseUnusedState(ctx context.Context, plan *shardproto.MovePlan) {
	if time.Now().Before(m.nextGrantTime) {
		return
	}
	m.nextGrantTime = time.Now().Add(m.grantInterval)
	var updates sync.WaitGroup
	for _, borrower := range plan.Borrowers {
		// The next interval repeats a failed update.
		updates.Go(func() { _ = m.shards.UpdateGrants(ctx, m.shardID, borrower, plan.LastSequence) })
	}
	if plan.HasUnusedDatabases {
		_ = m.shards.RemoveDatabases(ctx, m.shardID)
	}
	updates.Wait()
}
