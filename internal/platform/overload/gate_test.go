package overload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// saturatedCycle is the poll cycle at which two processors admit 9.6 requests per millisecond.
const saturatedCycle = 2 * cycleRequestsPerProcessor * time.Second / 9600

var saturatedConfig = Config{ProcessorCount: 2, WaitForPoll: func() { time.Sleep(saturatedCycle) }}

// loadPhase sends burstCount requests at once, and then requestsPerMillisecond for duration.
type loadPhase struct {
	burstCount, requestsPerMillisecond int
	duration                           time.Duration
}

// phaseResult holds sorted waits.
type phaseResult struct{ admissionDelays, refusalDelays []time.Duration }

// measureAdmission sends phases to a saturated gate. One tenant sends every tenth request.
func measureAdmission(t *testing.T, phases ...loadPhase) []phaseResult {
	results := make([]phaseResult, len(phases))
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		var mutex sync.Mutex
		var requests sync.WaitGroup
		sendRequest := func(tenant string, result *phaseResult) {
			startTime := time.Now()
			request, err := s.AdmitRequest(t.Context(), tenant)
			mutex.Lock()
			defer mutex.Unlock()
			switch errcode.GetCode(err) {
			case errcode.OK:
				result.admissionDelays = append(result.admissionDelays, time.Since(startTime))
				request.Close()
			case errcode.Overloaded:
				result.refusalDelays = append(result.refusalDelays, time.Since(startTime))
			default:
				t.Error(err)
			}
		}
		for phaseIndex, phase := range phases {
			for index := range phase.burstCount + int(phase.duration.Milliseconds())*phase.requestsPerMillisecond {
				if index >= phase.burstCount && index%phase.requestsPerMillisecond == 0 {
					time.Sleep(time.Millisecond)
				}
				requests.Go(func() { sendRequest(fmt.Sprint("tenant", index*min(1, index%10)), &results[phaseIndex]) })
			}
		}
		requests.Wait()
	})
	for _, result := range results {
		slices.Sort(result.admissionDelays)
		slices.Sort(result.refusalDelays)
	}
	return results
}

func TestBacklogBelowCapacityStarvesNoRequest(t *testing.T) {
	result := measureAdmission(t, loadPhase{1500, 9, 5 * time.Second})[0]
	if maxDelay := slices.Max(result.admissionDelays); len(result.refusalDelays) > 0 || maxDelay > 200*time.Millisecond {
		t.Errorf("refusal_count=%d max_delay=%v, expected admission within the burst's service time",
			len(result.refusalDelays), maxDelay)
	}
}

func TestBurstsAreNotRefused(t *testing.T) {
	quiet := loadPhase{0, 3, 6 * time.Second}
	for name, phases := range map[string][]loadPhase{
		"two seconds of work at once": {{20_000, 1, 3 * time.Second}},
		"twice the capacity, briefly": {{0, 20, 500 * time.Millisecond}, quiet},
		"after an overload":           {{0, 20, 3 * time.Second}, quiet, {5000, 3, 2 * time.Second}},
	} {
		results := measureAdmission(t, phases...)
		if len(phases) == 3 {
			results = results[2:]
		}
		for _, result := range results {
			if len(result.refusalDelays) > 0 {
				t.Errorf("%s: refusal_count=%d, expected 0", name, len(result.refusalDelays))
			}
		}
	}
}

func TestLastingOverloadAdmitsTheNewestRequestsAndRefusesEarly(t *testing.T) {
	results := measureAdmission(t,
		loadPhase{0, 15, 2 * time.Second}, loadPhase{0, 15, 3 * time.Second}, loadPhase{0, 5, time.Second})
	for index, result := range results {
		if median := result.admissionDelays[len(result.admissionDelays)/2]; median > 10*time.Millisecond {
			t.Errorf("phase=%d: median_delay=%v, expected at most 10 ms", index, median)
		}
	}
	standing, recovered := results[1], results[2]
	maxDelay := slices.Max(slices.Concat(standing.admissionDelays, standing.refusalDelays))
	if len(standing.admissionDelays) < 3*9500 || maxDelay > 110*time.Millisecond {
		t.Errorf("admitted_count=%d max_delay=%v, expected the capacity and at most 110 ms",
			len(standing.admissionDelays), maxDelay)
	}
	if len(recovered.refusalDelays) > 0 {
		t.Errorf("refusal_count=%d after the overload, expected 0", len(recovered.refusalDelays))
	}
}

