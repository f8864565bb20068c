package lognode_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestConcurrentCommandsReceiveTheirOwnResults(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, lognodetest.Options{NodeCount: nodeCount})
			// Together the values exceed both the size of one entry and the threshold of a large read.
			expected := make([]string, 200)
			var writers sync.WaitGroup
			for index := range expected {
				writers.Go(func() {
					value := strings.Repeat(fmt.Sprintf("%04d", index), 10*index+1) + strings.Repeat("x", 3000)
					result, err := proposeValue(cluster.Client, value)
					if length, _ := strconv.Atoi(result); err != nil || length == 0 {
						t.Errorf("result=%q error=%v", result, err)
					} else {
						expected[length-1] = value
					}
				})
			}
			writers.Wait()
			cluster.checkValues(expected...)
			for _, read := range []func(context.Context, statemachine.Address, []byte) ([]byte, error){cluster.Client.ReadBulk, cluster.Client.ReadHint} {
				if body, err := read(t.Context(), getAddress(dataShard, kindList), nil); err != nil || !slices.Equal(strings.Fields(string(body)), expected) {
					t.Errorf("read returned %d bytes and error=%v", len(body), err)
				}
			}
		})
	}
}

func TestReadsThatShareBarriersSeeEveryAcknowledgedWrite(t *testing.T) {
	for _, batchInterval := range []time.Duration{0, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) { config.BatchInterval = batchInterval }})
			cluster.Network.SetDelay(func(_, _ string) time.Duration { return 10 * time.Millisecond })
			var acknowledgedCount atomic.Int64
			var readers sync.WaitGroup
			for index := range 3 {
				// Each reader has its own cached route, which still names the old leader after the election.
				client := cluster.NewClient(fmt.Sprintf("reader-%d", index))
				readers.Go(func() {
					for minimumCount := 0; minimumCount < 20; minimumCount = int(acknowledgedCount.Load()) {
						body, err := client.Read(t.Context(), getAddress(dataShard, kindList), nil)
						if valueCount := len(strings.Fields(string(body))); err != nil || valueCount < minimumCount {
							t.Errorf("read value_count=%d after %d acknowledged writes: error=%v", valueCount, minimumCount, err)
							return
						}
					}
				})
			}
			for index := range 20 {
				if index == 10 {
					leader := cluster.FindLeader(dataShard)
					cluster.separateFromPeers(leader)
					cluster.Network.Block("client", cluster.GetAddress(leader))
				}
				cluster.appendValue("value")
				acknowledgedCount.Add(1)
			}
			readers.Wait()
		})
	}
}

func TestErrorsKeepTheirCodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		client, ctx := cluster.Client, t.Context()
		_, err := client.Propose(ctx, getAddress(dataShard, kindFail), []byte("a"))
		checkCode(t, err, errcode.AlreadyExists)
		_, err = client.Propose(ctx, getAddress(statemachine.MaxShardID+1, kindAppend), nil)
		checkCode(t, err, errcode.InvalidArgument)
		_, err = client.Read(ctx, getAddress(statemachine.SystemShard, kindList), nil)
		checkCode(t, err, errcode.InvalidArgument)
		_, err = client.Propose(ctx, getAddress(dataShard, kindAppend), make([]byte, logproto.MaxCommandBytes+1))
		checkCode(t, err, errcode.TooLarge)
		canceled, cancel := context.WithCancel(ctx)
		cancel()
		_, err = client.Propose(canceled, getAddress(dataShard, kindAppend), []byte("a"))
		checkCode(t, err, errcode.Unavailable)
		cluster.checkValues()
	})
}

func TestReleasedPayloadIsReportedAsTruncated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		for range 8 {
			cluster.appendValue(strings.Repeat("x", 400_000))
		}
		cluster.WaitUntil("index=4 is truncated", func() bool {
			_, err := cluster.Client.Propose(t.Context(), getAddress(dataShard, kindClear), nil)
			checkCode(t, err, errcode.OK)
			time.Sleep(time.Second)
			_, err = cluster.Client.Read(t.Context(), getAddress(dataShard, kindReadLocation), wire.Marshal(statemachine.PayloadLocation{Index: 4}))
			return errcode.GetCode(err) == errcode.Truncated
		})
	})
}

func TestExtendedDelayEndsAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		var extensionCount, releaseCount atomic.Int64
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			return statemachine.Admission{
				Delay: time.Second, Release: func() { releaseCount.Add(1) },
				ExtendDelay: func(statemachine.Time) time.Duration {
					return time.Duration(min(1, extensionCount.Add(-1)+1)) * time.Second
				},
			}, nil
		})
		extensionCount.Store(2)
		startTime := time.Now()
		if cluster.appendValue("extended"); time.Since(startTime) < 3*time.Second || releaseCount.Load() != 1 {
			t.Errorf("elapsed=%s release_count=%d, expected 3s and 1", time.Since(startTime), releaseCount.Load())
		}
		extensionCount.Store(100)
		if err := (<-startProposal(cluster.Client, "refused")).err; errcode.GetCode(err) != errcode.Overloaded || releaseCount.Load() != 2 {
			t.Errorf("error=%v release_count=%d, expected Overloaded and 2", err, releaseCount.Load())
		}
	})
}

func TestAdmissionDelaysRetriesAndReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		var admitCount, releaseCount atomic.Int64
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			if admitCount.Add(1) < 3 {
				return statemachine.Admission{Delay: time.Second, Retry: true}, nil
			}
			return statemachine.Admission{Delay: time.Second, Release: func() { releaseCount.Add(1) }}, nil
		})
		startTime := time.Now()
		cluster.appendValue("paced")
		if elapsed := time.Since(startTime); elapsed < 3*time.Second || admitCount.Load() != 3 || releaseCount.Load() != 1 {
			t.Errorf("elapsed=%s admit_count=%d release_count=%d, expected 3s, 3 and 1", elapsed, admitCount.Load(), releaseCount.Load())
		}

		// A command that a leader change interrupts is released, and admitted again by the next leader.
		outcome := startProposal(cluster.Client, "interrupted")
		time.Sleep(100 * time.Millisecond)
		cluster.ShutDownNode(cluster.FindLeader(dataShard))
		if err := (<-outcome).err; err != nil || releaseCount.Load() != admitCount.Load()-2 {
			t.Errorf("error=%v admit_count=%d release_count=%d", err, admitCount.Load(), releaseCount.Load())
		}

		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			return statemachine.Admission{Delay: 50 * time.Millisecond, Retry: true}, nil
		})
		_, err := proposeValue(cluster.Client, "never-admitted")
		checkCode(t, err, errcode.Overloaded)
		cluster.checkValues("paced", "interrupted")
	})
}

func TestDelayedCommandsCannotDisplaceOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		leader, large := cluster.GetNode(cluster.FindLeader(dataShard)), strings.Repeat("x", 60_000)
		leader.SetPacedBytesLimit(100_000)
		cluster.hooks.setAdmit(func(command *statemachine.Command, _ int) (statemachine.Admission, error) {
			if string(command.Body) == large {
				return statemachine.Admission{Delay: time.Second}, nil
			}
			return statemachine.Admission{}, nil
		})
		outcome := startProposal(cluster.Client, large)
		synctest.Wait()
		_, err := proposeValue(cluster.Client, large)
		checkCode(t, err, errcode.Overloaded)
		cluster.appendValue("small")
		checkCode(t, (<-outcome).err, errcode.OK)
		cluster.checkValues("small", large)
		synctest.Wait()
		if byteCount := leader.GetBytesInFlight(); byteCount != 0 {
			t.Errorf("%d bytes remain reserved", byteCount)
		}
	})
}

func TestDeposedLeaderDoesNotRejectFromStaleState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.hooks.setAdmit(func(command *statemachine.Command, valueCount int) (statemachine.Admission, error) {
			if string(command.Body) == "dependent" && valueCount == 0 {
				return statemachine.Admission{}, errcode.Errorf(errcode.NotFound, "the list is empty")
			}
			return statemachine.Admission{}, nil
		})
		_, err := proposeValue(cluster.Client, "dependent")
		checkCode(t, err, errcode.NotFound)

		// The old leader cannot confirm its state with a quorum, so the command must reach the next leader.
		cluster.separateFromPeers(cluster.FindLeader(dataShard))
		var isElected atomic.Bool
		cluster.hooks.setAdmit(func(*statemachine.Command, int) (statemachine.Admission, error) {
			if !isElected.Swap(true) {
				return statemachine.Admission{}, errcode.Errorf(errcode.NotFound, "stale state")
			}
			return statemachine.Admission{}, nil
		})
		startTime := time.Now()
		cluster.appendValue("dependent")
		if elapsed := time.Since(startTime); elapsed == 0 {
			t.Error("the command was answered without a leader change")
		}
		cluster.checkValues("dependent")
	})
}

func TestShardTimeAdvancesWhileIdleAndSurvivesRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.appendValue("first")
		startTime := cluster.readShardTime()
		// The idle time also outlasts the client's stamp.
		time.Sleep(70 * time.Second)
		cluster.appendValue("second")
		lastTime := cluster.readShardTime()
		if elapsed := lastTime - startTime; elapsed < 70*time.Second || elapsed > 71*time.Second {
			t.Errorf("shard time advanced by %s in 70s", elapsed)
		}
		time.Sleep(3 * time.Second)
		for index := range 3 {
			cluster.CrashNode(index)
		}
		for index := range 3 {
			cluster.StartNode(index)
		}
		if restartTime := cluster.readShardTime(); restartTime < lastTime {
			t.Errorf("shard time decreased from %s to %s", lastTime, restartTime)
		}
		cluster.checkValues("first", "second")
	})
}
