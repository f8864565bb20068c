package admission

import (
	"cmp"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

// admittedAppend is an append between its admission and its release. It is pooled together with its closure.
type admittedAppend struct {
	admitter              *Admitter
	id                    collection.ID
	tenant                *registry.Tenant
	size                  collection.LogSize
	firstExpiry           collection.ExpirySecond
	arrivalTime           statemachine.Time
	isDelete, isExclusive bool
	// proposalSequence is 0 until the delay of the append has ended.
	proposalSequence uint64
	release          func()
}

// isPaced reports whether writerState.pacedBytes includes the append.
func (a *admittedAppend) isPaced() bool { return a.proposalSequence == 0 && !a.isExclusive }

var admittedAppends sync.Pool

// createAdmission returns the admission of a pooled copy of a.
func (a *admittedAppend) createAdmission(delay time.Duration) statemachine.Admission {
	pooled, isPooled := admittedAppends.Get().(*admittedAppend)
	if !isPooled {
		pooled = &admittedAppend{}
		pooled.release = pooled.releaseAndRecycle
	}
	a.release = pooled.release
	*pooled = *a
	admission := statemachine.Admission{Delay: delay, Release: pooled.release}
	if delay > 0 {
		admission.ExtendDelay = pooled.endPacing
	}
	return admission
}

// endPacing repeats the checks that order the append, and returns a further delay if one fails. So no lock, reservation,
// exclusive append or expiry has to wait for a pacing delay. The caller holds the machine's read lock.
func (a *admittedAppend) endPacing(now statemachine.Time) time.Duration {
	admitter := a.admitter
	c := admitter.registry.FindVisible(a.id) // Apply refuses the append if c is nil.
	if admission, err := admitter.checkLocks(c, &statemachine.Command{Time: now, ArrivalTime: a.arrivalTime}); admission.Retry || err != nil {
		return cmp.Or(admission.Delay, WaitPollInterval)
	}
	admitter.mutex.Lock()
	defer admitter.mutex.Unlock()
	writer := admitter.writers[a.id]
	if a.isPaced() {
		admission := admitter.reservations.checkSharedAppend(a.id, &writer, now)
		if !admission.Retry && !a.isDelete && c != nil {
			admission = admitter.orderByExpiryLocked(c, &writer, a.firstExpiry, a.arrivalTime, now)
		}
		if admission.Retry {
			return admission.Delay
		}
		writer.pacedBytes -= a.size.Bytes
	}
	a.recordProposalLocked(&writer)
	admitter.storeWriterLocked(a.id, writer)
	return 0
}

// recordProposalLocked follows the last check of the append.
func (a *admittedAppend) recordProposalLocked(writer *writerState) {
	a.admitter.proposalSequence++
	a.proposalSequence = a.admitter.proposalSequence
	writer.proposedCount++
	if a.firstExpiry != 0 {
		writer.firstExpiry = writer.firstExpiry.SelectEarlier(a.firstExpiry)
		writer.expiringCount++
	}
	if !a.isDelete {
		writer.nonDeleteCount++
	}
	writer.lastStartTime = max(writer.lastStartTime, a.arrivalTime)
}

// releaseProposalLocked undoes recordProposalLocked.
func (a *admittedAppend) releaseProposalLocked(writer *writerState) {
	writer.proposedCount--
	if a.firstExpiry != 0 {
		writer.expiringCount--
	}
	if !a.isDelete {
		writer.nonDeleteCount--
	}
	if writer.expiringCount == 0 {
		writer.firstExpiry = 0
	}
	a.admitter.notifyDrainWaitersLocked(a.id, a.proposalSequence)
}

func (a *admittedAppend) releaseAndRecycle() {
	a.admitter.releaseAppend(a)
	a.admitter, a.tenant = nil, nil
	admittedAppends.Put(a)
}

func (a *Admitter) releaseAppend(admitted *admittedAppend) {
	admitted.tenant.InFlightBytes.Add(-int64(admitted.size.Bytes))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	writer := a.writers[admitted.id]
	writer.inFlight = collection.LogSize{
		Records: writer.inFlight.Records - admitted.size.Records,
		Bytes:   writer.inFlight.Bytes - admitted.size.Bytes,
	}
	if admitted.isPaced() {
		writer.pacedBytes -= admitted.size.Bytes
	}
	if admitted.isExclusive {
		writer.hasExclusiveAppend = false
	}
	if admitted.proposalSequence != 0 {
		admitted.releaseProposalLocked(&writer)
	}
	a.storeWriterLocked(admitted.id, writer)
}
