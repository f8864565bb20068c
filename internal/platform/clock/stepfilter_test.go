package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStepFilterFollowsOnlyALastingStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		step := time.Hour // The filter starts during a brief step.
		filter := NewStepFilter(func() time.Time { return time.Now().Add(step) })
		const briefDuration = SettlingDuration - time.Minute
		for index, phase := range []struct {
			step, duration, expectedError time.Duration
			isSettled                     bool
		}{
			{time.Hour, 2 * time.Minute, time.Hour, false},
			{0, briefDuration, time.Hour, false},
			{0, 2 * time.Minute, 0, true},
			{24 * time.Hour, briefDuration, 0, true},
			{0, StepSampleInterval, 0, true},
			{24 * time.Hour, briefDuration, 0, true},
			{-time.Hour, briefDuration, 0, true},
			{-time.Hour, 2 * time.Minute, -time.Hour, true},
		} {
			step = phase.step
			for range phase.duration / StepSampleInterval {
				time.Sleep(StepSampleInterval)
				filter.ReadTime()
			}
			if filtered, isSettled := filter.ReadTime(); time.Until(filtered) != phase.expectedError || isSettled != phase.isSettled {
				t.Fatalf("phase=%d: error=%v is_settled=%t, expected %+v", index, time.Until(filtered), isSettled, phase)
			}
		}
	})
}
