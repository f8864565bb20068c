package rpc_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

func TestClientDistinguishesAResetAPauseAndAnExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		server, address := startServer(t, network, "server:1")
		var lossCount atomic.Int64
		client := rpc.NewClient(network.GetHost("client:1"), rpc.ClientOptions{OnPeerLoss: func(string) { lossCount.Add(1) }})
		defer client.Close()
		for _, step := range []struct {
			name              string
			injectFault       func(address string)
			duration          time.Duration
			isResponsive      bool
			expectedLossCount int64
		}{
			{"start", network.Reconnect, time.Second, true, 0},
			{"reset", network.ResetConnections, time.Second, true, 0},
			{"pause", network.Isolate, 500 * time.Millisecond, false, 0},
			{"end of the pause", network.Reconnect, 200 * time.Millisecond, true, 0},
			{"exit", func(string) { server.Close() }, 30 * time.Millisecond, false, 1},
			{"further dials", network.Reconnect, 5 * time.Second, false, 1},
		} {
			step.injectFault(address)
			for endTime := time.Now().Add(step.duration); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
				_ = client.Send(address, methodEcho) // Messages may be lost.
			}
			if client.IsResponsive(address) != step.isResponsive || lossCount.Load() != step.expectedLossCount {
				t.Fatalf("%s: is_responsive=%t loss_count=%d, expected %t and %d",
					step.name, client.IsResponsive(address), lossCount.Load(), step.isResponsive, step.expectedLossCount)
			}
		}
	})
}
