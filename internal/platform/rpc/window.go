package rpc

import "io"

// TCP sends a large message as one burst, which queues in the network in front of the small messages of all other
// connections. A client for large messages therefore bounds its bytes in flight (journal/decisions/transfer-pacing.md).
const (
	// minSendBufferBytes, which Linux doubles, carries 130 MB/s at a round trip of 1 ms.
	minSendBufferBytes = 64 << 10
	// The buffer grows to 1/sendBufferDivisor of the queued bytes, so that it does not limit a connection that is behind.
	sendBufferDivisor = 32
)

// limitSendBuffer sizes the buffer of socket for a write of batchBytes. In-memory connections have none.
func limitSendBuffer(socket io.Writer, batchBytes int) {
	if connection, isTCP := socket.(*tlsConnection); isTCP {
		_ = connection.socket.tcp.SetWriteBuffer(max(minSendBufferBytes, batchBytes/sendBufferDivisor)) // The write fails too.
	}
}

// PaceReplies is ClientOptions.IsPaced for all replies on the call's connection.
func (c *ServerCall) PaceReplies() {
	if c.connection != nil {
		c.connection.queue.isPaced.Store(true)
	}
}
