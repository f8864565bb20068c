package admission

import (
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/statemachine"
)

// admittedAppend is an append between its admission and its release. It is pooled together with its closure.
type admittedAppend struct {
	admitter                          *Admitter
	id                                collection.ID
	tenant                            *registry.Tenant
	size                              collection.LogSize
	isExpiring, isDelete, isExclusive bool
	// isPaced means that writerState.pacedBytes includes the append.
	isPaced bool
	release func()
}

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
	if pooled.isPaced {
		admission.ExtendDelay = pooled.endPacing
	}
	return admission
}

// endPacing returns a further delay during a reservation or an exclusive append, so neither waits for a pacing delay.
func (a *admittedAppend) endPacing(now statemachine.Time) time.Duration {
	admitter := a.admitter
	admitter.mutex.Lock()
	defer admitter.mutex.Unlock()
	writer := admitter.writers[a.id]
	if admission := admitter.reservations.checkSharedAppend(a.id, &writer, now); admission.Retry {
		return admission.Delay
	}
	a.isPaced, writer.pacedBytes = false, writer.pacedBytes-a.size.Bytes
	admitter.storeWriterLocked(a.id, writer)
	return 0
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
	if admitted.isPaced {
		writer.pacedBytes -= admitted.size.Bytes
	}
	if admitted.isExclusive {
		writer.hasExclusiveAppend = false
	}
	if admitted.isExpiring {
		writer.expiringCount--
	}
	if !admitted.isDelete {
		writer.nonDeleteCount--
	}
	if writer.expiringCount == 0 {
		writer.firstExpiry = 0
	}
	a.storeWriterLocked(admitted.id, writer)
}
