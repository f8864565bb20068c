package catalog

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// Every deletion follows the protocol of package deletelock:
//
//	target      coordinator    participants
//	collection  the catalog    the collection's data shard
//	database    the catalog    every data shard
//	tenant      system shard   every data shard, and the tenant's catalog
//
// The coordinator's own log orders its other commands after the commit. A read does not wait for a commit with an
// unknown outcome, so a deletion that reads no target still sends its commit, whose "not found" is ordered.

// DeleteCollection deletes a collection by name, permanently.
func (c *Client) DeleteCollection(ctx context.Context, owner *tenant.Tenant, database, name string) error {
	return c.deleteCollection(ctx, owner, database, name, 0)
}

// RecycleCollection moves a collection to the recycle bin.
func (c *Client) RecycleCollection(ctx context.Context, owner *tenant.Tenant, database, name string) error {
	return c.deleteCollection(ctx, owner, database, name, time.Now().Unix())
}

func (c *Client) deleteCollection(
	ctx context.Context, owner *tenant.Tenant, database, name string, deletedAt int64,
) error {
	return deletelock.RunDeletion(ctx, func(ctx context.Context, lockTimeout time.Duration) error {
		arguments := newRequest(owner, database)
		arguments.Collection.Name, arguments.DeletedAt = name, deletedAt
		found, err := c.lookUpCollection(ctx, readCollection, *arguments)
		if err == nil {
			id := found.Collections[0].ID
			arguments.LockedID, arguments.Epoch = id, found.Epoch
			err = c.data.AcquireLock(ctx, id, arguments.createLock(lockTimeout))
		}
		return c.commitDeletion(ctx, commandDeleteCollection, arguments, err)
	})
}

// DeleteDatabase deletes a database and its collections permanently, also those in its recycle bin.
func (c *Client) DeleteDatabase(ctx context.Context, owner *tenant.Tenant, name string) error {
	return c.deleteDatabase(ctx, *newRequest(owner, name))
}

// RecycleDatabase moves a database to the recycle bin.
func (c *Client) RecycleDatabase(ctx context.Context, owner *tenant.Tenant, name string) error {
	arguments := newRequest(owner, name)
	arguments.DeletedAt = time.Now().Unix()
	return c.deleteDatabase(ctx, *arguments)
}

func (c *Client) deleteDatabase(ctx context.Context, deletion request) error {
	return deletelock.RunDeletion(ctx, func(ctx context.Context, lockTimeout time.Duration) error {
		arguments := new(deletion)
		found, err := c.sendRead(ctx, readDatabase, arguments)
		if err == nil {
			arguments.LockedID, arguments.Epoch = found.DatabaseID, found.Epoch
			err = c.data.AcquireLockInAllSlots(ctx, arguments.createLock(lockTimeout))
		}
		return c.commitDeletion(ctx, commandDeleteDatabase, arguments, err)
	})
}

// commitDeletion returns prepareErr, the error of the read or of the locks, unless that is nil or errcode.NotFound.
func (c *Client) commitDeletion(ctx context.Context, kind statemachine.Kind, arguments *request, prepareErr error) error {
	if prepareErr != nil && errcode.GetCode(prepareErr) != errcode.NotFound {
		return prepareErr
	}
	_, err := c.proposeCommand(ctx, kind, arguments)
	return err
}

func (r *request) createLock(timeout time.Duration) deletelock.Lock {
	return deletelock.Lock{
		Target: deletelock.Target{ID: r.LockedID}, Epoch: r.Epoch, Timeout: timeout,
		Tenant: r.Tenant, Incarnation: r.Incarnation, Database: r.Database,
	}
}

// DeleteTenant deletes a tenant with its keys and all its data, permanently.
func (c *Client) DeleteTenant(ctx context.Context, tenants *tenant.Client, target *tenant.Tenant) error {
	return tenants.DeleteTenant(ctx, target, c.lockTenant)
}

