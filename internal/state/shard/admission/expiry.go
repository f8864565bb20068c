package admission

import (
	"maps"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// expiryPollInterval is the delay of a command that waits for a new leader's clock, an expiry, or the end of a reservation.
	expiryPollInterval = 5 * time.Millisecond
	// maxExpiryDelay is how long requests may pass a due expiry. With the rounding of NextExpiry and the margin of the
	// clock, a record is then absent 2 s after its time.
	maxExpiryDelay = 500 * time.Millisecond
)

// expiredAppend is a checked append with an expired record that waits for the proposed appends. Those that arrived after
// startTime wait for it, until endTime. Each of its polls renews that.
type expiredAppend struct{ startTime, endTime statemachine.Time }

// isExpiryBlocked reports whether the due expiry of c must follow a reservation, which began before it became due.
func (a *Admitter) isExpiryBlocked(c *registry.Collection, now statemachine.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.reservations[c.ID]
	return now < current.endTime && !a.expiry.IsDue(c, current.startTime)
}

// IsExpiryDue is expiry.Table.IsDue, except that requests pass an expiry that isExpiryBlocked for maxExpiryDelay. The
// holder of the reservation reads in that time.
func (a *Admitter) IsExpiryDue(c *registry.Collection, now statemachine.Time) bool {
	return a.expiry.IsDue(c, now) &&
		(a.expiry.IsDue(c, now-statemachine.Time(maxExpiryDelay)) || !a.isExpiryBlocked(c, now))
}

// waitForExpiry makes the leader set the clock and log the due expiry of c, and delays the command meanwhile.
func (a *Admitter) waitForExpiry(c *registry.Collection) statemachine.Admission {
	a.expiry.Requests.RequestExpiry(c.ID)
	return statemachine.Admission{Retry: true, Delay: expiryPollInterval, Tenant: c.GetDatabase().Tenant.Name}
}

// AdmitExpiry completes a CommandExpireRecords for c. No limit applies, because reads wait for it.
func (a *Admitter) AdmitExpiry(command *statemachine.Command, c *registry.Collection) (statemachine.Admission, error) {
	isDue := a.IsExpiryDue(c, command.Time)
	if !a.expiry.IsClockVerified() {
		return a.waitForExpiry(c), nil
	}
	if isDue && a.isExpiryBlocked(c, command.Time) {
		return statemachine.Admission{Retry: true, Delay: expiryPollInterval, Tenant: c.GetDatabase().Tenant.Name}, nil
	}
	if !isDue {
		return statemachine.Admission{}, errcode.Errorf(errcode.AlreadyExists, "collection_id=%s has no due expiry", c.ID)
	}
	command.Body = a.expiry.EncodeCommand(c.ID, command.Time)
	return statemachine.Admission{}, nil
}

// ReadWriteChecks answers shardproto.ReadWriteChecks.
func (a *Admitter) ReadWriteChecks(
	reference collection.Reference, query *statemachine.Query,
) (shardproto.WriteChecks, error) {
	c, err := a.registry.RequireCollection(reference)
	if err != nil {
		return shardproto.WriteChecks{}, err
	}
	checks := shardproto.WriteChecks{
		HasOversizedMetadata: c.Derived.HasOversizedMetadata, HasTTL: c.Stored.HasTTL,
		IsExpiryDue: a.IsExpiryDue(c, query.Time), IsClockVerified: a.expiry.IsClockVerified(),
		UnixSeconds: a.expiry.GetWriteSeconds(query.Time),
	}
	if checks.IsClockVerified {
		checks.ExpiredSeconds = a.expiry.GetExpiredSeconds(query.Time)
	}
	return checks, nil
}

// requireChecks returns errcode.CheckRequired if the effect of an unchecked append depends on its WriteChecks.
func requireChecks(decoded *registry.Append) error {
	c, operation := decoded.Target, decoded.Batch.Operation
	if decoded.IsChecked || operation.IsDelete() {
		return nil
	}
	if c.Derived.HasOversizedMetadata && operation.CanMerge() || c.Stored.HasTTL && operation != record.OperationUpdate {
		return errcode.Errorf(errcode.CheckRequired,
			"collection_id=%s has a TTL, or a record with more than %d bytes of metadata", c.ID, record.MaxMetadataBytes)
	}
	return nil
}

// checkExpiryLocked is orderByExpiryLocked for an append that is being admitted. condition may be nil.
func (a *Admitter) checkExpiryLocked(
	decoded *registry.Append, writer *writerState, condition *shardproto.AppendCondition, command *statemachine.Command,
) (statemachine.Admission, error) {
	c, firstExpiry, startTime := decoded.Target, decoded.Batch.FirstExpiry, command.ArrivalTime
	if decoded.Batch.Operation.IsDelete() {
		return statemachine.Admission{}, nil
	}
	if current := a.reservations[c.ID]; condition != nil && current.token == condition.Token && command.Time < current.endTime {
		startTime = min(startTime, current.startTime) // The holder's request began before its reservation.
	}
	// The sender replaces expired records by their effect. Later times can pass during its checks, which it need not repeat.
	if !decoded.IsChecked && a.expiry.IsClockVerified() && a.expiry.HasPassed(firstExpiry, command.Time) {
		return statemachine.Admission{}, errcode.Errorf(errcode.CheckRequired,
			"the batch for collection_id=%s has a record that expired at first_expiry=%d", c.ID, firstExpiry)
	}
	return a.orderByExpiryLocked(c, writer, firstExpiry, startTime, command.Time), nil
}

// orderByExpiryLocked lets an append proceed only if it cannot find a record whose expiry was due at its startTime, and
// if no proposed append can find such a record of its own. Proposed appends are applied in any order, and paced ones
// call this again. startTime stays fixed while the append waits, so one expiry suffices however long the commit takes.
func (a *Admitter) orderByExpiryLocked(
	c *registry.Collection, writer *writerState, firstExpiry collection.ExpirySecond, startTime, now statemachine.Time,
) statemachine.Admission {
	nextExpiry := c.Stored.NextExpiry.SelectEarlier(writer.firstExpiry)
	if a.expiry.HasPassed(nextExpiry, startTime) || !a.expiry.IsClockVerified() && (nextExpiry != 0 || firstExpiry != 0) {
		return a.waitForExpiry(c)
	}
	retry := statemachine.Admission{Retry: true, Delay: expiryPollInterval}
	waiter, hasWaiter := a.expiredAppends[c.ID]
	if hasWaiter && now < waiter.endTime && startTime > waiter.startTime {
		return retry
	}
	if writer.nonDeleteCount > 0 && a.expiry.HasPassed(firstExpiry, writer.lastStartTime-statemachine.Time(maxExpiryDelay)) {
		if !hasWaiter {
			maps.DeleteFunc(a.expiredAppends, func(_ collection.ID, other expiredAppend) bool { return other.endTime <= now })
		}
		a.expiredAppends[c.ID] = expiredAppend{startTime, now + statemachine.Time(WaitPollInterval)}
		return retry
	}
	if hasWaiter && startTime >= waiter.startTime {
		delete(a.expiredAppends, c.ID)
	}
	return statemachine.Admission{}
}
