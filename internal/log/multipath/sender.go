package multipath

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// Messages are striped while a target gets minStripedRate bytes per second, measured over rateWindow.
	minStripedRate = 16 << 20
	rateWindow     = 500 * time.Millisecond

	stripeBytes = 128 << 10
	// directWindow stripes delay the link's other traffic by at most 8 ms at 50 MB/s. A relay's round trip is twice as long.
	directWindow = 3
	relayWindow  = 8
	// maxQueuedBytes is several Raft windows.
	maxQueuedBytes = 32 << 20

	// Relays carry each byte twice, so they are used only for relayPeriod after a stripe has waited congestionDelay.
	congestionDelay = 15 * time.Millisecond
	relayPeriod     = 10 * time.Second
	// sharingDelay lets the same large part be queued for the other targets before a relay gets it.
	sharingDelay = time.Millisecond
	// After a timeout or an error, a relay is avoided for failureDelay. After one of the direct link, striping is.
	relayTimeout   = 2 * forwardTimeout
	forwardTimeout = 125 * time.Millisecond
	directTimeout  = time.Second
	failureDelay   = 5 * time.Second
)

type stripe struct {
	data                   []byte
	endsMessage            bool
	queueTime              time.Time
	isSent, isAcknowledged bool
}

// path is the direct link, whose relay is empty, or the two links through a relay.
type path struct {
	relay         string
	inFlightCount int
	retryTime     time.Time
}

// sentStream is a sequence of stripes that ends with the first loss, or with a message that is not striped.
type sentStream struct {
	id uint64
	// stripes starts at the sequence number acknowledgedCount.
	stripes           []*stripe
	acknowledgedCount uint64
	queuedBytes       int
}

// sender is the state for one target. Endpoint.mutex guards it.
type sender struct {
	*Endpoint
	target string
	// stream is nil while messages are not striped.
	stream *sentStream
	// shared stands for the relay calls of other targets.
	direct, shared path
	relays         []*path

	windowStartTime, stripingEndTime, relayingEndTime time.Time
	windowBytes                                       int
}

func (s *sender) sendLocked(parts [][]byte, now time.Time) error {
	s.measureRateLocked(parts, now)
	shouldStripe := now.Before(s.stripingEndTime) && !now.Before(s.direct.retryTime) && len(s.relays) > 0
	if !shouldStripe && (s.stream == nil || len(s.stream.stripes) == 0) {
		s.stream = nil
		return s.config.Client.Send(s.target, s.config.Method, parts...)
	}
	if s.stream == nil {
		s.stream = &sentStream{id: rand.Uint64()}
	}
	if s.stream.queuedBytes >= maxQueuedBytes {
		return rpc.ErrNotSent
	}
	if hasLargePart := s.queueMessageLocked(parts, now); hasLargePart && now.Before(s.relayingEndTime) {
		time.AfterFunc(sharingDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.dispatchStripesLocked(time.Now())
		})
	} else {
		s.dispatchStripesLocked(now)
	}
	return nil
}

// queueMessageLocked gives each part of at least stripeBytes its own stripes.
func (s *sender) queueMessageLocked(parts [][]byte, now time.Time) (hasLargePart bool) {
	var pieces [][]byte
	var joined []byte
	for _, part := range parts {
		if len(part) < stripeBytes {
			joined = append(joined, part...)
			continue
		}
		pieces = slices.AppendSeq(slices.AppendSeq(pieces, slices.Chunk(joined, stripeBytes)), slices.Chunk(s.copyLargePartLocked(part), stripeBytes))
		joined, hasLargePart = nil, true
	}
	pieces = slices.AppendSeq(pieces, slices.Chunk(joined, stripeBytes))
	for index, data := range pieces {
		s.stream.stripes = append(s.stream.stripes, &stripe{data: data, endsMessage: index == len(pieces)-1, queueTime: now})
		s.stream.queuedBytes += len(data)
	}
	return hasLargePart
}

func (s *sender) measureRateLocked(parts [][]byte, now time.Time) {
	if now.Sub(s.windowStartTime) >= rateWindow {
		s.windowStartTime, s.windowBytes = now, 0
	}
	for _, part := range parts {
		s.windowBytes += len(part)
	}
	if float64(s.windowBytes) < minStripedRate*rateWindow.Seconds() {
		return
	}
	s.windowStartTime, s.windowBytes, s.stripingEndTime = now, 0, now.Add(2*rateWindow)
	if targets := s.config.ListRelays(s.target); !slices.EqualFunc(s.relays, targets, func(p *path, relay string) bool { return p.relay == relay }) {
		s.relays = nil
		for _, relay := range targets {
			s.relays = append(s.relays, &path{relay: relay})
		}
	}
}

