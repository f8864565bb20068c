package lognode_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

const slowRoundTrip = 600 * time.Millisecond

func (*listMachine) IsDeferrable(kind statemachine.Kind) bool { return kind == kindAppend }

// runSlowLinkTest runs test with a client whose round trip is slowRoundTrip, beside a fast client that writes the same
// key for loadDuration. It returns the total duration of the fast client's writes that took over 100 ms.
func runSlowLinkTest(t *testing.T, loadDuration time.Duration, test func(*testing.T, *testCluster, statemachine.Client)) time.Duration {
	return runRoundTripTest(t, slowRoundTrip, loadDuration, test)
}

// runRoundTripTest is runSlowLinkTest for any roundTrip. It counts the writes that took over a sixth of that.
func runRoundTripTest(t *testing.T, roundTrip, loadDuration time.Duration, test func(*testing.T, *testCluster, statemachine.Client)) (stallDuration time.Duration) {
	runOrderTest(t, func(t *testing.T, cluster *testCluster, slowWriter statemachine.Client) {
		cluster.Network.SetDelay(func(from, to string) time.Duration {
			if from == "writer" || to == "writer" {
				return roundTrip / 2
			}
			return time.Millisecond
		})
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() {
			for endTime := time.Now().Add(loadDuration); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
				startTime := time.Now()
				if err := proposeInOrder(t.Context(), cluster.Client, "fast"); err != nil {
					t.Errorf("the fast client got error=%v", err)
				}
				if elapsed := time.Since(startTime); elapsed > roundTrip/6 {
					stallDuration += elapsed
				}
			}
		})
		test(t, cluster, slowWriter)
	})
	return stallDuration
}

func TestSlowClientBlocksItsKeyForAFractionOfTheTime(t *testing.T) {
	const loadDuration = 20 * time.Second
	stallDuration := runSlowLinkTest(t, loadDuration, func(t *testing.T, _ *testCluster, slowWriter statemachine.Client) {
		var results []<-chan error
		for endTime := time.Now().Add(loadDuration); time.Now().Before(endTime); time.Sleep(200 * time.Millisecond) {
			results = append(results, new(testCaller).startWrite(slowWriter, fmt.Sprint("slow-", len(results))))
		}
		for _, result := range results {
			checkCode(t, <-result, errcode.OK)
		}
	})
	if stallDuration > loadDuration/3 {
		t.Errorf("stall_duration=%v, expected at most a third of load_duration=%v", stallDuration, loadDuration)
	}
}

func TestWriteAbandonedDuringItsDeferralIsNotApplied(t *testing.T) {
	runSlowLinkTest(t, 8*time.Second, func(t *testing.T, cluster *testCluster, slowWriter statemachine.Client) {
		checkCode(t, proposeInOrder(t.Context(), slowWriter, "slow"), errcode.OK)
		caller := &testCaller{}
		result := caller.startWrite(slowWriter, "abandoned")
		time.Sleep(3 * time.Second)
		caller.isClosed.Store(true)
		checkCode(t, <-result, errcode.PermissionDenied)
		if slices.Contains(cluster.listValues(dataShard), "abandoned") {
			t.Error("the abandoned write was applied")
		}
	})
}

func TestDeferralEndsWithoutFastWritesOrNearTheDeadline(t *testing.T) {
	for loadDuration, timeout := range map[time.Duration]time.Duration{time.Second: statemachine.RequestTimeout, 6 * time.Second: 3 * time.Second} {
		runSlowLinkTest(t, loadDuration, func(t *testing.T, _ *testCluster, slowWriter statemachine.Client) {
			checkCode(t, proposeInOrder(t.Context(), slowWriter, "slow"), errcode.OK)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startTime := time.Now()
			if err := proposeInOrder(ctx, slowWriter, "second"); err != nil || time.Since(startTime) > 2*time.Second {
				t.Errorf("load_duration=%v timeout=%v: error=%v after %v, expected success within 2s", loadDuration, timeout, err, time.Since(startTime))
			}
		})
	}
}

func TestClientBelowTheConfirmationTimeoutBlocksItsKeyForAFractionOfTheTime(t *testing.T) {
	const loadDuration = 6 * time.Second
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond} {
		stallDuration := runRoundTripTest(t, roundTrip, loadDuration, func(t *testing.T, _ *testCluster, slowWriter statemachine.Client) {
			var results []<-chan error
			for endTime := time.Now().Add(loadDuration); time.Now().Before(endTime); time.Sleep(roundTrip / 3) {
				results = append(results, new(testCaller).startWrite(slowWriter, fmt.Sprint("slow-", len(results))))
			}
			for _, result := range results {
				checkCode(t, <-result, errcode.OK)
			}
		})
		if stallDuration > loadDuration/3 {
			t.Errorf("round_trip=%v: stall_duration=%v, expected at most a third of load_duration=%v", roundTrip, stallDuration, loadDuration)
		}
	}
}

func TestClientsWithSimilarRoundTripsAreNotDeferred(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runOrderTest(t, func(t *testing.T, cluster *testCluster, writer statemachine.Client) {
		delaysByHost := map[string]time.Duration{"writer": roundTrip / 2, "second-writer": roundTrip / 4}
		cluster.Network.SetDelay(func(from, to string) time.Duration {
			return max(delaysByHost[from], delaysByHost[to], time.Millisecond)
		})
		var load sync.WaitGroup
		for _, client := range []statemachine.Client{writer, cluster.NewClient("second-writer")} {
			checkCode(t, proposeInOrder(t.Context(), client, "connect"), errcode.OK)
			load.Go(func() {
				for range 20 {
					startTime := time.Now()
					if err := proposeInOrder(t.Context(), client, "value"); err != nil || time.Since(startTime) > 3*roundTrip {
						t.Errorf("error=%v after %v, expected success within %v", err, time.Since(startTime), 3*roundTrip)
					}
				}
			})
		}
		load.Wait()
	})
}
