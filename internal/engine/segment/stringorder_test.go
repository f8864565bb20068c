package segment

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

func TestBuildOfAStringOrderDoesNotWaitForMemoryThatItsWaitersHold(t *testing.T) {
	entry, data := writeTestSegment(t, makeRecords(4*minPostingsRowCount))
	synctest.Test(t, func(t *testing.T) {
		s, err := OpenBytes(&entry, data)
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		scheduler := overload.NewScheduler(overload.Config{}, nil)
		var requests [3]*overload.Request
		for index := range requests {
			requests[index], _ = scheduler.AdmitRequest(ctx, "tenant")
			if index > 0 {
				requireNoError(t, requests[index].ReserveMemory(ctx, 256<<20))
			}
		}
		errors, startTime := make(chan error), time.Now()
		for _, request := range requests {
			go func() {
				err := s.BuildStringOrder(request.AttachTo(ctx), []byte("s"))
				request.Close()
				errors <- err
			}()
			synctest.Wait()
		}
		for range requests {
			if err := <-errors; err != nil {
				t.Error(err)
			}
		}
		if _, isBuilt := s.FindStringOrder([]byte("s")); !isBuilt || time.Since(startTime) > 0 {
			t.Errorf("is_built=%t after %v, expected true at once", isBuilt, time.Since(startTime))
		}
	})
}
