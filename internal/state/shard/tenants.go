package shard

import (
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/state/deletelock"
)

// deletedTenantName owns the deleted databases of all deleted tenants. It is not a valid name.
const deletedTenantName = ""

// applyUnlock executes deletelock.CommandUnlock. Only the command that removes the lock of a finished deletion
// removes the tenant, so a delayed duplicate cannot affect a later tenant of the same name.
func (r *registry) applyUnlock(command *statemachine.Command) error {
	var lock deletelock.Lock
	if err := decodeRequest(command.Body, &lock); err != nil {
		return err
	}
	if r.locks.ReleaseLock(lock) && lock.IsFinished {
		r.removeTenant(lock.Target.Tenant)
	}
	return nil
}

// removeTenant frees the name of a tenant whose databases are all deleted. Their remaining collections no longer
// count for that name.
func (r *registry) removeTenant(name string) {
	removed := r.tenants[name]
	if removed == nil {
		return
	}
	delete(r.tenants, name)
	removed.name, removed.usage.RecordsWritten = deletedTenantName, 0
	r.markTenant(&tenantState{name: name})
	for id, database := range r.collections.drainingDatabases {
		if database.tenant == removed {
			r.changes.databases = append(r.changes.databases, id)
		}
	}
}
