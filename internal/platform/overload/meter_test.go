package overload

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestWorkersShareTheSlotsAndTheTimeLimitOfTheirMeter(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2}, func(t *testing.T, s *Scheduler) {
		const maxTime = 40 * time.Millisecond
		var meter Meter
		meter.Start(t.Context(), s, "tenant")
		defer meter.Stop()
		meter.LimitTime(maxTime)
		if err := meter.Charge(quantum); err != nil {
			t.Fatal(err)
		}
		startTime := time.Now()
		err := RunWorkers(&meter, 4, func(ctx context.Context) error {
			for GetMeter(ctx).Charge(time.Millisecond) == nil {
				time.Sleep(time.Millisecond)
			}
			return GetMeter(ctx).GetError()
		})
		if errcode.GetCode(err) != errcode.Overloaded || errcode.GetCode(meter.GetError()) != errcode.Overloaded {
			t.Errorf("error=%v and meter_error=%v, expected Overloaded", err, meter.GetError())
		}
		if usedTime, duration := meter.GetUsedTime()-quantum, time.Since(startTime); usedTime != maxTime || duration != maxTime {
			t.Errorf("the workers have used_time=%v and duration=%v with one slot, expected %v", usedTime, duration, maxTime)
		}
	})
}

func TestDeadlineErrorAssumesNoFilter(t *testing.T) {
	runWithScheduler(t, Config{ProcessorCount: 2}, func(t *testing.T, s *Scheduler) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := runComputation(ctx, s, "tenant", 20, 100*time.Millisecond); errcode.GetCode(err) != errcode.Overloaded || strings.Contains(err.Error(), "filter") {
			t.Errorf("error=%v, expected Overloaded without advice on a filter", err)
		}
	})
}
