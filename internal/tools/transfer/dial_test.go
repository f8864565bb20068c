package transfer

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
)

func TestClosedConnectionIsReset(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialed, err := DialWithoutLinger(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err = errors.Join(err, dialed.Close()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	if _, err := io.ReadAll(accepted); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read error=%v, expected a reset", err)
	}
}
