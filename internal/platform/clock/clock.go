// Package clock has sleeps and periodic loops that a context can cancel.
package clock

import (
	"context"
	"time"
)

// SleepFor waits until duration has passed or ctx has ended, and returns false if ctx has ended.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepUntil is SleepFor with an absolute time.
func SleepUntil(ctx context.Context, wakeTime time.Time) bool {
	return SleepFor(ctx, time.Until(wakeTime))
}

// SleepUntilNextPoll is SleepFor(GetPollDelay(interval)).
func SleepUntilNextPoll(ctx context.Context, interval time.Duration) bool {
	return SleepFor(ctx, GetPollDelay(interval))
}

// GetPollDelay returns the time until the wall clock's next multiple of interval. The local polls of all shards then share
// one wakeup of the process, which costs more than they do.
func GetPollDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%max(interval, 1)
}

// RunPeriodically calls task once per interval, starting after the first interval, until ctx ends.
// A call that takes longer than interval is followed by one immediate call, not by one per missed tick.
func RunPeriodically(ctx context.Context, interval time.Duration, task func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			task(ctx)
		}
	}
}
