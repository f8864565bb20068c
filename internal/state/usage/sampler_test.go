package usage

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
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
		if expected := []time.Duration{54 * time.Second, 113 * time.Second, 172 * time.Second}; !slices.Equal(slices.Compact(attemptTimes), expected) {
			t.Errorf("attempt_times=%v, expected %v", attemptTimes, expected)
		}
	})
}

// Each process leads from 5 s after a multiple of restartInterval until the next multiple, as if cron restarted it.
func TestRestartsOfTheLeaderDoNotStopSamples(t *testing.T) {
	for _, restartInterval := range []time.Duration{20 * time.Second, 30 * time.Second, 40 * time.Second, time.Minute} {
		runLedgerTest(t, 1, func(t *testing.T, log *statemachinetest.Cluster, _ *Meter) {
			const downtime, maxGap = 5 * time.Second, 8 * time.Minute
			lastAttemptTime := time.Now()
			log.SetInterceptor(func(context.Context, statemachine.Address, bool, func() ([]byte, error)) ([]byte, error) {
				lastAttemptTime = time.Now()
				return nil, errcode.Errorf(errcode.Unavailable, "injected")
			})
			for endTime := time.Now().Add(2 * maxSampleInterval); time.Now().Before(endTime); {
				time.Sleep(downtime)
				ctx, cancel := context.WithTimeout(t.Context(), restartInterval-downtime-time.Millisecond)
				NewService().RunLeader(ctx, samplerShard, log)
				cancel()
				if time.Sleep(time.Millisecond); time.Since(lastAttemptTime) > maxGap {
					t.Fatalf("restart_interval=%v: no sample was attempted for %v", restartInterval, maxGap)
				}
			}
		})
	}
}

func TestSlowSampleAfterAStartDoesNotLengthenThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const electionDuration = 5 * time.Second
		services := []statemachine.Service{NewService(), shard.NewService(shard.Config{}), catalog.NewTenantService(time.Hour)}
		for index := range services {
			services[index].RunLeader = nil
		}
		log := statemachinetest.NewCluster(1, services...)
		defer log.Close()
		startTime := time.Now()
		var requestTimes []time.Duration
		log.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if requestTimes = append(requestTimes, time.Since(startTime)); len(requestTimes) == 1 {
				time.Sleep(electionDuration)
			}
			return execute()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		NewService().RunLeader(ctx, samplerShard, log)
		if expected := []time.Duration{54 * time.Second, 59 * time.Second, 119 * time.Second}; !slices.Equal(slices.Compact(requestTimes), expected) {
			t.Errorf("request_times=%v, expected %v", requestTimes, expected)
		}
	})
}
