package query

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestPanicInAReadEndsNoNodeAndBlocksNoView(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 3}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(10)
		cluster.interceptBarrier.Store(new(interceptor(func(context.Context) error { panic("injected by the test") })))
		for _, node := range cluster.nodes {
			_, _, err := node.Count(t.Context(), model.reference)
			requireCode(t, err, errcode.Unavailable)
		}
		cluster.interceptBarrier.Store(nil)
		for _, node := range cluster.nodes {
			model.checkCount(node)
		}
	})
}
