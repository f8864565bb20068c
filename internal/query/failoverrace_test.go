package query

import (
	"context"
	"errors"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

func TestFailoverReturnsTheLastErrorIfTheNextNodeBecomesUnreachable(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		isPeerReachable := true
		route := routing.NewRouter(routing.Config{LocalAddress: node.address, GetMap: cluster.currentMap.Load, IsReachable: func(string) bool {
			return isPeerReachable
		}}).RouteCollection(model.reference.ID)
		route.PreferLocalNode()
		localErr := errcode.Errorf(errcode.Unavailable, "the local node cannot reach the log")
		f := &forwarder{isLocallyStalled: node.forwarder.isLocallyStalled, metrics: node.metrics, executeLocally: func(context.Context, *operation) (answer, error) {
			isPeerReachable = false
			return answer{}, localErr
		}}
		op := &operation{Plan: countPlan, key: view.Key{Collection: model.reference}}
		if _, err := f.routeOperation(t.Context(), route, op); !errors.Is(err, localErr) {
			t.Errorf("error=%v, expected %v", err, localErr)
		}
	})
}
