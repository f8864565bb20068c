package shard

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A conditional append is applied only at the head offset that its sender expects, so the sender can compute a batch
// from a read. The leader compares the offset while the collection has no append in flight, logs an ordinary append, and
// admits no other until that is released. Replicas of any release therefore apply it alike.
//
// For progress, a sender reserves the collection: the leader then delays other appends until the conditional one
// arrives. Losing a reservation costs only a retry. See journal/decisions/delete-by-filter.md.
const (
	// MinReservation is how long the writes of a collection wait after its reservation's holder has crashed.
	MinReservation = 500 * time.Millisecond
	// maxReservation leaves a delayed write half of statemachine.RequestTimeout.
	maxReservation = statemachine.RequestTimeout / 2
	// A reservation that has waited for paced appends starts a series: the waiting reservations follow it before any
	// append, because each would otherwise wait for another pacing delay. The series lasts at most as long as that wait,
	// and at most maxSeriesDuration.
	maxSeriesDuration = statemachine.Time(time.Second)
)

// AppendCondition is the precondition of AppendIfUnchanged. It ends a command: Filter, its uint32 length, and two uint64.
type AppendCondition struct {
	// Token identifies the sender's reservation, if it has one.
	Token      uint64
	HeadOffset collection.Offset
	// Filter, if not empty, selected the IDs of a delete, and makes the appends that commute with it count as no change.
	// It has no regular expression, and its sender has no reservation.
	Filter []byte
}

type prepareRequest struct {
	Reference   collection.Reference
	Token       uint64        `cbor:",omitempty"`
	Reservation time.Duration `cbor:",omitempty"`
}

// WaitForEarlierWrites returns a collection's head offset once every earlier write or deletion whose outcome was unknown
// is either applied or permanently lost. A read barrier does not ensure that: it ignores uncommitted entries.
func (c *Client) WaitForEarlierWrites(ctx context.Context, reference collection.Reference) (collection.Offset, error) {
	return c.ReserveAppend(ctx, reference, 0, 0)
}

// ReserveAppend is WaitForEarlierWrites, and also delays other appends until AppendIfUnchanged is called with token,
// for at most duration.
func (c *Client) ReserveAppend(ctx context.Context, reference collection.Reference, token uint64, duration time.Duration) (collection.Offset, error) {
	shardID := c.SelectShard(reference.ID)
	// For a delete by filter without a match, this is the only command.
	propose := statemachine.BindOrderKey(c.log, reference.ID[:])
	headOffset, err := callControl[collection.Offset](ctx, propose, shardID, commandPrepareAppend, prepareRequest{reference, token, duration})
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		return 0, errcode.Errorf(errcode.Unavailable, "shard=%d committed nothing before the request's deadline", shardID)
	}
	return headOffset, err
}

// AppendIfUnchanged is Append that returns errcode.Fenced, and logs nothing, unless the batch starts at
// condition.HeadOffset. It ends the reservation of condition.Token. A batch without offsets only checks the condition.
func (c *Client) AppendIfUnchanged(ctx context.Context, reference collection.Reference, batch []byte, condition AppendCondition) error {
	suffix := wire.AppendUint32(slices.Clip(condition.Filter), uint32(len(condition.Filter)))
	suffix = wire.AppendUint64(wire.AppendUint64(suffix, condition.Token), uint64(condition.HeadOffset))
	_, err := c.proposeAppend(ctx, commandAppendConditional, reference, batch, suffix)
	return err
}

func (a *admitter) admitConditionalAppend(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	const conditionBytes = 20
	reader := wire.NewReader(command.Body)
	ordinary := statemachine.Command{Kind: commandAppend, Body: reader.ReadFixed(max(0, len(command.Body)-conditionBytes)), Time: command.Time}
	if command.Kind == commandAppendConditionalChunk {
		ordinary.Kind = commandAppendChunk
	}
	filterIndex := max(0, len(ordinary.Body)-int(reader.ReadUint32()))
	condition := AppendCondition{reader.ReadUint64(), collection.Offset(reader.ReadUint64()), ordinary.Body[filterIndex:]}
	ordinary.Body = ordinary.Body[:filterIndex]
	admission, err := a.admitAppend(&ordinary, &condition, log)
	if err == nil && !admission.Retry {
		*command = ordinary
	}
	return admission, err
}

func (r *registry) resolvePrepareRequest(request *prepareRequest) (*collectionState, error) {
	reference := &request.Reference
	return r.resolveReference(&encodedReference{id: reference.ID, tenant: []byte(reference.Tenant), database: []byte(reference.Database)})
}

func (r *registry) prepareAppend(request prepareRequest, _ statemachine.Time) (collection.Offset, error) {
	c, err := r.resolvePrepareRequest(&request)
	if err != nil {
		return 0, err
	}
	return c.headOffset, nil
}

