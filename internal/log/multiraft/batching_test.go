package multiraft

import (
	"errors"
	"sync"
	"testing"
	"time"
)

const testBatchInterval = 4 * time.Millisecond

// setDelays makes every message and sync take delay, and lets the nodes measure the round trip.
func (c *testCluster) setDelays(delay time.Duration) {
	c.network.SetDelay(func(_, _ string) time.Duration { return delay })
	for _, n := range c.nodes {
		n.disk.SyncDelay.Store(int64(delay))
	}
	time.Sleep(time.Second)
}

// runDelayedCluster runs test on the leader of one group of three replicas, whose messages and syncs take delay each.
func runDelayedCluster(t *testing.T, delay time.Duration, test func(t *testing.T, c *testCluster, node *testNode, leader *testApplication)) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.setDelays(delay)
		node, leader := c.waitForLeader(0)
		test(t, c, node, leader)
	})
}

// runOpenLoopSteps starts stepCount writes and as many reads, 10,000 of each per second, and returns the longest latency.
func runOpenLoopSteps(t *testing.T, c *testCluster, leader *testApplication, stepCount int) time.Duration {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	var maxLatency time.Duration
	for range stepCount {
		for _, request := range []func() error{
			func() error { return <-leader.submitCommand(c.lastCommandID.Add(1), 64) },
			func() error { _, err := leader.readCommands(); return err },
		} {
			requests.Go(func() {
				startTime := time.Now()
				if err := request(); err != nil {
					t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				maxLatency = max(maxLatency, time.Since(startTime))
			})
		}
		time.Sleep(100 * time.Microsecond)
	}
	requests.Wait()
	return maxLatency
}

func TestBusyLeaderSendsOneFramePerFollowerAndInterval(t *testing.T) {
	const delay, stepCount, batchCount = time.Millisecond, 2000, 50
	runDelayedCluster(t, delay, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		initialFrameCount := node.getCounter("logvec_raft_sent_frames_total")
		if latency := runOpenLoopSteps(t, c, leader, stepCount); latency > testBatchInterval+3*delay {
			t.Errorf("max_latency=%v, expected one interval and one commit", latency)
		}
		// The margin covers heartbeats and probes.
		if count := node.getCounter("logvec_raft_sent_frames_total") - initialFrameCount; count > 2*batchCount+30 {
			t.Errorf("frame_count=%v in %d batches", count, batchCount)
		}
	})
}

func TestSlowFollowerDelaysNoRequest(t *testing.T) {
	const delay = time.Millisecond
	runDelayedCluster(t, delay, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		for _, follower := range c.getOtherNodes(node) {
			c.network.SetDelay(func(from, _ string) time.Duration {
				return map[bool]time.Duration{true: 30 * delay, false: delay}[from == follower.Name]
			})
			time.Sleep(time.Second)
			if latency := runOpenLoopSteps(t, c, leader, 500); latency > testBatchInterval+3*delay {
				t.Errorf("max_latency=%v with slow follower=%s, expected one interval and one commit", latency, follower.Name)
			}
		}
	})
}

func TestSequentialRequestsAreNotDelayed(t *testing.T) {
	const delay, stepCount = time.Millisecond, 50
	runDelayedCluster(t, delay, func(t *testing.T, c *testCluster, _ *testNode, leader *testApplication) {
		startTime := time.Now()
		for range stepCount {
			if err := errors.Join(c.tryWrite(0, 64), c.checkRead(leader)); err != nil {
				t.Fatal(err)
			}
		}
		if duration := time.Since(startTime); duration > stepCount*5*delay {
			t.Errorf("step_count=%d took %v, expected two round trips and one sync each", stepCount, duration)
		}
	})
}

func TestSequentialReadTakesOneRoundTripAndOneFramePerFollower(t *testing.T) {
	const delay, readCount = 3 * time.Millisecond, 50
	runDelayedCluster(t, delay, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		initialFrameCount := node.getCounter("logvec_raft_sent_frames_total")
		if duration := runSequentialReads(t, c, leader, readCount); duration > readCount*2*delay {
			t.Errorf("read_count=%d took %v, expected one round trip each", readCount, duration)
		}
		// The margin covers heartbeats and probes.
		if count := node.getCounter("logvec_raft_sent_frames_total") - initialFrameCount; count > 2*readCount+readCount/2 {
			t.Errorf("frame_count=%v for read_count=%d, expected one per read and follower", count, readCount)
		}
	})
}

func runSequentialReads(t *testing.T, c *testCluster, leader *testApplication, readCount int) time.Duration {
	startTime := time.Now()
	for range readCount {
		if err := c.checkRead(leader); err != nil {
			t.Fatal(err)
		}
	}
	return time.Since(startTime)
}

func TestIsolatedFollowerDelaysNoRequest(t *testing.T) {
	runDelayedCluster(t, 0, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		for _, follower := range c.getOtherNodes(node) {
			c.network.Isolate(follower.Address)
			if duration := runSequentialReads(t, c, leader, 100); duration > testBatchInterval {
				t.Errorf("sequential reads took %v with isolated follower=%s, expected at most one interval", duration, follower.Name)
			}
			if latency := runOpenLoopSteps(t, c, leader, 1000); latency > 2*testBatchInterval {
				t.Errorf("max_latency=%v with isolated follower=%s, expected at most two intervals", latency, follower.Name)
			}
			c.network.Heal()
			time.Sleep(time.Second + tickInterval/3)
		}
	})
}

func TestOpenLoopLoadLengthensBatchesOnAFastNetwork(t *testing.T) {
	const delay, stepCount, batchCount = 50 * time.Microsecond, 2000, 50
	runDelayedCluster(t, delay, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		initialFrameCount := node.getCounter("logvec_raft_sent_frames_total")
		var loads sync.WaitGroup
		for range minBusyRequestCount {
			loads.Go(func() { runOpenLoopSteps(t, c, leader, stepCount) })
		}
		loads.Wait()
		// The margin covers heartbeats and probes.
		if count := node.getCounter("logvec_raft_sent_frames_total") - initialFrameCount; count > 2*batchCount+30 {
			t.Errorf("frame_count=%v, expected 2 in each of %d batches", count, batchCount)
		}
		time.Sleep(testBatchInterval)
		if duration := runSequentialReads(t, c, leader, 10); duration > 10*2*delay {
			t.Errorf("10 sequential reads after the load took %v, expected one round trip each", duration)
		}
	})
}

func TestClosedLoopClientsKeepBatchesShort(t *testing.T) {
	const delay, maxThinkTime, clientCount, readCount = 250 * time.Microsecond, 500 * time.Microsecond, 32, 300
	runDelayedCluster(t, delay, func(t *testing.T, _ *testCluster, _ *testNode, leader *testApplication) {
		var clients sync.WaitGroup
		startTime := time.Now()
		for clientIndex := range time.Duration(clientCount) {
			clients.Go(func() {
				for range readCount {
					time.Sleep(maxThinkTime * (clientIndex + 1) / clientCount)
					if _, err := leader.readCommands(); err != nil {
						t.Error(err)
					}
				}
			})
		}
		clients.Wait()
		// Their total rate would select the whole interval.
		if period, maxPeriod := time.Since(startTime)/readCount, testBatchInterval/2; period > maxPeriod {
			t.Errorf("a client completed one read per %v, expected at most %v", period, maxPeriod)
		}
	})
}
