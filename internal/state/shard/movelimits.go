package shard

import "time"

const (
	// minInstallTimeout leaves the other half of the 100 ms that a write may wait to steps 3 and 4.
	minInstallTimeout = 50 * time.Millisecond
	maxInstallTimeout = 4 * time.Second
	// maxAbortCount aborts and their pauses take at least 4 s, in which a slow target hands over its leadership.
	maxAbortCount = 16
	// minMoveBytes is so small that the latency of its commit does not depend on the bandwidth.
	minMoveBytes = 32 << 10
	// A copy above largeSlotBytes has a single slot, and cannot meet minInstallTimeout.
	largeSlotBytes = 16 << 20
)

// moveLimits adapts the moves of one source to its links and its targets. An abort first makes the copies smaller. The
// timeout, and so the wait of the writes, grows only after maxAbortCount consecutive aborts, or for a large slot.
type moveLimits struct {
	// maxBytes is shardproto.MovePlanRequest.MaxBytes.
	maxBytes       int
	installTimeout time.Duration
	// abortCount counts since the last success.
	abortCount int
}

func newMoveLimits() moveLimits {
	return moveLimits{maxBytes: targetMoveBytes, installTimeout: minInstallTimeout}
}

// recordAbort takes the estimated size of the copy.
func (l *moveLimits) recordAbort(byteCount int) {
	l.maxBytes = max(min(l.maxBytes, byteCount)/2, minMoveBytes)
	if l.abortCount++; l.abortCount >= maxAbortCount || byteCount > largeSlotBytes {
		l.installTimeout = min(2*l.installTimeout, maxInstallTimeout)
	}
}

// recordSuccess raises maxBytes only as far as this copy shows that a larger one would meet the timeout.
func (l *moveLimits) recordSuccess(byteCount int, installDuration time.Duration) {
	l.abortCount = 0
	l.installTimeout = min(l.installTimeout, max(3*installDuration, minInstallTimeout))
	if 2*installDuration < l.installTimeout {
		l.maxBytes = min(max(l.maxBytes, 2*byteCount), maxMoveTailBytes)
	}
}
