package overload

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// measureAdmissionDelays sends burstCount requests at once, and then requestsPerMillisecond for 5 s, to a saturated gate
// that completes 9.6 per millisecond. One tenant sends every tenth. It returns the sorted delays of the admitted ones.
func measureAdmissionDelays(t *testing.T, burstCount, requestsPerMillisecond int) (delays []time.Duration) {
	runWithScheduler(t, Config{ProcessorCount: 2, MeasureRunDelay: func() time.Duration { return maxRunDelay }}, func(t *testing.T, s *Scheduler) {
		s.gate.limit = s.gate.minLimit
		var mutex sync.Mutex
		var requests sync.WaitGroup
		for index := range burstCount + 5000*requestsPerMillisecond {
			if index >= burstCount && index%requestsPerMillisecond == 0 {
				time.Sleep(time.Millisecond)
			}
			requests.Go(func() {
				startTime := time.Now()
				if request, err := s.AdmitRequest(t.Context(), fmt.Sprint("tenant", index*min(1, index%10))); err == nil {
					mutex.Lock()
					delays = append(delays, time.Since(startTime))
					mutex.Unlock()
					time.Sleep(40 * time.Millisecond)
					request.Close()
				}
			})
		}
		requests.Wait()
	})
	slices.Sort(delays)
	return delays
}

func TestBacklogBelowCapacityStarvesNoRequest(t *testing.T) {
	const burstCount, requestsPerMillisecond = 1500, 9
	delays := measureAdmissionDelays(t, burstCount, requestsPerMillisecond)
	if len(delays) != burstCount+5000*requestsPerMillisecond || slices.Max(delays) > 200*time.Millisecond {
		t.Errorf("admitted_count=%d, max_delay=%v of virtual time, expected all within the burst's service time", len(delays), slices.Max(delays))
	}
}

func TestLastingOverloadAdmitsTheNewestRequests(t *testing.T) {
	delays := measureAdmissionDelays(t, 0, 15)
	if median := delays[len(delays)/2]; median > 50*time.Millisecond {
		t.Errorf("median_delay=%v of virtual time, expected at most 50 ms", median)
	}
}
