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

// clockPollInterval is the delay of a command that waits until a new leader has set the clock.
const clockPollInterval = 5 * time.Millisecond

// IsExpiryDue is expiry.Table.IsDue, except that a reservation also delays the expiry that becomes due during it. Its
// holder would otherwise cause a conflict by its own read.
func (a *Admitter) IsExpiryDue(c *registry.Collection, now statemachine.Time) bool {
	if !a.expiry.IsDue(c, now) {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.reservations[c.ID]
	return now >= current.endTime || a.expiry.IsDue(c, current.startTime)
}

// AdmitExpiry completes a CommandExpireRecords for c. No limit applies, because reads wait for it.
func (a *Admitter) AdmitExpiry(command *statemachine.Command, c *registry.Collection) (statemachine.Admission, error) {
	if !a.expiry.IsClockVerified() {
		return statemachine.Admission{Retry: true, Delay: clockPollInterval, Tenant: c.GetDatabase().Tenant.Name}, nil
	}
	if !a.IsExpiryDue(c, command.Time) {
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
	if c.Derived.HasOversizedMetadata && operation.CanMerge() ||
		c.Stored.HasTTL && operation != record.OperationUpdate || a.IsExpiryDue(c, now) {
		return errcode.Errorf(errcode.CheckRequired,
			"collection_id=%s has a TTL, expired records, or a record with more than %d bytes of metadata",
			c.ID, record.MaxMetadataBytes)
	}
	return nil
}
