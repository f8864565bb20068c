package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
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

func TestBurstOnAWakingCollectionOfOneSliceIsAnswered(t *testing.T) {
	options := partitionedOptions
	options.nodeCount = 1
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		cluster.restartNodes()
		cluster.interceptFetch.Store(createDelay(500 * time.Millisecond))
		var searches errgroup.Group
		for range scatterCapacity + maxScatterQueueLength {
			searches.Go(func() error {
				request := SearchRequest{Collection: model.reference, Vectors: [][]float32{{1, 2, 3, 4}}, ResultCount: 3}
				return cluster.nodes[0].Search(t.Context(), &request, &Result{})
			})
		}
		requireNoError(t, searches.Wait())
	})
}

func TestBackfilledCollectionsWaitForTheirLoadsBehindASlowStore(t *testing.T) {
	options := clusterOptions{nodeCount: 1, query: Config{MaxLoadCount: 2}}
	options.shard.FlushAge = time.Minute // The deltas are not merged for an hour.
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		models := []*modelCollection{cluster.createCollection("tenant", 512), cluster.createCollection("tenant", 512)}
		for range 2 {
			for _, model := range models {
				model.insertRows(1200)
			}
			time.Sleep(time.Minute)
			cluster.truncateLog()
		}
		cluster.restartNodes()
		cluster.interceptFetch.Store(createDelay(2 * time.Second))
		var counts errgroup.Group
		for _, model := range models {
			counts.Go(func() error {
				_, _, err := cluster.nodes[0].Count(t.Context(), model.reference)
				return err
			})
		}
		requireNoError(t, counts.Wait())
	})
}

func TestHedgesOfALargeCollectionNeedAWholeStandby(t *testing.T) {
	runPoolTest(t, poolOptions, func(t *testing.T, cluster *testCluster, model *modelCollection) {
		_, standby := cluster.findSliceNodes(model)
		current := cluster.currentMap.Load()
		for _, isPartial := range []bool{false, true} {
			state, assignment := current.State, *current.Collections[model.reference.ID]
			assignment.Slices = slices.Clone(assignment.Slices)
			assignment.Demand.RowCount, assignment.Slices[0].IsPartial = 1e8, isPartial
			state.Collections = pool.Table{model.reference.ID: &assignment}
			cluster.currentMap.Store(placement.NewMap(state, current))

			route := standby.router.RouteCollection(model.reference.ID)
			search := operation{key: view.Key{Collection: model.reference}, isHedge: true}
			search.Vectors, search.Limit = [][]float32{{1, 2, 3, 4}}, 1
			_, err := standby.executor.executeOperation(t.Context(), &search)
			if errors.Is(err, errHedgeRefused) != isPartial || route.HasWholeCopyOn(route.SelectNode(route.Owner)) == isPartial {
				t.Errorf("is_partial=%v: error=%v, expected hedges only with a whole standby", isPartial, err)
			}
		}
	})
}
