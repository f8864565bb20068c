package overload

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func requireIdle(t *testing.T, queues ...*fairQueue) {
	t.Helper()
	for _, queue := range queues {
		if len(queue.accounts) != 0 || queue.waiterCount != 0 || queue.waitingAccounts.Len() != 0 {
			t.Errorf("idle queue has account_count=%d, waiter_count=%d", len(queue.accounts), queue.waiterCount)
		}
	}
}

// runWithScheduler runs test on virtual time, in which a sleep stands for computation.
func runWithScheduler(t *testing.T, config Config, test func(*testing.T, *Scheduler)) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(config, nil)
		test(t, s)
		requireIdle(t, &s.gate.fairQueue, &s.memory.fairQueue, &s.processors.fairQueue)
		time.Sleep(time.Second) // The gate's last poll cycle ends.
	})
}

// runWorkers repeats runStep on workerCount goroutines until the returned function is called.
func runWorkers(t *testing.T, workerCount int, runStep func(ctx context.Context, index int)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for index := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				runStep(ctx, index)
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

// runComputation computes for stepCount steps of stepTime, each of which it estimates at one quantum.
func runComputation(ctx context.Context, s *Scheduler, tenant string, stepCount int, stepTime time.Duration) (usedTime time.Duration, _ error) {
	var meter Meter
	meter.Start(ctx, s, tenant)
	defer meter.Stop()
	for range stepCount {
		if err := meter.Charge(quantum); err != nil {
			return usedTime, err
		}
		time.Sleep(stepTime)
		usedTime += stepTime
	}
	return usedTime, nil
}

func TestTenantsGetEqualTimeWhateverTheirConcurrencyAndEstimates(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2}, func(t *testing.T, s *Scheduler) {
		var usedTimes [4]atomic.Int64
		stop := runWorkers(t, 40, func(ctx context.Context, index int) {
			tenantIndex := min(index, len(usedTimes)-1)
			usedTime, _ := runComputation(ctx, s, fmt.Sprint("tenant", tenantIndex), 1000, time.Duration(1+tenantIndex)*time.Millisecond)
			usedTimes[tenantIndex].Add(int64(usedTime))
		})
		time.Sleep(2 * time.Second)
		stop()
		for index := range usedTimes {
			if usedTime := time.Duration(usedTimes[index].Load()); (usedTime - time.Second).Abs() > 100*time.Millisecond {
				t.Errorf("tenant%d has used_time=%v, expected a quarter of two slots for 2 s", index, usedTime)
			}
		}
	})
}

func TestLongWorkYieldsToShortWorkAndEndsInOrderOrByItsDeadline(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 3600*time.Millisecond)
		defer cancel()
		var computations sync.WaitGroup
		var successCount atomic.Int64
		for range 32 {
			computations.Go(func() {
				if _, err := runComputation(ctx, s, "tenant", 1000, time.Millisecond); err == nil {
					successCount.Add(1)
				} else if errcode.GetCode(err) != errcode.Overloaded || ctx.Err() != nil {
					t.Errorf("error = %v, expected Overloaded before the deadline", err)
				}
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		if _, err := runComputation(ctx, s, "tenant", 3, time.Millisecond); err != nil || time.Since(startTime) > 4*time.Millisecond {
			t.Errorf("three steps ended after %v with error = %v, expected a wait of at most one step", time.Since(startTime), err)
		}
		if computations.Wait(); successCount.Load() != 3 {
			t.Errorf("%d computations of 1 s succeeded, expected 3", successCount.Load())
		}
	})
}

func TestBlockedComputationFreesItsSlotAndStopsOnCancellation(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2}, func(t *testing.T, s *Scheduler) {
		defer runWorkers(t, 1, func(ctx context.Context, _ int) {
			var meter Meter
			meter.Start(ctx, s, "tenant")
			defer meter.Stop()
			_ = meter.Charge(quantum)
			<-meter.Done()
			if err := meter.Charge(quantum); !errors.Is(err, context.Canceled) || meter.GetUsedTime() != quantum {
				t.Errorf("error = %v, used_time=%v", err, meter.GetUsedTime())
			}
		})()
		synctest.Wait()
		if _, err := runComputation(t.Context(), s, "tenant", 100, time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

func TestRequestsThatGrowTheirMemoryAllFinishWithinTheLimit(t *testing.T) {
	const limitBytes = 1 << 30
	runWithScheduler(t, Config{MemoryBytes: limitBytes}, func(t *testing.T, s *Scheduler) {
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				request, _ := s.AdmitRequest(t.Context(), "tenant")
				defer request.Close()
				for _, sizeBytes := range append(slices.Repeat([]int{1 << 10, 1 << 20}, 20), 100<<20, limitBytes/2) {
					if err := request.ReserveMemory(t.Context(), sizeBytes); err != nil || s.GetReservedBytes() > limitBytes*3/4 {
						t.Errorf("error = %v, reserved_bytes=%d", err, s.GetReservedBytes())
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
		requests.Wait()
	})
}

func TestRunDelayIsHighOnlyWhileProcessorsAreBusy(t *testing.T) {
	s := NewScheduler(Config{MeasureCPU: func() CPUState { return CPUSaturated }}, nil)
	waitForSample := func(isSaturated bool) {
		for deadline := time.Now().Add(time.Minute); (s.gate.measureRunDelay() >= 10*time.Millisecond) != isSaturated; {
			if time.Now().After(deadline) {
				t.Fatalf("no sample had is_saturated=%t", isSaturated)
			}
		}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	waitForSample(false)
	defer runWorkers(t, 8, func(context.Context, int) {})()
	waitForSample(true)
}
