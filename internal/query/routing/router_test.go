package routing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/placementtest"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/statemachine"
)

type testNodes struct {
	currentMap         *placement.Map
	unreachableAddress string
	isSaturated        bool
}

func (n *testNodes) setNodeCount(nodeCount int) {
	var addresses []string
	for index := range nodeCount {
		addresses = append(addresses, fmt.Sprint("query", index))
	}
	n.currentMap = placementtest.NewMap(3, placementtest.DescribeQueryNodes(addresses...)...)
}

func createRouter(nodeCount int, localAddress string) (*Router, *testNodes) {
	nodes := &testNodes{}
	nodes.setNodeCount(nodeCount)
	return NewRouter(Config{
		LocalAddress: localAddress, HotReadRate: 1000, IsSaturated: func() bool { return nodes.isSaturated },
		GetMap:      func() *placement.Map { return nodes.currentMap },
		IsReachable: func(address string) bool { return address != nodes.unreachableAddress },
	}), nodes
}

func createID(number int) (id collection.ID) {
	binary.LittleEndian.PutUint64(id[:], uint64(number))
	return id
}

func TestPartitionsFollowTheirSlicesAndFailOverToTheStandby(t *testing.T) {
	router, nodes := createRouter(4, "query0")
	id := createID(1)
	nodes.currentMap.Collections = pool.Table{id: {Slices: []pool.Slice{{Owner: "query1", Standby: "query3"}, {Owner: "unregistered", Standby: "query0"}}}}
	for unreachableAddress, expectedCoordinator := range map[string]string{"": "query1", "query1": "query3"} {
		nodes.unreachableAddress = unreachableAddress
		addresses := []string{router.RouteRead(id, time.Now()).SelectNode().Address}
		for _, route := range router.RoutePartitions(id, 2) {
			addresses = append(addresses, route.SelectNode().Address)
		}
		if expected := []string{expectedCoordinator, expectedCoordinator, expectedCoordinator, "query0", "query0"}; !slices.Equal(addresses, expected) {
			t.Errorf("coordinator and partitions = %v, expected %v", addresses, expected)
		}
	}
	if router.IsOwner(id, collection.HashRange{Prefix: 1, Bits: 2}) || !router.IsOwner(id, collection.HashRange{Prefix: 2, Bits: 2}) {
		t.Error("expected the local node to cache only the second slice")
	}
}

func TestServerWithALaggingReplicaIsNoStandby(t *testing.T) {
	router, nodes := createRouter(2, "query0")
	for name, machine := range map[string]string{"log1": "query1", "log2": "other"} {
		var voter placement.Member
		voter.Machine = machine
		nodes.currentMap.Members[name] = voter
	}
	for _, member := range nodes.currentMap.QueryNodes {
		member.Machine = member.Address
	}
	for laggingVoter, hasStandby := range map[string]bool{"log1": false, "log2": true, "unregistered": true} {
		router.config.GetLaggingVoters = func(statemachine.ShardID) []string { return []string{laggingVoter} }
		if standby := router.SelectStandby(createID(1)); (standby != nil) != hasStandby {
			t.Errorf("lagging_voter=%s: standby=%v, expected has_standby=%t", laggingVoter, standby, hasStandby)
		}
	}
}

func TestLocalNodeIsTheLastResort(t *testing.T) {
	for _, nodeCount := range []int{0, 1} {
		router, nodes := createRouter(nodeCount, "unlisted")
		nodes.unreachableAddress = "query0"
		route := router.RouteCollection(createID(1))
		if node := route.SelectNode(); !node.IsLocal || route.SelectNode(node) != nil {
			t.Errorf("node_count=%d: selected %s, expected only the local node", nodeCount, node.Address)
		}
	}
}

