//go:build amd64 || arm64

package rawsocket

import (
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestEndOfStreamAfterShortReadIsReported(t *testing.T) {
	client, server := createSocketPair(t)
	_, err := client.Write([]byte("text"))
	expectError(t, err, nil)
	expectError(t, client.Close(), nil)
	waitUntil(t, "the close has arrived", func() bool { return IsClosedByPeer(server) })
	<-server.(*polledSocket).changed
	expectError(t, server.SetDeadline(time.Now().Add(10*time.Second)), nil)
	if text, err := io.ReadAll(server); string(text) != "text" || err != nil {
		t.Fatalf("text=%q err=%v", text, err)
	}
}

func TestNoReadinessIsLost(t *testing.T) {
	client, server := createSocketPair(t)
	go func() { _, _ = io.Copy(server, server) }()
	expectError(t, client.SetDeadline(time.Now().Add(time.Minute)), nil)
	for index := range 500 {
		message := make([]byte, 1+index*index%40_000)
		_, err := client.Write(message)
		expectError(t, err, nil)
		_, err = io.ReadFull(client, message)
		expectError(t, err, nil)
	}
}

func TestDeadlineCanMoveInBothDirections(t *testing.T) {
	client, server := createSocketPair(t)
	for _, timeout := range []time.Duration{time.Hour, 50 * time.Millisecond} {
		expectError(t, server.SetDeadline(time.Now().Add(timeout)), nil)
		time.AfterFunc(10*time.Millisecond, func() { _, _ = client.Write([]byte{1}) })
		_, _ = server.Read(make([]byte, 1)) // This starts the timer.
		deadline := time.Now().Add(100 * time.Millisecond)
		expectError(t, server.SetDeadline(deadline), nil)
		_, err := io.ReadAll(server)
		if expectError(t, err, os.ErrDeadlineExceeded); time.Now().Before(deadline) {
			t.Fatalf("the read ended %v before its deadline", time.Until(deadline))
		}
	}
}

func TestPollerEndsWithItsLastSocket(t *testing.T) {
	_, server := createSocketPair(t)
	expectError(t, server.Close(), nil)
	expectError(t, server.Close(), net.ErrClosed)
	expectError(t, server.(*polledSocket).poller.wakeFile.Close(), os.ErrClosed)
}
