package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

// redirectedNetwork connects every dial to destination.
type redirectedNetwork struct {
	rpc.Network
	destination atomic.Value
}

func (n *redirectedNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return n.Network.Dial(ctx, n.destination.Load().(string))
}

// startNamedServers starts a at a:1 and b at b:1, which reply with their names. Every dial reaches b.
func startNamedServers(t *testing.T) *redirectedNetwork {
	network := &redirectedNetwork{Network: rpctest.NewNetwork()}
	network.destination.Store("b:1")
	for _, name := range []string{"a", "b"} {
		server := rpc.NewServer()
		server.SetIdentity(name, name+":1")
		server.HandleBlocking(methodSleep, func(context.Context, []byte) ([]byte, error) {
			time.Sleep(5 * time.Second)
			return []byte(name), nil
		})
		listener, err := network.Listen(name + ":1")
		if err != nil {
			t.Fatal(err)
		}
		server.Serve(listener)
		t.Cleanup(server.Close)
	}
	return network
}

func TestConnectionToAnotherServerIsReplaced(t *testing.T) {
	// A named target refuses the other server. A plain address may be its alias, so a slow call to it succeeds.
	for target, expectedFirstReply := range map[string]string{rpc.FormatTarget("a", "a:1"): "", "a:1": "b"} {
		synctest.Test(t, func(t *testing.T) {
			network := startNamedServers(t)
			client := createClient(t, network, 0)
			if reply, err := client.Call(t.Context(), target, methodSleep); string(reply) != expectedFirstReply {
				t.Errorf("target=%s reply=%q error=%v, expected %q", target, reply, err, expectedFirstReply)
			}
			network.destination.Store("a:1")
			if reply, err := client.Call(t.Context(), target, methodSleep); string(reply) != "a" {
				t.Errorf("target=%s reply=%q error=%v after the address was corrected", target, reply, err)
			}
		})
	}
}
