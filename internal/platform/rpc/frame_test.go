package rpc

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

func FuzzReadFrame(f *testing.F) {
	errorBody := errcode.AppendError(nil, errcode.Errorf(errcode.Overloaded, "queue is full"))
	f.Add(append(appendFrameHeader(nil, frameHeader{callID: 1, frameType: frameError}, len(errorBody)), errorBody...))
	f.Add(append(appendFrameHeader(nil, frameHeader{timeout: time.Second, callID: 2, method: 3, frameType: frameCall}, 2), "ab"...))
	f.Add(appendFrameHeader(nil, frameHeader{frameType: framePing}, MaxBodyBytes+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The reader allocates a permitted length before it reads, which an authenticated peer may cause.
		if len(data) >= frameHeaderBytes {
			if bodyLength := binary.LittleEndian.Uint32(data); bodyLength > 1<<20 && bodyLength <= MaxBodyBytes {
				return
			}
		}
		header, body, err := (&frameReader{source: bytes.NewReader(data)}).readFrame()
		if err != nil {
			return
		}
		if encoded := append(appendFrameHeader(nil, header, len(body)), body...); !bytes.HasPrefix(data, encoded) {
			t.Fatalf("frame=%x encodes as %x", data, encoded)
		}
		reader := wire.NewReader(body)
		if decoded := errcode.ReadError(&reader); len(decoded.Message) > len(body) {
			t.Fatalf("message=%q exceeds body=%x", decoded.Message, body)
		}
	})
}