func TestOccasionalBacklogsDoNotProlongAnOverload(t *testing.T) {
	phases := slices.Repeat([]loadPhase{{1500, 3, 2 * time.Second}}, 6)
	results := measureAdmission(t, append([]loadPhase{{0, 15, 2 * time.Second}}, phases...)...)
	if first, last := len(results[0].refusalDelays), len(results[6].refusalDelays); first == 0 || last > 0 {
		t.Errorf("refusal_count=%d in the overload, and %d for a backlog 10 s later", first, last)
	}
}

func TestOtherWorkDoesNotStarveAdmission(t *testing.T) {
	config := Config{ProcessorCount: 2, WaitForPoll: func() { time.Sleep(20 * time.Millisecond) }}
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		counts, stop := runClients(t, s, "tenant", 200)
		defer stop()
		time.Sleep(time.Second)
		if admittedCount := counts[0].Load(); admittedCount < 3900 {
			t.Errorf("admitted_count=%d in 1 s, expected 2,000 per processor", admittedCount)
		}
	})
}

// runClients runs closed-loop clients of tenant, and counts their admissions and refusals.
func runClients(t *testing.T, s *Scheduler, tenant string, clientCount int) (counts *[2]atomic.Int64, stop func()) {
	counts = new([2]atomic.Int64)
	return counts, runWorkers(t, clientCount, func(ctx context.Context, _ int) {
		request, err := s.AdmitRequest(ctx, tenant)
		if err == nil {
			counts[0].Add(1)
			request.Close()
		} else if ctx.Err() == nil {
			counts[1].Add(1)
		}
	})
}

func TestOnlySaturatedProcessorsLimitRequests(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2}, func(t *testing.T, s *Scheduler) {
		defer runWorkers(t, 1000, func(_ context.Context, index int) {
			startTime := time.Now()
			request, err := s.AdmitRequest(t.Context(), fmt.Sprint("tenant", index%100))
			if err != nil || time.Since(startTime) > 0 || s.IsSaturated() {
				t.Errorf("error = %v after %v, expected an immediate admission", err, time.Since(startTime))
			}
			time.Sleep(time.Duration(100+index%50) * time.Millisecond) // This is a slow network.
			request.Close()
		})()
		time.Sleep(3 * time.Second)
	})
}

// Behind a load balancer with a connection limit, the queue cannot grow, and its delay stays far below a second.
func TestQueueOfConstantLengthIsRefusedOnlyAboveTheTargetDelay(t *testing.T) {
	for clientCount, isOverloaded := range map[int]bool{300: false, 2000: true} {
		runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
			counts, stop := runClients(t, s, "tenant", clientCount)
			defer stop()
			time.Sleep(1500 * time.Millisecond)
			if refusalCount := counts[1].Load(); (refusalCount > 0) != isOverloaded || s.IsSaturated() != isOverloaded {
				t.Errorf("client_count=%d: refusal_count=%d is_saturated=%t", clientCount, refusalCount, s.IsSaturated())
			}
		})
	}
}

func TestBacklogOfOneTenantDoesNotDelayTheAdmissionOfAnother(t *testing.T) {
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		largeCounts, stopLarge := runClients(t, s, "large", 4000)
		defer stopLarge()
		smallCounts, stopSmall := runClients(t, s, "small", 500)
		defer stopSmall()
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			startTime := time.Now()
			request, err := s.AdmitRequest(t.Context(), "other")
			if err != nil || time.Since(startTime) > saturatedCycle {
				t.Fatalf("error = %v after %v, expected admission in the next poll cycle", err, time.Since(startTime))
			}
			request.Close()
		}
		if large, small := largeCounts[0].Load(), smallCounts[0].Load(); 20*max(large, small) > 21*min(large, small) {
			t.Errorf("the tenants had %d and %d admissions, expected equal shares", large, small)
		}
	})
}

