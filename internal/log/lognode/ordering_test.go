package lognode_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

// testCaller is the connection of a user's write.
type testCaller struct {
	isClosed atomic.Bool
	// The check with the number pausedCheckNumber, from 1, is followed by a pause of the client for pauseDuration.
	checkCount, pausedCheckNumber int
	pauseDuration                 time.Duration
}

func (c *testCaller) checkConnected() error {
	if c.isClosed.Load() {
		return errcode.Errorf(errcode.PermissionDenied, "the caller has closed its connection")
	}
	if c.checkCount++; c.checkCount == c.pausedCheckNumber {
		time.Sleep(c.pauseDuration)
	}
	return nil
}

func (c *testCaller) startWrite(client statemachine.Client, value string) <-chan error {
	results := make(chan error, 1)
	go func() {
		results <- proposeInOrder(statemachine.AttachCallerCheck(context.Background(), c.checkConnected), client, value)
	}()
	return results
}

func proposeInOrder(ctx context.Context, client statemachine.Client, value string) error {
	address := getAddress(dataShard, kindAppend)
	address.OrderKey = 7
	_, err := client.Propose(ctx, address, []byte(value))
	return err
}

// runOrderTest supplies a cluster with the value "first", and the client on the host "writer" that appended it.
func runOrderTest(t *testing.T, test func(t *testing.T, cluster *testCluster, writer statemachine.Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		writer := cluster.NewClient("writer")
		cluster.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		checkCode(t, proposeInOrder(t.Context(), writer, "first"), errcode.OK)
		test(t, cluster, writer)
	})
}

func TestPauseAfterTheCallerCheckCannotReorderAnAbandonedWrite(t *testing.T) {
	for _, value := range []string{"small", strings.Repeat("s", rpc.MinLargeMessageBytes)} {
		for _, isAbandoned := range []bool{true, false} {
			runOrderTest(t, func(t *testing.T, cluster *testCluster, writer statemachine.Client) {
				caller := &testCaller{pausedCheckNumber: 1, pauseDuration: 3 * time.Second}
				result := caller.startWrite(writer, value)
				time.Sleep(time.Second)
				caller.isClosed.Store(isAbandoned)
				checkCode(t, proposeInOrder(t.Context(), cluster.Client, "later"), errcode.OK)
				if isAbandoned {
					checkCode(t, <-result, errcode.PermissionDenied)
					cluster.checkValues("first", "later")
				} else {
					checkCode(t, <-result, errcode.OK)
					cluster.checkValues("first", "later", value)
				}
			})
		}
	}
}

func TestAbandonedWriteThatAdmissionDelaysDoesNotFollowALaterWrite(t *testing.T) {
	for _, delayed := range []statemachine.Admission{{Delay: 3 * time.Second}, {Delay: 50 * time.Millisecond, Retry: true}} {
		runOrderTest(t, func(t *testing.T, cluster *testCluster, writer statemachine.Client) {
			cluster.hooks.setAdmit(func(command *statemachine.Command, valueCount int) (statemachine.Admission, error) {
				if string(command.Body) == "abandoned" && valueCount < 2 {
					return delayed, nil
				}
				return statemachine.Admission{}, nil
			})
			caller := &testCaller{}
			result := caller.startWrite(writer, "abandoned")
			time.Sleep(time.Second)
			caller.isClosed.Store(true)
			checkCode(t, proposeInOrder(t.Context(), writer, "later"), errcode.OK)
			checkCode(t, <-result, errcode.PermissionDenied)
			cluster.checkValues("first", "later")
		})
	}
}

// The held attempt arrives before its deadline, as it does at a leader whose clock was suspended.
func TestHeldAttemptOfAStoppedClientDoesNotFollowALaterWrite(t *testing.T) {
	runOrderTest(t, func(t *testing.T, cluster *testCluster, _ statemachine.Client) {
		stopped := cluster.NewClient("stopped")
		checkCode(t, proposeInOrder(t.Context(), stopped, "second"), errcode.OK)
		cluster.Network.Isolate("stopped")
		result := new(testCaller).startWrite(stopped, "held")
		time.Sleep(100 * time.Millisecond)
		stopped.Close()
		checkCode(t, <-result, errcode.UnknownOutcome)
		checkCode(t, proposeInOrder(t.Context(), cluster.Client, "later"), errcode.OK)
		cluster.Network.Heal()
		time.Sleep(time.Second)
		cluster.checkValues("first", "second", "later")
	})
}