// RecycleTenant moves a tenant to the recycle bin.
func (c *Client) RecycleTenant(ctx context.Context, tenants *tenant.Client, target *tenant.Tenant) error {
	return tenants.RecycleTenant(ctx, target, c.lockTenant)
}

// lockTenant is the tenant.LockFunc.
func (c *Client) lockTenant(ctx context.Context, lock deletelock.Lock) error {
	var locks errgroup.Group
	locks.Go(func() error { return c.data.AcquireLockInAllSlots(ctx, lock) })
	locks.Go(func() error {
		return deletelock.AcquireLock(ctx, c.log, c.getCatalogParticipant(lock.Target.Tenant), lock)
	})
	return locks.Wait()
}

// NewTenantService returns the system shard's tenant service, which keeps a deleted tenant for recycleAge.
func NewTenantService(recycleAge time.Duration) statemachine.Service {
	operations := tenant.DataOperations{Delete: deleteTenantData, Purge: purgeTenantData, Restore: restoreTenantData}
	return tenant.NewService(operations, recycleAge)
}

// deleteTenantDatabases deletes or recycles maxDeletedDatabases per call. assumesCopy is intent.AssumesCopy, which
// only the purge of a recycled tenant needs: a live one has not been restored.
func deleteTenantDatabases(ctx context.Context, log statemachine.Client, owner *tenant.Tenant, assumesCopy bool) error {
	kind, arguments := commandDeleteTenant, newRequest(owner, "")
	if owner.IsRecycled {
		kind = commandRecycleTenant
	}
	arguments.AssumesCopy = assumesCopy
	result, err := newIntentClient(log).proposeCommand(ctx, kind, arguments)
	if err == nil && len(result.Intents) > 0 {
		return tenant.ErrDataRemains
	}
	return err
}

// purgeTenantData is tenant.DataOperations.Purge.
func purgeTenantData(ctx context.Context, log statemachine.Client, job *tenant.BinEntry) error {
	if _, err := newIntentClient(log).admitBinJob(ctx, job); err != nil {
		return err
	}
	return deleteTenantDatabases(ctx, log, job.Tenant, true)
}

// deleteTenantData is deleteTenantDatabases that finally releases the locks.
func deleteTenantData(ctx context.Context, log statemachine.Client, owner *tenant.Tenant) error {
	if err := deleteTenantDatabases(ctx, log, owner, false); err != nil {
		return err
	}
	client, lock := newIntentClient(log), owner.CreateLock(0)
	if owner.LacksLocks { // The unlock then does not free the name in the data shards.
		table, err := client.data.ReadCurrentTable(ctx)
		if err == nil {
			err = client.releaseDatabases(ctx, table.ListOwners(), owner)
		}
		if err != nil {
			return err
		}
	}
	lock.IsFinished = true
	return client.unlockTenant(ctx, lock)
}

func (c *Client) unlockTenant(ctx context.Context, lock deletelock.Lock) error {
	var unlocks errgroup.Group
	unlocks.Go(func() error { return c.data.ReleaseLockInAllSlots(ctx, lock) })
	unlocks.Go(func() error {
		return deletelock.ReleaseLock(ctx, c.log, c.getCatalogParticipant(lock.Target.Tenant), lock)
	})
	return unlocks.Wait()
}

func (c *Client) getCatalogParticipant(tenantName string) deletelock.Participant {
	return deletelock.Participant{Shard: c.selectShard(tenantName), Service: statemachine.ServiceCatalog}
}

// abortDeletion is the deletelock.AbortFunc. Like every command, the abort executes the committed deletions of its target.
func (c *Client) abortDeletion(ctx context.Context, lock deletelock.Lock) error {
	if lock.Target.Tenant != "" {
		return tenant.AbortDeletion(ctx, c.log, lock)
	}
	_, err := c.proposeCommand(ctx, commandAbortDeletions, &request{
		Tenant: lock.Tenant, Incarnation: lock.Incarnation, Database: lock.Database,
		Collection: Collection{ID: lock.Target.ID}, Epoch: lock.Epoch,
	})
	return err
}
