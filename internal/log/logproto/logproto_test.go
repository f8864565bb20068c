package logproto

import (
	"bytes"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestRequestIDsDiffer(t *testing.T) {
	if first, second := NewRequestID(), NewRequestID(); bytes.Equal(first[:8], second[:8]) || bytes.Equal(first[8:], second[8:]) {
		t.Errorf("request IDs %x and %x share a half", first, second)
	}
}

func FuzzHeadersRoundTrip(f *testing.F) {
	seed := AppendRequestHeader(nil, statemachine.Address{Shard: 7, Service: 2, Kind: 3})
	seed = AppendEnvelope(seed, &Envelope{ID: RequestID{1, 15: 2}, Deadline: Stamp{Term: 4, Time: 5}, FirstAttemptTime: 6})
	f.Add(AppendReplyHeader(seed, ReplyHeader{Status: StatusRejected, Stamp: Stamp{Term: 8, Time: 9}}))
	f.Add(seed)
	ordered := AppendEnvelope(make([]byte, RequestHeaderBytes), &Envelope{Order: Order{Key: 1, CheckTime: 2, Action: ActionConfirm, ExpiryCount: 3}})
	f.Add(AppendReplyHeader(ordered, ReplyHeader{Status: StatusUnconfirmed}))
	f.Fuzz(func(t *testing.T, data []byte) {
		length := RequestHeaderBytes + EnvelopeBytes + ReplyHeaderBytes
		reader := wire.NewReader(data)
		address, envelope, reply := ReadRequestHeader(&reader), ReadEnvelope(&reader), ReadReplyHeader(&reader)
		if term := wire.NewReader(data[min(len(data), RequestHeaderBytes+len(envelope.ID)):]); term.ReadUint64()&hasOrderFlag != 0 {
			if length += OrderBytes; envelope.Order.Key == 0 && reader.Err() != nil {
				return
			}
		}
		if (reader.Err() == nil) != (len(data) >= length) {
			t.Fatalf("%d bytes gave error=%v", len(data), reader.Err())
		}
		encoded := AppendReplyHeader(AppendEnvelope(AppendRequestHeader(nil, address), &envelope), reply)
		if reader.Err() == nil && !bytes.Equal(encoded, data[:length]) {
			t.Errorf("encoded=%x, expected %x", encoded, data[:length])
		}
	})
}
