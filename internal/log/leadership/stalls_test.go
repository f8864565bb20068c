package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

func TestStarvationNeedsTwoStallsAndEndsWithRegularTicks(t *testing.T) {
	stalls := []time.Duration{0, time.Minute, 300 * time.Millisecond}
	for _, test := range []struct {
		gaps       []time.Duration
		isExpected bool
	}{
		{stalls[:2], false},
		{stalls, true},
		{slices.Concat(stalls, slices.Repeat([]time.Duration{raftgroup.TickInterval}, 9)), true},
		{slices.Concat(stalls, slices.Repeat([]time.Duration{raftgroup.TickInterval}, 10)), false},
	} {
		detector, now := StallMeter{}, time.Unix(1, 0)
		for _, gap := range test.gaps {
			now = now.Add(gap)
			detector.ObserveTick(Tick{Time: now})
		}
		if detector.IsStarved() != test.isExpected {
			t.Errorf("gaps=%v: is_starved=%t, expected %t", test.gaps, detector.IsStarved(), test.isExpected)
		}
	}
}
