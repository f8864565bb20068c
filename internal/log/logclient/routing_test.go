package logclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestProbeRateIsBoundedForManyLeaderlessShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, maxProbeCount = 256, 2000
		var probeCount atomic.Int64
		network, server := rpctest.NewNetwork(), rpc.NewServer()
		server.Handle(logproto.MethodGetRoute, func(call *rpc.ServerCall) {
			probeCount.Add(1)
			call.Reply(nil, wire.Marshal(logproto.Route{ShardCount: shardCount}))
		})
		listener, err := network.Listen("log:1")
		if err != nil {
			t.Fatal(err)
		}
		server.Serve(listener)
		defer server.Close()
		client, err := Connect(t.Context(), Config{Seeds: []string{"log:1"}, Network: network})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		var discoveryDone <-chan struct{}
		for shard := range statemachine.ShardID(shardCount) {
			discoveryDone = client.startDiscovery(shard)
		}
		<-discoveryDone
		if count := probeCount.Load(); count < 2*shardCount || count > maxProbeCount {
			t.Errorf("probe_count=%d in %v, expected %d to %d", count, discoveryTimeout, 2*shardCount, maxProbeCount)
		}
	})
}
