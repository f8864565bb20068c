package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/query/routing"
)

const (
	// Hedges at Config.HedgeDelay are limited to hedgeRate per second, so that they add little to an
	// overload. A call beyond that budget is hedged after lateHedgeDelay.
	hedgeRate      = 200
	hedgeBurst     = 400
	lateHedgeDelay = time.Second
	// lostHedgePenalty is charged to that budget for a hedge that gave no answer first, as in an overload of all nodes.
	lostHedgePenalty = 9

	// A call is a straggler once it has taken twice as long as the median call of its round, and minStragglerLag longer.
	minStragglerLag = 5 * time.Millisecond
	// Hedges of stragglers that give no answer first are limited to one in callsPerLostHedge calls, with a burst of hedgeBurst.
	callsPerLostHedge = 16
)

// hedgePolicy decides when a slow call is also sent to another node.
type hedgePolicy struct {
	delay  time.Duration
	budget *rate.Limiter
	// stragglerDebt is the number of calls that must pass until the budget for stragglers is full again.
	stragglerDebt atomic.Int64
	sweeper       lazy.Sweeper
}

func newHedgePolicy(delay time.Duration) *hedgePolicy {
	return &hedgePolicy{delay: delay, budget: rate.NewLimiter(hedgeRate, hedgeBurst)}
}

// callRound finds the stragglers among concurrent calls of about equal cost.
type callRound struct {
	// due ends when the remaining calls are stragglers, or after hedgePolicy.delay.
	due                context.Context
	timer              *time.Timer
	startTime, endTime time.Time
	// missingCount is the number of answers up to the median.
	missingCount atomic.Int32
}

// startRound returns a round of callCount calls. The caller stops its timer.
func (p *hedgePolicy) startRound(callCount int) *callRound {
	if p.stragglerDebt.Load() > 0 {
		p.stragglerDebt.Add(-int64(callCount))
	}
	due, cancel := context.WithCancel(context.Background())
	now := time.Now()
	round := &callRound{due: due, timer: time.AfterFunc(p.delay, cancel), startTime: now, endTime: now.Add(p.delay)}
	round.missingCount.Store(int32((callCount + 1) / 2))
	return round
}

func (r *callRound) recordAnswer() {
	if r.missingCount.Add(-1) == 0 {
		r.timer.Reset(min(max(time.Since(r.startTime), minStragglerLag), time.Until(r.endTime)))
	}
}

// waitForBudget returns once a hedge may start, or false if ctx ends first. isEarly is set if the budget for stragglers pays for it.
func (p *hedgePolicy) waitForBudget(ctx context.Context, round *callRound) (isEarly, isAllowed bool) {
	if round != nil && time.Now().Before(round.endTime) {
		if p.stragglerDebt.Load() < hedgeBurst*callsPerLostHedge {
			p.stragglerDebt.Add(callsPerLostHedge)
			return true, true
		}
		if !clock.SleepUntil(ctx, round.endTime) {
			return false, false
		}
	}
	return false, p.budget.Allow() || clock.SleepFor(ctx, lateHedgeDelay-p.delay)
}

// runHedge calls askOther when the budget allows, and returns its result. After a failed early hedge it also makes the ordinary one.
func (p *hedgePolicy) runHedge(ctx context.Context, round *callRound, askOther func() bool) (isAnswered, isEarly bool) {
	isEarly, isAllowed := p.waitForBudget(ctx, round)
	if !isAllowed {
		return false, false
	}
	switch isAnswered = askOther(); {
	case isEarly && isAnswered:
		p.stragglerDebt.Add(-callsPerLostHedge)
	case isEarly && clock.SleepUntil(ctx, round.endTime):
		return p.runHedge(ctx, nil, askOther)
	case !isEarly && !isAnswered && p.budget.Tokens() > -hedgeBurst:
		p.budget.ReserveN(time.Now(), lostHedgePenalty)
	}
	return isAnswered, isEarly
}

// hedgedCall is the context of a call and of its hedge, and the result of the hedge.
type hedgedCall[T any] struct {
	lazy.Context
	timer     lazy.Timer
	policy    *hedgePolicy
	round     *callRound
	callOther func(context.Context) (T, error)

	running             sync.WaitGroup
	answered            T
	err                 error
	isAnswered, isEarly bool
}

// HandleTimeout runs the hedge.
func (h *hedgedCall[T]) HandleTimeout() {
	defer h.running.Done()
	h.isAnswered, h.isEarly = h.policy.runHedge(h, h.round, func() bool {
		h.answered, h.err = h.callOther(h)
		return isAnswer(h.err)
	})
	if h.isAnswered {
		h.Cancel()
	}
}

// callWithHedge runs call, which asks node, on the calling goroutine. If that is slow, a timer also runs
// callOther, and cancels the first call if it gets an answer. round is nil for a call that has none to compare with.
func callWithHedge[T any](
	ctx context.Context, policy *hedgePolicy, round *callRound, node *routing.Node, call, callOther func(context.Context) (T, error),
) (T, error) {
	hedge := &hedgedCall[T]{Context: lazy.Context{Parent: ctx}, policy: policy, round: round, callOther: callOther}
	defer hedge.Cancel()
	hedge.running.Add(1)
	stopHedge := hedge.timer.Stop
	if round == nil {
		policy.sweeper.StartTimer(&hedge.timer, policy.delay, hedge)
	} else {
		stopHedge = context.AfterFunc(round.due, hedge.HandleTimeout)
	}
	answered, err := call(&hedge.Context)
	if !stopHedge() {
		hedge.Cancel()
		hedge.running.Wait()
		if err != nil && hedge.isAnswered {
			// A straggler is not avoided, because its slices without a standby would then load on other nodes.
			if !hedge.isEarly {
				node.ReportSlowCall()
			}
			return hedge.answered, hedge.err
		}
	}
	if err == nil {
		node.ReportAnswer()
	}
	return answered, err
}
