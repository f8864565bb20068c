package view

import (
	"testing"
	"time"
)

func TestBudgetLeavesRoomForTheStateOfTheLog(t *testing.T) {
	const memoryBytes, logStateBytes = 1000 << 20, 800 << 20
	runCacheTest(t, memoryBytes, func(t *testing.T, f *fixture) {
		f.cache.FitToHeap(logStateBytes)
		time.Sleep(heapWindow)
		f.cache.FitToHeap(logStateBytes)
		if budgetBytes := f.cache.getBudgetBytes(); budgetBytes != memoryBytes-logStateBytes {
			t.Fatalf("budget_bytes=%d, expected %d", budgetBytes, memoryBytes-logStateBytes)
		}
	})
}
