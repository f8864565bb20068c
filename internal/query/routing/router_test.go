package routing

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
)

type testNodes struct {
	addresses          []string
	unreachableAddress string
}

func (n *testNodes) setNodeCount(nodeCount int) {
	n.addresses = nil
	for index := range nodeCount {
		n.addresses = append(n.addresses, fmt.Sprint("query", index))
	}
}

func createRouter(nodeCount int, localAddress string) (*Router, *testNodes) {
	nodes := &testNodes{}
	nodes.setNodeCount(nodeCount)
	return NewRouter(Config{
		LocalAddress: localAddress, HotReadRate: 1000,
		GetAddresses: func() []string { return nodes.addresses },
		IsReachable:  func(address string) bool { return address != nodes.unreachableAddress },
	}), nodes
}

func createID(number int) (id collection.ID) {
	binary.LittleEndian.PutUint64(id[:], uint64(number))
	return id
}

func TestJoiningNodeTakesAnEvenShareAndNothingElseMoves(t *testing.T) {
	const collectionCount = 10000
	router, nodes := createRouter(9, "query0")
	previousOwners := make([]string, collectionCount)
	for number := range previousOwners {
		previousOwners[number] = router.RouteCollection(createID(number)).Owner.Address
	}
	previousVersion := router.GetNodeSetVersion()
	nodes.setNodeCount(10)
	ownedCounts := map[string]int{}
	for number, previousOwner := range previousOwners {
		route := router.RouteCollection(createID(number))
		ownedCounts[route.Owner.Address]++
		if owner := route.Owner.Address; owner != previousOwner && (owner != "query9" || route.SelectNode(route.Owner).Address != previousOwner) {
			t.Fatalf("collection %d moved from %s to %s, with the next node %s", number, previousOwner, owner, route.SelectNode(route.Owner).Address)
		}
	}
	for _, address := range nodes.addresses {
		if count := ownedCounts[address]; count < 900 || count > 1100 {
			t.Errorf("%s owns %d collections, expected about 1000", address, count)
		}
	}
	if router.GetNodeSetVersion() == previousVersion {
		t.Error("the node set version did not change")
	}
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
	for localRate, expectedNodeCount := range map[int]int{50: 1, 250: 3, 5000: 10} {
		router, _ := createRouter(10, "query0")
		startTime, readers := time.Unix(1000, 0), map[*Node]bool{}
		for index := range 3 * localRate {
			readers[router.RouteRead(createID(1), startTime.Add(time.Duration(index)*time.Second/time.Duration(localRate))).Owner] = true
		}
		if len(readers) != expectedNodeCount {
			t.Errorf("local_rate=%d: %d nodes serve the collection, expected %d", localRate, len(readers), expectedNodeCount)
		}
		if router.RouteRead(createID(1), startTime.Add(time.Minute)).Owner != router.RouteCollection(createID(1)).Owner {
			t.Errorf("local_rate=%d: an idle collection did not return to its owner", localRate)
		}
	}
}

func TestSplitMovesNoPartitionOnceNodesHaveEqualShares(t *testing.T) {
	router, _ := createRouter(4, "query0")
	for number := range 100 {
		inPlace := router.PlacePartitions(createID(number), 2).SplitInPlace(createID(number), 5)
		for prefix, route := range router.PlacePartitions(createID(number), 5).Routes {
			if expected := inPlace.Routes[prefix]; route != expected {
				t.Fatalf("collection %d, partition %d moved from %s to %s", number, prefix, expected.Owner.Address, route.Owner.Address)
			}
		}
	}
}
