package query

import (
	"errors"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

func TestPartitionsWaitForTheirLoadsBehindASlowStore(t *testing.T) {
	options := partitionedOptions
	options.nodeCount, options.query.MaxLoadCount = 1, 2
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		time.Sleep(time.Minute)
		cluster.truncateLog()
		cluster.restartNodes()
		cluster.interceptFetch.Store(createDelay(500 * time.Millisecond))
		model.checkSearch(cluster.nodes[0], allGroups, nil, 5)
	})
}

func TestHedgeOfALargePartitionNeedsACopy(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		owner, _ := cluster.findSliceNodes(model)
		partitionBits := cluster.getManifest(model).PartitionBits
		partitions := scatter{
			forwarder: owner.forwarder, partitionBits: partitionBits, state: view.State{PartitionBits: partitionBits},
			routes: owner.router.RoutePartitions(model.reference.ID, partitionBits),
		}
		partitions.state.HeadOffset = collection.Offset(2*maxHedgedRecordCount) << partitionBits
		route, count := partitions.routes[0], operation{Plan: countPlan, key: view.Key{Collection: model.reference}}
		askedNodes := []*routing.Node{route.Owner, route.SelectNode(route.Owner)}
		for _, node := range cluster.nodes {
			// The last attempt of a route is that on the local node.
			partitions.forwarder = node.forwarder
			partitions.routes = node.router.RoutePartitions(model.reference.ID, partitionBits)
			if _, err := partitions.askNodes(t.Context(), &count, []uint32{0}, methodHedge, askedNodes); !errors.Is(err, errNoOtherNode) {
				t.Errorf("coordinator=%s: error=%v, expected %v", node.address, err, errNoOtherNode)
			}
		}
	})
}
