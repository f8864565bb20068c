package rpc_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

func TestCallWithinAProcessNeedsNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "advertised:1" // nothing listens there
		network, server, heldCalls := rpc.NewProcessNetwork(rpctest.NewNetwork()), rpc.NewServer(), make(chan *rpc.ServerCall, 1)
		server.SetIdentity("a", address)
		server.Handle(methodEcho, func(call *rpc.ServerCall) { call.RunOnCaller(func() { call.Reply(nil, call.Body) }) })
		server.Handle(methodReject, func(call *rpc.ServerCall) { call.Reply(errcode.Errorf(errcode.Overloaded, "backlog is full")) })
		server.Handle(methodSleep, func(call *rpc.ServerCall) { heldCalls <- call })
		listener, err := network.Listen("listening:1")
		if err != nil {
			t.Fatal(err)
		}
		server.Serve(listener)
		client := createClient(t, network, 0)
		if reply, err := client.Call(t.Context(), address, methodEcho, []byte("a"), []byte("b")); string(reply) != "ab" {
			t.Errorf("reply=%q error=%v, expected ab", reply, err)
		}
		if _, err := client.Call(t.Context(), address, methodReject); errcode.GetCode(err) != errcode.Overloaded {
			t.Errorf("error=%v, expected errcode.Overloaded", err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := client.Call(ctx, address, methodSleep); !errors.Is(err, rpc.ErrNoReply) || (<-heldCalls).RunOnCaller(func() {}) {
			t.Errorf("error=%v after the deadline, expected ErrNoReply and a caller that takes no task", err)
		}
		time.AfterFunc(time.Second, server.Close)
		for _, expected := range []error{rpc.ErrNoReply, rpc.ErrNotSent} {
			if _, err := client.Call(t.Context(), address, methodSleep); !errors.Is(err, expected) {
				t.Errorf("error=%v from a closed server, expected %v", err, expected)
			}
		}
	})
}
