package lognode

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// This file keeps the promise of statemachine.OrderKey, between admission and the queue.
//
// Invariant: a command follows another with its key only if that one had arrived before a successful CallerCheck of the
// command. Order.CheckTime proves this for the commands that arrived before it. If a later one precedes the command, the
// leader fixes the command's position, and asks its client to check again. Later commands with that key wait behind it, so
// one confirmation suffices under any load. Only readings of this leadership's clock are compared, so its rate is irrelevant.
const (
	// minConfirmationTimeout is how long the writes of a key wait for a client that has stopped. It doubles for a
	// command whose position has expired, at most maxTimeoutDoublings times, so that a slow client also succeeds.
	minConfirmationTimeout = 250 * time.Millisecond
	maxTimeoutDoublings    = 2
	// arrivalSlotCount bounds the table. Keys that share a slot cause needless confirmations.
	arrivalSlotCount = 4096
)

var errWithdrawn = errcode.Errorf(errcode.Fenced, "the command was withdrawn by its client")

// orderTable is guarded by leadership.mutex.
type orderTable struct {
	// arrivalTimes holds the latest arrival among the commands that were given a position.
	arrivalTimes [arrivalSlotCount]statemachine.Time
	// waiting holds the commands of a key that cannot join the queue yet, in order. The first one is unconfirmed.
	waiting   map[statemachine.OrderKey][]*proposal
	deferrals map[statemachine.OrderKey]*deferral
}

func newOrderTable() orderTable {
	return orderTable{waiting: map[statemachine.OrderKey][]*proposal{}, deferrals: map[statemachine.OrderKey]*deferral{}}
}

// getConfirmationTimeout skips the timeouts that a slow client would miss. An estimate above the longest one suggests a pause.
func (p *proposal) getConfirmationTimeout() time.Duration {
	const maxTimeout = minConfirmationTimeout << maxTimeoutDoublings
	if roundTrip := p.estimateRoundTrip(); roundTrip > minConfirmationTimeout && roundTrip < maxTimeout {
		return maxTimeout
	}
	return minConfirmationTimeout << min(p.envelope.Order.ExpiryCount, maxTimeoutDoublings)
}

// orderProposalLocked gives an admitted command its position among those with its key.
func (l *leadership) orderProposalLocked(pending *proposal) {
	order := &pending.envelope.Order
	if order.Key == statemachine.AllOrderKeys {
		for index, arrivalTime := range &l.order.arrivalTimes {
			l.order.arrivalTimes[index] = max(arrivalTime, pending.arrivalTime)
		}
	}
	if order.Key == 0 || order.Key == statemachine.AllOrderKeys {
		l.enqueueProposalLocked(pending)
		return
	}
	latestArrivalTime := &l.order.arrivalTimes[order.Key%arrivalSlotCount]
	needsConfirmation := *latestArrivalTime >= order.CheckTime
	*latestArrivalTime = max(*latestArrivalTime, pending.arrivalTime)
	waiting := l.order.waiting[order.Key]
	if !needsConfirmation && len(waiting) == 0 {
		l.updateDeferralLocked(pending)
		l.enqueueProposalLocked(pending)
		return
	}
	l.order.waiting[order.Key] = append(waiting, pending)
	if needsConfirmation {
		pending.positionTime = l.getTime()
		pending.confirmationTimer = time.AfterFunc(pending.getConfirmationTimeout(), func() { l.expirePosition(pending) })
		l.requestConfirmationLocked(pending)
	}
}

func (l *leadership) requestConfirmationLocked(pending *proposal) {
	l.sendStatus(pending.replyCall, logproto.StatusUnconfirmed, nil)
	pending.replyCall = nil
}

// resolveUnconfirmedLocked handles a further attempt of pending, which has become its replyCall.
func (l *leadership) resolveUnconfirmedLocked(pending *proposal, attempt *logproto.Envelope) {
	switch {
	case attempt.Order.Action == logproto.ActionWithdraw:
		l.rejectProposalLocked(pending, errWithdrawn)
	case attempt.Order.Action != logproto.ActionConfirm || attempt.Deadline.Term != l.getStampTerm() || attempt.Order.CheckTime < pending.positionTime:
		l.requestConfirmationLocked(pending)
		return
	}
	l.endConfirmationLocked(pending)
}

func (l *leadership) expirePosition(pending *proposal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if pending.confirmationTimer != nil && !pending.isFinished {
		l.finishProposalLocked(pending, logproto.ReplyHeader{}, nil)
		l.endConfirmationLocked(pending)
	}
}

// endConfirmationLocked queues the commands that no longer wait for pending, which is confirmed or finished.
func (l *leadership) endConfirmationLocked(pending *proposal) {
	pending.confirmationTimer.Stop()
	pending.confirmationTimer = nil
	key := pending.envelope.Order.Key
	waiting, readyCount := l.order.waiting[key], 0
	for ; readyCount < len(waiting) && waiting[readyCount].confirmationTimer == nil; readyCount++ {
		if ready := waiting[readyCount]; !ready.isFinished {
			l.recordWaitLocked(ready, pending)
			l.updateDeferralLocked(ready)
			l.enqueueProposalLocked(ready)
		}
	}
	if readyCount == len(waiting) {
		delete(l.order.waiting, key)
	} else {
		l.order.waiting[key] = slices.Delete(waiting, 0, readyCount)
	}
}
