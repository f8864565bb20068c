package catalog

import (
	"testing"
	"testing/synctest"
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

// The catalog's leader changes to a node that has not learned of the loss.
func TestReconciledCatalogEndsTheCachedDimensionsOfALostPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, lost := t.Context(), startLifecycleCluster(t, nil)
		defer lost.stopCluster()
		reference := getReference(defaultTenant, lost.createCollection(defaultTenant, "notes", errcode.OK).ID)
		time.Sleep(settleDelay)
		earlierDisks := lost.cluster.CopyDisks()
		builder := record.StartBatch(nil, record.OperationAdd, nil)
		builder.AddRecord(&record.Record{ID: []byte("record"), Vector: []float32{1}})
		_, err := lost.data.Append(ctx, reference, builder.FinishBatch())
		requireCode(t, err, errcode.OK)
		log := &rolledBackLog{lost.cluster, lost.cluster}
		client := NewClient(log)
		requireDimension := func(expected int) {
			t.Helper()
			if found, err := client.GetCollection(ctx, defaultTenant, DefaultDatabaseName, "notes"); err != nil || found.Dimension != expected {
				t.Fatalf("dimension=%d error=%v, expected %d", found.Dimension, err, expected)
			}
		}
		requireDimension(1)

		c := startLifecycleCluster(t, earlierDisks)
		defer c.stopCluster()
		time.Sleep(settleDelay)
		c.requireNoError(Reconcile(ctx, c.cluster, lifecycleShardCount))
		staleCatalogs := statemachinetest.NewClusterAfterLoss(c.cluster.CopyDisks(), 0, NewService(time.Hour))
		defer staleCatalogs.Close()
		*log = rolledBackLog{staleCatalogs, c.cluster}
		requireDimension(0)
	})
}
