package multiraft

import (
	"sync"
	"testing"
	"time"
)

const testBatchInterval = 4 * time.Millisecond

// runPacedCluster runs test on the leader of one group of three replicas, whose messages take delay.
func runPacedCluster(t *testing.T, delay time.Duration, test func(t *testing.T, c *testCluster, node *testNode, leader *testApplication)) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.stopAllNodes()
		c.adjustConfig = func(config *Config) { config.BatchInterval = testBatchInterval }
		c.network.SetDelay(func(_, _ string) time.Duration { return delay })
		c.startNodes(c.nodes...)
		c.waitForLeader(0)
		time.Sleep(maxLatencyAge)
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
	const delay, stepCount, intervalCount = time.Millisecond, 2000, 50
	runPacedCluster(t, delay, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		initialFrameCount := node.getCounter("logvec_raft_sent_frames_total")
		if latency := runOpenLoopSteps(t, c, leader, stepCount); latency > testBatchInterval+3*delay {
			t.Errorf("max_latency=%v, expected one interval and one round trip", latency)
		}
		// The margin covers the first, shorter intervals, heartbeats and probes.
		if count := node.getCounter("logvec_raft_sent_frames_total") - initialFrameCount; count > 2*intervalCount+30 {
			t.Errorf("frame_count=%v in %d intervals", count, intervalCount)
		}
	})
}

func TestBusyLeaderCommitsWithOneFollower(t *testing.T) {
	runPacedCluster(t, 0, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		c.network.Isolate(c.getOtherNodes(node)[0].Address)
		if latency := runOpenLoopSteps(t, c, leader, 1000); latency > 2*testBatchInterval {
			t.Errorf("max_latency=%v, expected at most two intervals", latency)
		}
		c.network.Heal()
	})
}

func TestSequentialReadsAreNeitherDelayedNorHedged(t *testing.T) {
	const delay, readCount = 3 * time.Millisecond, 50
	runPacedCluster(t, delay, func(t *testing.T, c *testCluster, node *testNode, leader *testApplication) {
		initialFrameCount, startTime := node.getCounter("logvec_raft_sent_frames_total"), time.Now()
		for range readCount {
			if err := c.checkRead(leader); err != nil {
				t.Fatal(err)
			}
		}
		if duration := time.Since(startTime); duration > readCount*2*delay {
			t.Errorf("%d reads took %v, expected one round trip each", readCount, duration)
		}
		if count := node.getCounter("logvec_raft_sent_frames_total") - initialFrameCount; count > readCount*3/2 {
			t.Errorf("frame_count=%v for %d reads, expected one each", count, readCount)
		}
	})
}

func TestIntervalFollowsTheArrivals(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount                  int
		arrivalSpan, expectedInterval time.Duration
		hasLargeEntry                 bool
	}{
		"few requests":      {requestCount: minPacedRequestCount - 1, arrivalSpan: time.Millisecond},
		"closed loop":       {requestCount: 64, arrivalSpan: 400 * time.Microsecond, expectedInterval: 500 * time.Microsecond},
		"open loop":         {requestCount: 64, arrivalSpan: testBatchInterval, expectedInterval: testBatchInterval},
		"after a large one": {requestCount: 64, arrivalSpan: testBatchInterval, hasLargeEntry: true},
	} {
		startTime := time.Now()
		pacer := &batchPacer{maxInterval: testBatchInterval, epoch: startTime, batchTime: startTime, hasLargeEntry: test.hasLargeEntry}
		for range test.requestCount {
			pacer.recordArrival(startTime.Add(test.arrivalSpan))
		}
		now := startTime.Add(testBatchInterval)
		pacer.recordBatch(now)
		if interval := max(0, pacer.holdEndTime.Sub(now)); interval != test.expectedInterval || pacer.isHolding.Load() != (interval > 0) {
			t.Errorf("%s: interval=%v, expected %v", name, interval, test.expectedInterval)
		}
	}
}
