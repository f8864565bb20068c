package query

import (
	"context"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/query/view"
)

func TestFurtherReaderWithAStaleViewUsesTheOwnerInAStoreOutage(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 3}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(100)
		time.Sleep(2 * time.Minute)
		owner, other := cluster.findOwner(model)
		checkLocalCount := func() {
			route := other.router.RouteCollection(model.reference.ID)
			route.PreferLocalNode()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			answered, err := other.forwarder.routeOperation(ctx, route, &operation{Plan: countPlan, key: view.Key{Collection: model.reference}})
			if err != nil || answered.RowCount != len(model.rows) {
				t.Errorf("count=%d error=%v, expected %d", answered.RowCount, err, len(model.rows))
			}
		}
		checkLocalCount()
		model.insertRows(100)
		cluster.truncateLog()
		model.checkCount(owner)
		cluster.interceptFetch.Store(createDelay(time.Minute))
		checkLocalCount()
	})
}

func TestOwnerWithAStaleViewUsesTheStandbyInAStoreOutage(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(100)
		time.Sleep(2 * time.Minute)
		owner, standby := cluster.findOwner(model)
		model.checkCount(owner)
		model.insertRows(100)
		cluster.truncateLog()
		if _, err := standby.forwarder.executeLocally(t.Context(), &operation{Plan: countPlan, key: view.Key{Collection: model.reference}}); err != nil {
			t.Fatal(err)
		}
		cluster.interceptFetch.Store(createDelay(time.Minute))
		startTime := time.Now()
		if model.checkCount(owner); time.Since(startTime) > 2*time.Second {
			t.Errorf("duration=%v, expected the standby's answer within 2s", time.Since(startTime))
		}
	})
}