// dispatchStripesLocked starts queued stripes in order, while a path has room.
func (s *sender) dispatchStripesLocked(now time.Time) {
	stream := s.stream
	if stream == nil || s.ctx.Err() != nil {
		return
	}
	for index, queued := range stream.stripes {
		if queued.isSent {
			continue
		}
		if now.Sub(queued.queueTime) >= congestionDelay {
			s.relayingEndTime = now.Add(relayPeriod)
		}
		// The first stripe follows the earlier messages on their connection, and all others are delivered after it.
		selected := s.selectPathLocked(stream.acknowledgedCount+uint64(index) > 0 && now.Before(s.relayingEndTime), now)
		if selected == nil {
			return
		}
		transfers := []transfer{s.startTransferLocked(index, selected)}
		if selected.relay != "" {
			transfers = s.appendSharedTransfersLocked(transfers, now)
		}
		s.goroutines.Go(func() { s.finishTransfers(transfers, s.callPath(selected.relay, transfers)) })
	}
}

// transfer is one attempt to deliver a stripe.
type transfer struct {
	sender *sender
	stream *sentStream
	stripe *stripe
	path   *path
	header []byte
}

func (s *sender) startTransferLocked(index int, used *path) transfer {
	stream, sent := s.stream, s.stream.stripes[index]
	sent.isSent = true
	used.inFlightCount++
	header := wire.AppendUvarint(wire.AppendUint64(nil, stream.id), stream.acknowledgedCount+uint64(index))
	return transfer{s, stream, sent, used, wire.AppendBool(wire.AppendUvarint(header, stream.acknowledgedCount), sent.endsMessage)}
}

// appendSharedTransfersLocked adds the other targets that wait for the data of transfers[0].
func (s *sender) appendSharedTransfersLocked(transfers []transfer, now time.Time) []transfer {
	hasSameData := func(queued *stripe) bool { return !queued.isSent && &queued.data[0] == &transfers[0].stripe.data[0] }
	for _, other := range s.senders {
		if other == s || other.stream == nil || other.stream.acknowledgedCount == 0 || now.Before(other.shared.retryTime) {
			continue
		}
		if index := slices.IndexFunc(other.stream.stripes, hasSameData); index >= 0 {
			transfers = append(transfers, other.startTransferLocked(index, &other.shared))
		}
	}
	return transfers
}

// selectPathLocked returns the path with the fewest stripes in flight, or nil if none has room.
func (s *sender) selectPathLocked(canRelay bool, now time.Time) (selected *path) {
	if s.direct.inFlightCount < directWindow {
		selected = &s.direct
	}
	for _, p := range s.relays {
		if canRelay && p.inFlightCount < relayWindow && !now.Before(p.retryTime) && (selected == nil || p.inFlightCount < selected.inFlightCount) {
			selected = p
		}
	}
	return selected
}

// callPath returns a boolean per transfer, or nothing if all have failed.
func (s *sender) callPath(relay string, transfers []transfer) (results []byte) {
	target, method, timeout, header := s.target, methodStripe, directTimeout, transfers[0].header
	if relay != "" {
		target, method, timeout, header = relay, methodRelay, relayTimeout, wire.AppendUvarint(nil, uint64(len(transfers)))
		for _, sent := range transfers {
			header = wire.AppendBytes(wire.AppendString(header, sent.sender.target), sent.header)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	results, err := s.config.Client.Call(ctx, target, method, header, transfers[0].stripe.data)
	if relay == "" {
		return wire.AppendBool(nil, err == nil)
	}
	return results
}

func (e *Endpoint) finishTransfers(transfers []transfer, results []byte) {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, sent := range transfers {
		s, stream := sent.sender, sent.stream
		sent.path.inFlightCount--
		if sent.stripe.isAcknowledged = index < len(results) && results[index] == 1; !sent.stripe.isAcknowledged {
			sent.stripe.isSent, sent.path.retryTime = false, now.Add(failureDelay)
			if sent.path == &s.direct && s.stream == stream {
				s.stream = nil
			}
		}
		for len(stream.stripes) > 0 && stream.stripes[0].isAcknowledged {
			stream.queuedBytes -= len(stream.stripes[0].data)
			stream.stripes[0] = nil
			stream.stripes = stream.stripes[1:]
			stream.acknowledgedCount++
		}
		s.dispatchStripesLocked(now)
	}
}
