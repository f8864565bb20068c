package routing

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/placementtest"
)

type testNodes struct {
	currentMap         *placement.Map
	unreachableAddress string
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
		LocalAddress: localAddress, HotReadRate: 1000,
		GetMap:      func() *placement.Map { return nodes.currentMap },
		IsReachable: func(address string) bool { return address != nodes.unreachableAddress },
	}), nodes
}

func createID(number int) (id collection.ID) {
	binary.LittleEndian.PutUint64(id[:], uint64(number))
	return id
}

func TestPartitionsAreBalancedAndFailOverToTheStandby(t *testing.T) {
	router, nodes := createRouter(4, "query0")
	for number := range 100 {
		ownedCounts := map[string]int{}
		for prefix, route := range router.PlacePartitions(createID(number), 4).Routes {
			if ownedCounts[route.Owner.Address]++; ownedCounts[route.Owner.Address] > 4 {
				t.Fatalf("collection %d: %s owns more than 4 of 16 partitions", number, route.Owner.Address)
			}
			if route.Owner.IsLocal {
				continue
			}
			ownerRouter, _ := createRouter(4, route.Owner.Address)
			standby := ownerRouter.SelectStandby(createID(number), collection.HashRange{Prefix: uint32(prefix), Bits: 4})
			nodes.unreachableAddress = route.Owner.Address
			if selected := route.SelectNode(); selected.Address != standby.Address {
				t.Fatalf("collection %d, partition %d fails over to %s, but its standby is %s", number, prefix, selected.Address, standby.Address)
			}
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
	}{
		{"unlisted", 50, 1}, {"unlisted", 250, 3}, {"unlisted", 5000, 10},
		// A routing load balancer sends every read to the owner, or to the standby.
		{owners[0].Address, 900, 1}, {owners[1].Address, 900, 1}, {owners[0].Address, 4500, 5},
	} {
		router, _ := createRouter(10, test.localAddress)
		startTime, readers := time.Unix(1000, 0), map[*Node]bool{}
		for index := range 3 * test.localRate {
			route := router.RouteRead(createID(1), startTime.Add(time.Duration(index)*time.Second/time.Duration(test.localRate)))
			if index >= test.localRate {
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

func TestSplitMovesNoPartitionOnceNodesHaveEqualShares(t *testing.T) {
	router, _ := createRouter(4, "query0")
	for number := range 100 {
		inPlace := router.PlacePartitions(createID(number), 2).SplitInPlace(createID(number), 5)
		for prefix, route := range router.PlacePartitions(createID(number), 5).Routes {
			if expected := inPlace.Routes[prefix]; route.Owner != expected.Owner || route.key != expected.key {
				t.Fatalf("collection %d, partition %d moved from %s to %s", number, prefix, expected.Owner.Address, route.Owner.Address)
			}
		}
	}
}