func TestWaitForAdmissionEndsWithItsContext(t *testing.T) {
	runWithScheduler(t, Config{MaxRequestCount: 2}, func(t *testing.T, s *Scheduler) {
		first, _ := s.AdmitRequest(t.Context(), "tenant")
		defer first.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		defer cancel()
		startTime := time.Now()
		_, err := s.AdmitRequest(ctx, "tenant")
		if errcode.GetCode(err) != errcode.Overloaded || time.Since(startTime) != 30*time.Millisecond {
			t.Errorf("error = %v after %v, expected Overloaded at the deadline", err, time.Since(startTime))
		}
	})
}

// measureBurstDelay returns the time in which the gate admits requestCount concurrent requests of tenant.
func measureBurstDelay(t *testing.T, s *Scheduler, tenant string, requestCount int) time.Duration {
	startTime := time.Now()
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			request, err := s.AdmitRequest(t.Context(), tenant)
			if err != nil {
				t.Error(err)
				return
			}
			request.Close()
		})
	}
	requests.Wait()
	return time.Since(startTime)
}

func TestAdmissionIsImmediateAfterSaturationEnds(t *testing.T) {
	var pollDelay atomic.Int64
	pollDelay.Store(int64(saturatedCycle))
	config := Config{ProcessorCount: 2, WaitForPoll: func() { time.Sleep(time.Duration(pollDelay.Load())) }}
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		counts, stop := runClients(t, s, "tenant", 2000)
		time.Sleep(1500 * time.Millisecond)
		stop()
		if counts[1].Load() == 0 {
			t.Error("refusal_count=0, expected a standing queue")
		}
		pollDelay.Store(0)
		time.Sleep(2 * blockedCycleInterval)
		if delay := measureBurstDelay(t, s, "tenant", 1000); delay > 0 {
			t.Errorf("delay=%v, expected immediate admissions", delay)
		}
	})
}

func TestSlowRequestsOfOneTenantDoNotDelayTheAdmissionOfAnother(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2, MaxRequestCount: 2000}, func(t *testing.T, s *Scheduler) {
		defer runWorkers(t, 1500, func(ctx context.Context, _ int) {
			request, err := s.AdmitRequest(ctx, "slow")
			if err == nil {
				time.Sleep(time.Second)
				request.Close()
			}
		})()
		for range 30 {
			time.Sleep(103 * time.Millisecond)
			if delay := measureBurstDelay(t, s, "other", 200); delay > 0 {
				t.Errorf("delay=%v with idle processors, expected immediate admissions", delay)
				return
			}
		}
	})
}

func TestDominantTenantIsLimitedOnlyBesideAnotherOnSaturatedProcessors(t *testing.T) {
	var pollDelay, inProgressCount atomic.Int64
	config := Config{ProcessorCount: 2, WaitForPoll: func() { time.Sleep(time.Duration(pollDelay.Load())) }}
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		const clientCount = 2000
		pollDelay.Store(int64(saturatedCycle))
		defer runWorkers(t, clientCount, func(ctx context.Context, _ int) {
			request, err := s.AdmitRequest(ctx, "dominant")
			if err == nil {
				inProgressCount.Add(1)
				time.Sleep(100 * time.Millisecond)
				inProgressCount.Add(-1)
				request.Close()
			}
		})()
		checkInProgressCount := func(phase string, minCount, maxCount int64) {
			time.Sleep(1500 * time.Millisecond)
			synctest.Wait()
			if count := inProgressCount.Load(); count < minCount || count > maxCount {
				t.Errorf("%s: in_progress_count=%d, expected %d to %d", phase, count, minCount, maxCount)
			}
		}
		checkInProgressCount("one tenant", 900, 1000)
		other, err := s.AdmitRequest(t.Context(), "other")
		if err != nil {
			t.Fatal(err)
		}
		defer other.Close()
		checkInProgressCount("two tenants", 48, 100)
		pollDelay.Store(0)
		checkInProgressCount("idle processors", clientCount, clientCount)
	})
}

