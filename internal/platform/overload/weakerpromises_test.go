package overload

import "testing"

func TestKnownIssueReadWithPriorityExceedsItsTenantsHalfOfTheMemory(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		for range 2 {
			defer admitWithMemory(t.Context(), t, s, 250<<20).Close()
		}
		request := admitWithMemory(t.Context(), t, s, 0)
		defer request.Close()
		var err error
		request.RunWithMemoryPriority(func() {
			err = request.RunWithoutMemoryWaits(func() error { return request.ReserveMemory(t.Context(), 80<<20) })
		})
		if err != nil || s.GetReservedBytes() <= defaultMemoryBytes/2 {
			t.Errorf("error=%v reserved_bytes=%d; remove that case of R11 from docs/known-issues.md", err, s.GetReservedBytes())
		}
	})
}

func TestKnownIssueOneRequestReservesMoreThanTheNodesMemory(t *testing.T) {
	runWithScheduler(t, Config{}, func(t *testing.T, s *Scheduler) {
		request := admitWithMemory(t.Context(), t, s, 0)
		defer request.Close()
		if err := request.ReserveMemory(t.Context(), 3*defaultMemoryBytes/2); err != nil {
			t.Errorf("error=%v; remove that case of R11 from docs/known-issues.md", err)
		}
	})
}
