package chaos

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	unavailabilityLimit = 2 * time.Second
	// deadlineSlack allows for scheduling and the response's transfer.
	deadlineSlack = 250 * time.Millisecond
)

// TestFailoverTime measures the longest time for which any collection takes no write or answers no query,
// during a fault and after its end. Clients of a faulty query node must choose another, so it gets no probes.
func TestFailoverTime(t *testing.T) {
	if *measureFlag == 0 {
		t.Skip("asserts durations; set -chaos.measure")
	}
	c := startCluster(t, clusterOptions{logNodeCount: *replicasFlag, replicationFactor: *replicasFlag, compactorCount: 2, logFlags: churnFlags})
	paths := c.createProbeCollections()
	c.splitCollection(paths[0])
	clients := c.startLoad()
	c.measureFailoverTimes(paths)
	clients.finishAndCheck()
}

func (c *cluster) measureFailoverTimes(paths []string) {
	blockFlows := func(isBlocked func(f flow, target *node) bool) func(...*node) func() {
		return func(targets ...*node) func() {
			return c.network.blockFlows(func(f flow) bool { return isBlocked(f, targets[0]) })
		}
	}
	for _, targets := range [][]*node{c.logNodes, c.queryNodes} {
		for _, kind := range []struct {
			name   string
			inject func(...*node) func()
		}{
			{"kill", killNodes},
			{"pause", pauseNodes},
			{"isolate", c.isolateNodes},
			{"block connections from", blockFlows(func(f flow, target *node) bool { return f.dialer == target })},
			{"block connections to", blockFlows(func(f flow, target *node) bool {
				return f.dialer != target && (f.sender == target || f.receiver == target)
			})},
			{"separate from the log", blockFlows(func(f flow, target *node) bool {
				return f.sender == target && slices.Contains(c.logNodes, f.receiver) || f.receiver == target && slices.Contains(c.logNodes, f.sender)
			})},
			// This is last, because a slow log node leads no shard during its hold-down period.
			{"slow", slowNodes},
		} {
			var gaps []time.Duration
			for repetition := range *measureFlag {
				target := targets[repetition%len(targets)]
				stopProbes := c.startProbes(paths, target)
				time.Sleep(500 * time.Millisecond)
				undo := kind.inject(target)
				time.Sleep(2 * unavailabilityLimit)
				undo()
				c.waitUntilHealthy()
				time.Sleep(time.Second)
				result := stopProbes()
				if gaps = append(gaps, result.longestGap.Round(time.Millisecond)); result.longestGap > unavailabilityLimit || result.getError() != nil {
					defer c.t.Errorf("%s %s: a %s had no success for %s; error: %v", kind.name, target, result.slowestProbe, result.longestGap, result.getError())
				}
			}
			c.logEvent("%s, %s node: longest gaps %v", kind.name, targets[0].role, gaps)
		}
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1, logFlags: churnFlags})
	paths := c.createProbeCollections()[:8]
	for _, target := range slices.Concat(c.logNodes, c.queryNodes, c.compactors) {
		stopProbes := c.startProbes(paths, target)
		time.Sleep(4 * probeInterval)
		target.stopProcess(syscall.SIGTERM)
		target.startProcess()
		c.waitUntil(target.name+" is ready", target.checkReadiness)
		result := stopProbes()
		c.logEvent("restart of %s: successes=%d longest_gap=%s", target, result.successCount, result.longestGap)
		requireNoError(t, result.getError())
	}
}

// TestNoMajorityGivesExplicitErrors checks that warm collections are refused too, and that a write that got 503 stays absent.
func TestNoMajorityGivesExplicitErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1, logFlags: churnFlags})
	paths := c.createProbeCollections()
	for repetition := range max(1, 3**measureFlag) {
		requireNoError(t, new(c.startProbes(paths, nil)()).getError())
		kindIndex, id := (repetition+int(*seedFlag))%3, fmt.Sprint("refused-", repetition)
		undo := []func(...*node) func(){killNodes, pauseNodes, func(targets ...*node) func() {
			undoFirst, undoSecond := c.isolateNodes(targets[0]), c.isolateNodes(targets[1])
			return func() { undoFirst(); undoSecond() }
		}}[kindIndex](c.logNodes[:2]...)
		if kindIndex == 1 {
			time.Sleep(pollInterval) // SIGSTOP is asynchronous.
		}
		startTime, writeStatuses := time.Now(), make([]int, len(paths))
		var requests sync.WaitGroup
		for index, path := range paths {
			api := c.getAPI(c.queryNodes[index%len(c.queryNodes)])
			requests.Go(func() {
				var err error
				writeStatuses[index], err = sendWrite(api, path, id, 1)
				if writeStatuses[index] != http.StatusServiceUnavailable && writeStatuses[index] != http.StatusGatewayTimeout {
					t.Errorf("write has status=%d, expected 503 or 504: %v", writeStatuses[index], err)
				}
			})
			requests.Go(func() {
				if status, err := sendQuery(api, path); status != http.StatusServiceUnavailable {
					t.Errorf("query has status=%d, expected 503: %v", status, err)
				}
			})
		}
		requests.Wait()
		refusalTime := time.Since(startTime)
		undo()
		recovery := c.startProbes(paths, nil)()
		c.logEvent("%s of a majority: last refusal after %s, recovery after %s", []string{"kill", "pause", "isolation"}[kindIndex], refusalTime, recovery.longestGap)
		if *measureFlag > 0 && (refusalTime > statemachine.RequestTimeout+deadlineSlack || recovery.longestGap > unavailabilityLimit) {
			defer t.Errorf("refusal_time=%s or recovery_time=%s exceeds its limit", refusalTime, recovery.longestGap)
		}
		for index, path := range paths {
			if writeStatuses[index] == http.StatusServiceUnavailable && slices.Contains(c.getAPI(c.queryNodes[0]).GetIDs(t, path), id) {
				t.Errorf("id=%s is in %s, but its write got 503", id, path)
			}
		}
	}
}

