package shard

import (
	"context"
	"fmt"
	"slices"
	"time"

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

// usageProbeTimeout bounds the delay that an unavailable shard adds to the creation of a tenant.
const usageProbeTimeout = 500 * time.Millisecond

// ResetOrphanedUsage removes the count of written records that a deletion or a restore by an earlier release has left
// under tenantName. isNameFree must be a linearizable read. A shard that does not answer the probe keeps its count.
func (c *Client) ResetOrphanedUsage(ctx context.Context, tenantName string, isNameFree func() bool) error {
	counts := make([]uint64, c.log.GetShardCount()+1)
	probeContext, cancel := context.WithTimeout(ctx, usageProbeTimeout)
	defer cancel()
	_ = c.callEveryShard(func(shardID statemachine.ShardID) error {
		usage, _ := callControl[Usage](probeContext, c.log.ReadHint, shardID, readUsage, tenantName)
		counts[shardID] = usage.RecordsWritten
		return nil
	})
	if slices.Max(counts) == 0 || !isNameFree() {
		return nil
	}
	return c.callEveryShard(func(shardID statemachine.ShardID) error {
		if counts[shardID] == 0 {
			return nil
		}
		// A replica of an earlier release would ignore the command, and diverge.
		if reader, hasReplicas := c.log.(replicaReader); hasReplicas {
			if err := reader.ReadEveryReplica(ctx, getAddress(shardID, readResetSupport), nil); err != nil {
				return fmt.Errorf("every replica of shard=%d must be running and upgraded: %w", shardID, err)
			}
		}
		_, err := callControl[empty](ctx, c.log.Propose, shardID, commandResetUsage, usageReset{tenantName, counts[shardID]})
		return err
	})
}

type replicaReader interface {
	ReadEveryReplica(ctx context.Context, address statemachine.Address, body []byte) error
}
