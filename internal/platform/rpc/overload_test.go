package rpc_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

func TestSlowHandshakeIsCompletedInsteadOfRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := rpctest.NewNetwork()
		memory.SetDelay(func(string, string) time.Duration { return 2 * time.Second })
		server, address := startServer(t, memory, "server:1")
		calls := make(chan struct{}, 10)
		server.HandleBlocking(100, func(context.Context, []byte) ([]byte, error) {
			calls <- struct{}{}
			return nil, nil
		})
		network := &dialCountingNetwork{Network: memory}
		client := createClient(t, network, 0)
		for range 2 {
			startTime := time.Now()
			if _, err := client.Call(t.Context(), address, 100); !errors.Is(err, rpc.ErrNotSent) || time.Since(startTime) > time.Second {
				t.Fatalf("error=%v after %v, expected ErrNotSent after the silence timeout", err, time.Since(startTime))
			}
		}
		time.AfterFunc(100*time.Millisecond, func() { memory.SetDelay(nil) }) // Only handshakes are slow.
		if _, err := client.Call(t.Context(), address, 100); err != nil || network.dialCount.Load() != 1 || len(calls) != 1 {
			t.Errorf("error=%v dial_count=%d call_count=%d, expected nil, 1 and 1", err, network.dialCount.Load(), len(calls))
		}
	})
}

// discardingNetwork returns connections that never carry a byte, until faultEndTime.
type discardingNetwork struct {
	rpc.Network
	faultEndTime time.Time
}

func (n discardingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if time.Now().Before(n.faultEndTime) {
		socket, _ := net.Pipe()
		return socket, nil
	}
	return n.Network.Dial(ctx, address)
}

func TestClientDialsBeforeALostHandshakeExpires(t *testing.T) {
	for faultDuration := 100 * time.Millisecond; faultDuration < 10*time.Second; faultDuration += 300 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			const maxDelay = 2500 * time.Millisecond
			network := discardingNetwork{Network: rpctest.NewNetwork(), faultEndTime: time.Now().Add(faultDuration)}
			_, address := startServer(t, network, "server:1")
			client := createClient(t, network, 0)
			for err := rpc.ErrNotSent; err != nil; {
				if _, err = client.Call(t.Context(), address, methodEcho); time.Since(network.faultEndTime) > maxDelay {
					t.Fatalf("fault_duration=%v: no call succeeded within %v after the fault; error=%v", faultDuration, maxDelay, err)
				}
			}
		})
	}
}
