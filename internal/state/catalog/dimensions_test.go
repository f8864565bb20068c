package catalog

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// This shows the known issue K21. With its fix, expect dimension 0 and remove the README's row.
func TestKnownIssueDimensionIsStaleUntilTheCatalogLearnsOfALoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reference := getReference(defaultTenant, f.createCollection(defaultTenant, "notes", errcode.OK).ID)
		time.Sleep(3 * resumeInterval)
		earlierDisks := f.cluster.CopyDisks()
		builder := record.StartBatch(nil, record.OperationAdd, nil)
		builder.AddRecord(&record.Record{ID: []byte("record"), Vector: []float32{1}})
		_, err := f.data.Append(t.Context(), reference, builder.FinishBatch())
		requireCode(t, err, errcode.OK)
		log := &rolledBackLog{f.cluster, f.cluster}
		getDimension := func(client *Client) int {
			found, err := client.GetCollection(t.Context(), defaultTenant, DefaultDatabaseName, "notes")
			requireCode(t, err, errcode.OK)
			return found.Dimension
		}
		client := NewClient(log)
		lostDimension := getDimension(client)
		dataShards := statemachinetest.NewClusterAfterLoss(earlierDisks, 1, shard.NewService(shard.Config{}))
		defer dataShards.Close()
		log.dataShards = dataShards
		for index := range dataShards.GetShardCount() {
			requireCode(t, client.data.StartHistory(t.Context(), statemachine.ShardID(index+1), 1), errcode.OK)
		}
		if cached, current := getDimension(client), getDimension(NewClient(log)); lostDimension == 0 || cached != lostDimension || current != 0 {
			t.Errorf("lost_dimension=%d cached=%d current=%d, expected that only the cache has the lost one", lostDimension, cached, current)
		}
	})
}
