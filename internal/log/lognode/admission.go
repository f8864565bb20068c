package lognode

import (
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// This file has a leader's one decision to accept, delay or refuse a command. Every reason for a delay is a
// statemachine.Admission, and uses the same timer, deadline and memory budget (journal/decisions/write-admission.md).
const (
	// maxQueueDelay is the wait of the oldest queued command above which a leader refuses the commands that
	// reserve capacity at admission: writes, but not the commits of compactors. A leader without a quorum has
	// stepped down by then.
	maxQueueDelay = 1500 * time.Millisecond
	// stagingMargin is what the queue's delay may grow while the body of a command is transferred.
	stagingMargin = time.Second
	// On a full disk, a command waits for the handover for up to maxHandoverWait after its arrival.
	maxHandoverWait, handoverPollInterval = 1500 * time.Millisecond, 50 * time.Millisecond
)

// admitProposal queues, delays or rejects pending. isConfirmed says that a read barrier has followed its arrival.
func (l *leadership) admitProposal(pending *proposal, isConfirmed bool) {
	admission, err := l.requestAdmission(pending)
	if admission.Release != nil && (err != nil || admission.Retry) {
		admission.Release()
		admission.Release = nil
	}
	if !isConfirmed && logproto.IsRejectionPermanent(err) {
		l.confirmRejection(pending)
		return
	}
	var receipt logproto.Receipt
	if logproto.IsRejectionPermanent(err) {
		l.replica.stateMutex.RLock()
		receipt = l.replica.getReceiptLocked(l)
		l.replica.stateMutex.RUnlock()
	}
	if admission.Delay > 0 || admission.Retry {
		admission.Delay = max(admission.Delay, time.Millisecond)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if pending.isFinished {
		if admission.Release != nil {
			admission.Release()
		}
		return
	}
	pending.release, pending.isUrgent, pending.receipt = admission.Release, admission.IsUrgent, receipt
	if err == nil {
		err = l.reserveCapacityLocked(pending, &admission)
	}
	switch {
	case err != nil:
		l.rejectProposalLocked(pending, err)
	case admission.Delay > 0:
		needsAdmission, extendDelay := admission.Retry, admission.ExtendDelay
		pending.delayTimer = time.AfterFunc(admission.Delay, func() { l.resumeProposal(pending, needsAdmission, extendDelay) })
	default:
		l.orderProposalLocked(pending)
	}
}

func (l *leadership) requestAdmission(pending *proposal) (statemachine.Admission, error) {
	if delay := l.getDeferralDelay(pending); delay > 0 {
		return statemachine.Admission{Delay: delay, Retry: true}, nil
	}
	if err := l.replica.handle.CheckWritable(); err != nil {
		// The end of the leadership makes the client repeat a delayed command at the successor.
		waitEndTime := min(pending.arrivalTime+statemachine.Time(maxHandoverWait), pending.envelope.Deadline.Time)
		if l.replica.handle.MayHaveSuccessor() && l.getTime()+statemachine.Time(2*handoverPollInterval) < waitEndTime {
			return statemachine.Admission{Delay: handoverPollInterval, Retry: true}, nil
		}
		return statemachine.Admission{}, err
	}
	l.replica.stateMutex.RLock()
	defer l.replica.stateMutex.RUnlock()
	machine := l.replica.machines[pending.service]
	pending.command.Time, pending.command.Version = l.getTime(), l.replica.versions.GetVersion()
	pending.command.ArrivalTime = pending.arrivalTime
	err := statemachine.CheckCommand(machine, pending.command.Kind, pending.command.Version)
	admitter, isAdmitter := machine.(statemachine.Admitter)
	if err != nil || !isAdmitter {
		return statemachine.Admission{}, err
	}
	return admitter.Admit(&pending.command, l.replica.handle.GetLogStatus())
}

// confirmRejection repeats the admission after a read barrier. A rejection such as NotFound states a
// fact about the shard, and a deposed leader's state may be stale.
func (l *leadership) confirmRejection(pending *proposal) {
	l.replica.handle.ReadIndex(func(err error) {
		if err == nil {
			l.admitProposal(pending, true)
			return
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.finishProposalLocked(pending, logproto.ReplyHeader{Status: logproto.StatusNotLeader}, nil)
	})
}

// reserveCapacityLocked applies the limits of the log to a command that its machine has not rejected.
func (l *leadership) reserveCapacityLocked(pending *proposal, admission *statemachine.Admission) error {
	if admission.Release != nil {
		if err := l.checkQueueDelayLocked(0); err != nil {
			return err
		}
	}
	node, isDelayed := l.replica.node, admission.Delay > 0
	if isDelayed {
		if err := l.checkDeadline(pending, admission.Delay); err != nil {
			return err
		}
	}
	needsCharge := isDelayed || admission.Tenant != "" && node.commandBytes.isContended()
	if !needsCharge || pending.isTenantCharged && pending.tenant == admission.Tenant {
		return nil
	}
	l.releaseTenantChargeLocked(pending)
	if !node.commandBytes.chargeTenant(admission.Tenant, pending.call, isDelayed) {
		return createOverloadedError("log node=%q holds this tenant's share of %d bytes of writes; retry at a lower rate",
			node.config.Name, node.commandBytes.limit)
	}
	pending.tenant, pending.isTenantCharged = admission.Tenant, true
	return nil
}

// checkDeadline fails if pending would not be proposed before its deadline after delay.
func (l *leadership) checkDeadline(pending *proposal, delay time.Duration) error {
	if l.getTime()+statemachine.Time(delay) < pending.envelope.Deadline.Time {
		return nil
	}
	return createOverloadedError(
		"the wait for the write backlog or for other writes and deletes exceeds the request's deadline; retry at a lower rate")
}

func (l *leadership) releaseTenantChargeLocked(pending *proposal) {
	if pending.isTenantCharged {
		pending.isTenantCharged = false
		l.replica.node.commandBytes.releaseTenantCharge(pending.tenant, pending.call)
	}
}

// checkQueueDelayLocked fails if the queue's delay plus margin exceeds maxQueueDelay.
func (l *leadership) checkQueueDelayLocked(margin time.Duration) error {
	if len(l.queue) == 0 || l.getTime()-l.queue[0].enqueueTime <= statemachine.Time(maxQueueDelay-margin) {
		return nil
	}
	return createOverloadedError("shard=%d has writes that waited more than %v for replication; retry at a lower rate",
		l.replica.handle.GetGroup(), maxQueueDelay-margin)
}

func (l *leadership) resumeProposal(pending *proposal, needsAdmission bool, extendDelay func(statemachine.Time) time.Duration) {
	if needsAdmission {
		if l.ctx.Err() == nil { // Otherwise endLeadership answers pending.
			l.admitProposal(pending, false)
		}
		return
	}
	l.replica.stateMutex.RLock()
	defer l.replica.stateMutex.RUnlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if pending.isFinished {
		return
	}
	var delay time.Duration
	if extendDelay != nil {
		delay = extendDelay(l.getTime())
	}
	if delay == 0 {
		l.orderProposalLocked(pending)
	} else if err := l.checkDeadline(pending, delay); err != nil {
		l.rejectProposalLocked(pending, err)
	} else {
		pending.delayTimer.Reset(delay)
	}
}
