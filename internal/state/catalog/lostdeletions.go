package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// repeatedDeletionConcurrency bounds the tenants that ReconcileTenants deletes at a time.
const repeatedDeletionConcurrency = 32

// listLostDeletions describes each selected database that is neither deleted nor in the recycle bin.
func (m *machine) listLostDeletions(arguments *request) (deletions []*intent) {
	for id := range arguments.SelectedIDs {
		if database := m.databases[id]; database != nil && !database.isDeleted {
			deletions = append(deletions, &intent{Tenant: database.tenantName, Incarnation: database.incarnation, Database: database.Database})
		}
	}
	return deletions
}

// RepeatDatabaseDeletions repeats in the catalog of shardID each deletion that a data shard has in marks. The catalog
// commits a deletion first, so only an accepted loss leaves one to repeat.
func RepeatDatabaseDeletions(
	ctx context.Context, log statemachine.Client, shardID statemachine.ShardID, marks *shardproto.DatabaseMarks,
) error {
	client, deletionTimes := newIntentClient(log), map[collection.DatabaseID]int64{}
	for _, hidden := range marks.Hidden {
		deletionTimes[hidden.ID] = time.Now().Unix()
	}
	for _, id := range marks.Deleted {
		deletionTimes[id] = 0
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(deletionTimes)), resumeBatchSize) {
		arguments := &request{SelectedIDs: map[[16]byte]bool{}}
		for _, id := range ids {
			arguments.SelectedIDs[id] = true
		}
		result, err := sendRequest(ctx, log.ReadBulk, shardID, readLostDeletions, arguments)
		if err != nil {
			return err
		}
		for _, lost := range result.Intents {
			owner := &tenant.Tenant{Name: lost.Tenant, Incarnation: lost.Incarnation}
			if err := client.deleteDatabase(ctx, owner, lost.Database, deletionTimes[lost.Database.ID]); ignoreNotFound(err) != nil {
				return err
			}
		}
	}
	return nil
}

// selectDeletedTenants counts a deleted tenant as recycled while it has a bin entry, so that no kept data is purged.
func (m *machine) selectDeletedTenants(incarnations []uint64) (isRecycledByIncarnation map[uint64]bool) {
	isRecycledByIncarnation = map[uint64]bool{}
	for _, incarnation := range incarnations {
		if _, isDeleted := m.deletedTenants[incarnation]; isDeleted {
			isRecycledByIncarnation[incarnation] = m.bin.countTenantEntries(incarnation) > 0
		}
	}
	return isRecycledByIncarnation
}

// ReconcileTenants deletes each tenant that its catalog has deleted, and recycles each that only its catalog has.
// The system shard commits a deletion or a creation first, so only an accepted loss leaves such a tenant.
func ReconcileTenants(ctx context.Context, log statemachine.Client) error {
	client, tenants := newIntentClient(log), tenant.NewClient(tenant.Config{Client: log})
	defer tenants.Close()
	owners, err := tenants.ListTenants(ctx, 0, -1)
	incarnationsByShard, isRecycledByIncarnation := map[statemachine.ShardID][]uint64{}, map[uint64]bool{}
	for _, owner := range owners {
		shardID := client.selectShard(owner.Name)
		incarnationsByShard[shardID] = append(incarnationsByShard[shardID], owner.Incarnation)
	}
	for shardID, incarnations := range incarnationsByShard {
		for page := range slices.Chunk(incarnations, resumeBatchSize) {
			result, err := sendRequest(ctx, log.ReadBulk, shardID, readDeletedTenants, &request{Incarnations: page})
			if err != nil {
				return err
			}
			maps.Copy(isRecycledByIncarnation, result.IsRecycledByIncarnation)
		}
	}
	var deletions errgroup.Group
	deletions.SetLimit(repeatedDeletionConcurrency)
	for _, owner := range owners {
		if isRecycled, isDeleted := isRecycledByIncarnation[owner.Incarnation]; isRecycled {
			deletions.Go(func() error { return ignoreNotFound(client.RecycleTenant(ctx, tenants, owner)) })
		} else if isDeleted {
			deletions.Go(func() error { return ignoreNotFound(client.DeleteTenant(ctx, tenants, owner)) })
		}
	}
	return errors.Join(err, deletions.Wait(), client.recycleLostTenants(ctx, tenants))
}
