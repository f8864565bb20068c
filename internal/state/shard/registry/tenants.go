package registry

import (
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// deletedTenantName owns the deleted databases of all deleted tenants. It is not a valid name.
const deletedTenantName = ""

// applyUnlock executes deletelock.CommandUnlock. Only the command that removes the lock of a finished deletion
// removes the tenant, so a delayed duplicate cannot affect a later tenant of the same name.
func (r *Registry) applyUnlock(command *statemachine.Command) error {
	var lock deletelock.Lock
	if err := shardproto.DecodeRequest(command.Body, &lock); err != nil {
		return err
	}
	if r.Locks.ReleaseLock(lock) && lock.IsFinished {
		r.removeTenant(lock.Target.Tenant)
	}
	return nil
}

// removeTenant frees the name of a tenant whose databases are all deleted. Their remaining collections no longer
// count for that name.
func (r *Registry) removeTenant(name string) {
	removed := r.tenants[name]
	if removed == nil {
		return
	}
	delete(r.tenants, name)
	removed.Name, removed.usage.RecordsWritten = deletedTenantName, 0
	r.markTenant(&Tenant{Name: name})
	for id, database := range r.collections.drainingDatabases {
		if database.Tenant == removed {
			r.changes.databases = append(r.changes.databases, id)
		}
	}
}

func (r *Registry) resetUsage(request shardproto.UsageReset, _ statemachine.Time) (shardproto.Empty, error) {
	if tenant := r.tenants[request.Tenant]; tenant != nil && tenant.usage.RecordsWritten == request.RecordsWritten {
		tenant.usage.RecordsWritten = 0
		r.markTenant(tenant)
	}
	return shardproto.Empty{}, nil
}

// RetainUsage resets the count of written records of every tenant that is not in tenantNames.
func (r *Registry) RetainUsage(tenantNames map[string]bool) {
	for name, tenant := range r.tenants {
		if !tenantNames[name] {
			tenant.usage.RecordsWritten = 0
			r.markTenant(tenant)
		}
	}
}
