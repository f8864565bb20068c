package reshard

import (
	"context"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

func TestControllerOrdersNoMoveBelowStateValidation(t *testing.T) {
	c := &controller{
		Config:         Config{IsPaused: func(context.Context, statemachine.Client) bool { return false }},
		nextSurveyTime: time.Now(), markedShard: 2,
	}
	for clusterVersion, expectedOrderCount := range map[version.Version]int{version.CreationFences: 0, version.StateValidation: 1} {
		growth := &membership.Growth{
			Version: clusterVersion, Target: membership.ShardTarget{ShardCount: 2},
			IsShardReady: []bool{true, true, true}, Leaders: []string{"a", "a", "a"},
		}
		if orders := c.planOrders(t.Context(), growth, slottable.NewFoundingTable(1)); len(orders) != expectedOrderCount {
			t.Errorf("cluster_version=%d: orders=%+v, expected order_count=%d", clusterVersion, orders, expectedOrderCount)
		}
	}
}
