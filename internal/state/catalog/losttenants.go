package catalog

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// listDatabaseOwners returns the tenants with a database that is live, in the recycle bin or being restored.
func (m *machine) listDatabaseOwners() (namesByIncarnation map[uint64]string) {
	namesByIncarnation = map[uint64]string{}
	for id, database := range m.databases {
		if !database.isDeleted || m.bin.byDatabaseID[id] != nil || len(m.listRestores(database.incarnation)) > 0 {
			namesByIncarnation[database.incarnation] = database.tenantName
		}
	}
	return namesByIncarnation
}

// recycleLostTenants moves each tenant to the recycle bin that has data in a catalog and is unknown to the system shard.
// That shard commits an incarnation before a catalog can get it, and is read last, so no concurrent creation counts as lost.
func (c *Client) recycleLostTenants(ctx context.Context, tenants *tenant.Client) error {
	var owners []*tenant.Tenant
	for shardID := statemachine.ShardID(1); int(shardID) <= c.log.GetShardCount(); shardID++ {
		result, err := sendRequest(ctx, c.log.ReadBulk, shardID, readDatabaseOwners, &request{})
		if err != nil {
			return err
		}
		for incarnation, name := range result.NamesByIncarnation {
			owners = append(owners, &tenant.Tenant{Name: name, Incarnation: incarnation, IsRecycled: true})
		}
	}
	incarnations, err := tenants.ReadIncarnations(ctx)
	if err != nil {
		return err
	}
	var deletions errgroup.Group
	deletions.SetLimit(repeatedDeletionConcurrency)
	for _, owner := range owners {
		if incarnations.IsUnowned(owner.Incarnation) {
			deletions.Go(func() error { return c.recycleLostTenant(ctx, tenants, owner) })
		}
	}
	return deletions.Wait()
}

// recycleLostTenant is idempotent. It acquires no deletion lock, because a lock applies to every tenant with lost.Name.
func (c *Client) recycleLostTenant(ctx context.Context, tenants *tenant.Client, lost *tenant.Tenant) error {
	err := tenant.ErrDataRemains
	for errors.Is(err, tenant.ErrDataRemains) {
		err = deleteTenantDatabases(ctx, c.log, lost)
	}
	if err != nil {
		return err
	}
	// A tenant that was permanently deleted after readDatabaseOwners is unowned too, but has no bin entry.
	arguments := &request{Incarnations: []uint64{lost.Incarnation}}
	result, err := sendRequest(ctx, c.log.ReadBulk, c.selectShard(lost.Name), readDeletedTenants, arguments)
	if err != nil || !result.IsRecycledByIncarnation[lost.Incarnation] {
		return err
	}
	return tenants.RecycleLostTenant(ctx, lost)
}
