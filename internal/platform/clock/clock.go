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
