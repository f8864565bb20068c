package usage

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestShortLeadershipsDoNotPostponeSamples(t *testing.T) {
	runLedgerTest(t, 1, func(t *testing.T, log *statemachinetest.Cluster, _ *Meter) {
		startTime, service := time.Now(), NewService()
		var attemptTimes []time.Duration
		log.SetInterceptor(func(context.Context, statemachine.Address, bool, func() ([]byte, error)) ([]byte, error) {
			attemptTimes = append(attemptTimes, time.Since(startTime))
			return nil, errcode.Errorf(errcode.Unavailable, "injected")
		})
		for range 8 {
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			service.RunLeader(ctx, samplerShard, log)
			cancel()
		}
		if expected := []time.Duration{time.Minute, 2 * time.Minute, 3 * time.Minute}; !slices.Equal(slices.Compact(attemptTimes), expected) {
			t.Errorf("attempt_times=%v, expected %v", attemptTimes, expected)
		}
	})
}

func TestKnownIssueRestartsOfTheLeaderStopSamples(t *testing.T) {
	runLedgerTest(t, 1, func(t *testing.T, log *statemachinetest.Cluster, _ *Meter) {
		hasAttempted := false
		log.SetInterceptor(func(context.Context, statemachine.Address, bool, func() ([]byte, error)) ([]byte, error) {
			hasAttempted = true
			return nil, errcode.Errorf(errcode.Unavailable, "injected")
		})
		for endTime := time.Now().Add(2 * maxSampleInterval); time.Now().Before(endTime); {
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			NewService().RunLeader(ctx, samplerShard, log)
			cancel()
		}
		if hasAttempted {
			t.Error("a process has sampled within 40 s of its start; remove the known issue R13 from README.md")
		}
	})
}
