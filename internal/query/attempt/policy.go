package attempt

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/lazy"
)

const (
	// Hedges that give no answer first are limited to one in callsPerLostHedge calls, so that they add little to an
	// overload. hedgeBurst more may be lost or running.
	callsPerLostHedge = 16
	hedgeBurst        = 128
	// A call is a straggler once it has taken twice as long as the median call of its round, and MinStragglerLag longer.
	MinStragglerLag = 5 * time.Millisecond
)

// Policy holds what all reads of a node share. It is safe for concurrent use.
type Policy struct {
	// HedgeDelay is how long a call may take before the next node gets a hedge.
	HedgeDelay time.Duration
	// deficit is the number of calls after which the budget for hedges is full again.
	deficit atomic.Int64
	sweeper lazy.Sweeper
}

func (p *Policy) recordCall() {
	if p.deficit.Load() > 0 {
		p.deficit.Add(-1)
	}
}

// tryAcquireHedge charges one hedge to the budget, unless that is exhausted.
func (p *Policy) tryAcquireHedge() bool {
	if p.deficit.Add(callsPerLostHedge) > hedgeBurst*callsPerLostHedge {
		p.refundHedge()
		return false
	}
	return true
}

func (p *Policy) refundHedge() { p.deficit.Add(-callsPerLostHedge) }

// Round finds the stragglers among concurrent calls of about equal cost.
type Round struct {
	// due ends when the remaining calls are stragglers, or after Policy.HedgeDelay.
	due                context.Context
	timer              *time.Timer
	startTime, endTime time.Time
	// missingCount is the number of answers up to the median.
	missingCount atomic.Int32
}

// StartRound returns a Round of callCount calls. The caller must stop it.
func (p *Policy) StartRound(callCount int) *Round {
	due, cancel := context.WithCancel(context.Background())
	now := time.Now()
	round := &Round{due: due, timer: time.AfterFunc(p.HedgeDelay, cancel), startTime: now, endTime: now.Add(p.HedgeDelay)}
	round.missingCount.Store(int32((callCount + 1) / 2))
	return round
}

// RecordAnswer takes each successful call.
func (r *Round) RecordAnswer() {
	if r.missingCount.Add(-1) == 0 {
		r.timer.Reset(min(max(time.Since(r.startTime), MinStragglerLag), time.Until(r.endTime)))
	}
}

// Stop releases the round's timer.
func (r *Round) Stop() { r.timer.Stop() }
