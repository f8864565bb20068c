package node_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/uplink"
)

var serverCountFlag = flag.Int("servers", 36, "size of the larger cluster in TestIdleTrafficStaysWithinTheCell")

// measureWriteRates returns the socket writes per second of an idle cluster, by sender and receiver.
func (c *cellCluster) measureWriteRates() map[[2]string]float64 {
	const seconds = 10
	var mutex sync.Mutex // guards rates
	rates := map[[2]string]float64{}
	c.Network.SetDelay(func(from, to string) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		rates[[2]string{from, to}] += 1.0 / seconds
		return 0
	})
	time.Sleep(seconds * time.Second)
	c.Network.SetDelay(nil)
	mutex.Lock()
	defer mutex.Unlock()
	return maps.Clone(rates)
}

// desynchronizeTimers shifts the phase of each cell's batches, with round trips above uplink.BatchInterval.
func (c *cellCluster) desynchronizeTimers() {
	time.Sleep(5 * time.Second)
	c.Network.SetDelay(func(_, _ string) time.Duration { return rand.N(100 * time.Millisecond) })
	time.Sleep(2 * time.Second)
	c.Network.SetDelay(nil)
}

// listAggregators returns the leader of each cell's lowest shard.
func listAggregators(current *placement.Map) map[placement.CellID]string {
	names := map[placement.CellID]string{}
	for _, shard := range slices.Backward(current.Shards) {
		names[shard.Cell] = shard.Leader.Name
	}
	return names
}

func TestIdleTrafficStaysWithinTheCell(t *testing.T) {
	t.Parallel()
	const maxUplinkRate = 15
	var maxRates []float64
	for _, serverCount := range []int{15, *serverCountFlag} {
		runCellCluster(t, serverCount, serverCount, func(c *cellCluster) {
			c.desynchronizeTimers()
			time.Sleep(13 * time.Second)
			current := c.GetMap()
			aggregators, sentRates, uplinkCounts := listAggregators(current), map[string]float64{}, map[string]int{}
			for link, rate := range c.measureWriteRates() {
				sender, receiver := current.Members[link[0]], current.Members[link[1]]
				if sentRates[sender.Name] += rate; sender.Cell == receiver.Cell || slices.Contains(link[:], "client") {
					continue
				}
				if uplinkCounts[sender.Name]++; link != [2]string{aggregators[sender.Cell], aggregators[receiver.Cell]} || rate > maxUplinkRate {
					c.t.Errorf("link=%v leaves the cell, and has %.1f writes per second", link, rate)
				}
			}
			maxAggregatorRate, maxUplinkCount := slices.Max(slices.Collect(maps.Values(sentRates))), slices.Max(slices.Collect(maps.Values(uplinkCounts)))
			if maxUplinkCount > uplink.MaxChildCount+1 {
				c.t.Errorf("a server writes to %d other cells", maxUplinkCount)
			}
			maps.DeleteFunc(sentRates, func(name string, _ float64) bool { return uplinkCounts[name] > 0 })
			maxRates = append(maxRates, slices.Max(slices.Collect(maps.Values(sentRates))))
			c.t.Logf("server_count=%d: at most %.0f writes per second and server, and %.0f at an aggregator, which reaches %d other cells",
				serverCount, maxRates[len(maxRates)-1], maxAggregatorRate, maxUplinkCount)
		})
	}
	if maxRates[1] > maxRates[0]*5/4 {
		t.Errorf("writes per second and server grew from %.0f to %.0f", maxRates[0], maxRates[1])
	}
}

func TestServerStaysRegisteredWhileItsCellHasNoQuorum(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 6, 6, func(c *cellCluster) {
		time.Sleep(15 * time.Second)
		initial := c.GetMap()
		cell := slices.DeleteFunc(slices.Clone(initial.LogNodes), func(member *placement.Member) bool { return member.Cell == initial.Shards[0].Cell })
		c.CrashNode(cell[0].Name)
		c.CrashNode(cell[1].Name)
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			if !slices.ContainsFunc(c.GetMap().QueryNodes, func(member *placement.Member) bool { return member.Machine == cell[2].Name }) {
				c.t.Fatalf("the query node of %s has expired", cell[2].Name)
			}
		}
	})
}

// The cluster has two levels of cells below that of the system shard.
func TestEveryCellRefusesARevokedKeyWithinOneBatchInterval(t *testing.T) {
	t.Parallel()
	const serverCount = 3 * (uplink.MaxChildCount + 2)
	runCellCluster(t, serverCount, serverCount/3, func(c *cellCluster) {
		const tenantPath = "/tenants/default_tenant"
		for index := range 8 {
			var created struct{ ID, Key string }
			requireStatus := func(expected int) {
				for serverIndex := range serverCount {
					api := c.GetAPI(serverIndex)
					api.Key = created.Key
					if status, err := api.SendRequest(c.t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != expected {
						c.t.Fatalf("server %d: status=%d, expected %d: %v", serverIndex, status, expected, err)
					}
				}
			}
			c.GetAPI(0).RequireSuccess(c.t, http.MethodPost, tenantPath+"/keys", nil, &created)
			requireStatus(http.StatusOK)
			time.Sleep(time.Duration(index) * 37 * time.Millisecond)
			c.GetAPI(0).RequireSuccess(c.t, http.MethodDelete, tenantPath+"/keys/"+created.ID, nil, nil)
			time.Sleep(uplink.BatchInterval + 5*time.Millisecond)
			requireStatus(http.StatusUnauthorized)
		}
	})
}
