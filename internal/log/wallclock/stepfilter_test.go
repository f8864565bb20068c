package wallclock

import (
	"testing"
	"time"
)

// A machine that is paused every few minutes has such steps, and none of its settings lasts.
func TestRepeatedStepsCountAsFarAsTheyHaveLasted(t *testing.T) {
	for _, step := range []time.Duration{time.Minute, -time.Minute} {
		var filter stepFilter
		getOrigin := func(uptime time.Duration) time.Duration { return max(0, uptime) / (3 * time.Minute) * step }
		for uptime := time.Duration(0); uptime < 3*time.Hour; uptime += sampleInterval {
			filter.addReading(getOrigin(uptime), uptime)
			lowest, highest := getOrigin(uptime-2*(settlingDuration+sampleInterval)).Abs(), getOrigin(uptime-settlingDuration).Abs()
			if accepted := filter.accepted.origin.Abs(); accepted < lowest || accepted > highest {
				t.Fatalf("step=%v uptime=%v: accepted steps of %v, expected %v to %v", step, uptime, accepted, lowest, highest)
			}
		}
	}
}
