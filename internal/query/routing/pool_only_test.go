package routing

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/placementtest"
)

func TestSaturatedPoolNodeRoutesWithoutOtherQueryNodes(t *testing.T) {
	router, nodes := createRouter(1, "pool")
	described := placementtest.DescribeQueryNodes("pool")
	described[0].IsPool = true
	nodes.currentMap, nodes.isSaturated = placementtest.NewMap(3, described...), true
	for index := range 5000 {
		if route := router.RouteRead(createID(1), time.Unix(1000, int64(index)*500_000)); route.Owner.Address != "pool" {
			t.Fatalf("owner=%s, expected the only node", route.Owner.Address)
		}
	}
}
