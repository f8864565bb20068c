package multiraft

import (
	"slices"
	"time"
)

const (
	minWindowBytes, maxWindowBytes = 32 << 10, 16 << 20
	// maxWindowDelay is the queueing delay above which the window shrinks. It is well below the election timeout.
	maxWindowDelay = 200 * time.Millisecond
	// A window that was unused for windowIdleTimeout starts again from minWindowBytes.
	windowIdleTimeout = 5 * time.Second
)

// catchUpWindow bounds the unacknowledged appends and snapshot chunks for the lagging replicas of one peer. It doubles in each round
// trip that it limits, and halves in each that it has delayed by maxWindowDelay. The zero value is ready for use.
type catchUpWindow struct {
	transfers     []*transfer
	inflightBytes int
	limitBytes    int
	// baseRoundTrip is the time to an acknowledgment without a queue. It includes the peer's sync.
	baseRoundTrip time.Duration
	lastUseTime   time.Time
}

// transfer is an append of follower that ends at lastIndex, or a snapshot chunk if follower is nil.
type transfer struct {
	remote    *remoteReplica
	follower  *laggingFollower
	lastIndex uint64
	byteCount int
	startTime time.Time
	// isWindowFull is set if at least half of the window was in use.
	isWindowFull bool
}

func (w *catchUpWindow) getLimitBytes() int {
	if len(w.transfers) == 0 && time.Since(w.lastUseTime) > windowIdleTimeout {
		w.limitBytes = minWindowBytes
	}
	return w.limitBytes
}

func (w *catchUpWindow) startTransfer(t *transfer) {
	w.inflightBytes += t.byteCount
	t.startTime, t.isWindowFull = time.Now(), 2*w.inflightBytes >= w.getLimitBytes()
	w.transfers = append(w.transfers, t)
}

func (w *catchUpWindow) finishTransfer(t *transfer, isAcknowledged bool) {
	w.transfers = slices.DeleteFunc(w.transfers, func(other *transfer) bool { return other == t })
	w.inflightBytes, w.lastUseTime = w.inflightBytes-t.byteCount, time.Now()
	roundTrip := time.Since(t.startTime)
	if isAcknowledged && (w.limitBytes == minWindowBytes || roundTrip < w.baseRoundTrip) {
		w.baseRoundTrip = roundTrip
	}
	if !isAcknowledged || roundTrip > w.baseRoundTrip+maxWindowDelay {
		w.limitBytes = max(minWindowBytes, w.limitBytes-t.byteCount/2)
	} else if t.isWindowFull {
		w.limitBytes = min(maxWindowBytes, w.limitBytes+t.byteCount)
	}
}

// finishAppends ends the appends that were acknowledged, and those that will not be.
func (w *catchUpWindow) finishAppends() {
	for index := 0; index < len(w.transfers); {
		t := w.transfers[index]
		if t.follower == nil {
			index++
			continue
		}
		if isPending, isAcknowledged := t.follower.getAppendState(t.lastIndex); isPending {
			index++
		} else {
			w.finishTransfer(t, isAcknowledged)
		}
	}
}

func (w *catchUpWindow) hasTransferTo(remote *remoteReplica) bool {
	return slices.ContainsFunc(w.transfers, func(t *transfer) bool { return t.remote == remote })
}
