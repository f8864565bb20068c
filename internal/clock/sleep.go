// Package clock has sleeps that a context can cancel.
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
