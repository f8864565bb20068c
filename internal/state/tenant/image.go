package tenant

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// Image is a checkpoint of the tenants, loaded outside a cluster by a restore.
type Image struct {
	// Machine loads the keys, and writes the edits.
	statemachine.Machine
	machine *machine
}

// NewImage returns an empty Image.
func NewImage() *Image {
	m := newMachine()
	return &Image{Machine: m, machine: m}
}

// ListTenants returns the tenants that are not being deleted.
func (i *Image) ListTenants() []*Tenant { return i.machine.live.Values() }

// IsRecycled reports whether the recycle bin lists incarnation.
func (i *Image) IsRecycled(incarnation uint64) bool {
	recycled := i.machine.bin[incarnation]
	return recycled != nil && !recycled.IsPurging
}

// AbortRestores leaves the tenants with an unfinished restore in the bin. Their successors then count as deleted.
// Every tenant in the bin loses its keys, which the source may since have restored and revoked.
func (i *Image) AbortRestores() {
	for _, recycled := range i.machine.bin {
		aborted, keyless := *recycled, *recycled.Tenant
		aborted.Tenant, keyless.Keys = &keyless, nil
		aborted.Successor, aborted.Seed = nil, [16]byte{}
		i.machine.storeBinEntry(aborted)
	}
	clear(i.machine.reservedNames)
}

// ResetDeleteTimes converts the times of the bin to the clock of a restored system shard, whose time 0 stands for
// backupTime of the source's clock. If that is 0 for unknown, the time since each deletion is not counted.
func (i *Image) ResetDeleteTimes(backupTime statemachine.Time) {
	for _, recycled := range i.machine.bin {
		converted := *recycled
		converted.DeleteTime = min(0, recycled.DeleteTime-backupTime)
		i.machine.storeBinEntry(converted)
	}
}

// GetVersion returns what ReadVersion returned at the checkpoint.
func (i *Image) GetVersion() uint64 { return i.machine.version }

// RemoveKeys removes the selected keys of the tenants that ListTenants returns, and counts them.
func (i *Image) RemoveKeys(isSelected func(Key) bool) (keyCount int) {
	for _, current := range i.ListTenants() {
		updated := *current
		if updated.Keys = slices.DeleteFunc(slices.Clone(current.Keys), isSelected); len(updated.Keys) < len(current.Keys) {
			keyCount += len(current.Keys) - len(updated.Keys)
			i.machine.storeTenant(&updated)
		}
	}
	return keyCount
}

// SuspendTenants suspends the selected tenants that ListTenants returns.
func (i *Image) SuspendTenants(isSelected func(*Tenant) bool) {
	for _, current := range i.ListTenants() {
		if updated := *current; !current.IsSuspended && isSelected(current) {
			updated.IsSuspended = true
			i.machine.storeTenant(&updated)
		}
	}
}

// ReplaceSuspensions removes the keys of suspended tenants instead, and counts them. It is for a checkpoint below
// version.KeyRestrictions, which stores no suspension.
func (i *Image) ReplaceSuspensions() (keyCount int) {
	createKeyless := func(suspended Tenant) *Tenant {
		suspended.Keys, suspended.IsSuspended = nil, false
		return &suspended
	}
	for _, current := range i.ListTenants() {
		if current.IsSuspended {
			keyCount += len(current.Keys)
			i.machine.storeTenant(createKeyless(*current))
		}
	}
	for _, recycled := range i.machine.bin {
		if replaced := *recycled; recycled.Tenant.IsSuspended {
			replaced.Tenant = createKeyless(*recycled.Tenant)
			i.machine.storeBinEntry(replaced)
		}
	}
	return keyCount
}

// ReadVersion returns a positive number that only the incarnations of tenants created after this linearizable read exceed.
func ReadVersion(ctx context.Context, client statemachine.Client) (uint64, error) {
	changes, err := readChangeSet(ctx, client.ReadBulk, request{IsVersionOnly: true})
	return changes.Version, err
}

// ReadVersionHint is ReadVersion without a quorum round, so its result may be stale.
func ReadVersionHint(ctx context.Context, client statemachine.Client) (uint64, error) {
	changes, err := readChangeSet(ctx, client.ReadHint, request{IsVersionOnly: true})
	return changes.Version, err
}

// ReadAllTenants returns the live tenants, with the result of ReadVersion, from one linearizable read.
func ReadAllTenants(ctx context.Context, client statemachine.Client) (_ []*Tenant, version uint64, _ error) {
	changes, err := readChangeSet(ctx, client.ReadBulk, request{})
	return changes.Tenants, changes.Version, err
}

// readChangeSet waits for up to statemachine.RequestTimeout while the system shard refuses with errUncheckedKeys.
func readChangeSet(ctx context.Context, read statemachine.ReadFunc, arguments request) (changeSet, error) {
	arguments.RepeatsRefusedRead = true
	for deadline := time.Now().Add(statemachine.RequestTimeout); ; {
		changes, err := readMessage[changeSet](ctx, read, readChanges, arguments)
		if errcode.GetCode(err) != errcode.GetCode(errUncheckedKeys) {
			return changes, err
		}
		if time.Now().After(deadline) || !clock.SleepFor(ctx, revocationWaitInterval) {
			return changes, errcode.Errorf(errcode.Unavailable, "%v", err)
		}
	}
}
