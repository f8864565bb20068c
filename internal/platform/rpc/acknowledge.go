package rpc

import (
	"io"
	"time"
)

// pongInterval is well within a client's silence timeout.
const pongInterval = DefaultSilenceTimeout / 3

// acknowledgingReader sends pongs while bytes arrive. On a saturated link a ping waits in the socket buffers, and the
// client would drop a connection that makes progress, and send all of its contents again.
type acknowledgingReader struct {
	source       io.Reader
	connection   *serverConnection
	lastPongTime time.Time
}

func (r *acknowledgingReader) Read(destination []byte) (int, error) {
	length, err := r.source.Read(destination)
	if err == nil && time.Since(r.lastPongTime) >= pongInterval {
		r.lastPongTime = time.Now()
		r.connection.sendFrame(sendQueued, frameHeader{frameType: framePong})
	}
	return length, err
}