func TestSlowNodeIsAvoidedTemporarily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := createRouter(3, "unlisted")
		route := router.RouteCollection(createID(1))
		for range slowCallThreshold {
			if route.SelectNode() != route.Owner {
				t.Fatal("the owner is avoided before the threshold")
			}
			route.Owner.ReportSlowCall()
		}
		if route.SelectNode() == route.Owner {
			t.Fatal("the slow owner is selected")
		}
		time.Sleep(avoidDuration + time.Millisecond)
		if route.SelectNode() != route.Owner {
			t.Fatal("the owner is not tried again")
		}
	})
}

func TestHotCollectionSpreadsWithItsRate(t *testing.T) {
	observer, _ := createRouter(10, "unlisted")
	owners := observer.RouteCollection(createID(1)).owners
	for _, test := range []struct {
		localAddress                 string
		localRate, expectedNodeCount int
		isSaturated                  bool
		// Each read of the collection follows otherCount reads of others.
		otherCount int
	}{
		{"unlisted", 50, 1, false, 0}, {"unlisted", 250, 3, false, 0}, {"unlisted", 5000, 10, false, 0},
		// A routing load balancer sends every read to the owner, or to the standby.
		{owners[0].Address, 900, 1, true, 3}, {owners[1].Address, 900, 1, true, 3}, {owners[0].Address, 4500, 5, true, 3}, {owners[0].Address, 4500, 1, false, 0},
		// Expensive reads saturate the owner at a low rate.
		{owners[0].Address, 150, 3, true, 1}, {owners[0].Address, 150, 1, false, 0},
	} {
		router, nodes := createRouter(10, test.localAddress)
		nodes.isSaturated = test.isSaturated
		startTime, readers := time.Unix(1000, 0), map[*Node]bool{}
		for index := range 3 * test.localRate {
			now := startTime.Add(time.Duration(index) * time.Second / time.Duration(test.localRate))
			for otherIndex := range test.otherCount {
				router.RouteRead(createID(2+index%100*test.otherCount+otherIndex), now)
			}
			if route := router.RouteRead(createID(1), now); index >= test.localRate {
				readers[route.Owner] = true
			}
		}
		if len(readers) != test.expectedNodeCount {
			t.Errorf("%+v: %d nodes serve the collection", test, len(readers))
		}
		if router.RouteRead(createID(1), startTime.Add(time.Minute)).Owner.Address != owners[0].Address {
			t.Errorf("%+v: an idle collection did not return to its owner", test)
		}
	}
}

func TestSlowOwnerOfASlicePrecedesTheNodesWithoutACopy(t *testing.T) {
	router, nodes := createRouter(4, "query0")
	id := createID(1)
	nodes.currentMap.Collections = pool.Table{id: {Slices: []pool.Slice{{Owner: "query1"}, {Owner: "query1", Standby: "query2"}}}}
	routes := router.RoutePartitions(id, 1)
	for range slowCallThreshold {
		routes[0].Owner.ReportSlowCall()
	}
	for index, expected := range []string{"query1", "query2"} {
		if address := routes[index].SelectNode().Address; address != expected {
			t.Errorf("slice=%d: node=%s, expected %s", index, address, expected)
		}
	}
	if nodes.unreachableAddress = "query1"; routes[0].SelectNode().Address == "query1" {
		t.Error("the unreachable owner is selected")
	}
}

func TestBusyOwnerSharesAHotCollectionBeforeRequestsQueue(t *testing.T) {
	observer, _ := createRouter(10, "unlisted")
	for cpuUsage, expectedNodeCount := range map[float64]int{0.5: 1, 0.7: 3} {
		router, _ := createRouter(10, observer.RouteCollection(createID(1)).Owner.Address)
		elapsed, readers := time.Duration(0), map[*Node]bool{}
		router.config.GetCPUTime = func() time.Duration { return time.Duration(cpuUsage * float64(elapsed)) }
		for ; elapsed < 2*time.Second; elapsed += 5 * time.Millisecond {
			readers[router.RouteRead(createID(1), time.Unix(1000, 0).Add(elapsed)).Owner] = true
		}
		if len(readers) != expectedNodeCount {
			t.Errorf("cpu_usage=%v: %d nodes serve the collection, expected %d", cpuUsage, len(readers), expectedNodeCount)
		}
	}
}
