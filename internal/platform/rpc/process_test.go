package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

type taskFunc func()

func (f taskFunc) RunTask() { f() }

func replyInPlace(call *rpc.ServerCall) {
	call.Reply(nil, append(call.GetReplyBuffer(len(call.Body))[:0], call.Body...))
}

func TestCallWithinAProcessNeedsNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "advertised:1" // nothing listens there
		network, server, heldCalls := rpc.NewProcessNetwork(rpctest.NewNetwork()), rpc.NewServer(), make(chan *rpc.ServerCall, 1)
		server.SetIdentity("a", address)
		server.Handle(methodEcho, func(call *rpc.ServerCall) { call.RunOnCaller(taskFunc(func() { replyInPlace(call) })) })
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
		if _, err := client.Call(ctx, address, methodSleep); !errors.Is(err, rpc.ErrNoReply) || (<-heldCalls).RunOnCaller(taskFunc(func() {})) {
			t.Errorf("error=%v after the deadline, expected ErrNoReply and a caller that takes no task", err)
		}
		checkLateReplyAfterCancellation(t, client, address, heldCalls)
		time.AfterFunc(time.Second, server.Close)
		for _, expected := range []error{rpc.ErrNoReply, rpc.ErrNotSent} {
			if _, err := client.Call(t.Context(), address, methodSleep); !errors.Is(err, expected) {
				t.Errorf("error=%v from a closed server, expected %v", err, expected)
			}
		}
	})
}

// The handler of an abandoned call keeps its request, and its reply reaches neither a later call nor that call's buffer.
func checkLateReplyAfterCancellation(t *testing.T, client *rpc.Client, address string, heldCalls <-chan *rpc.ServerCall) {
	first, second := bytes.Repeat([]byte{1}, 4000), bytes.Repeat([]byte{2}, 4000)
	replyBuffer, startTime := bufferpool.Buffer{}, time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(time.Millisecond, cancel)
	_, err := client.CallWithBuffer(ctx, address, methodSleep, &replyBuffer, first)
	if duration := time.Since(startTime); !errors.Is(err, rpc.ErrNoReply) || duration > lazy.MinDelay {
		t.Errorf("error=%v after duration=%v, expected ErrNoReply within %v", err, duration, lazy.MinDelay)
	}
	abandoned := <-heldCalls
	reply, err := client.CallWithBuffer(t.Context(), address, methodEcho, &replyBuffer, second)
	replyInPlace(abandoned)
	if !bytes.Equal(reply, second) || !bytes.Equal(abandoned.Body, first) {
		t.Errorf("error=%v: the abandoned call and the next one share memory", err)
	}
	if reply, err := client.Call(t.Context(), address, methodEcho, second); !bytes.Equal(reply, second) {
		t.Errorf("error=%v: a later call received the reply to the abandoned call", err)
	}
}
