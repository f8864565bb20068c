package multipath

import (
	"bytes"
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
	// After a timeout or an error, a relay is avoided for failureDelay. After one of the direct link, striping is.
	relayTimeout  = 150 * time.Millisecond
	directTimeout = time.Second
	failureDelay  = 5 * time.Second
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
	direct path
	relays []*path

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
	message := bytes.Join(parts, nil)
	s.stream.queuedBytes += len(message)
	for isLast := false; !isLast; {
		length := min(len(message), stripeBytes)
		isLast = length == len(message)
		s.stream.stripes, message = append(s.stream.stripes, &stripe{data: message[:length], endsMessage: isLast, queueTime: now}), message[length:]
	}
	s.dispatchStripesLocked(now)
	return nil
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
		sequence := stream.acknowledgedCount + uint64(index)
		selected := s.selectPathLocked(sequence > 0 && now.Before(s.relayingEndTime), now)
		if selected == nil {
			return
		}
		header := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(nil, stream.id), sequence), stream.acknowledgedCount)
		queued.isSent = true
		selected.inFlightCount++
		s.goroutines.Go(func() {
			s.finishStripe(stream, queued, selected, s.callPath(selected.relay, wire.AppendBool(header, queued.endsMessage), queued.data))
		})
	}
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

func (s *sender) callPath(relay string, header, data []byte) error {
	target, method, timeout := s.target, methodStripe, directTimeout
	if relay != "" {
		target, method, timeout, header = relay, methodRelay, relayTimeout, append(wire.AppendString(nil, s.target), header...)
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	_, err := s.config.Client.Call(ctx, target, method, header, data)
	return err
}

func (s *sender) finishStripe(stream *sentStream, sent *stripe, used *path, err error) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used.inFlightCount--
	if sent.isAcknowledged = err == nil; err != nil {
		sent.isSent, used.retryTime = false, now.Add(failureDelay)
		if used == &s.direct && s.stream == stream {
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
