package clock

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunPeriodicallyDropsMissedTicksAndStopsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second)
		defer cancel()
		startTime := time.Now()
		var callTimes []time.Duration
		RunPeriodically(ctx, 10*time.Second, func(context.Context) {
			if callTimes = append(callTimes, time.Since(startTime)); len(callTimes) == 1 {
				time.Sleep(35 * time.Second)
			}
		})
		if expected := []time.Duration{10 * time.Second, 45 * time.Second, 50 * time.Second}; !slices.Equal(callTimes, expected) {
			t.Fatalf("call times = %v, expected %v", callTimes, expected)
		}
	})
}

func TestPollsThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectedTime := time.Now().Truncate(time.Second).Add(time.Second)
		for range 3 {
			if wakeTime := time.Now().Add(GetPollDelay(time.Second)); !wakeTime.Equal(expectedTime) {
				t.Errorf("wake_time=%v, expected %v", wakeTime, expectedTime)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}
