package lognode_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestFollowerReadAvoidsASilentFollowerAndNeverUsesTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		client := cluster.NewClient("reader")
		_, err := proposeValue(client, "first")
		checkCode(t, err, errcode.OK)
		time.Sleep(500 * time.Millisecond)
		countFailedReads := func() (failedCount int) {
			for selector := range 6 {
				body, err := client.ReadFollower(t.Context(), getAddress(dataShard, kindList), nil, statemachine.FollowerOptions{Selector: selector})
				if err != nil {
					failedCount++
				} else if string(body) != "first\n" {
					t.Fatalf("body=%q, expected the committed value", body)
				}
			}
			return failedCount
		}
		leader := cluster.FindLeader(dataShard)
		for silentCount, expectedCount := range []int{0, 1, 6} {
			if silentCount > 0 {
				cluster.Network.Block("reader", cluster.GetAddress((leader+silentCount)%3))
			}
			if failedCount := countFailedReads(); failedCount != expectedCount {
				t.Fatalf("%d reads failed with silent_count=%d, expected %d", failedCount, silentCount, expectedCount)
			}
		}
	})
}

// One query can need eight follower reads in sequence.
func TestFollowerReadAvoidsASlowFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 300 * time.Millisecond
		cluster := startCluster(t, lognodetest.Options{})
		client := cluster.NewClient("reader")
		_, err := proposeValue(client, "first")
		checkCode(t, err, errcode.OK)
		time.Sleep(500 * time.Millisecond)
		slowAddress := cluster.GetAddress((cluster.FindLeader(dataShard) + 1) % 3)
		cluster.Network.SetDelay(func(from, to string) time.Duration {
			if strings.HasPrefix(slowAddress, from) && to == "reader" {
				return delay
			}
			return 0
		})
		for _, expected := range []struct {
			isBackground bool
			slowCount    int
		}{{true, 8}, {false, 1}} {
			slowCount := 0
			for index := range 16 {
				startTime := time.Now()
				_, err := client.ReadFollower(t.Context(), getAddress(dataShard, kindList), nil, statemachine.FollowerOptions{Selector: index % 2, IsBackground: expected.isBackground})
				if checkCode(t, err, errcode.OK); time.Since(startTime) >= delay {
					slowCount++
				}
			}
			if slowCount != expected.slowCount {
				t.Fatalf("slow_count=%d, expected %+v", slowCount, expected)
			}
		}
	})
}

// A query waits for the election, and must not then wait for the former leader as a follower.
func TestFollowerReadAvoidsASilentFormerLeader(t *testing.T) {
	for name, sendRequest := range map[string]func(*testCluster){
		"read":  func(cluster *testCluster) { cluster.readShardTime() },
		"write": func(cluster *testCluster) { cluster.appendValue("second") },
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, lognodetest.Options{})
			cluster.appendValue("first")
			cluster.Network.Isolate(cluster.GetAddress(cluster.FindLeader(dataShard)))
			sendRequest(cluster)
			startTime := time.Now()
			for selector := range 6 {
				_, err := cluster.Client.ReadFollower(t.Context(), getAddress(dataShard, kindList), nil, statemachine.FollowerOptions{Selector: selector})
				if elapsed := time.Since(startTime); err != nil || elapsed > 0 {
					t.Fatalf("after a %s: selector=%d has error=%v and elapsed=%s, expected an immediate answer", name, selector, err, elapsed)
				}
			}
		})
	}
}

func TestBarrierDoesNotWaitBehindLargeCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.appendValue("first")
		// The leader sends the large command to both followers in 400 ms.
		cluster.Network.SetBandwidth(cluster.GetAddress(cluster.FindLeader(dataShard)), 10<<20)
		outcome := startProposal(cluster.Client, strings.Repeat("x", 2<<20))
		for range 5 {
			time.Sleep(50 * time.Millisecond)
			startTime := time.Now()
			cluster.readShardTime()
			if elapsed := time.Since(startTime); elapsed > 50*time.Millisecond {
				t.Fatalf("a barrier took %v", elapsed)
			}
		}
		checkCode(t, (<-outcome).err, errcode.OK)
	})
}

// A leader probes a lagging follower with one append, and the library repeats it after every heartbeat response.
func TestBarriersDoNotMakeTheLeaderRepeatLargeAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		leader, value := cluster.FindLeader(dataShard), strings.Repeat("x", 512<<10)
		lagging := (leader + 1) % 3
		cluster.appendValue("first")
		cluster.Network.Block(cluster.GetAddress(leader), cluster.GetAddress(lagging))
		cluster.appendValue(value)
		cluster.appendValue(value)
		cluster.Network.ResetConnections(cluster.GetAddress(lagging))
		cluster.Network.Heal()
		// The follower needs 250 ms to catch up.
		cluster.Network.SetBandwidth(cluster.GetAddress(leader), 4<<20)
		ctx, cancel := context.WithCancel(t.Context())
		var reader sync.WaitGroup
		defer reader.Wait()
		defer cancel()
		reader.Go(func() {
			for ctx.Err() == nil {
				_, _ = cluster.Client.Read(ctx, getAddress(dataShard, kindGetTime), nil) // Only its heartbeats matter.
			}
		})
		cluster.CrashNode((leader + 2) % 3)
		startTime := time.Now()
		if cluster.appendValue("last"); time.Since(startTime) > time.Second {
			t.Fatalf("a write waited for %v", time.Since(startTime))
		}
	})
}

// A query reads the log several times in sequence, on different connections.
func TestSilentLeaderCostsOneTimeoutOnAllConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		readInBulk := func() {
			_, err := cluster.Client.ReadBulk(t.Context(), getAddress(dataShard, kindList), nil)
			checkCode(t, err, errcode.OK)
		}
		readInBulk()
		cluster.Network.Isolate(cluster.GetAddress(cluster.FindLeader(dataShard)))
		startTime, outcome := time.Now(), startProposal(cluster.Client, "first")
		time.Sleep(700 * time.Millisecond)
		if readInBulk(); time.Since(startTime) > time.Second {
			t.Errorf("the read ended %s after the fault", time.Since(startTime))
		}
		checkCode(t, (<-outcome).err, errcode.OK)
	})
}
