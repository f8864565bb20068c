package overload

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// runFailover sends 5 requests per millisecond of 1,000 tenants for 5 s. Those admitted from 1 s to 3 s wait for the log
// until 3 s. It returns the number of refusals and the longest wait for admission.
func runFailover(t *testing.T, config Config) (refusalCount int, maxDelay time.Duration) {
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		var mutex sync.Mutex
		var requests sync.WaitGroup
		outageStartTime := time.Now().Add(time.Second)
		for index := range 25_000 {
			if index%5 == 0 {
				time.Sleep(time.Millisecond)
			}
			requests.Go(func() {
				startTime := time.Now()
				request, err := s.AdmitRequest(t.Context(), formatTenant(index%1000))
				mutex.Lock()
				if maxDelay = max(maxDelay, time.Since(startTime)); err != nil {
					refusalCount++
				}
				mutex.Unlock()
				if err == nil {
					defer request.Close()
					if time.Now().After(outageStartTime) {
						time.Sleep(time.Until(outageStartTime.Add(2 * time.Second)))
					}
				}
			})
		}
		requests.Wait()
	})
	return refusalCount, maxDelay
}

// A poll takes 4 ms, and 40 ms for 0.4 s of the failover. The queue that grows meanwhile must then drain, although the CPU
// counts as saturated and thousands of requests wait for the log.
func TestRequestsThatWaitForTheLogDoNotReduceTheBudget(t *testing.T) {
	var slowStartTime time.Time
	config := Config{ProcessorCount: 8, WaitForPoll: func() {
		if slowStartTime.IsZero() {
			slowStartTime = time.Now().Add(1200 * time.Millisecond)
		}
		pollDelay := 4 * time.Millisecond
		if elapsed := time.Since(slowStartTime); elapsed > 0 && elapsed < 400*time.Millisecond {
			pollDelay *= 10
		}
		time.Sleep(pollDelay)
	}}
	if refusalCount, maxDelay := runFailover(t, config); refusalCount > 0 || maxDelay > 600*time.Millisecond {
		t.Errorf("refusal_count=%d max_delay=%v, expected 0 and at most 600 ms", refusalCount, maxDelay)
	}
}

// The hypervisor withholds the core of the polling thread for 100 ms at a time, so the gate admits less than arrives.
func TestQueueBesideSpareCPUIsNotRefused(t *testing.T) {
	config := Config{ProcessorCount: 8, WaitForPoll: func() { time.Sleep(100 * time.Millisecond) }}
	if refusalCount, _ := runFailover(t, config); refusalCount == 0 {
		t.Error("refusal_count=0 with a saturated CPU, expected a standing queue")
	}
	config.MeasureCPU = func() CPUState { return CPUSpare }
	if refusalCount, _ := runFailover(t, config); refusalCount > 0 {
		t.Errorf("refusal_count=%d with spare CPU time, expected 0", refusalCount)
	}
}

func TestRefusalsEndWithTheSaturation(t *testing.T) {
	var isSpare atomic.Bool
	config := saturatedConfig
	config.MeasureCPU = func() CPUState { return map[bool]CPUState{false: CPUSaturated, true: CPUSpare}[isSpare.Load()] }
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		counts, stop := runClients(t, s, "tenant", 2000)
		defer stop()
		time.Sleep(1500 * time.Millisecond)
		isSpare.Store(true)
		time.Sleep(saturationHold + saturatedCycle)
		saturatedCount := counts[1].Swap(0)
		if time.Sleep(time.Second); saturatedCount == 0 || counts[1].Load() > 0 {
			t.Errorf("refusal_count=%d during the saturation and %d after it, expected some and 0", saturatedCount, counts[1].Load())
		}
	})
}

func TestRefusalNamesItsResource(t *testing.T) {
	spareConfig := saturatedConfig
	spareConfig.MeasureCPU = func() CPUState { return CPUSpare }
	for _, test := range []struct {
		config          Config
		getTenant       func(int) string
		expectedMessage string
	}{
		{saturatedConfig, formatTenant, "its CPU is saturated, with queue_length="},
		{saturatedConfig, func(int) string { return "tenant" }, `its CPU is saturated, and tenant "tenant" has sent`},
		{spareConfig, formatTenant, "reached its queue timeout"},
		{Config{MaxRequestCount: 2}, func(int) string { return "tenant" }, `tenant "tenant" has 1 requests in progress, and 1 of max_request_count=2`},
	} {
		runWithScheduler(t, test.config, func(t *testing.T, s *Scheduler) {
			_, stop := runSlowClients(t, s, 2000, test.getTenant)
			defer stop()
			time.Sleep(20 * time.Millisecond)
			_, err := s.AdmitRequestWithin(t.Context(), &Request{}, "tenant", time.Millisecond)
			if err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
				t.Errorf("error=%v, expected %q", err, test.expectedMessage)
			}
		})
	}
}

