package lognode

import (
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// The commands behind an unconfirmed position wait for its client's round trip, and a client with a slow link could
// hold such positions all the time. After a long wait, the leader therefore defers the admission of the key's slow
// commands, and then admits them together, so that their confirmations overlap.
//
// Slowness is relative to the client that waited, so clients with similar links do not defer each other.
//
// A deferred command has neither an admission nor a position, as if it were still in the network. So a wrong estimate of
// a round trip affects only latency.
const (
	// A client tolerates a wait of toleratedRoundTripCount of its own round trips. minToleratedWait covers scheduling delays.
	toleratedRoundTripCount = 4
	minToleratedWait        = 25 * time.Millisecond
	// deferralMultiple is the length of a deferral relative to the wait that caused it.
	deferralMultiple = 7
	maxDeferral      = 4 * time.Second
	// deferralDeadlineMargin is the least time that a deferral leaves a command before its deadline.
	deferralDeadlineMargin = statemachine.RequestTimeout / 2
	// deferralIdleTimeout ends a deferral that no command of a fast client has used for that long.
	deferralIdleTimeout = time.Second
)

// deferral is the period in which the slow commands of one key are not admitted.
type deferral struct {
	maxEndTime, lastUseTime statemachine.Time
	// maxRoundTrip is the longest round trip of a command that is not deferred.
	maxRoundTrip time.Duration
}

func (d *deferral) getEndTime() statemachine.Time {
	return min(d.maxEndTime, d.lastUseTime+statemachine.Time(deferralIdleTimeout))
}

// estimateRoundTrip returns the transit time of the client's stamp plus that of the command. It is too high after an
// ambiguous attempt or a pause.
func (p *proposal) estimateRoundTrip() time.Duration {
	return time.Duration(p.arrivalTime - p.envelope.FirstAttemptTime)
}

func (p *proposal) exceedsRoundTrip(maxRoundTrip time.Duration) bool {
	return p.envelope.Order.ExpiryCount > 0 || p.estimateRoundTrip() > maxRoundTrip
}

// recordWaitLocked starts or extends a deferral if waiter has been behind the position of a slower blocker for too long.
func (l *leadership) recordWaitLocked(waiter, blocker *proposal) {
	now := l.getTime()
	waitDuration := time.Duration(now - max(waiter.arrivalTime, blocker.positionTime))
	toleratedWait := min(max(toleratedRoundTripCount*waiter.estimateRoundTrip(), minToleratedWait), minConfirmationTimeout)
	if waitDuration <= toleratedWait || !blocker.exceedsRoundTrip(toleratedWait) || waiter.exceedsRoundTrip(toleratedWait) {
		return
	}
	key := waiter.envelope.Order.Key
	current := l.order.deferrals[key]
	if current == nil {
		current = &deferral{}
		l.order.deferrals[key] = current
		l.scheduleDeferralRemoval(key)
	}
	if endTime := now + statemachine.Time(min(deferralMultiple*waitDuration, maxDeferral)); endTime > current.maxEndTime {
		// A command that is much faster than the blocker would not cause such a wait.
		current.maxEndTime, current.maxRoundTrip = endTime, min(max(toleratedWait, waitDuration/2, blocker.estimateRoundTrip()/2), minConfirmationTimeout)
	}
}

// updateDeferralLocked is called when pending, which has an order key, joins the queue.
func (l *leadership) updateDeferralLocked(pending *proposal) {
	if current := l.order.deferrals[pending.envelope.Order.Key]; current != nil && !pending.exceedsRoundTrip(current.maxRoundTrip) {
		current.lastUseTime = l.getTime()
	}
}

func (l *leadership) scheduleDeferralRemoval(key statemachine.OrderKey) {
	time.AfterFunc(maxDeferral, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.getTime() < l.order.deferrals[key].maxEndTime {
			l.scheduleDeferralRemoval(key)
		} else {
			delete(l.order.deferrals, key)
		}
	})
}

// getDeferralDelay returns how long pending must wait for its admission. Nothing is deferred while memory is contended.
func (l *leadership) getDeferralDelay(pending *proposal) time.Duration {
	if pending.envelope.Order.Key == 0 || !pending.exceedsRoundTrip(minToleratedWait) {
		return 0
	}
	deferrer, isDeferrer := l.replica.machines[pending.service].(statemachine.Deferrer)
	if !isDeferrer || !deferrer.IsDeferrable(pending.command.Kind) || l.replica.node.commandBytes.isContended() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.order.deferrals[pending.envelope.Order.Key]
	if current == nil || !pending.exceedsRoundTrip(current.maxRoundTrip) {
		return 0
	}
	latestTime := pending.envelope.Deadline.Time - statemachine.Time(deferralDeadlineMargin)
	return time.Duration(min(current.getEndTime(), latestTime) - l.getTime())
}
