package overload

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
)

// idleWeight makes a backlog grow while a flow uses its rate for over two thirds of the time.
const idleWeight = 2

// Flow is the background work of one Class. A nil Flow, that of a request, never waits.
type Flow struct {
	controller *Controller
	policy     *classPolicy
	readWindow *semaphore.Weighted
	bytes      prometheus.Counter

	// The controller's mutex guards the fields below.
	bucket tokenBucket
	// backlog is the time for which the flow has used its rate, minus idleWeight times its pauses.
	backlog time.Duration
	// Until suspensionEndTime the flow has no rate limit.
	suspensionEndTime time.Time
}

func (f *Flow) initialize(controller *Controller, policy *classPolicy, metrics promauto.Factory) {
	f.controller, f.policy, f.readWindow = controller, policy, semaphore.NewWeighted(ReadWindowBytes)
	if policy.weight == 0 {
		return
	}
	labels := prometheus.Labels{"class": policy.name}
	f.bytes = metrics.NewCounter(prometheus.CounterOpts{
		Name: "logvec_background_bytes_total", Help: "Bytes that background work has transferred.", ConstLabels: labels,
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "logvec_background_rate_limit_bytes", Help: "Bytes per second that background work may transfer beside requests.", ConstLabels: labels,
	}, f.GetRate)
}

type flowKey struct{}

// AttachTo returns a context whose transfers and computations belong to f.
func (f *Flow) AttachTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, flowKey{}, f)
}

// GetFlow returns the Flow that ctx derives from, or nil.
func GetFlow(ctx context.Context) *Flow {
	flow, _ := ctx.Value(flowKey{}).(*Flow)
	return flow
}

// GetController returns nil for a nil Flow.
func (f *Flow) GetController() *Controller {
	if f == nil {
		return nil
	}
	return f.controller
}

func (f *Flow) hasRateLimit() bool { return f != nil && f.policy.weight > 0 }

// IsDeferrable reports whether the work of f can wait without retaining the WAL.
func (f *Flow) IsDeferrable() bool { return f != nil && f.policy.isDeferrable }

// IsPaced reports whether AcquireBytes can wait at present.
func (f *Flow) IsPaced() bool { return f.hasRateLimit() && f.controller.isPacing() }

// GetRate returns the bytes per second that f gets while it is paced.
func (f *Flow) GetRate() float64 {
	if !f.hasRateLimit() {
		return math.Inf(1)
	}
	f.controller.mutex.Lock()
	defer f.controller.mutex.Unlock()
	return f.computeRateLocked(time.Now())
}

// AcquireBytes waits until f may transfer byteCount bytes. It fails only if ctx ends first.
func (f *Flow) AcquireBytes(ctx context.Context, byteCount int) error {
	return waitForDelay(ctx, f.reserveBytes(byteCount, math.MaxInt64))
}

// TryAcquireBytes is AcquireBytes for a caller that cannot block.
func (f *Flow) TryAcquireBytes(byteCount int) bool { return f.reserveBytes(byteCount, 0) <= 0 }

// SuspendRateLimit lets the work of f, also that in progress, proceed at once for duration, because requests will wait for it.
func (f *Flow) SuspendRateLimit(duration time.Duration) {
	if f.hasRateLimit() {
		f.controller.mutex.Lock()
		defer f.controller.mutex.Unlock()
		f.suspensionEndTime = time.Now().Add(duration)
	}
}

// CountBytes records a transfer of f that is exempt from its rate.
func (f *Flow) CountBytes(byteCount int) {
	if f.hasRateLimit() {
		f.bytes.Add(float64(byteCount))
	}
}

// AcquireBytesWithin is AcquireBytes for a transfer with a timeout, which proceeds after maxDelay at the latest.
func (f *Flow) AcquireBytesWithin(ctx context.Context, byteCount int, maxDelay time.Duration) error {
	return waitForDelay(ctx, min(f.reserveBytes(byteCount, maxDelay), maxDelay))
}

// reserveBytes returns the time until the transfer may start. It reserves nothing if that exceeds maxDelay.
func (f *Flow) reserveBytes(byteCount int, maxDelay time.Duration) (delay time.Duration) {
	if !f.hasRateLimit() {
		return 0
	}
	now := time.Now()
	f.controller.mutex.Lock()
	defer f.controller.mutex.Unlock()
	if f.controller.advanceLocked(now) && !now.Before(f.suspensionEndTime) {
		if delay = f.bucket.nextTime.Sub(now); delay > maxDelay {
			return delay
		}
		duration := computeTransferTime(byteCount, f.computeRateLocked(now))
		f.backlog = min(f.getBacklogLocked(now)+duration, f.policy.maxDoublingCount*f.policy.doublingPeriod)
		f.bucket.reserveTime(now, duration)
	}
	f.bytes.Add(float64(byteCount))
	return delay
}

func (f *Flow) getBacklogLocked(now time.Time) time.Duration {
	return max(0, f.backlog-idleWeight*min(f.bucket.getIdleTime(now), f.backlog))
}

func (f *Flow) computeRateLocked(now time.Time) float64 {
	c, activeWeight := f.controller, 0.0
	for class := range classCount {
		if other := &c.flows[class]; other == f || other.bucket.getIdleTime(now) == 0 {
			activeWeight += other.policy.weight
		}
	}
	minRate := f.policy.minRate * c.processorCount * math.Exp2(float64(f.getBacklogLocked(now))/float64(f.policy.doublingPeriod))
	return minRate + min(c.sharedRate*f.policy.weight/activeWeight, cmp.Or(f.policy.maxSharedRate, math.Inf(1))*c.processorCount)
}