func TestAbandonedWriteWithAnAmbiguousAttemptReportsItsOutcome(t *testing.T) {
	for _, isRequestHeld := range []bool{true, false} {
		runOrderTest(t, func(t *testing.T, cluster *testCluster, writer statemachine.Client) {
			leaderAddress := cluster.GetAddress(cluster.FindLeader(dataShard))
			expectedCode, expectedValues := errcode.PermissionDenied, []string{"first"}
			if isRequestHeld {
				cluster.Network.Block("writer", leaderAddress)
			} else {
				cluster.Network.Block(leaderAddress, "writer")
				expectedCode, expectedValues = errcode.OK, []string{"first", "ambiguous"}
			}
			caller := &testCaller{}
			result := caller.startWrite(writer, "ambiguous")
			time.Sleep(100 * time.Millisecond)
			caller.isClosed.Store(true)
			checkCode(t, <-result, expectedCode)
			cluster.Network.Heal()
			time.Sleep(time.Second)
			cluster.checkValues(expectedValues...)
		})
	}
}

func TestPauseDuringAConfirmationDelaysLaterWritesBriefly(t *testing.T) {
	for pauseDuration, expectedValues := range map[time.Duration][]string{
		100 * time.Millisecond: {"first", "second", "abandoned", "later"},
		3 * time.Second:        {"first", "second", "later"},
	} {
		runOrderTest(t, func(t *testing.T, cluster *testCluster, writer statemachine.Client) {
			checkCode(t, proposeInOrder(t.Context(), cluster.Client, "second"), errcode.OK)
			caller := &testCaller{pausedCheckNumber: 2, pauseDuration: pauseDuration}
			result := caller.startWrite(writer, "abandoned")
			time.Sleep(20 * time.Millisecond)
			caller.isClosed.Store(true)
			startTime := time.Now()
			checkCode(t, proposeInOrder(t.Context(), cluster.Client, "later"), errcode.OK)
			if elapsed := time.Since(startTime); elapsed > 300*time.Millisecond {
				t.Errorf("the later write took %v, expected at most 300ms", elapsed)
			}
			if err := <-result; (err == nil) != slices.Contains(expectedValues, "abandoned") {
				t.Errorf("error=%v with expected_values=%v", err, expectedValues)
			}
			cluster.checkValues(expectedValues...)
		})
	}
}

func TestConcurrentWritersOfOneKeyAllSucceed(t *testing.T) {
	const writerCount, writeCount = 16, 50
	runOrderTest(t, func(t *testing.T, cluster *testCluster, slowWriter statemachine.Client) {
		// The round trip of slowWriter exceeds the first timeout of a confirmation.
		cluster.Network.SetDelay(func(from, _ string) time.Duration {
			if from == "writer" {
				return 300 * time.Millisecond
			}
			return time.Millisecond
		})
		slowResult := new(testCaller).startWrite(slowWriter, "slow")
		var writers sync.WaitGroup
		for writerIndex := range writerCount {
			writers.Go(func() {
				for writeIndex := range writeCount {
					time.Sleep(time.Duration(20+writerIndex) * time.Millisecond)
					caller := &testCaller{}
					if err := <-caller.startWrite(cluster.Client, fmt.Sprintf("%d-%d", writerIndex, writeIndex)); err != nil || caller.checkCount > 2 {
						t.Errorf("error=%v after check_count=%d, expected success with at most one confirmation", err, caller.checkCount)
					}
				}
			})
		}
		writers.Wait()
		checkCode(t, <-slowResult, errcode.OK)
		if values := cluster.listValues(dataShard); len(values) != 2+writerCount*writeCount || values[len(values)-1] == "slow" {
			t.Errorf("value_count=%d slow_index=%d, expected each value once, and the slow one before the last", len(values), slices.Index(values, "slow"))
		}
	})
}

func TestSequentialWriterNeedsNoConfirmation(t *testing.T) {
	runOrderTest(t, func(t *testing.T, _ *testCluster, writer statemachine.Client) {
		for range 10 {
			caller := &testCaller{}
			if err := <-caller.startWrite(writer, "value"); err != nil || caller.checkCount != 1 {
				t.Fatalf("error=%v after check_count=%d, expected success after 1", err, caller.checkCount)
			}
			time.Sleep(400 * time.Millisecond)
		}
	})
}
