package prefetch

import (
	"context"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// hintInterval is the minimum time between hints of one kind for one view, unless urgentByteCount was
	// written meanwhile. A hint therefore also stands for the writes of the following interval.
	hintInterval = time.Second
	// urgentByteCount is the unread tail at which an owner follows the log at once. Folding it takes about 1 ms.
	urgentByteCount = 256 << 10
	// sendInterval is the minimum time between messages to a node, so that hints share system calls under
	// load. The first hint after an idle period is sent at once.
	sendInterval    = 5 * time.Millisecond
	recentHintCount = 1 << 15
	// maxMessageBytes bounds the hints that wait for one node: about 2,000.
	maxMessageBytes = 128 << 10
)

// Sender limits the rate of hints per view, and batches them per node.
type Sender struct {
	sendMessage func(address string, message []byte, isUrgent bool)
	hasMessages chan struct{}
	startTime   time.Time

	mutex    sync.Mutex // guards the fields below
	messages map[string]pendingMessage
	// recentHints is a direct-mapped cache. A collision only causes an extra hint.
	recentHints [recentHintCount]recentHint
}

type pendingMessage struct {
	hints []byte
	// isUrgent is false if the hints report only small writes. Those are as frequent as writes, and a
	// query that follows its write at once arrives too early for a prefetch anyway.
	isUrgent bool
}

type recentHint struct {
	hash uint64
	// expiry is relative to startTime.
	expiry    time.Duration
	byteCount int
}

// NewSender returns a Sender whose RunSender calls sendMessage, which must not retain message.
func NewSender(sendMessage func(address string, message []byte, isUrgent bool)) *Sender {
	return &Sender{
		sendMessage: sendMessage, hasMessages: make(chan struct{}, 1), startTime: time.Now(), messages: map[string]pendingMessage{},
	}
}

// AdmitHint reports whether hint should be sent. If so, it adds the bytes of the suppressed hints to it.
func (s *Sender) AdmitHint(hint *Hint) bool {
	hashes := hint.Key.Hashes
	hash := xxhash.Sum64(hint.Key.Collection.ID[:]) + (uint64(1)<<hashes.Bits+uint64(hashes.Prefix))<<3 + uint64(hint.Kind)
	now := time.Since(s.startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recent := &s.recentHints[hash%recentHintCount]
	if recent.hash == hash {
		hint.ByteCount += recent.byteCount
		if now < recent.expiry && hint.ByteCount < urgentByteCount {
			recent.byteCount = hint.ByteCount
			return false
		}
	}
	*recent = recentHint{hash: hash, expiry: now + hintInterval}
	return true
}

// EnqueueHint adds hint to the next message for address. It never blocks.
func (s *Sender) EnqueueHint(address string, hint *Hint) {
	s.mutex.Lock()
	if message := s.messages[address]; len(message.hints) < maxMessageBytes {
		isUrgent := message.isUrgent || hint.Kind != HintWrite || hint.ByteCount >= urgentByteCount
		s.messages[address] = pendingMessage{hints: appendHint(message.hints, hint), isUrgent: isUrgent}
	}
	s.mutex.Unlock()
	select {
	case s.hasMessages <- struct{}{}:
	default:
	}
}

// RunSender sends messages until ctx is canceled.
func (s *Sender) RunSender(ctx context.Context) {
	messages := map[string]pendingMessage{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasMessages:
		}
		s.mutex.Lock()
		messages, s.messages = s.messages, messages
		s.mutex.Unlock()
		for address, message := range messages {
			s.sendMessage(address, message.hints, message.isUrgent)
		}
		clear(messages)
		clock.SleepFor(ctx, sendInterval)
	}
}
