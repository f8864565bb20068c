package query

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

func TestPanicInAProbeEndsNoNode(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.interceptBarrier.Store(new(interceptor(func(context.Context) error { panic("injected by the test") })))
		_, err := cluster.nodes[0].config.Peers.Call(t.Context(), cluster.nodes[1].address, methodProbe, wire.Marshal(&model.reference))
		requireCode(t, err, errcode.Internal)
	})
}
