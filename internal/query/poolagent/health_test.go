package poolagent

import (
	"testing"
	"time"
)

func TestOnlyLastingSlownessOfManyScansMakesANodeSlow(t *testing.T) {
	for name, test := range map[string]struct {
		scanRate, slowPercentage int
		duration                 time.Duration
		isSlow                   bool
	}{
		"lasting": {100, 30, 35 * time.Second, true}, "short": {100, 100, 19 * time.Second, false},
		"rare": {100, 20, time.Minute, false}, "few scans": {5, 100, time.Minute, false},
	} {
		var h health
		now := time.Now()
		for index := range test.scanRate * 120 {
			interval, duration := time.Second/time.Duration(test.scanRate), 20*time.Millisecond
			if now = now.Add(interval); time.Duration(index)*interval < test.duration && index%100 < test.slowPercentage {
				duration = slowScanDuration
			}
			h.recordScan(duration, now)
		}
		if h.isSlow(now) != test.isSlow || h.isSlow(now.Add(slowHoldDown)) {
			t.Errorf("%s: is_slow=%v, expected %v until the end of the hold-down", name, h.isSlow(now), test.isSlow)
		}
	}
}
