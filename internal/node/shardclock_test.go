package node_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

// isolateEachLogNode causes elections in every shard, after which the leaderships return. It takes 3 intervals.
func isolateEachLogNode(cluster *nodetest.Cluster, interval time.Duration, runAfterEach func()) {
	const isolationDuration = 2 * time.Second
	for _, name := range []string{"log-0", "log-1", "log-2"} {
		cluster.Network.Isolate(name)
		time.Sleep(isolationDuration)
		cluster.Network.Heal()
		time.Sleep(interval - isolationDuration)
		runAfterEach()
	}
}

func TestElectionsAddNoDebtToARateQuota(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodetest.Options{})
		api := cluster.GetAPI(0)
		api.RequireSuccess(t, http.MethodPut, defaultTenantPath+"/quota", nodetest.Object{"requests_per_second": 1000}, nil)
		sendRequests := func() {
			for range 5 {
				api.RequireSuccess(t, http.MethodGet, defaultTenantPath+"/databases", nil, nil)
				time.Sleep(100 * time.Millisecond)
			}
		}
		time.Sleep(100 * time.Second)
		sendRequests()
		isolateEachLogNode(cluster, 15*time.Second, func() {
			sendRequests()
			time.Sleep(30 * time.Second)
			sendRequests()
		})
	})
}

func TestElectionsDoNotRestartTheTimersOfAnIdleShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const timerDuration = 2 * time.Minute
		cluster := nodetest.Start(t, nodetest.Options{ShardCount: 1, ConfigureLog: func(config *node.LogConfig) {
			config.Policy.FlushAge, config.Backup.Interval = timerDuration, timerDuration
		}})
		api := cluster.GetAPI(0)
		api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, "memories")+"/add", nodetest.Object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}, nil)
		time.Sleep(80 * time.Second)
		isolateEachLogNode(cluster, 4*time.Second, func() {})
		time.Sleep(time.Minute)
		for _, prefix := range []string{"segments/", "backups/"} {
			if objects, _ := cluster.Store.ListObjects(t.Context(), prefix, "", 1); len(objects) == 0 {
				t.Errorf("prefix=%s has no object 152s after a timer of %v started", prefix, timerDuration)
			}
		}
	})
}