func TestCPUIsSaturatedOnlyWithoutSpareTime(t *testing.T) {
	for name, test := range map[string]struct {
		usedCores, idleCores float64
		expected             CPUState
	}{
		"requests wait for the log":          {2.6, 2.2, CPUSpare},
		"the process uses its processors":    {7.5, 24, CPUSaturated},
		"other processes use the other time": {2.6, 0.3, CPUSaturated},
		"the idle time is unavailable":       {2.6, 0, CPUIdle},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			monitor := cpuMonitor{coreCount: 8, readTimes: func() cpuTimes {
				elapsed := float64(time.Since(startTime))
				return cpuTimes{time.Duration(test.usedCores * elapsed), time.Duration(test.idleCores * elapsed), test.idleCores > 0}
			}}
			for _, step := range []struct {
				delay    time.Duration
				expected CPUState
			}{{0, CPUUnmeasured}, {usageInterval, test.expected}, {0, test.expected}, {2 * maxUsageInterval, CPUUnmeasured}} {
				if time.Sleep(step.delay); monitor.measureState() != step.expected {
					t.Errorf("%s: state=%d after delay=%v, expected %d", name, monitor.state, step.delay, step.expected)
				}
			}
		})
	}
}

func TestSpinningGoroutinesSaturateTheCPU(t *testing.T) {
	monitor := cpuMonitor{coreCount: float64(runtime.GOMAXPROCS(0)), readTimes: readCPUTimes}
	defer runWorkers(t, runtime.GOMAXPROCS(0), func(context.Context, int) {})()
	for deadline := time.Now().Add(time.Minute); monitor.measureState() != CPUSaturated; time.Sleep(usageInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("state=%d for a minute beside spinning goroutines, expected CPUSaturated", monitor.state)
		}
	}
	if times := readCPUTimes(); times.processTime <= 0 {
		t.Errorf("process_time=%v, expected a positive time", times.processTime)
	}
}

func TestSlowPollsShrinkALimiterOnlyWithoutSpareCPU(t *testing.T) {
	const capacity = 48
	for state, expectedCapacity := range map[CPUState]int64{CPUSpare: capacity, CPUSaturated: capacity / minCapacityDivisor} {
		config := Config{WaitForPoll: func() { time.Sleep(2 * yieldRunDelay) }, MeasureCPU: func() CPUState { return state }}
		runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
			limiter := s.NewLimiter(LimiterConfig{Name: "loads", Capacity: capacity, MaxQueueLength: 1000, QueueTimeout: time.Minute, YieldsProcessors: true})
			defer runWorkers(t, 100, func(ctx context.Context, index int) {
				if release, err := limiter.AcquireCapacity(ctx, formatTenant(index), 1); err == nil {
					time.Sleep(20 * time.Millisecond)
					release()
				}
			})()
			time.Sleep(time.Second + time.Millisecond)
			if synctest.Wait(); limiter.queue.getTotalUsage() != expectedCapacity {
				t.Errorf("state=%d: running_count=%d, expected %d", state, limiter.queue.getTotalUsage(), expectedCapacity)
			}
		})
	}
}

func TestDominantTenantIsLimitedUnlessTheCPUIsIdle(t *testing.T) {
	for state, isLimited := range map[CPUState]bool{CPUSpare: true, CPUIdle: false} {
		config := saturatedConfig
		config.MeasureCPU = func() CPUState { return state }
		runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
			_, stopOther := runSlowClients(t, s, 1, formatTenant)
			defer stopOther()
			counts, stop := runOpenLoop(t, s, 20)
			defer stop()
			time.Sleep(time.Second)
			if count := counts[0].Load(); (count <= 100) != isLimited {
				t.Errorf("state=%d: in_progress_count=%d, expected is_limited=%t", state, count, isLimited)
			}
		})
	}
}
