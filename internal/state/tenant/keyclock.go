package tenant

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// clockReadInterval bounds the time for which a correction of the voters' clocks has no effect on keys.
const clockReadInterval = 5 * time.Second

// keyClock is a time that a majority of the system shard's voters has reached. It advances with this process's
// monotonic clock, so a node whose own wall clock is behind still refuses an expired key.
type keyClock struct{ latest atomic.Pointer[clockSample] }

type clockSample struct {
	unixTime  time.Duration
	localTime time.Time
}

// setUnixTime ignores 0, which is the time of a leader that has read no clocks.
func (k *keyClock) setUnixTime(unixTime time.Duration) {
	if unixTime != 0 {
		k.latest.Store(&clockSample{unixTime: unixTime, localTime: time.Now()})
	}
}

// getUnixTime returns 0 before the first sample.
func (k *keyClock) getUnixTime() time.Duration {
	if sample := k.latest.Load(); sample != nil {
		return sample.unixTime + time.Since(sample.localTime)
	}
	return 0
}

// runClockReads runs on the system shard's leader until ctx ends.
func (k *keyClock) runClockReads(ctx context.Context, reader statemachine.ClockReader) {
	for ctx.Err() == nil {
		readings, voterCount := reader.ReadClocks(ctx, statemachine.SystemShard)
		if majorityCount := voterCount/2 + 1; len(readings) >= majorityCount {
			unixTimes := make([]time.Duration, len(readings))
			for index, reading := range readings {
				unixTimes[index] = reading.Earliest
			}
			slices.Sort(unixTimes)
			k.setUnixTime(unixTimes[len(unixTimes)-majorityCount])
		}
		clock.SleepFor(ctx, clockReadInterval)
	}
}
