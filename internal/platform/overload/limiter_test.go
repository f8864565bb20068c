package overload

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestLimiterPrefersTheTenantWithTheLowestRunningCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewScheduler(Config{}, nil).NewLimiter(LimiterConfig{Name: "scans", Capacity: 4, MaxQueueLength: 100, QueueTimeout: time.Hour})
		admitted := make(chan string, 100)
		startRequest := func(tenant string, duration time.Duration) {
			go func() {
				release, err := limiter.AcquireCapacity(t.Context(), tenant, 1)
				if err != nil {
					t.Error(err)
					return
				}
				admitted <- tenant
				time.Sleep(duration)
				release()
			}()
			synctest.Wait()
		}
		for index := range 10 {
			startRequest("flooding", time.Duration(index+1)*time.Second)
		}
		startRequest("second", time.Minute)
		startRequest("third", time.Minute)
		for index, expected := range []string{"flooding", "flooding", "flooding", "second", "third", "flooding"} {
			if tenant := <-admitted; tenant != expected {
				t.Errorf("admission %d went to %s, expected %s", index, tenant, expected)
			}
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		requireIdle(t, &limiter.queue)
	})
}

func TestLimiterBoundsItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewScheduler(Config{}, nil).NewLimiter(LimiterConfig{Name: "loads", Capacity: 4, MaxQueueLength: 4, QueueTimeout: time.Second})
		release, err := limiter.AcquireCapacity(t.Context(), "tenant", 1000)
		if err != nil {
			t.Fatalf("a cost above the capacity was refused: %v", err)
		}
		canceledContext, cancel := context.WithCancel(t.Context())
		results := make(chan error, 2)
		for _, ctx := range []context.Context{t.Context(), canceledContext} {
			go func() {
				_, err := limiter.AcquireCapacity(ctx, "tenant", 1)
				results <- err
			}()
		}
		synctest.Wait()
		startTime := time.Now()
		if _, err := limiter.AcquireCapacity(t.Context(), "tenant", 1); errcode.GetCode(err) != errcode.Overloaded || time.Since(startTime) > 0 {
			t.Errorf("full queue: error = %v after %v, expected Overloaded at once", err, time.Since(startTime))
		}
		cancel()
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("canceled waiter: error = %v", err)
		}
		if err := <-results; errcode.GetCode(err) != errcode.Overloaded || time.Since(startTime) != time.Second {
			t.Errorf("timeout: error = %v after %v, expected Overloaded after 1s", err, time.Since(startTime))
		}
		release()
		requireIdle(t, &limiter.queue)
	})
}

func TestYieldingLimiterShrinksWhileProcessorsAreSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewScheduler(Config{}, nil).NewLimiter(LimiterConfig{Name: "loads", Capacity: 24, MaxQueueLength: 100, QueueTimeout: time.Minute, YieldsProcessors: true})
		var runDelay atomic.Int64
		limiter.monitor = newDelayMonitor(func() time.Duration { return time.Duration(runDelay.Load()) })
		defer runWorkers(t, 10, func(ctx context.Context, _ int) {
			if release, err := limiter.AcquireCapacity(ctx, "tenant", 1); err == nil {
				time.Sleep(7 * time.Millisecond)
				release()
			}
		})()
		for _, phase := range []struct {
			runDelay     time.Duration
			expectedCost int64
		}{{yieldRunDelay, 2}, {0, 10}} {
			runDelay.Store(int64(phase.runDelay))
			time.Sleep(time.Second)
			synctest.Wait()
			if runningCost := limiter.queue.getTotalUsage(); runningCost != phase.expectedCost {
				t.Errorf("run_delay=%v: running_cost=%d, expected %d", phase.runDelay, runningCost, phase.expectedCost)
			}
		}
	})
}
