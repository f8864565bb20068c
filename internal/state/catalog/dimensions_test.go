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

func TestDimensionIsCurrentBeforeTheCatalogLearnsOfALoss(t *testing.T) {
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
		if dimension := getDimension(client); lostDimension != 1 || dimension != 0 {
			t.Errorf("dimension=%d follows lost_dimension=%d, expected 0 and 1", dimension, lostDimension)
		}
	})
}
