package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

const (
	methodEcho rpc.Method = iota + 1
	methodReject
	methodSleep
)

func startServer(t testing.TB, network rpc.Network, address string) (*rpc.Server, string) {
	server := rpc.NewServer()
	server.Handle(methodEcho, func(call *rpc.ServerCall) { call.Reply(nil, call.Body) })
	server.Handle(methodReject, func(call *rpc.ServerCall) {
		call.Reply(&errcode.Error{Code: errcode.Overloaded, Message: "backlog is full", RetryAfter: time.Second})
	})
	server.HandleBlocking(methodSleep, func(ctx context.Context, _ []byte) ([]byte, error) {
		select {
		case <-time.After(5 * time.Second):
			return []byte("done"), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	listener, err := network.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	server.Serve(listener)
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func createClient(t testing.TB, network rpc.Network, silenceTimeout time.Duration) *rpc.Client {
	client := rpc.NewClient(network, rpc.ClientOptions{SilenceTimeout: silenceTimeout})
	t.Cleanup(client.Close)
	return client
}

func createTLSNetwork() rpc.Network {
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	defer certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	return rpc.NewTLSNetwork(&tls.Config{Certificates: certificateSource.TLS.Certificates, RootCAs: roots, ServerName: "example.com"})
}

func TestConcurrentCallsOverTLSGetTheirOwnReplies(t *testing.T) {
	network := createTLSNetwork()
	_, address := startServer(t, network, "127.0.0.1:0")
	client := createClient(t, network, time.Minute)
	var callers sync.WaitGroup
	for callerIndex := range 24 {
		callers.Go(func() {
			body := bytes.Repeat([]byte{byte(callerIndex)}, 1<<callerIndex/2)
			reply, err := client.Call(t.Context(), address, methodEcho, body[:len(body)/2], body[len(body)/2:])
			if err != nil || !bytes.Equal(reply, body) {
				t.Errorf("echo of %d bytes returned %d bytes, error %v", len(body), len(reply), err)
			}
		})
	}
	callers.Wait()
	_, err := client.Call(t.Context(), address, methodReject)
	if coded, ok := errors.AsType[*errcode.Error](err); !ok || coded.Code != errcode.Overloaded || coded.RetryAfter != time.Second {
		t.Errorf("handler error arrived as %#v", err)
	}
}

func TestFailuresAreClassifiedAndPeerRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		client := createClient(t, network.GetHost("client"), 0)
		if _, err := client.Call(t.Context(), "server:1", methodEcho); !errors.Is(err, rpc.ErrNotSent) {
			t.Fatalf("call without a listener returned %v, expected ErrNotSent", err)
		}
		startServer(t, network, "server:1")
		if reply, err := client.Call(t.Context(), "server:1", methodSleep); string(reply) != "done" {
			t.Fatalf("a slow handler was treated as silence: %v", err)
		}

		network.Block("server", "client")
		start := time.Now()
		if _, err := client.Call(t.Context(), "server:1", methodEcho); !errors.Is(err, rpc.ErrNoReply) {
			t.Fatalf("call with blocked replies returned %v, expected ErrNoReply", err)
		}
		if elapsed := time.Since(start); elapsed > time.Second || client.IsReachable("server:1") {
			t.Fatalf("after %s of virtual time, reachable=%t", elapsed, client.IsReachable("server:1"))
		}
		if _, err := client.Call(t.Context(), "server:1", methodEcho); !errors.Is(err, rpc.ErrNotSent) {
			t.Fatalf("call during a failed handshake returned %v, expected ErrNotSent", err)
		}

		network.Heal()
		client.IsReachable("server:1")
		time.Sleep(time.Second)
		if !client.IsReachable("server:1") {
			t.Fatal("peer is unreachable after the network healed")
		}
	})
}

func TestMessagesArriveInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		server, address := startServer(t, network, "server:1")
		var received, expected []byte
		server.Handle(100, func(call *rpc.ServerCall) { received = append(received, call.Body...) })
		client := createClient(t, network, 0)
		for value := range byte(200) {
			expected = append(expected, value)
			if err := client.Send(address, 100, []byte{value}); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if !bytes.Equal(received, expected) {
			t.Fatalf("received %v", received)
		}
	})
}

// writeCountingNetwork counts the writes to the connections that it dials.
type writeCountingNetwork struct {
	rpc.Network
	writeCount atomic.Int64
	// writeDuration is how long each write blocks.
	writeDuration time.Duration
}

type writeCountingSocket struct {
	net.Conn
	network *writeCountingNetwork
}

func (n *writeCountingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	return writeCountingSocket{socket, n}, err
}

func (s writeCountingSocket) Write(data []byte) (int, error) {
	s.network.writeCount.Add(1)
	time.Sleep(s.network.writeDuration)
	return s.Conn.Write(data)
}

