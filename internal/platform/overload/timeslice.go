package overload

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// minSliceDuration is how long a background computation may extend a poll cycle. A yield costs about 10 microseconds.
	minSliceDuration = 500 * time.Microsecond
	// A slice lasts at least this fraction of the wait before it, so long cycles do not starve the computation.
	minSliceDivisor, minUrgentSliceDivisor = 8, 2
)

// TimeSlice gives a background computation one short run per poll cycle. The Go runtime would give it 10 ms, and not
// poll the network meanwhile. Beside an idle processor a cycle ends at once, so the computation gets all spare CPU time.
// A nil TimeSlice never yields. Concurrent use is safe, but then only one caller yields per slice.
type TimeSlice struct {
	flow      *Flow
	startTime time.Time
	// endTime is a time.Duration since startTime.
	endTime atomic.Int64
}

// NewTimeSlice returns the TimeSlice of one goroutine.
func (f *Flow) NewTimeSlice() *TimeSlice {
	if f == nil {
		return nil
	}
	slice := &TimeSlice{flow: f, startTime: time.Now()}
	slice.endTime.Store(int64(minSliceDuration))
	return slice
}

// YieldIfDue waits for the next poll cycle if the slice has ended. The caller must hold no lock that requests need.
func (s *TimeSlice) YieldIfDue() {
	if s != nil {
		s.yieldIfDue()
	}
}

func (s *TimeSlice) yieldIfDue() {
	yieldTime := time.Since(s.startTime)
	if int64(yieldTime) < s.endTime.Load() {
		return
	}
	var delay time.Duration
	if controller := s.flow.controller; controller.isPacing() {
		controller.waitForPoll()
		delay = time.Since(s.startTime) - yieldTime
		controller.ReportLatency(ResourceCPU, delay)
	}
	duration := delay / minSliceDivisor
	if !s.flow.hasRateLimit() {
		duration = delay / minUrgentSliceDivisor
	}
	s.endTime.Store(int64(yieldTime + delay + max(minSliceDuration, duration)))
}

type timeSliceKey struct{}

// WithTimeSlice returns the context of one goroutine that computes for the Flow of ctx.
func WithTimeSlice(ctx context.Context) context.Context {
	return context.WithValue(ctx, timeSliceKey{}, GetFlow(ctx).NewTimeSlice())
}

// GetTimeSlice returns the TimeSlice that ctx derives from, or nil.
func GetTimeSlice(ctx context.Context) *TimeSlice {
	slice, _ := ctx.Value(timeSliceKey{}).(*TimeSlice)
	return slice
}

// YieldProcessor is ctx.Err for a loop that may run in the background, and should call it every 0.2 ms. It first applies
// the TimeSlice of ctx, if there is one.
func YieldProcessor(ctx context.Context) error {
	GetTimeSlice(ctx).YieldIfDue()
	return ctx.Err()
}
