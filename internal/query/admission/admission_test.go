package admission

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func admitUntilRefused(t *testing.T, gate *Gate, getTenant func(index int) string) (tickets []Ticket) {
	t.Helper()
	for {
		ticket, err := gate.AdmitRequest(getTenant(len(tickets)))
		if err != nil {
			if coded, _ := errors.AsType[*errcode.Error](err); coded.Code != errcode.Overloaded || coded.RetryAfter == 0 {
				t.Fatalf("refusal = %+v, expected Overloaded with a retry delay", coded)
			}
			return tickets
		}
		tickets = append(tickets, ticket)
	}
}

func TestGateReservesHalfOfItsLimitForOtherTenants(t *testing.T) {
	gate := NewGate(100)
	if tickets := admitUntilRefused(t, gate, func(int) string { return "flooding" }); len(tickets) != 50 {
		t.Fatalf("one tenant has %d requests in flight, expected 50", len(tickets))
	}
	if tickets := admitUntilRefused(t, gate, func(index int) string { return fmt.Sprint("tenant", index) }); len(tickets) != 50 {
		t.Fatalf("other tenants have %d requests in flight, expected 50", len(tickets))
	}
}

func TestGateLimitFollowsTheMinimumLatency(t *testing.T) {
	gate, now := NewGate(1000), time.Now()
	gate.minLimit = 768
	runWindows := func(getLatency func(index int) time.Duration) {
		for index := range 50 * 100 {
			ticket, err := gate.AdmitRequest("tenant")
			if err != nil {
				t.Fatal(err)
			}
			now = now.Add(windowDuration / 100)
			gate.FinishRequest(ticket, now, getLatency(index))
		}
	}
	runWindows(func(index int) time.Duration { return time.Duration(index%50) * time.Second })
	if gate.limit != 1000 {
		t.Fatalf("limit = %d while some requests are fast, expected 1000", gate.limit)
	}
	runWindows(func(int) time.Duration { return 2 * overloadLatency })
	if gate.limit != gate.minLimit {
		t.Fatalf("limit = %d while all requests are slow, expected %d", gate.limit, gate.minLimit)
	}
	runWindows(func(int) time.Duration { return time.Millisecond })
	if gate.limit != 1000 {
		t.Fatalf("limit = %d after recovery, expected 1000", gate.limit)
	}
}

func TestLimiterPrefersTheTenantWithTheLowestRunningCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(LimiterConfig{Name: "scans", Capacity: 4, MaxQueueLength: 100, QueueTimeout: time.Hour})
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
		if limiter.runningCost != 0 || len(limiter.tenants) != 0 || limiter.queueLength != 0 {
			t.Errorf("idle limiter has running_cost=%d, tenant_count=%d", limiter.runningCost, len(limiter.tenants))
		}
	})
}

func TestLimiterBoundsItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(LimiterConfig{Name: "loads", Capacity: 4, MaxQueueLength: 4, QueueTimeout: time.Second})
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
		if len(limiter.tenants) != 0 || len(limiter.waitingTenants) != 0 {
			t.Errorf("idle limiter has tenant_count=%d", len(limiter.tenants))
		}
	})
}

func TestGateRefusesWithinFourWindowsOfOverload(t *testing.T) {
	const loadCount = 1000
	gate, now := NewGate(32768), time.Now()
	gate.minLimit = 768
	for range loadCount {
		_, _ = gate.AdmitRequest("tenant")
	}
	for index := range 4 * 100 {
		ticket, err := gate.AdmitRequest("tenant")
		if err != nil {
			if index < 2*100 {
				t.Fatalf("refused request %d, expected a pause of two windows to refuse none", index)
			}
			return
		}
		now = now.Add(windowDuration / 100)
		gate.FinishRequest(ticket, now, 2*overloadLatency)
	}
	t.Fatalf("limit=%d still admits requests beside %d in flight", gate.limit, loadCount)
}

func TestLimiterYieldsWhileWakeupsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(LimiterConfig{Name: "loads", Capacity: 24, MaxQueueLength: 100, QueueTimeout: time.Minute})
		admissions := make(chan struct{}, 10)
		startWork := func() {
			go func() {
				if _, err := limiter.AcquireCapacity(t.Context(), "tenant", 1); err == nil {
					admissions <- struct{}{}
				}
			}()
			synctest.Wait()
		}
		startWork()
		for range 30 {
			limiter.adaptCapacity(maxWakeupDelay)
		}
		for range 9 {
			startWork()
		}
		if len(admissions) != 2 {
			t.Errorf("%d requests run after late wakeups, expected the minimum of 2", len(admissions))
		}
		go limiter.RunAdaptation(t.Context())
		limiter.becameBusy <- struct{}{}
		time.Sleep(9 * probeInterval)
		if len(admissions) != 10 {
			t.Errorf("%d requests run after timely wakeups, expected 10", len(admissions))
		}
	})
}
