package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

func TestCanceledCallCancelsOnlyItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		server, address := startServer(t, network, "server:1")
		client, endedCalls := createClient(t, network.GetHost("client"), 0), make(chan string, 2)
		server.HandleBlocking(methodSleep, func(ctx context.Context, body []byte) ([]byte, error) {
			<-ctx.Done()
			endedCalls <- string(body)
			return nil, ctx.Err()
		})
		go func() { _, _ = client.Call(t.Context(), address, methodSleep, []byte("other")) }()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, _ = client.Call(ctx, address, methodSleep, []byte("canceled"))
		if time.Sleep(time.Second); len(endedCalls) != 1 || <-endedCalls != "canceled" {
			t.Error("expected the end of exactly the canceled call's handler")
		}
	})
}