func (a *admitter) admitPreparation(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	var request prepareRequest
	if err := decodeRequest(command.Body, &request); err != nil {
		return statemachine.Admission{}, err
	}
	c, err := a.resolvePrepareRequest(&request)
	if err != nil {
		return statemachine.Admission{}, err
	}
	if admission, err := a.checkLocks(c, command.Time); admission.Retry || err != nil {
		return admission, err
	}
	if admission := log.AdmitTenantWrite(request.Reference.Tenant, len(command.Body), statemachine.MaxDeleteDiskUsage); admission.Retry {
		return admission, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if request.Reservation <= 0 {
		a.watchTable.startWatch(c, command.Time)
		return statemachine.Admission{}, nil
	}
	return a.reservations.reserveCollection(&request, a.writers[c.id].pacingEndTime, command.Time), nil
}

type reservation struct {
	token              uint64
	startTime, endTime statemachine.Time
	// resumeTime is when every append that the reservation delayed has asked again. The next reservation waits
	// for it, unless it continues a series, so that reservations cannot starve the appends.
	resumeTime statemachine.Time
	// handoverTime is when the waiting reservations have asked again, and at most seriesEndTime. They precede appends until then.
	handoverTime, seriesEndTime statemachine.Time
}

func (r *reservation) delaysAppends(now statemachine.Time) bool {
	return now < max(r.endTime, r.handoverTime)
}

// getRetryAdmission polls less often as the reservation ages.
func (r *reservation) getRetryAdmission(now statemachine.Time) statemachine.Admission {
	return statemachine.Admission{Delay: min(max(time.Duration(now-r.startTime)/8, time.Millisecond), waitPollInterval), Retry: true}
}

// reservationTable is guarded by admissionState.mutex.
type reservationTable map[collection.ID]reservation

// reserveCollection delays the request until pacingEndTime, so that it follows the appends that were already admitted.
func (t reservationTable) reserveCollection(request *prepareRequest, pacingEndTime, now statemachine.Time) statemachine.Admission {
	id := request.Reference.ID
	current := t[id]
	if now < current.endTime && current.token != request.Token {
		admission := current.getRetryAdmission(now)
		// waitPollInterval covers a late timer.
		current.handoverTime = max(current.handoverTime, min(now+statemachine.Time(admission.Delay+waitPollInterval), current.seriesEndTime))
		t[id] = current
		return admission
	}
	startTime := max(now, pacingEndTime)
	if !current.delaysAppends(now) {
		if now < current.resumeTime {
			return current.getRetryAdmission(now)
		}
		current.seriesEndTime = startTime + min(startTime-now, maxSeriesDuration)
	}
	t.removeExpiredSample(now)
	current.token, current.startTime, current.endTime = request.Token, now, startTime+statemachine.Time(min(request.Reservation, maxReservation))
	t[id] = current
	return statemachine.Admission{Delay: time.Duration(startTime - now)}
}

// removeExpiredSample visits more entries than one call of reserveCollection adds, which bounds the table.
func (t reservationTable) removeExpiredSample(now statemachine.Time) {
	remainingCount := 4
	for id, sampled := range t {
		if now >= sampled.resumeTime && !sampled.delaysAppends(now) {
			delete(t, id)
		}
		if remainingCount--; remainingCount == 0 {
			return
		}
	}
}

// checkCondition accepts a conditional append only if it will be applied at condition.HeadOffset.
func (t reservationTable) checkCondition(c *collectionState, writer *writerState, condition *AppendCondition, now statemachine.Time) (statemachine.Admission, error) {
	current, exists := t[c.id]
	isHolder, isIdle := exists && current.token == condition.Token, writer.inFlight.bytes == 0
	if c.headOffset != condition.HeadOffset || !isHolder && (!isIdle || now < max(current.endTime, current.resumeTime)) {
		return statemachine.Admission{}, errcode.Errorf(errcode.Fenced,
			"append: collection_id=%s has other writes after expected_head_offset=%d", c.id, condition.HeadOffset)
	}
	if !isIdle {
		return current.getRetryAdmission(now), nil
	}
	return statemachine.Admission{}, nil
}

// checkAppend delays an append during a reservation, or beside a conditional append with which it does not commute. condition may be nil.
func (t reservationTable) checkAppend(
	c *collectionState, writer *writerState, condition *AppendCondition, isCommuting bool, now statemachine.Time,
) (statemachine.Admission, error) {
	if condition != nil {
		return t.checkCondition(c, writer, condition, now)
	}
	current, exists := t[c.id]
	if !current.delaysAppends(now) && !writer.hasConditionalAppend && isCommuting {
		return statemachine.Admission{}, nil
	}
	if !exists {
		t.removeExpiredSample(now)
		current.startTime = now
	}
	admission := current.getRetryAdmission(now)
	current.resumeTime = max(current.resumeTime, now+statemachine.Time(admission.Delay+time.Millisecond))
	t[c.id] = current
	return admission, nil
}

// recordAdmission ends the reservation of an admitted conditional append. A chunk before the last one extends it.
func (t reservationTable) recordAdmission(decoded *appendCommand, condition *AppendCondition, now statemachine.Time) {
	if current, exists := t[decoded.target.id]; exists && current.token == condition.Token {
		if current.endTime = now; !decoded.isFinal() {
			current.endTime += statemachine.Time(MinReservation)
		}
		t[decoded.target.id] = current
	}
}
