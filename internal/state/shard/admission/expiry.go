package admission

import (
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// expiryPollInterval is the delay of a command that waits until a new leader has set the clock, or a reservation ends.
	expiryPollInterval = 5 * time.Millisecond
	// maxExpiryDelay is how long requests may pass a due expiry. With the rounding of NextExpiry and the margin of the
	// clock, a record is then absent 2 s after its time.
	maxExpiryDelay = 500 * time.Millisecond
)

// isExpiryBlocked reports whether the due expiry of c must follow a reservation, which began before it became due.
func (a *Admitter) isExpiryBlocked(c *registry.Collection, now statemachine.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.reservations[c.ID]
	return now < current.endTime && !a.expiry.IsDue(c, current.grantTime)
}

// IsExpiryDue is expiry.Table.IsDue, except that requests pass an expiry that isExpiryBlocked for maxExpiryDelay. The
// holder of the reservation reads in that time.
func (a *Admitter) IsExpiryDue(c *registry.Collection, now statemachine.Time) bool {
	return a.expiry.IsDue(c, now) &&
		(a.expiry.IsDue(c, now-statemachine.Time(maxExpiryDelay)) || !a.isExpiryBlocked(c, now))
}

// AdmitExpiry completes a CommandExpireRecords for c. No limit applies, because reads wait for it.
func (a *Admitter) AdmitExpiry(command *statemachine.Command, c *registry.Collection) (statemachine.Admission, error) {
	isDue := a.IsExpiryDue(c, command.Time)
	if !a.expiry.IsClockVerified() || isDue && a.isExpiryBlocked(c, command.Time) {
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
	return shardproto.WriteChecks{
		HasOversizedMetadata: c.Derived.HasOversizedMetadata, HasTTL: c.Stored.HasTTL,
		IsExpiryDue: a.IsExpiryDue(c, query.Time), IsClockVerified: a.expiry.IsClockVerified(),
		UnixSeconds: a.expiry.GetWriteSeconds(query.Time),
	}, nil
}

// requireChecks returns errcode.CheckRequired if the effect of an unchecked append depends on its WriteChecks.
func (a *Admitter) requireChecks(decoded *registry.Append, now statemachine.Time) error {
	c, operation := decoded.Target, decoded.Batch.Operation
	if decoded.IsChecked || operation.IsDelete() {
		return a.expiry.CheckAppend(decoded, now)
	}
	// During a reservation, only its holder's append is admitted. The others are checked again afterwards.
	needsExpiry := a.expiry.IsDue(c, now) && !a.isExpiryBlocked(c, now)
	if c.Derived.HasOversizedMetadata && operation.CanMerge() ||
		c.Stored.HasTTL && operation != record.OperationUpdate || needsExpiry {
		return errcode.Errorf(errcode.CheckRequired,
			"collection_id=%s has a TTL, expired records, or a record with more than %d bytes of metadata",
			c.ID, record.MaxMetadataBytes)
	}
	return nil
}
