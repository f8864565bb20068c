package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
)

// countAtTier returns the tier from which a server has answered a count.
func (c *cellCluster) countAtTier(serverIndex int, path string) (tier string, _ error) {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, c.Endpoints[serverIndex]+"/api/v2"+path+"/count", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("X-Chroma-Token", nodetest.AdminKey)
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return "", err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("count of path=%s has status=%d", path, response.StatusCode)
	}
	_ = response.Body.Close()
	return response.Header.Get("X-Logvec-Cache"), err
}

func (c *cellCluster) createCollections(collectionCount int) (paths []string) {
	for index := range collectionCount {
		paths = append(paths, c.GetAPI(0).GetOrCreateCollection(c.t, fmt.Sprint("memories-", index)))
		addRecord(c.t, c.GetAPI(0), paths[index], 0)
	}
	return paths
}

// No collection is busy, so no standby has its view before the warm-up.
func TestNoReadWaitsForALoadInARollingRestart(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 6, func(c *cellCluster) {
		paths, random := c.createCollections(24), rand.New(rand.NewPCG(1, 2))
		time.Sleep(time.Second)
		var readerIndex atomic.Int32
		var reads sync.WaitGroup
		ctx, cancel := context.WithCancel(c.t.Context())
		reads.Go(func() {
			for clock.SleepFor(ctx, 50*time.Millisecond) {
				if tier, err := c.countAtTier(int(readerIndex.Load()), paths[random.IntN(len(paths))]); err != nil || tier != "memory" {
					c.t.Errorf("tier=%q error=%v, expected a read from memory", tier, err)
				}
			}
		})
		for index, name := range c.Names {
			readerIndex.Store(int32(index+1) % 3)
			time.Sleep(time.Second)
			c.ShutDownNode(name)
			c.waitForOwnedShards(0, 3, slices.Delete(slices.Clone(c.Names), index, index+1)...)
			c.StartNode(name)
			c.waitForOwnedShards(10*time.Second, 2, c.Names...)
		}
		cancel()
		reads.Wait()
	})
}

func TestServersThatStopTogetherDoNotWaitForHandovers(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 6, func(c *cellCluster) {
		c.createCollections(24)
		time.Sleep(time.Second)
		startTime := time.Now()
		var stops sync.WaitGroup
		for _, name := range c.Names {
			stops.Go(func() { c.GetNode(name).HandOverShards(c.t.Context()) })
		}
		if stops.Wait(); time.Since(startTime) > time.Second {
			c.t.Errorf("the handovers took %s, expected at most 1s", time.Since(startTime))
		}
		c.requireReadiness(false, time.Millisecond, c.Names...)
	})
}

func TestStandbyAnswersFromItsDiskAfterACrash(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	options := nodetest.Options{ServerCount: 3, ShardCount: 6, ConfigureServer: func(config *node.ServerConfig) {
		config.CacheDirectory, config.Query.DiskCacheBytes = directory+"/"+config.Log.Name, 64<<20
	}}
	runCellClusterWithOptions(t, options, 0, func(c *cellCluster) {
		paths := c.createCollections(24)
		time.Sleep(45 * time.Second) // The standby waits for merges.
		c.CrashNode(c.Names[0])
		c.waitForOwnedShards(2*time.Second, 3, c.Names[1:]...)
		tierCounts := map[string]int{}
		for _, path := range paths {
			tier, err := c.countAtTier(1, path)
			requireNoError(c.t, err)
			tierCounts[tier]++
		}
		if tierCounts["disk"] == 0 || tierCounts["disk"]+tierCounts["memory"] != len(paths) {
			c.t.Errorf("tier_counts=%v, expected reads from the disk and none from the object store", tierCounts)
		}
	})
}

func TestFullDiskCacheKeepsItsShardsThroughTheRestartOfAPeer(t *testing.T) {
	t.Parallel()
	const collectionCount, documentBytes = 120, 15 << 10
	directory, registry := t.TempDir(), prometheus.NewRegistry()
	options := nodetest.Options{ServerCount: 3, ShardCount: 6, ConfigureServer: func(config *node.ServerConfig) {
		// The cache has room for half of the collections, and a server owns a third.
		config.CacheDirectory, config.Query.DiskCacheBytes = directory+"/"+config.Log.Name, collectionCount/2*(documentBytes+5<<10)
		if config.Log.Name == "server-1" {
			config.Log.Registerer = registry
		}
	}}
	runCellClusterWithOptions(t, options, 0, func(c *cellCluster) {
		countFetches := func() float64 {
			families, err := registry.Gather()
			requireNoError(c.t, err)
			index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == "logvec_cache_fill_fetches_total" })
			return families[index].GetMetric()[0].GetCounter().GetValue()
		}
		record := nodetest.Object{"ids": []string{"a"}, "embeddings": [][]int{{1}}, "documents": []string{strings.Repeat("a", documentBytes)}}
		for index := range collectionCount {
			api := c.GetAPI(0)
			api.RequireSuccess(c.t, http.MethodPost, api.GetOrCreateCollection(c.t, fmt.Sprint("memories-", index))+"/add", record, nil)
			time.Sleep(300 * time.Millisecond) // A pack has few collections.
		}
		time.Sleep(time.Minute)
		initialCount := countFetches()
		c.ShutDownNode(c.Names[0])
		if time.Sleep(time.Minute); countFetches() > initialCount {
			c.t.Errorf("the fill has sent %v GETs for inherited shards, expected none", countFetches()-initialCount)
		}
	})
}

func TestStoppingServerHandsOverToASlowPeerToo(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 6, func(c *cellCluster) {
		c.createCollections(24)
		c.Network.SetDelay(func(from, to string) time.Duration {
			if (from == c.Names[2]) != (to == c.Names[2]) {
				return 40 * time.Millisecond
			}
			return 0
		})
		c.waitForOwnedShards(10*time.Second, 3, c.Names[:2]...)
		startTime := time.Now()
		if c.GetNode(c.Names[0]).HandOverShards(c.t.Context()); time.Since(startTime) > node.HandoverTimeout/2 {
			c.t.Errorf("the handovers took %s, expected at most %s", time.Since(startTime), node.HandoverTimeout/2)
		}
		c.waitForOwnedShards(time.Second, 3, c.Names[1:]...)
	})
}
