package admission

import (
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Apply validates a conditional append, so this file only ensures its progress. A sender that has had conflicts
// reserves the collection: the leader then delays other appends until the conditional one is applied. Losing a
// reservation costs only a retry. See journal/decisions/conditional-writes.md.
const (
	// MaxReservation leaves a delayed write half of statemachine.RequestTimeout.
	MaxReservation = statemachine.RequestTimeout / 2
	// A conditional append of up to maxPacedAloneRecords is not paced for the other appends in flight. Waiting behind a
	// bulk load would outlast the tracked writes, and cause a reservation.
	maxPacedAloneRecords = 16
)

func (a *Admitter) admitConditionalAppend(
	command *statemachine.Command,
	log statemachine.LogStatus,
) (statemachine.Admission, error) {
	inner, condition, err := shardproto.SplitConditionalAppend(command)
	if err != nil {
		return statemachine.Admission{}, err
	}
	if err := a.checkHistory(condition, log.History, command.Time); err != nil {
		return statemachine.Admission{}, err
	}
	return a.admitAppend(inner, condition, log)
}

func (a *Admitter) admitPreparation(
	command *statemachine.Command,
	log statemachine.LogStatus,
) (statemachine.Admission, error) {
	var request shardproto.PrepareRequest
	if err := shardproto.DecodeRequest(command.Body, &request); err != nil {
		return statemachine.Admission{}, err
	}
	c, err := a.registry.RequireCollection(request.Reference)
	if err != nil {
		return statemachine.Admission{}, err
	}
	if admission, err := a.checkLocks(c, command); admission.Retry || err != nil {
		return admission, err
	}
	admission := log.AdmitTenantWrite(
		request.Reference.Tenant,
		len(command.Body),
		statemachine.MaxDeleteDiskUsage,
	)
	if admission.Retry {
		return admission, nil
	}
	if a.recordPreparation(request.Token, log.History, command.Time); request.Reservation <= 0 {
		return statemachine.Admission{}, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reservations.reserveCollection(&request, command.Time), nil
}

// releaseReservation handles an empty append whose condition has failed, so that a release depends only on its token.
func (a *Admitter) releaseReservation(decoded *registry.Append, condition *shardproto.AppendCondition, now statemachine.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reservations.recordAdmission(decoded, condition, now)
}

type reservation struct {
	token              uint64
	startTime, endTime statemachine.Time
	// resumeTime is when every append that the reservation delayed has asked again. The next reservation waits
	// for it, so that reservations cannot starve the appends.
	resumeTime statemachine.Time
}

// getRetryAdmission polls less often as the reservation ages.
func (r *reservation) getRetryAdmission(now statemachine.Time) statemachine.Admission {
	return statemachine.Admission{
		Delay: min(max(time.Duration(now-r.startTime)/8, time.Millisecond), WaitPollInterval),
		Retry: true,
	}
}

// reservationTable is guarded by admissionState.mutex.
type reservationTable map[collection.ID]reservation

// reserveCollection delays the request during another's reservation, and until the appends that one delayed have resumed.
func (t reservationTable) reserveCollection(request *shardproto.PrepareRequest, now statemachine.Time) statemachine.Admission {
	id := request.Reference.ID
	current := t[id]
	if isRenewal := now < current.endTime && current.token == request.Token; !isRenewal && now < max(current.endTime, current.resumeTime) {
		return current.getRetryAdmission(now)
	}
	t.removeExpiredSample(now)
	current.token, current.startTime, current.endTime = request.Token, now, now+statemachine.Time(min(request.Reservation, MaxReservation))
	t[id] = current
	return statemachine.Admission{}
}

// removeExpiredSample visits more entries than one call of reserveCollection adds, which bounds the table.
func (t reservationTable) removeExpiredSample(now statemachine.Time) {
	remainingCount := 4
	for id, sampled := range t {
		if now >= max(sampled.endTime, sampled.resumeTime) {
			delete(t, id)
		}
		if remainingCount--; remainingCount == 0 {
			return
		}
	}
}

// needsExclusiveAccess reports whether an append must be the only one in flight that is not paced: because it has a reservation, or
// because any other would conflict with it. condition may be nil.
func (t reservationTable) needsExclusiveAccess(id collection.ID, condition *shardproto.AppendCondition) bool {
	return condition != nil && (len(condition.Keys) == 0 || condition.Token != 0 && t[id].token == condition.Token)
}

// checkExclusiveAppend accepts a conditional append only if it will be applied at the current head offset.
func (t reservationTable) checkExclusiveAppend(
	id collection.ID,
	writer *writerState,
	condition *shardproto.AppendCondition,
	now statemachine.Time,
) (statemachine.Admission, error) {
	current, exists := t[id]
	isHolder, isIdle := exists && current.token == condition.Token, writer.inFlight.Bytes == writer.pacedBytes
	if !isHolder && (!isIdle || now < max(current.endTime, current.resumeTime)) {
		return statemachine.Admission{}, errcode.Errorf(errcode.Conflict,
			"append: collection_id=%s has other writes in progress at read_offset=%d", id, condition.ReadOffset)
	}
	if !isIdle {
		return current.getRetryAdmission(now), nil
	}
	return statemachine.Admission{}, nil
}

// checkAppend delays an append during a reservation, or beside an exclusive append. condition is nil unless the
// append needsExclusiveAccess.
func (t reservationTable) checkAppend(
	id collection.ID,
	writer *writerState,
	condition *shardproto.AppendCondition,
	now statemachine.Time,
) (statemachine.Admission, error) {
	if condition != nil {
		return t.checkExclusiveAppend(id, writer, condition, now)
	}
	return t.checkSharedAppend(id, writer, now), nil
}

func (t reservationTable) checkSharedAppend(id collection.ID, writer *writerState, now statemachine.Time) statemachine.Admission {
	current, exists := t[id]
	if now >= current.endTime && !writer.hasExclusiveAppend {
		return statemachine.Admission{}
	}
	if !exists {
		t.removeExpiredSample(now)
		current.startTime = now
	}
	admission := current.getRetryAdmission(now)
	current.resumeTime = max(current.resumeTime, now+statemachine.Time(admission.Delay+time.Millisecond))
	t[id] = current
	return admission
}

// recordAdmission ends the reservation of an admitted conditional append. A chunk before the last one extends it.
func (t reservationTable) recordAdmission(
	decoded *registry.Append,
	condition *shardproto.AppendCondition,
	now statemachine.Time,
) {
	if current, exists := t[decoded.Target.ID]; exists && current.token == condition.Token {
		if current.endTime = now; !decoded.IsFinal() {
			current.endTime += statemachine.Time(shardproto.MinReservation)
		}
		t[decoded.Target.ID] = current
	}
}
