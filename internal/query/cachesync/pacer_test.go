package cachesync

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerSlowsTheFillWhileQueriesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRate, fetchBytes = 64 << 20, 1 << 20
		pacer := NewPacer(maxRate)
		// measureRate returns the bytes per second after 10 s in which slowCount of 1,000 queries are slow.
		measureRate := func(slowCount int) (byteCount int) {
			for startTime := time.Now(); time.Since(startTime) < 20*time.Second; {
				for index := range 1000 {
					if index < slowCount {
						pacer.ObserveQuery(slowLatency)
					} else {
						pacer.ObserveQuery(time.Millisecond)
					}
				}
				if pacer.waitForBytes(t.Context(), fetchBytes) && time.Since(startTime) > 10*time.Second {
					byteCount += fetchBytes
				}
			}
			return byteCount / 10
		}
		for _, step := range []struct{ slowCount, expectedRate int }{{5, maxRate}, {20, maxRate / minRateDivisor}, {0, maxRate}} {
			if rate := measureRate(step.slowCount); rate < step.expectedRate*95/100 || rate > step.expectedRate*105/100 {
				t.Errorf("slow_count=%d: rate = %d, expected %d", step.slowCount, rate, step.expectedRate)
			}
		}
	})
}
