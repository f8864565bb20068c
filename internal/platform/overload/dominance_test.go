package overload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// runSlowClients runs closed-loop clients whose requests take 100 ms, and counts those in progress.
func runSlowClients(
	t *testing.T, s *Scheduler, clientCount int, getTenant func(clientIndex int) string,
) (inProgressCount *atomic.Int64, stop func()) {
	inProgressCount = new(atomic.Int64)
	return inProgressCount, runWorkers(t, clientCount, func(ctx context.Context, clientIndex int) {
		request, err := s.AdmitRequest(ctx, getTenant(clientIndex))
		if err == nil {
			inProgressCount.Add(1)
			time.Sleep(100 * time.Millisecond)
			inProgressCount.Add(-1)
			request.Close()
		}
	})
}

func formatTenant(clientIndex int) string { return fmt.Sprint("tenant", clientIndex) }

// runOpenLoop sends requests of one tenant that take 100 ms, and counts those in progress and the refusals.
func runOpenLoop(t *testing.T, s *Scheduler, requestsPerMillisecond int) (counts *[2]atomic.Int64, stop func()) {
	counts = new([2]atomic.Int64)
	var requests sync.WaitGroup
	stopWorkers := runWorkers(t, requestsPerMillisecond, func(ctx context.Context, _ int) {
		time.Sleep(time.Millisecond)
		requests.Go(func() {
			request, err := s.AdmitRequest(ctx, "dominant")
			if err != nil {
				counts[1].Add(1)
				return
			}
			counts[0].Add(1)
			time.Sleep(100 * time.Millisecond)
			counts[0].Add(-1)
			request.Close()
		})
	})
	return counts, func() {
		stopWorkers()
		requests.Wait()
	}
}

func TestDominantTenantIsLimitedWithinABurstBesideAnIdleTenant(t *testing.T) {
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		measureBurstDelay(t, s, "other", 1)
		inProgressCount, stop := runSlowClients(t, s, 2000, func(int) string { return "dominant" })
		defer stop()
		time.Sleep(300 * time.Millisecond)
		synctest.Wait()
		if count := inProgressCount.Load(); count != 48 {
			t.Errorf("in_progress_count=%d, expected 48", count)
		}
		time.Sleep(sharingTimeout)
		if count := inProgressCount.Load(); count < 150 {
			t.Errorf("in_progress_count=%d without the other tenant, expected at least 150", count)
		}
	})
}

func TestExcessIsLimitedWithinItsFirstSecondBesideAnIdleTenant(t *testing.T) {
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		measureBurstDelay(t, s, "other", 1)
		counts, stop := runOpenLoop(t, s, 20)
		defer stop()
		time.Sleep(400 * time.Millisecond)
		synctest.Wait()
		if count := counts[0].Load(); count > 48 {
			t.Errorf("in_progress_count=%d, expected at most 48", count)
		}
		time.Sleep(sharingTimeout)
		if count := counts[0].Load(); count < 150 {
			t.Errorf("in_progress_count=%d without the other tenant, expected at least 150", count)
		}
	})
}

func TestBurstOfALargeTenantBelowCapacityDrains(t *testing.T) {
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		_, stopOther := runSlowClients(t, s, 1, formatTenant)
		defer stopOther()
		counts, stop := runOpenLoop(t, s, 1)
		defer stop()
		time.Sleep(time.Second)
		measureBurstDelay(t, s, "dominant", 1000)
		time.Sleep(3 * time.Second)
		if refusalCount := counts[1].Load(); refusalCount > 0 || s.IsSaturated() {
			t.Errorf("refusal_count=%d is_saturated=%t, expected a drained queue", refusalCount, s.IsSaturated())
		}
	})
}

func TestDominantTenantYieldsToWaitingTenants(t *testing.T) {
	runWithScheduler(t, saturatedConfig, func(t *testing.T, s *Scheduler) {
		counts, stopDominant := runOpenLoop(t, s, 20)
		defer stopDominant()
		_, stopOthers := runSlowClients(t, s, 1200, formatTenant)
		defer stopOthers()
		time.Sleep(500 * time.Millisecond)
		if count := counts[0].Load(); count > 4 {
			t.Errorf("in_progress_count=%d, expected at most 4", count)
		}
	})
}

func TestStandingQueueOfOneTenantRefusesNoOtherAfterALongCycle(t *testing.T) {
	var pollDelay atomic.Int64
	pollDelay.Store(int64(saturatedCycle))
	config := Config{ProcessorCount: 2, WaitForPoll: func() {
		time.Sleep(time.Duration(pollDelay.Swap(int64(saturatedCycle))))
	}}
	runWithScheduler(t, config, func(t *testing.T, s *Scheduler) {
		counts, stop := runClients(t, s, "dominant", 2000)
		defer stop()
		time.Sleep(1500 * time.Millisecond)
		if counts[1].Load() == 0 {
			t.Error("refusal_count=0, expected a standing queue")
		}
		pollDelay.Store(int64(100 * time.Millisecond)) // This is a garbage collection.
		errs := make(chan error, 200)
		for index := range cap(errs) {
			go func() {
				request, err := s.AdmitRequest(t.Context(), formatTenant(index))
				if err == nil {
					request.Close()
				}
				errs <- err
			}()
		}
		for range cap(errs) {
			if err := <-errs; err != nil {
				t.Fatal(err)
			}
		}
	})
}
