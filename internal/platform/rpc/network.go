package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/nerola/logvec/internal/platform/rawsocket"
)

// Network creates connections. Tests substitute an in-memory implementation.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

const socketReadBufferBytes = 128 << 10

type tlsNetwork struct{ config *tls.Config }

// NewTLSNetwork returns a TCP network that uses config for both directions. Mutual authentication
// needs Certificates, RootCAs, ClientCAs, ClientAuth and ServerName.
func NewTLSNetwork(config *tls.Config) Network {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	return tlsNetwork{config}
}

func (n tlsNetwork) Listen(address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tlsListener{listener, n.config}, nil
}

func (n tlsNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := processResolver.dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	socket := newBufferedSocket(connection)
	return &tlsConnection{tls.Client(socket, n.config), socket}, nil
}

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l tlsListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := newBufferedSocket(connection)
	return &tlsConnection{tls.Server(socket, l.config), socket}, nil
}

// tlsConnection sends all TLS records of one Write in one system call; crypto/tls makes one per 16 KiB.
type tlsConnection struct {
	*tls.Conn
	socket *bufferedSocket
}

func (c *tlsConnection) Write(data []byte) (int, error) {
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	c.socket.startBatch()
	length, err := c.Conn.Write(data)
	if flushErr := c.socket.flushBatch(); err == nil {
		err = flushErr
	}
	return length, err
}

// Close omits the TLS closure alert, which can block for seconds on an unresponsive peer. Frames are
// length-prefixed, so a truncated stream is detected without it.
func (c *tlsConnection) Close() error { return c.socket.Close() }

type bufferedSocket struct {
	net.Conn
	tcp    *net.TCPConn
	reader *bufio.Reader

	mutex      sync.Mutex // guards batch and isBatching; crypto/tls also writes from Read
	batch      []byte
	isBatching bool
}

func newBufferedSocket(connection net.Conn) *bufferedSocket {
	wrapped := rawsocket.Wrap(connection)
	return &bufferedSocket{Conn: wrapped, tcp: connection.(*net.TCPConn), reader: bufio.NewReaderSize(wrapped, socketReadBufferBytes)}
}

func (s *bufferedSocket) Read(destination []byte) (int, error) { return s.reader.Read(destination) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isBatching {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

func (s *bufferedSocket) startBatch() {
	s.mutex.Lock()
	s.isBatching = true
	s.mutex.Unlock()
}

func (s *bufferedSocket) flushBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.batch)
	s.batch, s.isBatching = s.batch[:0], false
	return err
}
