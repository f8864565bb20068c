// Package multipath sends ordered one-way messages faster than the link between two nodes carries them.
//
// A bulk load replicates 60 MB/s to each follower, on links that also carry every request of their cell. Above
// minStripedRate, messages are cut into stripes. While the direct link falls behind, most stripes travel through other
// nodes, which also copy a stripe to the other targets that need the same bytes. See journal/bulk-load-links.md.
//
// Invariant: the messages to one target arrive whole, in order and at most once. Any of them may be lost.
package multipath

import (
	"bytes"
	"context"
	"sync"
	"time"
	"unsafe"
	"weak"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The body of methodStripe is uint64 stream ID, the uvarints sequence number and count of acknowledged stripes, a boolean
// that ends a message, and the data. That of methodRelay is a uvarint count, that many length-prefixed targets and
// headers, and the data. Its reply is a boolean per target.
const (
	methodStripe rpc.Method = 0x0700 + iota
	methodRelay
)

// maxRelayedCount bounds the stripes that a node holds for others to 32 MiB.
const maxRelayedCount = 256

// Config configures an Endpoint. All fields are required.
type Config struct {
	Client *rpc.Client
	Server *rpc.Server
	// Method carries the messages that are not striped. Its handler is equivalent to Deliver.
	Method rpc.Method
	// Deliver owns message, and must not block.
	Deliver func(message []byte)
	// ListRelays returns the rpc targets of the nodes through which target may be reached. It must not block.
	ListRelays func(target string) []string
	// CountRelayed receives the size of each stripe that this node forwards.
	CountRelayed func(byteCount float64)
}

// Endpoint sends, relays and receives messages. It is safe for concurrent use.
type Endpoint struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	relaySlots *semaphore.Weighted
	receiver   receiver

	mutex   sync.Mutex // guards the fields below, and those of each sender
	senders map[string]*sender
	// lastLargePart points to the data, which stays reachable while a stripe of it is queued.
	lastLargePart       weak.Pointer[byte]
	lastLargePartLength int
}

// NewEndpoint registers its methods with config.Server.
func NewEndpoint(config Config) *Endpoint {
	e := &Endpoint{
		config: config, relaySlots: semaphore.NewWeighted(maxRelayedCount), senders: map[string]*sender{},
		receiver: receiver{deliver: config.Deliver, streams: map[uint64]*receivedStream{}},
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	config.Server.Handle(methodStripe, func(call *rpc.ServerCall) { call.Reply(e.receiver.receiveStripe(call.Body)) })
	config.Server.HandleBlocking(methodRelay, e.relayStripe)
	return e
}

// Send queues the concatenation of parts, which it copies, and never blocks.
func (e *Endpoint) Send(target string, parts ...[]byte) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.senders[target]
	if s == nil {
		s = &sender{Endpoint: e, target: target}
		e.senders[target] = s
	}
	return s.sendLocked(parts, time.Now())
}

// Close drops the queued messages.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancel()
	e.mutex.Unlock()
	e.goroutines.Wait()
}

// copyLargePartLocked returns the same copy for consecutive equal parts, which identifies the stripes that targets share.
func (e *Endpoint) copyLargePartLocked(part []byte) []byte {
	if last := e.lastLargePart.Value(); last != nil {
		if copied := unsafe.Slice(last, e.lastLargePartLength); bytes.Equal(copied, part) {
			return copied
		}
	}
	copied := bytes.Clone(part)
	e.lastLargePart, e.lastLargePartLength = weak.Make(&copied[0]), len(copied)
	return copied
}

func (e *Endpoint) relayStripe(ctx context.Context, body []byte) ([]byte, error) {
	reader := wire.NewReader(body)
	targets := make([]struct {
		address string
		header  []byte
	}, reader.ReadCount())
	for index := range targets {
		targets[index].address, targets[index].header = reader.ReadString(), reader.ReadBytes()
	}
	if reader.Err() != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "relay: malformed request of %d bytes", len(body))
	}
	if !e.relaySlots.TryAcquire(int64(len(targets))) {
		return nil, errcode.Errorf(errcode.Overloaded, "relay: %d stripes are in flight", maxRelayedCount)
	}
	defer e.relaySlots.Release(int64(len(targets)))
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	data, results := reader.PeekRemaining(), make([]byte, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			if _, err := e.config.Client.Call(ctx, target.address, methodStripe, target.header, data); err == nil {
				results[index] = 1
			}
		})
	}
	calls.Wait()
	e.config.CountRelayed(float64(len(data)))
	return results, nil
}
