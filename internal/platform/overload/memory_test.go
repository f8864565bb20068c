package overload

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// admitWithMemory returns a request that holds sizeBytes.
func admitWithMemory(ctx context.Context, t *testing.T, s *Scheduler, sizeBytes int) *Request {
	request, _ := s.AdmitRequest(ctx, "tenant")
	if err := request.ReserveMemory(ctx, sizeBytes); err != nil {
		t.Errorf("reserve size_bytes=%d: %v", sizeBytes, err)
	}
	return request
}

func TestOneStepWithPriorityExceedsTheShareAtATime(t *testing.T) {
	const stepBytes = 80 << 20
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for range 2 {
			defer admitWithMemory(ctx, t, s, 250<<20).Close()
		}
		var steps sync.WaitGroup
		for range 20 {
			steps.Go(func() {
				request := admitWithMemory(ctx, t, s, 0)
				defer request.Close()
				request.RunWithMemoryPriority(func() {
					for _, sizeBytes := range []int{2 << 20, stepBytes - 2<<20} {
						if err := request.ReserveMemory(ctx, sizeBytes); err != nil || s.GetReservedBytes() > defaultMemoryBytes/2+stepBytes {
							t.Errorf("error = %v, reserved_bytes=%d", err, s.GetReservedBytes())
						}
						time.Sleep(time.Millisecond)
					}
					request.ReleaseMemory(stepBytes)
				})
			})
		}
		steps.Wait()
	})
}

func TestReleaseKeepsTheRemainderOfACappedReservation(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		request := admitWithMemory(t.Context(), t, s, 300<<20)
		defer request.Close()
		if request.ReleaseMemory(100 << 20); s.GetReservedBytes() != 200<<20 {
			t.Errorf("reserved_bytes=%d, expected %d", s.GetReservedBytes(), 200<<20)
		}
	})
}

func TestNodesThatForwardToEachOtherDoNotDeadlock(t *testing.T) {
	const resultBytes = 120 << 20
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		nodes := []*Scheduler{s, NewScheduler(Config{}, nil)}
		var requests sync.WaitGroup
		for index := range 40 {
			requests.Go(func() {
				request, peer := admitWithMemory(ctx, t, nodes[index%2], resultBytes), nodes[1-index%2]
				defer request.Close()
				time.Sleep(time.Millisecond)
				request.RunPeerCall(func() {
					forwarded, _ := peer.AdmitForwardedRequest(ctx, "tenant")
					defer forwarded.Close()
					if err := forwarded.ReserveMemory(ctx, resultBytes); err != nil || peer.GetReservedBytes() > defaultMemoryBytes*13/16 {
						t.Errorf("error = %v, reserved_bytes=%d", err, peer.GetReservedBytes())
					}
					time.Sleep(time.Millisecond)
				})
				if err := request.ReserveMemory(ctx, resultBytes/3); err != nil {
					t.Errorf("reserve the response: %v", err)
				}
			})
		}
		requests.Wait()
	})
}

func TestStepsWithPriorityThatKeepTheirMemoryDoNotFillTheNode(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for range 100 {
			request := admitWithMemory(t.Context(), t, s, 0)
			defer request.Close()
			request.RunWithMemoryPriority(func() { _ = request.ReserveMemory(ctx, 10<<20) })
		}
		if maxBytes := int64(defaultMemoryBytes * 5 / 8); s.GetReservedBytes() > maxBytes {
			t.Errorf("reserved_bytes=%d, expected at most %d", s.GetReservedBytes(), maxBytes)
		}
	})
}

func TestStepWithoutMemoryWaitsPassesWaitersOrFailsAtOnce(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for range 2 {
			defer admitWithMemory(ctx, t, s, 250<<20).Close()
		}
		request := admitWithMemory(ctx, t, s, 1<<20)
		defer request.Close()
		var waiter sync.WaitGroup
		waiter.Go(func() { _ = request.ReserveMemory(ctx, 100<<20) }) // It fails at the cancellation.
		time.Sleep(time.Millisecond)
		startTime := time.Now()
		reserveMemory := func(sizeBytes int) error {
			return request.RunWithoutMemoryWaits(func() error { return request.ReserveMemory(ctx, sizeBytes) })
		}
		smallError, largeError := reserveMemory(20<<20), reserveMemory(200<<20)
		if smallError != nil || errcode.GetCode(largeError) != errcode.Overloaded || time.Since(startTime) > 0 {
			t.Errorf("small_error=%v large_error=%v after %v, expected nil and Overloaded at once", smallError, largeError, time.Since(startTime))
		}
		cancel()
		waiter.Wait()
	})
}

func TestReservationsAboveTheCapAreCounted(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		startTime := time.Now()
		first, second := admitWithMemory(t.Context(), t, s, 3*defaultMemoryBytes/2), admitWithMemory(t.Context(), t, s, 0)
		defer second.Close()
		if err := first.ReserveMemory(t.Context(), defaultMemoryBytes); errcode.GetCode(err) != errcode.TooLarge {
			t.Errorf("error=%v, expected TooLarge", err)
		}
		err := second.RunWithoutMemoryWaits(func() error { return second.ReserveMemory(t.Context(), defaultMemoryBytes) })
		if errcode.GetCode(err) != errcode.Overloaded || time.Since(startTime) > 0 {
			t.Errorf("error=%v after %v, expected Overloaded at once", err, time.Since(startTime))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := second.ReserveMemory(ctx, defaultMemoryBytes); !IsMemoryShortage(err) {
			t.Errorf("error=%v, expected a shortage at the deadline", err)
		}
		first.Close()
		if err := second.ReserveMemory(t.Context(), maxRequestFactor*defaultMemoryBytes); err != nil {
			t.Errorf("reserve the maximum on an idle node: %v", err)
		}
	})
}

func TestMemoryScopeReleasesOnlyItsOwnReservations(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		request := admitWithMemory(t.Context(), t, s, 1)
		defer request.Close()
		outer, releaseOuter := OpenMemoryScope(request.AttachTo(t.Context()))
		inner, releaseInner := OpenMemoryScope(outer)
		for sizeBytes, holder := range map[int]*Request{10: request, 100: GetRequest(outer), 3000: GetRequest(inner)} {
			if err := holder.ReserveMemory(inner, sizeBytes); err != nil {
				t.Fatal(err)
			}
		}
		if err := RunStep(inner, quantum, func() {}); err != nil || request.GetCPUTime() == 0 {
			t.Errorf("error=%v cpu_time=%v, expected the step's time", err, request.GetCPUTime())
		}
		GetRequest(inner).ReleaseMemory(2000)
		releaseInner()
		afterInnerBytes := s.GetReservedBytes()
		if releaseOuter(); afterInnerBytes != 111 || s.GetReservedBytes() != 11 {
			t.Errorf("reserved_bytes=%d and then %d, expected 111 and 11", afterInnerBytes, s.GetReservedBytes())
		}
	})
}

func TestLargeReservationsWaitForEachOther(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var requests sync.WaitGroup
		for range 6 {
			requests.Go(func() {
				request := admitWithMemory(ctx, t, s, 0)
				defer request.Close()
				for range 2 { // All holders wait for their second reservation.
					if err := request.ReserveMemory(ctx, defaultMemoryBytes-1); err != nil {
						t.Error(err)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		if requests.Wait(); s.GetReservedBytes() != 0 {
			t.Errorf("reserved_bytes=%d, expected 0", s.GetReservedBytes())
		}
	})
}
