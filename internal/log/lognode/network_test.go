package lognode_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// blockingOutput blocks the Raft loop in its log line about a transfer of leadership, while isBlocking is set.
type blockingOutput struct {
	isBlocking atomic.Bool
	released   chan struct{}
}

func (o *blockingOutput) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("transferring leadership")) && o.isBlocking.Swap(false) {
		<-o.released
	}
	return len(line), nil
}

func TestNodeWithABlockedRaftLoopStopsServing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &blockingOutput{released: make(chan struct{})}
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.Logger = slog.New(slog.NewTextHandler(output, nil))
		}})
		time.Sleep(10 * time.Second)
		cluster.appendValue("first")
		leader := cluster.FindLeader(dataShard)
		node := cluster.GetNode(leader)
		output.isBlocking.Store(true)
		var shutdown sync.WaitGroup
		defer shutdown.Wait()
		defer close(output.released)
		shutdown.Go(func() { cluster.ShutDownNode(leader) })
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		if cluster.appendValue("second"); time.Since(startTime) > 1500*time.Millisecond {
			t.Errorf("the write took %v", time.Since(startTime))
		}
		if time.Sleep(1500*time.Millisecond - time.Since(startTime)); node.IsLeader(dataShard) {
			t.Error("the blocked node still serves its shard")
		}
		cluster.checkValues("first", "second")
	})
}

func TestLargeMessagesUseEstablishedConnectionsIfNewOnesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.appendValue("first")
		for index := range 3 {
			cluster.Network.RefuseNewConnections(cluster.GetAddress(index))
		}
		value, startTime := strings.Repeat("x", 1<<20), time.Now()
		cluster.appendValue(value)
		body, err := cluster.Client.ReadBulk(t.Context(), getAddress(dataShard, kindList), nil)
		if string(body) != "first\n"+value+"\n" || time.Since(startTime) > maxUnavailableTime {
			t.Errorf("read %d bytes after %v, error=%v", len(body), time.Since(startTime), err)
		}
	})
}

// startClusterWithLargeList stores a list of sizeMiB, and limits every link.
func startClusterWithLargeList(t *testing.T, sizeMiB, bytesPerSecond int) *testCluster {
	cluster := startCluster(t, lognodetest.Options{})
	for range sizeMiB {
		cluster.appendValue(strings.Repeat("x", 1<<20-1))
	}
	time.Sleep(10 * time.Second)
	cluster.Network.SetLinkBandwidth(bytesPerSecond)
	cluster.Network.LimitSendBuffers()
	return cluster
}

func (c *testCluster) checkBulkRead(sizeMiB int) {
	if body, err := c.Client.ReadBulk(c.t.Context(), getAddress(dataShard, kindList), nil); len(body) != sizeMiB<<20 {
		c.t.Errorf("read %d bytes, expected %d; error=%v", len(body), sizeMiB<<20, err)
	}
}

func TestBulkReadTimesOutOnlyWithoutProgress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLargeList(t, 24, 2<<20)
		cluster.checkBulkRead(24)
		for index := range 3 {
			cluster.Network.Isolate(cluster.GetAddress(index))
		}
		startTime := time.Now()
		_, err := cluster.Client.ReadBulk(t.Context(), getAddress(dataShard, kindList), nil)
		if checkCode(t, err, errcode.Unavailable); time.Since(startTime) != statemachine.RequestTimeout {
			t.Errorf("the read failed after %v", time.Since(startTime))
		}
		cluster.Network.Heal()
	})
}

func TestConcurrentLargeRepliesKeepTheirConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readCount, sizeMiB, mibPerSecond = 80, 4, 40
		cluster := startClusterWithLargeList(t, sizeMiB, mibPerSecond<<20)
		startTime := time.Now()
		var readers sync.WaitGroup
		for range readCount {
			readers.Go(func() { cluster.checkBulkRead(sizeMiB) })
		}
		if readers.Wait(); time.Since(startTime) > (readCount*sizeMiB/mibPerSecond+1)*time.Second {
			t.Errorf("the reads took %v", time.Since(startTime))
		}
	})
}

func TestCanceledLargeReadsDelayNoLaterRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLargeList(t, 4, 40<<20)
		for range 60 {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(5*time.Millisecond, cancel)
			_, err := cluster.Client.ReadBulk(ctx, getAddress(dataShard, kindList), nil)
			checkCode(t, err, errcode.Unavailable)
		}
		startTime := time.Now()
		if cluster.checkBulkRead(4); time.Since(startTime) > 4*time.Second {
			t.Errorf("the read took %v", time.Since(startTime))
		}
	})
}

func TestBulkReadKeepsItsProgressAcrossAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLargeList(t, 6, 1<<20)
		leader, startTime := cluster.FindLeader(dataShard), time.Now()
		time.AfterFunc(time.Second, func() {
			// The leader steps down, and then hears from its successor.
			for _, follower := range []int{(leader + 1) % 3, (leader + 2) % 3} {
				cluster.Network.Block(cluster.GetAddress(leader), cluster.GetAddress(follower))
			}
		})
		time.AfterFunc(1900*time.Millisecond, cluster.Network.Heal)
		if cluster.checkBulkRead(6); time.Since(startTime) > 7*time.Second {
			t.Errorf("the read took %v", time.Since(startTime))
		}
	})
}

func TestRelayUsesAnEstablishedConnectionIfNewOnesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.appendValue("first")
		cluster.Network.RefuseNewConnections(cluster.GetAddress(cluster.FindLeader(dataShard)))
		_, err := proposeValue(cluster.NewClient("writer"), "second")
		checkCode(t, err, errcode.OK)
	})
}

func TestRelayedBulkReadDoesNotTimeOutWhileTheRelayReceivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeMiB = 6
		cluster := startClusterWithLargeList(t, sizeMiB, 512<<10)
		defer cluster.Network.Heal()
		cluster.Network.Block("reader", cluster.GetAddress(cluster.FindLeader(dataShard)))
		client := cluster.NewClient("reader")
		var proposals sync.WaitGroup
		defer proposals.Wait()
		proposals.Go(func() {
			time.Sleep(3 * time.Second)
			startTime := time.Now()
			if _, err := proposeValue(client, "small"); err != nil || time.Since(startTime) > maxUnavailableTime {
				t.Errorf("a concurrent command has error=%v after %v, expected nil within %v", err, time.Since(startTime), maxUnavailableTime)
			}
		})
		if body, err := client.ReadBulk(t.Context(), getAddress(dataShard, kindList), nil); len(body) != sizeMiB<<20 {
			t.Errorf("read %d bytes, expected %d; error=%v", len(body), sizeMiB<<20, err)
		}
	})
}
