package shard

import (
	"context"

	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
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

// usageReset is the request of commandResetUsage.
type usageReset struct {
	Tenant string
	// RecordsWritten is the expected count, so that a delayed command leaves that of a later tenant alone.
	RecordsWritten uint64
}

func (r *registry) resetUsage(request usageReset, _ statemachine.Time) (empty, error) {
	if tenant := r.tenants[request.Tenant]; tenant != nil && tenant.usage.RecordsWritten == request.RecordsWritten {
		tenant.usage.RecordsWritten = 0
		r.markTenant(tenant)
	}
	return empty{}, nil
}

// ResetOrphanedUsage removes the count of written records that a deletion or a restore by an earlier release has left
// under tenantName. isNameFree must be a linearizable read that waits for an unfinished deletion.
func (c *Client) ResetOrphanedUsage(ctx context.Context, tenantName string, isNameFree func() (bool, error)) error {
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		// The first count may be that of a tenant whose deletion ends before isNameFree returns.
		var usage Usage
		for range 2 {
			var err error
			if usage, err = c.GetShardUsage(ctx, shardID, tenantName); err != nil || usage.RecordsWritten == 0 {
				return err
			}
			if isFree, err := isNameFree(); !isFree {
				return err
			}
		}
		_, err := callControl[empty](ctx, c.log.Propose, shardID, commandResetUsage, usageReset{tenantName, usage.RecordsWritten})
		return err
	})
}
