package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

func startCluster(t *testing.T) *nodetest.Cluster {
	return nodetest.Start(t, nodetest.Options{ConfigureLog: func(config *node.LogConfig) { config.Policy.FlushAge = time.Second }})
}

func addRecord(t *testing.T, api nodetest.API, path string, index int) string {
	t.Helper()
	id := fmt.Sprint("record-", index)
	api.RequireSuccess(t, http.MethodPost, path+"/add", nodetest.Object{"ids": []string{id}, "embeddings": [][]int{{index, 1}}}, nil)
	return id
}

func requireIDs(t *testing.T, api nodetest.API, path string, expected []string) {
	t.Helper()
	if ids := api.GetIDs(t, path); !slices.Equal(ids, expected) {
		t.Fatalf("ids = %v, expected %v", ids, expected)
	}
}

func TestRecordsSurviveFlushAndPowerLossOfEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		path := cluster.GetAPI(0).GetOrCreateCollection(t, "memories")
		expected := []string{addRecord(t, cluster.GetAPI(0), path, 0)}
		requireIDs(t, cluster.GetAPI(1), path, expected)
		time.Sleep(3 * time.Second)
		if objects, err := cluster.Store.ListObjects(t.Context(), collection.SegmentKeyPrefix, "", 1); len(objects) == 0 {
			t.Fatalf("no segment was flushed; error = %v", err)
		}
		expected = append(expected, addRecord(t, cluster.GetAPI(1), path, 1))

		for _, name := range cluster.Names {
			cluster.CrashNode(name)
		}
		for _, name := range cluster.Names {
			cluster.StartNode(name)
		}
		cluster.WaitUntilReady()
		if reopenedPath := cluster.GetAPI(1).GetOrCreateCollection(t, "memories"); reopenedPath != path {
			t.Fatalf("collection path = %s, expected %s", reopenedPath, path)
		}
		requireIDs(t, cluster.GetAPI(0), path, expected)
	})
}

func TestRecreatedNameHasNoDimension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		writer, reader := cluster.GetAPI(0), cluster.GetAPI(1)
		requireDimension := func(expected int) {
			t.Helper()
			// The second read is answered with a cached dimension.
			for range 2 {
				var described struct{ Dimension int }
				if reader.RequireSuccess(t, http.MethodGet, nodetest.DefaultCollectionsPath+"/memories", nil, &described); described.Dimension != expected {
					t.Fatalf("dimension = %d, expected %d", described.Dimension, expected)
				}
			}
		}
		for range 2 {
			path := writer.GetOrCreateCollection(t, "memories")
			requireDimension(0)
			addRecord(t, writer, path, 0)
			requireDimension(2)
			writer.RequireSuccess(t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/memories", nil, nil)
		}
	})
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		path := cluster.GetAPI(0).GetOrCreateCollection(t, "memories")
		var expected []string
		for index, name := range cluster.Names {
			api := cluster.GetAPI(0)
			if name == "query-0" {
				api = cluster.GetAPI(1)
			}
			cluster.ShutDownNode(name)
			expected = append(expected, addRecord(t, api, path, index))
			requireIDs(t, api, path, expected)
			cluster.StartNode(name)
			cluster.WaitUntilReady()
		}
	})
}

func TestTenantKeyWorksAtOnceAndEndsWithItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		admin, customer := cluster.GetAPI(0), cluster.GetAPI(1)
		var created struct{ Key string }
		admin.RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": "acme"}, nil)
		admin.RequireSuccess(t, http.MethodPost, "/tenants/acme/keys", nodetest.Object{}, &created)
		customer.Key = created.Key
		customer.RequireSuccess(t, http.MethodPost, "/tenants/acme/databases", nodetest.Object{"name": "agents"}, nil)

		admin.RequireSuccess(t, http.MethodDelete, "/tenants/acme", nil, nil)
		admin.RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": "acme"}, nil)
		for api, expected := range map[nodetest.API]int{customer: http.StatusUnauthorized, cluster.GetAPI(1): http.StatusNotFound} {
			if status, err := api.SendRequest(t.Context(), http.MethodGet, "/tenants/acme/databases/agents", nil, nil); status != expected {
				t.Fatalf("status = %d, expected %d; error = %v", status, expected, err)
			}
		}
	})
}
