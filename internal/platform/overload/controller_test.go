package overload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// loadedController has one processor and 1,000 requests per second, which see queueDelay at one resource.
type loadedController struct {
	*Controller
	queueDelay atomic.Int64
}

func startLoad(t *testing.T, resource Resource, queueDelay time.Duration, waitForPoll func()) *loadedController {
	const baseLatency = 200 * time.Millisecond
	c := &loadedController{Controller: NewController(Config{ProcessorCount: 1, WaitForPoll: waitForPoll}, nil)}
	c.ReportLatency(resource, baseLatency)
	c.queueDelay.Store(int64(queueDelay))
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	requests.Go(func() {
		for clock.SleepFor(t.Context(), 10*time.Millisecond) {
			for range 10 {
				c.CountRequest()
			}
			c.ReportLatency(resource, baseLatency+time.Duration(c.queueDelay.Load()))
		}
	})
	time.Sleep(2 * time.Second)
	return c
}

// measureRate returns the MiB per second of a flow that always has work.
func measureRate(flow *Flow, duration time.Duration) float64 {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	byteCount := 0
	for stepBytes := 64 << 10; flow.AcquireBytes(ctx, stepBytes) == nil; stepBytes = int(flow.GetRate() / 200) {
		byteCount += stepBytes
	}
	return float64(byteCount) / (1 << 20) / duration.Seconds()
}

func TestBackgroundRateFollowsTheQueueingDelayOfEachResource(t *testing.T) {
	for resource := range resourceCount {
		synctest.Test(t, func(t *testing.T) {
			c := startLoad(t, resource, 0, nil)
			for _, phase := range []struct {
				queueDelay       time.Duration
				minRate, maxRate float64
			}{{0, 64, 4200}, {time.Second, 1, 2}, {time.Millisecond, 64, 4200}} {
				c.queueDelay.Store(int64(phase.queueDelay))
				measureRate(c.GetFlow(ClassCacheFill), 3*time.Second)
				if rate := measureRate(c.GetFlow(ClassCacheFill), time.Second); rate < phase.minRate || rate > phase.maxRate {
					t.Errorf("resource=%d phase=%v: rate=%.1f MiB/s", resource, phase, rate)
				}
			}
		})
	}
}

func TestBurstStartsAtTheInitialRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := startLoad(t, ResourceLink, 0, nil).GetFlow(ClassFlush)
		measureRate(flow, 10*time.Second)
		time.Sleep(20 * time.Second)
		if rate := measureRate(flow, 100*time.Millisecond); rate > 32 {
			t.Errorf("rate=%.1f MiB/s, expected at most 32", rate)
		}
	})
}

func TestBacklogRaisesOnlyTheRateOfWorkThatRetainsTheWAL(t *testing.T) {
	for class, isRaised := range map[Class]bool{ClassFlush: true, ClassShardCopy: true, ClassMerge: false, ClassMaintenance: false} {
		synctest.Test(t, func(t *testing.T) {
			flow := startLoad(t, ResourceStore, time.Second, nil).GetFlow(class)
			measureRate(flow, 25*time.Second)
			if rate := measureRate(flow, time.Second); isRaised && rate < 100 || !isRaised && (rate < 1.9 || rate > 5) {
				t.Errorf("class=%d: rate=%.1f MiB/s, expected is_raised=%t", class, rate, isRaised)
			}
		})
	}
}

func TestIdleProcessIsPacedOnlyByTheObjectStore(t *testing.T) {
	for resource := range resourceCount {
		synctest.Test(t, func(t *testing.T) {
			c := NewController(Config{}, nil)
			c.ReportLatency(resource, 0)
			c.ReportLatency(resource, time.Second)
			time.Sleep(controlInterval)
			flow := c.GetFlow(ClassMerge)
			flow.TryAcquireBytes(1 << 30)
			if isPaced := !flow.TryAcquireBytes(1); isPaced != (resource == ResourceStore) {
				t.Errorf("resource=%d: is_paced=%t", resource, isPaced)
			}
		})
	}
}

func TestComputationYieldsAfterEachSliceAndKeepsItsShare(t *testing.T) {
	const stepDuration, stepCount = 100 * time.Microsecond, 1000
	for _, test := range []struct {
		class                Class
		cycle, expectedSlice time.Duration
	}{
		{ClassMerge, time.Millisecond, minSliceDuration},
		{ClassMerge, 16 * time.Millisecond, 2 * time.Millisecond},
		{ClassUrgent, 16 * time.Millisecond, 8 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var slice, longestSlice time.Duration
			c := startLoad(t, ResourceCPU, 0, func() {
				slice = 0
				time.Sleep(test.cycle)
			})
			ctx := WithTimeSlice(c.GetFlow(test.class).AttachTo(t.Context()))
			for index := 0; index < stepCount && YieldProcessor(ctx) == nil; index++ {
				time.Sleep(stepDuration)
				slice += stepDuration
				longestSlice = max(longestSlice, slice)
			}
			if longestSlice != test.expectedSlice {
				t.Errorf("test=%v: longest_slice=%s", test, longestSlice)
			}
		})
	}
}

func TestOnlyQueueingAtTheStoreCountsAsItsCongestion(t *testing.T) {
	for resource := range resourceCount {
		synctest.Test(t, func(t *testing.T) {
			c := startLoad(t, resource, time.Second, nil)
			c.queueDelay.Store(0)
			if time.Sleep(storeCongestionHold / 2); c.IsStoreCongested() != (resource == ResourceStore) {
				t.Errorf("resource=%d: is_store_congested=%t", resource, c.IsStoreCongested())
			}
			time.Sleep(storeCongestionHold)
			c.queueDelay.Store(int64(time.Second))
			if time.Sleep(2 * controlInterval); c.IsStoreCongested() {
				t.Errorf("resource=%d: two intervals count as a congestion", resource)
			}
		})
	}
}

func TestFlushesAndCatchUpDoNotBurstOnALinkWithoutAQueue(t *testing.T) {
	for class, maxRate := range map[Class]float64{ClassFlush: 8, ClassCatchUp: 4.5} {
		synctest.Test(t, func(t *testing.T) {
			if rate := measureRate(startLoad(t, ResourceLink, 0, nil).GetFlow(class), 2*time.Second); rate > maxRate {
				t.Errorf("class=%d: rate=%.1f MiB/s, expected at most %.1f", class, rate, maxRate)
			}
		})
	}
}
