package multipath

import (
	"bytes"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// streamTimeout frees a stream that gets no stripe. A sender that pauses for two rate windows starts a new one.
const streamTimeout = 5 * time.Second

// receiver puts the stripes of each stream in order.
type receiver struct {
	deliver func(message []byte)

	mutex   sync.Mutex // guards streams and their fields
	streams map[uint64]*receivedStream
}

type receivedStream struct {
	nextSequence uint64
	// early holds stripes after nextSequence. Their sender bounds them by maxQueuedBytes.
	early map[uint64]stripe
	// parts is the start of the current message.
	parts  [][]byte
	expiry *time.Timer
}

func (r *receiver) receiveStripe(body []byte) error {
	reader := wire.NewReader(body)
	streamID, sequence, acknowledgedCount := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadUvarint()
	received := stripe{endsMessage: reader.ReadBool(), data: reader.PeekRemaining()}
	if reader.Err() != nil {
		return errcode.Errorf(errcode.InvalidArgument, "malformed stripe of %d bytes", len(body))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream := r.ensureStreamLocked(streamID)
	if stream.nextSequence < acknowledgedCount {
		return errcode.Errorf(errcode.Truncated, "stream_id=%x has next_sequence=%d, below acknowledged_count=%d", streamID, stream.nextSequence, acknowledgedCount)
	}
	if sequence >= stream.nextSequence {
		stream.early[sequence] = received
	}
	for next, exists := stream.early[stream.nextSequence]; exists; next, exists = stream.early[stream.nextSequence] {
		delete(stream.early, stream.nextSequence)
		stream.nextSequence++
		if stream.parts = append(stream.parts, next.data); next.endsMessage {
			r.deliver(bytes.Join(stream.parts, nil))
			stream.parts = nil
		}
	}
	return nil
}

func (r *receiver) ensureStreamLocked(streamID uint64) *receivedStream {
	stream := r.streams[streamID]
	if stream == nil {
		stream = &receivedStream{early: map[uint64]stripe{}, expiry: time.AfterFunc(streamTimeout, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.streams, streamID)
		})}
		r.streams[streamID] = stream
	}
	stream.expiry.Reset(streamTimeout)
	return stream
}