// TestDeposedLeaderServesNoStaleRead wakes a paused leader behind a partition, where it still believes that
// it leads, while a query node on its side waits with reads that began after its successor's writes.
func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1, logFlags: churnFlags})
	paths := c.createProbeCollections()
	for repetition, logNode := range c.logNodes[:2] {
		id, reconnect, resume := fmt.Sprint("new-", repetition), c.isolateNodes(logNode, c.queryNodes[0]), pauseNodes(logNode)
		var requests sync.WaitGroup
		for _, path := range paths {
			c.waitUntil("the majority takes a write", func() error {
				_, err := sendWrite(c.getAPI(c.queryNodes[1]), path, id, 1)
				return err
			})
		}
		for _, path := range paths {
			requests.Go(func() {
				var answer struct{ IDs []string }
				_, err := c.getAPI(c.queryNodes[0]).SendRequest(t.Context(), http.MethodPost, path+"/get", nodetest.Object{}, &answer)
				if err == nil && !slices.Contains(answer.IDs, id) {
					t.Errorf("%s has ids=%v, without the acknowledged id=%s", path, answer.IDs, id)
				}
			})
		}
		time.Sleep(time.Second) // The query node gives up on the collections' owners.
		resume()
		time.Sleep(time.Second)
		reconnect()
		requests.Wait()
		c.waitUntilHealthy()
	}
}

// TestObjectStoreOutage writes until the backlog limit, with a query after every write.
func TestObjectStoreOutage(t *testing.T) {
	t.Parallel()
	const backlogLimit, batchSize = 4000, 200
	c := startCluster(t, clusterOptions{
		logNodeCount: 3, compactorCount: 1, logFlags: slices.Concat(churnFlags, []string{fmt.Sprint("--max-backlog-records=", backlogLimit)}),
	})
	api, paths := c.getAPI(c.queryNodes[0]), c.createProbeCollections()
	path, rowCount := api.GetOrCreateCollection(t, "outage"), 0
	writeAndQuery := func() (int, error) {
		ids, vectors := createRecords(rowCount, batchSize)
		status, err := api.SendRequest(context.Background(), http.MethodPost, path+"/add", nodetest.Object{"ids": ids, "embeddings": vectors}, nil)
		if err == nil {
			rowCount += batchSize
		}
		var answer struct{ IDs [1][1]string }
		api.RequireSuccess(t, http.MethodPost, path+"/query", nodetest.Object{"query_embeddings": vectors[batchSize-1:], "n_results": 1}, &answer)
		if expected := fmt.Sprint(rowCount - 1); answer.IDs[0][0] != expected {
			t.Fatalf("nearest id=%q, expected %q", answer.IDs[0][0], expected)
		}
		return status, err
	}
	getBacklog := func() int {
		var status struct {
			Count int `json:"num_unindexed_ops"`
		}
		api.RequireSuccess(t, http.MethodGet, path+"/indexing_status", nil, &status)
		return status.Count
	}
	for range 20 {
		_, err := writeAndQuery()
		requireNoError(t, err)
	}
	requireNoError(t, new(c.startProbes(paths[:4], nil)()).getError())
	stopProbes := c.startProbes(paths[:4], nil)

	restart, startTime := killNodes(c.storeNode), time.Now()
	status, err := writeAndQuery()
	for err == nil && rowCount < 10*backlogLimit {
		status, err = writeAndQuery()
	}
	backlog := getBacklog()
	c.logEvent("status=%d after %s at backlog=%d: %v", status, time.Since(startTime), backlog, err)
	if status != http.StatusTooManyRequests || backlog > backlogLimit || backlog < backlogLimit*3/4 {
		t.Errorf("status=%d at backlog=%d, expected 429 near backlog_limit=%d", status, backlog, backlogLimit)
	}
	result := stopProbes()
	c.logEvent("other collections: successes=%d longest_gap=%s", result.successCount, result.longestGap)
	requireNoError(t, result.getError())

	restart()
	c.logEvent("writes resumed after %s", c.waitUntil("a write succeeds", func() error {
		_, err := writeAndQuery()
		return err
	}))
	if storedCount := len(api.GetIDs(t, path)); storedCount != rowCount {
		t.Errorf("stored_count=%d, expected %d", storedCount, rowCount)
	}
}