func TestFramesThatQueueDuringACallersWriteAreSentAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := rpctest.NewNetwork()
		server, address := startServer(t, memory, "server:1")
		var received []byte
		server.Handle(100, func(call *rpc.ServerCall) {
			received = append(received, call.Body...)
			call.Reply(nil)
		})
		client := createClient(t, &writeCountingNetwork{Network: memory, writeDuration: 10 * time.Millisecond}, 0)
		for _, text := range []string{"a", "b"} {
			var sender sync.WaitGroup
			sender.Go(func() {
				time.Sleep(time.Millisecond)
				_ = client.Send(address, 100, []byte("-")) // A loss fails the comparison below.
			})
			if _, err := client.Call(t.Context(), address, 100, []byte(text)); err != nil {
				t.Fatal(err)
			}
			sender.Wait()
			time.Sleep(50 * time.Millisecond)
		}
		if synctest.Wait(); string(received) != "a-b-" {
			t.Fatalf("received %q, expected a-b-", received)
		}
	})
}

func TestOnlyABusyConnectionDelaysItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := rpctest.NewNetwork()
		_, address := startServer(t, memory, "server:1")
		network := &writeCountingNetwork{Network: memory}
		client, startTime := createClient(t, network, 0), time.Now()
		for range 100 {
			if _, err := client.Call(t.Context(), address, methodEcho); err != nil || time.Since(startTime) > 0 {
				t.Fatalf("sequential call: error=%v after %v", err, time.Since(startTime))
			}
		}
		network.writeCount.Store(0)
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				if _, err := client.Call(t.Context(), address, methodSleep); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		if count := network.writeCount.Load(); count > 110 {
			t.Errorf("write_count=%d for 1,000 calls in 100 ms, expected one per millisecond", count)
		}
		callers.Wait()
	})
}

func TestDeferredMessageSharesTheNextWriteOrIsSentAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := rpctest.NewNetwork()
		server, address := startServer(t, memory, "server:1")
		arrivalTimes := make(chan time.Time, 2)
		server.Handle(100, func(*rpc.ServerCall) { arrivalTimes <- time.Now() })
		network := &writeCountingNetwork{Network: memory}
		client := createClient(t, network, 0)
		if _, err := client.Call(t.Context(), address, methodEcho); err != nil {
			t.Fatal(err)
		}
		for _, expectedDelay := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond} {
			synctest.Wait()
			network.writeCount.Store(0)
			startTime := time.Now()
			err := client.SendDeferred(address, 100)
			time.Sleep(10 * time.Millisecond)
			if err = errors.Join(err, client.SendDeferred(address, 100)); err == nil && expectedDelay == time.Since(startTime) {
				_, err = client.Call(t.Context(), address, methodEcho)
			}
			if err != nil {
				t.Fatal(err)
			}
			<-arrivalTimes
			if delay := (<-arrivalTimes).Sub(startTime); delay != expectedDelay || network.writeCount.Load() != 1 {
				t.Errorf("delay=%v write_count=%d, expected %v and 1", delay, network.writeCount.Load(), expectedDelay)
			}
		}
	})
}

func BenchmarkCall8KiB(b *testing.B) {
	network := createTLSNetwork()
	_, address := startServer(b, network, "127.0.0.1:0")
	client := createClient(b, network, time.Minute)
	body := make([]byte, 8<<10)
	b.SetParallelism(16)
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := client.Call(b.Context(), address, methodEcho, body); err != nil {
				b.Error(err)
			}
		}
	})
}

type dialCountingNetwork struct {
	rpc.Network
	dialCount atomic.Int64
}

func (n *dialCountingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func TestRedialsBackOffUnlessACallWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &dialCountingNetwork{Network: rpctest.NewNetwork()}
		client := createClient(t, network, 0)
		for range 6000 {
			_ = client.Send("server:1", methodEcho) // The server is down.
			time.Sleep(10 * time.Millisecond)
		}
		if dialCount := network.dialCount.Load(); dialCount < 200 || dialCount > 260 {
			t.Errorf("dial_count=%d in one minute, expected 200 to 260", dialCount)
		}
		startServer(t, network.Network, "server:1")
		startTime := time.Now()
		if _, err := client.Call(t.Context(), "server:1", methodEcho); err != nil || time.Since(startTime) > 25*time.Millisecond {
			t.Errorf("call to the restarted server took %v, error=%v", time.Since(startTime), err)
		}
	})
}

// The messages exceed the socket buffers. A blocked Send would end only with the silence timeout, and lose them.
func TestSendDoesNotWaitForAPeerThatStopsReading(t *testing.T) {
	const messageCount, messageBytes = 5000, 7000
	network := createTLSNetwork()
	server, address := startServer(t, network, "127.0.0.1:0")
	client := createClient(t, network, 20*time.Second)
	resumed, receivedCount := make(chan struct{}), atomic.Int64{}
	server.Handle(methodSleep, func(call *rpc.ServerCall) {
		if <-resumed; call.Body[0] == byte(receivedCount.Load()) {
			receivedCount.Add(1)
		}
	})
	_, err := client.Call(t.Context(), address, methodEcho)
	for index := range messageCount {
		err = errors.Join(err, client.Send(address, methodSleep, bytes.Repeat([]byte{byte(index)}, messageBytes)))
	}
	close(resumed)
	if _, callErr := client.Call(t.Context(), address, methodEcho); err != nil || callErr != nil || receivedCount.Load() != messageCount {
		t.Errorf("%d messages arrived in order with errors %v and %v, expected %d", receivedCount.Load(), err, callErr, messageCount)
	}
}
