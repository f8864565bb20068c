package objectstore

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// A smaller upload, such as a marker, never waits. Each further factor of 4 in size has its own window, so that no
	// upload waits for much larger ones.
	minWindowUploadBytes = 32 << 10
	sizeClassCount       = 4
	// The duration of a smaller upload is mostly latency.
	minMeasuredUploadBytes = 256 << 10
	// The response to an upload may take responseTimeFactor times as long per byte as the previous one, up to
	// maxResponseTimeout. A timeout doubles that, up to maxResponseBackoff, which also bounds the recovery from an outage.
	responseTimeFactor                     = 3
	maxResponseTimeout, maxResponseBackoff = time.Minute, 30 * time.Second
)

// uploadPath is what a client has measured of the path to one endpoint.
type uploadPath struct {
	windows [sizeClassCount]overload.Window
	// responseTimePerByte is a time.Duration. It allows for bytes that a proxy has accepted, whose progress is invisible.
	responseTimePerByte atomic.Int64
}

func getUploadTimeout(byteCount int) time.Duration {
	return attemptTimeout + time.Duration(byteCount)*uploadTimePerByte
}

// runUpload calls upload within the window of its size.
func (p *uploadPath) runUpload(ctx context.Context, byteCount int, upload func() error) error {
	if byteCount <= minWindowUploadBytes {
		return upload()
	}
	sizeClass := min((bits.Len(uint(byteCount-1)/minWindowUploadBytes)-1)/2, sizeClassCount-1)
	return p.windows[sizeClass].RunTransfer(ctx, byteCount, getUploadTimeout(byteCount)/2, upload)
}

// getResponseTimeout returns the least wait for a response after the last byte of a body.
func (p *uploadPath) getResponseTimeout(byteCount int) time.Duration {
	return min(time.Duration(p.responseTimePerByte.Load()*int64(byteCount)), maxResponseTimeout)
}

// recordResponse takes the time from the last byte of a body to its response or its timeout.
func (p *uploadPath) recordResponse(byteCount int, duration time.Duration, hasTimedOut bool) {
	timeout := responseTimeFactor * duration
	if hasTimedOut {
		timeout = min(2*duration, maxResponseBackoff*time.Duration(byteCount)/PartBytes)
	}
	if byteCount >= minMeasuredUploadBytes {
		p.responseTimePerByte.Store(int64(timeout) / int64(byteCount))
	}
}
