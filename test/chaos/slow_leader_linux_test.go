package chaos

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// measureWriteLatencies writes to every collection for duration, with one client each, and returns the sorted latencies.
func (c *cluster) measureWriteLatencies(paths []string, duration time.Duration) (latencies []time.Duration) {
	var mutex sync.Mutex // guards latencies
	var clients sync.WaitGroup
	for _, path := range paths {
		clients.Go(func() {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
				startTime := time.Now()
				if _, err := sendWrite(c.getAPI(c.queryNodes[0]), path, "id", 1); err != nil {
					c.t.Errorf("write to %s: %v", path, err)
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(startTime))
				mutex.Unlock()
				// The interval exceeds the fault's cycle, so that slow collections get as many samples as others.
				time.Sleep(time.Until(startTime.Add(370 * time.Millisecond)))
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestSlowLogNodeLosesItsLeaderships(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1})
	paths, target := c.createProbeCollections(), c.logNodes[1]
	logLatencies := func(phase string, duration time.Duration) {
		latencies := c.measureWriteLatencies(paths, duration)
		c.logEvent("%s: write p50=%s p90=%s max=%s", phase, latencies[len(latencies)/2], latencies[len(latencies)*9/10], latencies[len(latencies)-1])
	}
	checkNoLeadership := func() error {
		status, err := c.membership.GetStatus(t.Context())
		if err != nil {
			return err
		}
		for _, shard := range status.Shards {
			if shard.Leader == "" || shard.Leader == target.name {
				return fmt.Errorf("shard=%+v", shard)
			}
		}
		return nil
	}
	logLatencies("healthy", 2*time.Second)
	defer slowNodes(target)()
	startTime := time.Now()
	logLatencies("slow leader", 2*time.Second)
	c.waitUntil(target.name+" leads no shard", checkNoLeadership)
	c.logEvent("the status shows new leaders after %s", time.Since(startTime))
	logLatencies("slow follower", 5*time.Second)
	c.waitUntil(target.name+" still leads no shard", checkNoLeadership)
}
