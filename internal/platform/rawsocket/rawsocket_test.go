package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error=%v, expected %v", err, expected)
	}
}

func createSocketPair(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expectError(t, err, nil)
	var schedule PollSchedule
	schedule.SetBatch(time.Now().Add(time.Hour), unsynchronizedPollCount*100*time.Microsecond)
	listener, err = WrapListener(listener, &schedule)
	expectError(t, err, nil)
	defer func() { _ = listener.Close() }()
	client, err = net.Dial("tcp", listener.Addr().String())
	expectError(t, err, nil)
	server, err = listener.Accept()
	expectError(t, err, nil)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return Wrap(client), server
}

// runInBothDirections gives each kind of socket each role.
func runInBothDirections(t *testing.T, runTest func(client, server net.Conn)) {
	runTest(createSocketPair(t))
	wrapped, polled := createSocketPair(t)
	runTest(polled, wrapped)
}

func TestTransferLargerThanSocketBuffers(t *testing.T) {
	runInBothDirections(t, func(client, server net.Conn) {
		expected := make([]byte, 32<<20)
		_, _ = rand.Read(expected)
		writeResult := make(chan error, 1)
		go func() {
			_, err := client.Write(expected)
			writeResult <- err
			_ = client.(interface{ CloseWrite() error }).CloseWrite()
		}()
		received, err := io.ReadAll(server)
		expectError(t, err, nil)
		expectError(t, <-writeResult, nil)
		if !bytes.Equal(expected, received) {
			t.Fatalf("received %d bytes that differ from the %d sent", len(received), len(expected))
		}
	})
}

func TestDeadlineEndsBlockedCalls(t *testing.T) {
	runInBothDirections(t, func(client, _ net.Conn) {
		expectError(t, client.SetDeadline(time.Now().Add(50*time.Millisecond)), nil)
		data := make([]byte, 64<<20)
		length, err := client.Write(data)
		expectError(t, err, os.ErrDeadlineExceeded)
		if length >= len(data) {
			t.Fatalf("failed write reports length=%d of %d", length, len(data))
		}
		_, err = client.Read(data)
		expectError(t, err, os.ErrDeadlineExceeded)
	})
}

func TestCloseEndsBlockedRead(t *testing.T) {
	runInBothDirections(t, func(client, _ net.Conn) {
		time.AfterFunc(10*time.Millisecond, func() { _ = client.Close() })
		_, err := client.Read(make([]byte, 1))
		expectError(t, err, net.ErrClosed)
	})
}

func TestResetFailsReadAndWrite(t *testing.T) {
	runInBothDirections(t, func(client, server net.Conn) {
		_, err := client.Write([]byte("a close with unread input is a reset"))
		expectError(t, err, nil)
		_, err = server.Read(make([]byte, 1))
		expectError(t, err, nil)
		expectError(t, server.Close(), nil)
		_, err = client.Read(make([]byte, 1))
		expectError(t, err, syscall.ECONNRESET)
		_, err = client.Write([]byte{1})
		expectError(t, err, syscall.EPIPE)
	})
}
