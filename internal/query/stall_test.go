package query

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
)

func TestOwnerWithoutTheLogOrTheStoreFailsNoRead(t *testing.T) {
	for name, cutOff := range map[string]func(*testNode){
		"log":   func(node *testNode) { node.interceptBarrier.Store(createDelay(time.Minute)) },
		"store": func(node *testNode) { node.interceptFetch.Store(createDelay(time.Minute)) },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, clusterOptions{nodeCount: 2, shard: shard.Config{LargeBytes: 1 << 20}}, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 512)
				model.insertRows(3000) // A hedge does not load a segment of this size.
				cluster.truncateLog()
				cluster.restartNodes()
				owner, other := cluster.findOwner(model)
				cutOff(owner)
				startTime := time.Now()
				if model.checkCount(other); time.Since(startTime) > 2*time.Second {
					t.Errorf("duration=%v, expected at most 2s", time.Since(startTime))
				}
			})
		})
	}
}

func TestFurtherReaderOfAHotCollectionUsesTheOwnerInAStoreOutage(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 3}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(100)
		cluster.truncateLog()
		cluster.restartNodes()
		time.Sleep(2 * time.Minute)
		owner, other := cluster.findOwner(model)
		model.checkCount(owner)
		cluster.interceptFetch.Store(createDelay(time.Minute))
		route := other.router.RouteCollection(model.reference.ID)
		route.PreferLocalNode()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		answered, err := other.forwarder.routeOperation(ctx, route, &operation{Plan: countPlan, key: view.Key{Collection: model.reference}})
		if err != nil || answered.RowCount != 100 {
			t.Errorf("count=%d error = %v, expected 100", answered.RowCount, err)
		}
	})
}

// The read exceeds the limit of a hedge, and the owner's probe fails because of another collection's load.
func TestSharedReadReturnsToAStalledOwnerInAStoreOutage(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 3}, func(t *testing.T, cluster *testCluster) {
		warm, cold := cluster.createCollection("tenant", 4), cluster.createCollection("tenant", 4)
		warm.insertRows(100)
		cold.insertRows(100)
		cluster.truncateLog()
		cluster.restartNodes()
		time.Sleep(2 * time.Minute)
		owner, _ := cluster.findOwner(warm)
		warm.checkCount(owner)
		cluster.interceptFetch.Store(createDelay(time.Minute))
		loadContext, cancelLoad := context.WithCancel(t.Context())
		defer cancelLoad()
		go func() {
			_, _ = owner.executor.executeOperation(loadContext, &operation{Plan: countPlan, key: view.Key{Collection: cold.reference}})
		}()
		time.Sleep(3 * time.Second)
		if !owner.config.Blobs.IsStoreStalled() {
			t.Fatal("IsStoreStalled() = false on the owner, expected true")
		}
		route := owner.router.RouteCollection(warm.reference.ID)
		route.Owner = route.SelectNode(route.Owner)
		search := operation{key: view.Key{Collection: warm.reference}}
		search.Vectors, search.Limit = slices.Repeat([][]float32{warm.createVector()}, 4096), 100
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := owner.forwarder.routeOperation(ctx, route, &search)
		requireNoError(t, err)
	})
}
