package registry

import (
	"iter"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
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

// removeTenant frees the name of a tenant whose databases are all deleted or hidden. Their remaining collections no
// longer count for that name.
func (r *Registry) removeTenant(name string) {
	removed := r.tenants.FindValue(name)
	if removed == nil {
		return
	}
	r.tenants.DeleteKey(name)
	removed.Name = deletedTenantName
	removed.resetRecordsWritten()
	r.markTenant(&Tenant{Name: name})
	renamed := map[collection.DatabaseID]struct{}{}
	maps.Copy(renamed, removed.hiddenDatabases)
	collectRenamed := func(candidates iter.Seq[*Database]) {
		for database := range candidates {
			if database.Tenant == removed {
				renamed[database.ID] = struct{}{}
			}
		}
	}
	// Only a rollback leaves a database that is neither hidden nor deleted.
	if collectRenamed(maps.Values(r.collections.drainingDatabases)); len(renamed) < int(removed.databaseCount) {
		collectRenamed(r.databases.IterateValues())
	}
	r.changes.databases = slices.AppendSeq(r.changes.databases, maps.Keys(renamed))
}

// MoveToDeletedTenant is removeTenant for one hidden database, which the shard need not have.
func (r *Registry) MoveToDeletedTenant(id collection.DatabaseID) {
	if !r.IsDatabaseHidden(id) {
		return
	}
	database := r.databases.FindValue(id)
	countBytes := func(sign int64) {
		for c := range r.iterateDatabase(database) {
			r.countBatches(c, sign, c.GetTail())
			database.Tenant.usage.StoredBytes += uint64(sign) * c.getCountedBytes()
		}
	}
	countBytes(-1)
	delete(database.Tenant.hiddenDatabases, id)
	database.Tenant.databaseCount--
	database.Tenant = &Tenant{Name: deletedTenantName, databaseCount: 1}
	countBytes(1)
	r.changes.databases = append(r.changes.databases, id)
}

func (r *Registry) releaseDatabases(ids []collection.DatabaseID, _ statemachine.Time) (shardproto.Empty, error) {
	for _, id := range ids {
		if database := r.databases.FindValue(id); database != nil && database.Tenant.Name != deletedTenantName {
			r.MoveToDeletedTenant(id)
		}
	}
	return shardproto.Empty{}, nil
}

func (t *Tenant) resetRecordsWritten() { t.usage.RecordsWritten, t.incarnationCounts = 0, nil }

func (r *Registry) resetUsage(request shardproto.UsageReset, _ statemachine.Time) (shardproto.Empty, error) {
	if tenant := r.tenants.FindValue(request.Tenant); tenant != nil && tenant.usage.RecordsWritten == request.RecordsWritten {
		tenant.resetRecordsWritten()
		r.markTenant(tenant)
	}
	return shardproto.Empty{}, nil
}

// RetainUsage resets the count of written records of every tenant that is not in tenantNames.
func (r *Registry) RetainUsage(tenantNames map[string]bool) {
	for tenant := range r.tenants.IterateValues() {
		if !tenantNames[tenant.Name] {
			tenant.resetRecordsWritten()
			r.markTenant(tenant)
		}
	}
}
