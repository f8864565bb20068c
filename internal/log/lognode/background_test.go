package lognode

import (
	"testing"
	"time"
)

func TestBackgroundReadsArePacedOnlyOnBusyNode(t *testing.T) {
	const pageBytes = 1 << 20
	now := time.Unix(1000, 0)
	pacer := backgroundPacer{windowStartTime: now}
	// measureDelay simulates one second of commands, and returns the delay of the last of pageCount reads.
	measureDelay := func(commandCount, commandBytes, pageCount int) (delay time.Duration) {
		for range commandCount {
			pacer.countRequest(commandBytes)
		}
		now = now.Add(time.Second)
		for range pageCount {
			delay = pacer.reserveRead(now, pageBytes)
		}
		return delay
	}
	if delay := measureDelay(100, 2<<20, 100); delay != 0 {
		t.Errorf("bulk load without small requests: delay=%v, expected 0", delay)
	}
	// 24 MiB/s of commands allow 2*24+16 pages per second.
	if delay := measureDelay(3072, 8<<10, 33); delay != 500*time.Millisecond {
		t.Errorf("busy node: delay=%v, expected 500ms", delay)
	}
	if delay := measureDelay(3072, 0, 1000); delay != maxBackgroundDelay {
		t.Errorf("long queue: delay=%v, expected %v", delay, maxBackgroundDelay)
	}
	if delay := measureDelay(0, 0, 10); delay != 0 {
		t.Errorf("idle node: delay=%v, expected 0", delay)
	}
}
