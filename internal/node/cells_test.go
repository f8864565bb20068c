package node_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// cellCluster is a cluster of servers, and a member that follows its map.
type cellCluster struct {
	*nodetest.Cluster
	*membership.Member
	t             *testing.T
	administrator *membership.Client
}

func runCellCluster(t *testing.T, serverCount, shardCount int, test func(c *cellCluster)) {
	runCellClusterWithDelay(t, serverCount, shardCount, 0, test)
}

func runCellClusterWithDelay(t *testing.T, serverCount, shardCount int, delay time.Duration, test func(c *cellCluster)) {
	runCellClusterWithOptions(t, nodetest.Options{ServerCount: serverCount, ShardCount: shardCount}, delay, test)
}

func runCellClusterWithOptions(t *testing.T, options nodetest.Options, delay time.Duration, test func(c *cellCluster)) {
	options.ConfigureLog = func(config *node.LogConfig) { config.Policy.FlushAge, config.ReplacementDelay = 2*time.Second, delay }
	synctest.Test(t, func(t *testing.T) {
		c := &cellCluster{t: t, Cluster: nodetest.Start(t, options)}
		client, err := logclient.Connect(t.Context(), logclient.Config{Seeds: c.GetSeeds(), Network: c.Network.GetHost("client")})
		if err != nil {
			t.Fatal(err)
		}
		c.administrator = membership.NewClient(client)
		c.Member = membership.StartMember(membership.MemberConfig{Node: placement.Node{Name: "observer", Role: placement.RoleCompactor}, Client: client})
		defer c.Close()
		defer client.Close()
		time.Sleep(2 * time.Second)
		test(c)
	})
}

// startLoad adds a record to each of collectionCount collections at every interval, and counts them at another server.
// Every request must succeed.
func (c *cellCluster) startLoad(collectionCount int, interval time.Duration, writer, reader nodetest.API) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for index := range collectionCount {
		path := writer.GetOrCreateCollection(c.t, fmt.Sprint("memories-", index))
		clients.Go(func() {
			for expectedCount := 1; clock.SleepFor(ctx, interval); expectedCount++ {
				var count int
				record := nodetest.Object{"ids": []string{fmt.Sprint(expectedCount)}, "embeddings": [][]int{{1}}}
				_, err := writer.SendRequest(context.Background(), http.MethodPost, path+"/add", record, nil)
				if err == nil {
					_, err = reader.SendRequest(context.Background(), http.MethodGet, path+"/count", nil, &count)
				}
				if err != nil || count != expectedCount {
					c.t.Errorf("count=%d, expected %d; error=%v", count, expectedCount, err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// countOwnedShards returns the data shards that a machine both leads and serves.
func (c *cellCluster) countOwnedShards(machine string) (shardCount int) {
	current := c.GetMap()
	for index, shard := range current.Shards[1:] {
		if shard.Leader.Machine == machine && current.Ranges[index].Owners[0].Machine == machine {
			shardCount++
		}
	}
	return shardCount
}

func (c *cellCluster) waitForOwnedShards(timeout time.Duration, expectedCount int, machines ...string) {
	c.t.Helper()
	startTime := time.Now()
	nodetest.WaitUntil(c.t, fmt.Sprintf("each of %v owns %d shards", machines, expectedCount), func() bool {
		return !slices.ContainsFunc(machines, func(machine string) bool { return c.countOwnedShards(machine) != expectedCount })
	})
	if c.t.Logf("each of %v owns %d shards after %s", machines, expectedCount, time.Since(startTime)); time.Since(startTime) > timeout {
		c.t.Errorf("that exceeds timeout=%s", timeout)
	}
}

func (c *cellCluster) getStatus() *membership.Status {
	status, err := c.administrator.GetStatus(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

func TestAddingAndDrainingACellFailsNoRequest(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 12, func(c *cellCluster) {
		founders, added := c.Names, []string{c.AddServer(), c.AddServer(), c.AddServer()}
		defer c.startLoad(24, 500*time.Millisecond, c.GetAPI(0), c.GetAPI(1))()
		c.StartNodes(added...)
		c.waitForOwnedShards(time.Minute, 2, c.Names...)
		for _, name := range founders[:3] {
			if err := c.administrator.DrainNode(c.t.Context(), name); err != nil {
				c.t.Fatal(err)
			}
		}
		c.waitForOwnedShards(time.Minute, 4, added...)
		nodetest.WaitUntil(c.t, "the founders are drained", func() bool {
			return !slices.ContainsFunc(c.getStatus().Nodes[:3], func(status membership.NodeStatus) bool { return status.State != membership.StateDrained })
		})
	})
}

func TestOwnershipFollowsAnElectionAndReturns(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 6, func(c *cellCluster) {
		for _, name := range c.Names { // One of them leads the system shard.
			c.CrashNode(name)
			c.waitForOwnedShards(2*time.Second, 0, name)
			c.StartNode(name)
			c.waitForOwnedShards(10*time.Second, 2, c.Names...)
		}
	})
}

func TestSlowServerHandsOverToWarmSuccessors(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 6, func(c *cellCluster) {
		countLoads := func() (loadCount float64) {
			for _, status := range c.getStatus().Nodes {
				loadCount += status.Statistics["disk_read_count"] + status.Statistics["cold_read_count"]
			}
			return loadCount
		}
		api := c.GetAPI(1)
		var paths []string
		for index := range 18 {
			paths = append(paths, api.GetOrCreateCollection(c.t, fmt.Sprint("memories-", index)))
			addRecord(c.t, api, paths[index], 0)
		}
		ctx, cancel := context.WithCancel(context.Background())
		var reads sync.WaitGroup
		defer reads.Wait()
		defer cancel()
		reads.Go(func() {
			for clock.SleepFor(ctx, 80*time.Millisecond) {
				for _, path := range paths {
					reads.Go(func() {
						if _, err := api.SendRequest(context.Background(), http.MethodGet, path+"/count", nil, nil); err != nil {
							c.t.Error(err)
						}
					})
				}
			}
		})
		time.Sleep(6 * time.Second)
		initialLoadCount := countLoads()
		c.Network.SetDelay(func(from, to string) time.Duration {
			return map[bool]time.Duration{true: 20 * time.Millisecond}[from == "server-0" || to == "server-0"]
		})
		c.waitForOwnedShards(10*time.Second, 0, "server-0")
		if time.Sleep(2 * time.Second); countLoads() > initialLoadCount {
			c.t.Errorf("%v reads waited for a load", countLoads()-initialLoadCount)
		}
	})
}
