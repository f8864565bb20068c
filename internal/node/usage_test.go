package node_test

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/usage"
)

func TestUsageSurvivesSlotMovesAndFailovers(t *testing.T) {
	runCellCluster(t, 3, 3, func(c *cellCluster) {
		t := c.t
		const tenantCount, collectionCount, rowCount = 4, 24, 5
		type target struct{ tenantName, path string }
		var targets []target
		api, expected := c.GetAPI(0), map[string]usage.Counts{}
		for index := range collectionCount {
			var created struct{ ID string }
			name := fmt.Sprint("tenant-", index%tenantCount)
			if index < tenantCount {
				api.RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": name}, nil)
				api.RequireSuccess(t, http.MethodPost, "/tenants/"+name+"/databases", nodetest.Object{"name": "main"}, nil)
			}
			path := "/tenants/" + name + "/databases/main/collections"
			api.RequireSuccess(t, http.MethodPost, path, nodetest.Object{"name": fmt.Sprint("notes-", index)}, &created)
			targets = append(targets, target{name, path + "/" + created.ID})
		}
		// sendRequests writes and reads every collection through one server, which forwards most of the reads.
		sendRequests := func(serverIndex int) {
			for _, sent := range targets {
				records := nodetest.Object{"ids": []string{"a", "b", "c", "d", "e"}, "embeddings": [][]int{{1}, {2}, {3}, {4}, {5}}}
				c.GetAPI(serverIndex).RequireSuccess(t, http.MethodPost, sent.path+"/add", records, nil)
				c.GetAPI(serverIndex).RequireSuccess(t, http.MethodPost, sent.path+"/query", nodetest.Object{"query_embeddings": [][]int{{1}}}, nil)
				counts := expected[sent.tenantName]
				expected[sent.tenantName] = usage.Counts{
					ReadCount: counts.ReadCount + 1, ScannedRowCount: counts.ScannedRowCount + rowCount,
					WriteCount: counts.WriteCount + 1, WrittenRecordCount: counts.WrittenRecordCount + rowCount,
				}
			}
		}
		requireUsage := func(step string, liveRowCount uint64) {
			var page struct {
				Usage []struct {
					Tenant string
					usage.Figures
				}
			}
			c.GetAPI(1).RequireSuccess(t, http.MethodGet, "/usage", nil, &page)
			listed := map[string]usage.Counts{}
			for _, record := range page.Usage {
				if listed[record.Tenant] = record.Counts; record.LiveRowCount != liveRowCount || record.LiveBytes == 0 {
					t.Errorf("%s: record=%+v, expected live_rows=%d", step, record, liveRowCount)
				}
			}
			if !maps.Equal(listed, expected) {
				t.Fatalf("%s: counts=%+v, expected %+v", step, listed, expected)
			}
		}
		sendRequests(0)
		c.StartNodes(c.AddServer(), c.AddServer(), c.AddServer())
		sendRequests(1)
		c.waitForShardCount(24)
		sendRequests(2)
		time.Sleep(usage.MinSampleInterval + usage.ReportInterval)
		requireUsage("after slot moves", rowCount*collectionCount/tenantCount)

		sendRequests(0)
		c.ShutDownNode("server-0")
		requireUsage("after a shutdown", rowCount*collectionCount/tenantCount)
		c.StartNode("server-0")
		c.WaitUntilReady()

		for index := range tenantCount {
			api.RequireSuccess(t, http.MethodDelete, fmt.Sprint("/tenants/tenant-", index, "/databases/main/collections/notes-", index), nil, nil)
		}
		targets = targets[tenantCount:]
		sendRequests(1)
		c.CrashNode("server-2")
		time.Sleep(usage.MinSampleInterval + 2*usage.ReportInterval)
		requireUsage("after a crash", rowCount*(collectionCount/tenantCount-1))
	})
}
