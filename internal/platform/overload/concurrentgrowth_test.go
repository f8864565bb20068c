package overload

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestRequestsWhoseGoroutinesReserveConcurrentlyAllFinish(t *testing.T) {
	const limitBytes, requestCount, workerCount = 1 << 30, 128, 16
	runWithScheduler(t, Config{MemoryBytes: limitBytes}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var requests sync.WaitGroup
		for requestIndex := range requestCount {
			request := admitWithMemory(t.Context(), t, s, limitBytes/2/requestCount)
			var workers sync.WaitGroup
			for workerIndex := range workerCount {
				workers.Go(func() {
					// The reservations of each pair of requests alternate.
					time.Sleep(time.Duration(1+2*(requestIndex/2*workerCount+workerIndex)+requestIndex%2) * time.Millisecond)
					if err := request.ReserveMemory(ctx, 32<<20); err != nil || s.GetReservedBytes() > limitBytes*3/4 {
						t.Errorf("error=%v reserved_bytes=%d", err, s.GetReservedBytes())
					}
				})
			}
			requests.Go(func() {
				workers.Wait()
				request.Close()
			})
		}
		requests.Wait()
	})
}

func TestConcurrentReservationsOfARequestFailIndependently(t *testing.T) {
	const limitBytes = 1 << 30
	runWithScheduler(t, Config{MemoryBytes: limitBytes}, func(t *testing.T, s *Scheduler) {
		for range 2 {
			time.AfterFunc(3*time.Second, admitWithMemory(t.Context(), t, s, limitBytes/4).Close)
		}
		request, startTime := admitWithMemory(t.Context(), t, s, 0), time.Now()
		defer request.Close()
		var workers sync.WaitGroup
		for _, testCase := range []struct {
			timeout, expectedDuration time.Duration
			expectedCode              errcode.Code
		}{
			{2 * time.Second, 2*time.Second - deadlineMargin, errcode.Overloaded},
			{time.Second, time.Second - deadlineMargin, errcode.Overloaded},
			{time.Minute, 3 * time.Second, errcode.OK},
		} {
			workers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), testCase.timeout)
				defer cancel()
				if err := request.ReserveMemory(ctx, 1<<20); errcode.GetCode(err) != testCase.expectedCode || time.Since(startTime) != testCase.expectedDuration {
					t.Errorf("error=%v duration=%v, expected %+v", err, time.Since(startTime), testCase)
				}
			})
			synctest.Wait()
		}
		workers.Wait()
		synctest.Wait() // The second holder may still be closing.
	})
}
