package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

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