// Each request in progress lengthens the cycle, as on a node whose CPU is saturated by requests alone.
func TestLongCyclesOfRequestsDoNotRaiseTheirNumber(t *testing.T) {
	const cycleCount, timePerRequest = 8, 50 * time.Microsecond
	var inProgressCount atomic.Int64
	waitForCycle := func() { time.Sleep(time.Duration(1+inProgressCount.Load()) * timePerRequest) }
	runWithScheduler(t, Config{ProcessorCount: 2, WaitForPoll: waitForCycle}, func(t *testing.T, s *Scheduler) {
		defer runWorkers(t, 2000, func(ctx context.Context, index int) {
			if request, err := s.AdmitRequest(ctx, fmt.Sprint("tenant", index)); err == nil {
				inProgressCount.Add(1)
				for range cycleCount {
					waitForCycle()
				}
				inProgressCount.Add(-1)
				request.Close()
			}
		})()
		time.Sleep(3 * time.Second)
		if count := inProgressCount.Load(); count < 100 || count > 200 {
			t.Errorf("in_progress_count=%d, expected 100 to 200", count)
		}
	})
}

// On a contended hypervisor, a thread needs milliseconds to wake up.
func TestSlowLogDoesNotReduceTheBudgetOfIdleProcessors(t *testing.T) {
	config := saturatedConfig
	config.MeasureCPU = func() CPUState { return CPUSpare }
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		inProgressCount, stop := runSlowClients(t, s, 2000, formatTenant)
		defer stop()
		time.Sleep(2 * time.Second)
		if count := inProgressCount.Load(); count < 900 {
			t.Errorf("in_progress_count=%d, expected at least 900", count)
		}
	})
}

func TestQueueTimeoutEndsTheWaitInABurst(t *testing.T) {
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		counts, stop := runClients(t, s, "tenant", 2000)
		defer stop()
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		_, err := s.AdmitRequestWithin(t.Context(), &Request{}, "tenant", 50*time.Millisecond)
		if delay := time.Since(startTime); errcode.GetCode(err) != errcode.Overloaded || delay != 50*time.Millisecond {
			t.Errorf("error = %v after %v, expected Overloaded after 50 ms", err, delay)
		}
		if refusalCount := counts[1].Load(); refusalCount > 0 {
			t.Errorf("refusal_count=%d without a queue timeout, expected 0", refusalCount)
		}
	})
}

func TestQueueGrowsUntilItShrinks(t *testing.T) {
	var monitor QueueMonitor
	var states []QueueState
	for index, length := range []int{1000, 2000, 2000, 1500, 1500} {
		now := time.Unix(0, 0).Add(time.Duration(index) * trendInterval)
		states = append(states, monitor.ObserveQueue(now, targetDelay, length))
	}
	expected := []QueueState{QueueDraining, QueueGrowing, QueueGrowing, QueueDraining, QueueDraining}
	if !slices.Equal(states, expected) {
		t.Errorf("states=%v, expected %v", states, expected)
	}
}

// A load balancer sets a queue timeout on the requests above a threshold, which a client that retries has at 0.
func TestOverloadWithQueueTimeoutsAdmitsTheNewestRequests(t *testing.T) {
	const requestsPerMillisecond, onsetMilliseconds, totalMilliseconds = 23, 300, 1300
	for _, threshold := range []int64{0, 700, 2000} {
		var inProgressCount, admittedCount, lateCount atomic.Int64
		runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
			var requests sync.WaitGroup
			for index := range totalMilliseconds * requestsPerMillisecond {
				if index%requestsPerMillisecond == 0 {
					time.Sleep(time.Millisecond)
				}
				var queueTimeout time.Duration
				if inProgressCount.Add(1) > threshold {
					queueTimeout = targetDelay
				}
				requests.Go(func() {
					defer inProgressCount.Add(-1)
					startTime := time.Now()
					request, err := s.AdmitRequestWithin(t.Context(), &Request{}, formatTenant(index%100), queueTimeout)
					if err != nil {
						return
					}
					request.Close()
					// The last requests drain after the overload has ended.
					if sendTime := index / requestsPerMillisecond; sendTime >= onsetMilliseconds && sendTime < totalMilliseconds-onsetMilliseconds {
						admittedCount.Add(1)
						if time.Since(startTime) > targetDelay/2 {
							lateCount.Add(1)
						}
					}
				})
			}
			requests.Wait()
		})
		if admittedCount.Load() < 6500 || lateCount.Load() > admittedCount.Load()/100 {
			t.Errorf("threshold=%d: admitted_count=%d late_count=%d, expected the capacity and at most 1%% late",
				threshold, admittedCount.Load(), lateCount.Load())
		}
	}
}
