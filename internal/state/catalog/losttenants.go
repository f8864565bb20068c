package catalog

// Step 6 of the reconciliation (see reconcile.go). The system shard commits each change of a tenant before its catalog,
// so only a rollback leaves one of the differences below.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// listDatabaseOwners returns the tenants with a database that is live, in the recycle bin or being restored.
func (m *machine) listDatabaseOwners() (namesByIncarnation map[uint64]string) {
	namesByIncarnation = map[uint64]string{}
	for _, database := range m.databases {
		if _, isListed := m.describeDatabase(database); isListed {
			namesByIncarnation[database.incarnation] = database.tenantName
		}
	}
	return namesByIncarnation
}

// selectDeletedTenants counts a purged tenant as recycled while it has a bin entry, so that no salvaged data is purged.
func (m *machine) selectDeletedTenants(incarnations []uint64) (isRecycledByIncarnation map[uint64]bool) {
	isRecycledByIncarnation = map[uint64]bool{}
	for _, incarnation := range incarnations {
		if isPermanent, isDeleted := m.deletedTenants[incarnation]; isDeleted {
			isRecycledByIncarnation[incarnation] = !isPermanent || m.bin.countTenantEntries(incarnation) > 0
		}
	}
	return isRecycledByIncarnation
}

// readDeletedTenants returns reply.IsRecycledByIncarnation from the catalogs of owners.
func (r *reconciliation) readDeletedTenants(ctx context.Context, owners ...*tenant.Tenant) (map[uint64]bool, error) {
	incarnationsByShard, isRecycledByIncarnation := map[statemachine.ShardID][]uint64{}, map[uint64]bool{}
	for _, owner := range owners {
		shardID := r.selectShard(owner.Name)
		incarnationsByShard[shardID] = append(incarnationsByShard[shardID], owner.Incarnation)
	}
	for shardID, incarnations := range incarnationsByShard {
		for page := range slices.Chunk(incarnations, resumeBatchSize) {
			result, err := sendRequest(ctx, r.log.ReadBulk, shardID, readDeletedTenants, &request{Incarnations: page})
			if err != nil {
				return nil, err
			}
			maps.Copy(isRecycledByIncarnation, result.IsRecycledByIncarnation)
		}
	}
	return isRecycledByIncarnation, nil
}

func (r *reconciliation) reconcileTenants(ctx context.Context) error {
	var owners []*tenant.Tenant
	for _, catalogID := range r.catalogIDs {
		result, err := sendRequest(ctx, r.log.ReadBulk, catalogID, readDatabaseOwners, &request{})
		if err != nil {
			return err
		}
		owners = appendTenants(owners, result.NamesByIncarnation)
	}
	if err := r.skipLostIncarnations(ctx, r.tenants); err != nil {
		return err
	}
	// The system shard is read last, so no concurrent creation counts as lost.
	incarnations, err := r.tenants.ReadIncarnations(ctx)
	if err != nil {
		return err
	}
	owners = slices.DeleteFunc(owners, func(owner *tenant.Tenant) bool { return !incarnations.IsUnowned(owner.Incarnation) })
	recycled := appendTenants(nil, incarnations.RecycledNames)
	return errors.Join(
		callEach(owners, func(lost *tenant.Tenant) error { return r.recycleLostTenant(ctx, lost) }),
		r.reconcileTenantBin(ctx, recycled), r.repeatTenantDeletions(ctx), r.releaseTenantNames(ctx, slices.Concat(owners, recycled)))
}

// releaseTenantNames keeps the data of recycled tenants from counting for later tenants with their names. The unlock that does
// so for a deletion is missing if a data shard has lost it, or if the reconciliation has recycled the tenant.
func (r *reconciliation) releaseTenantNames(ctx context.Context, recycled []*tenant.Tenant) error {
	return r.releaseDatabases(ctx, r.dataShardIDs, recycled...)
}

// releaseDatabases makes dataShardIDs stop counting the hidden databases of recycled for those names.
func (c *Client) releaseDatabases(ctx context.Context, dataShardIDs []statemachine.ShardID, recycled ...*tenant.Tenant) error {
	ids, err := collectEach(recycled, func(owner *tenant.Tenant) (ids []collection.DatabaseID, _ error) {
		err := c.visitTenantBin(ctx, owner, func(page *reply) error {
			for _, listed := range page.BinEntries {
				ids = append(ids, listed.DatabaseID)
			}
			return nil
		})
		return ids, err
	})
	for page := range slices.Chunk(ids, restorePageLength) {
		err = cmp.Or(err, callEach(dataShardIDs, func(shardID statemachine.ShardID) error { return c.data.ReleaseDatabases(ctx, shardID, page) }))
	}
	return err
}

func appendTenants(tenants []*tenant.Tenant, namesByIncarnation map[uint64]string) []*tenant.Tenant {
	for incarnation, name := range namesByIncarnation {
		tenants = append(tenants, &tenant.Tenant{Name: name, Incarnation: incarnation})
	}
	return tenants
}

// repeatTenantDeletions deletes each live tenant that its catalog has deleted.
func (r *reconciliation) repeatTenantDeletions(ctx context.Context) error {
	owners, err := r.tenants.ListTenants(ctx, 0, -1)
	if err != nil {
		return err
	}
	isRecycledByIncarnation, err := r.readDeletedTenants(ctx, owners...)
	if err != nil {
		return err
	}
	return callEach(owners, func(owner *tenant.Tenant) error {
		if isRecycled, isDeleted := isRecycledByIncarnation[owner.Incarnation]; isDeleted {
			return ignoreNotFound(r.tenants.RepeatCatalogDeletion(ctx, owner, r.lockTenant, isRecycled))
		}
		return nil
	})
}

// reconcileTenantBin repeats the deletions of recycled tenants that a catalog has lost, and the purges that it has kept.
func (r *reconciliation) reconcileTenantBin(ctx context.Context, recycled []*tenant.Tenant) error {
	isRecycledByIncarnation, err := r.readDeletedTenants(ctx, recycled...)
	if err != nil {
		return err
	}
	return callEach(recycled, func(owner *tenant.Tenant) error {
		if isRecycled, isDeleted := isRecycledByIncarnation[owner.Incarnation]; !isDeleted {
			return r.recycleTenantDatabases(ctx, owner)
		} else if !isRecycled {
			return ignoreNotFound(r.tenants.PurgeIncarnation(ctx, owner.Incarnation))
		}
		return nil
	})
}

// recycleTenantDatabases is idempotent. It acquires no deletion lock, because that applies to every tenant with owner.Name.
func (c *Client) recycleTenantDatabases(ctx context.Context, owner *tenant.Tenant) error {
	err := tenant.ErrDataRemains
	for errors.Is(err, tenant.ErrDataRemains) {
		err = deleteTenantDatabases(ctx, c.log, &tenant.Tenant{Name: owner.Name, Incarnation: owner.Incarnation, IsRecycled: true}, false)
	}
	return err
}

// recycleLostTenant lists a tenant in the recycle bin that has data in a catalog, and is unknown to the system shard.
func (r *reconciliation) recycleLostTenant(ctx context.Context, lost *tenant.Tenant) error {
	if err := r.recycleTenantDatabases(ctx, lost); err != nil {
		return err
	}
	// A tenant that was permanently deleted after readDatabaseOwners is unowned too.
	isRecycledByIncarnation, err := r.readDeletedTenants(ctx, lost)
	if err != nil || !isRecycledByIncarnation[lost.Incarnation] {
		return err
	}
	return r.tenants.RecycleLostTenant(ctx, lost)
}
