package node_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// requireStageTime sends a traced request, and requires delay in stage, and nearly no time in the other stages.
func requireStageTime(t *testing.T, api nodetest.API, path, body string, stage stages.Stage, delay time.Duration) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, api.Endpoint+"/api/v2"+path, strings.NewReader(body))
	if err != nil {
		t.Error(err)
		return
	}
	request.Header.Set("Authorization", "Bearer "+api.Key)
	request.Header.Set("Traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01")
	startTime := time.Now()
	response, err := api.HTTPClient.Do(request)
	if err != nil {
		t.Error(err)
		return
	}
	defer func() { _ = response.Body.Close() }()
	timing := response.Header.Get("Server-Timing")
	durations, _ := stages.ParseServerTiming(timing)
	if response.StatusCode/100 != 2 || (durations[stage]-delay).Abs() > delay/5 || durations.GetSum()-durations[stage] > delay/5 ||
		durations.GetSum() > time.Since(startTime) {
		t.Errorf("%s%s: status=%d timing=%q, expected %v in stage=%v", api.Endpoint, path, response.StatusCode, timing, delay, stage)
	}
}

// Of the two query nodes, one owns the collection and the other forwards its reads.
func TestInjectedDelaysAppearInTheirStages(t *testing.T) {
	const delay, queryBody = 60 * time.Millisecond, `{"query_embeddings":[[1]],"include":[]}`
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{
			ShardCount:     1,
			ConfigureLog:   func(config *node.LogConfig) { config.Policy.FlushAge = time.Second },
			ConfigureQuery: func(config *node.QueryConfig) { config.Query.DisableFill = true },
		})
		apis := []nodetest.API{c.GetAPI(0), c.GetAPI(1)}
		path, otherPath := apis[0].GetOrCreateCollection(t, "memories"), apis[0].GetOrCreateCollection(t, "other")
		// The records exceed a barrier's page, so a new view loads their segment instead of replaying the log.
		for _, id := range []string{"a", "b", "c"} {
			record := nodetest.Object{"ids": []string{id}, "embeddings": [][]int{{1}}, "documents": []string{strings.Repeat(id, 600<<10)}}
			apis[0].RequireSuccess(t, http.MethodPost, path+"/add", record, nil)
		}
		time.Sleep(time.Minute)
		for _, name := range []string{"query-0", "query-1"} {
			c.ShutDownNode(name)
		}
		c.StartNodes("query-0", "query-1")
		c.WaitUntilReady()
		time.Sleep(10 * time.Second)

		c.Store.SetInterceptor(func(_ context.Context, _ objectstore.Method, _ string, execute func() error) error {
			time.Sleep(delay)
			return execute()
		})
		// One request loads the collection, and the others wait for its barrier.
		var clients sync.WaitGroup
		for index := range 2 * len(apis) {
			clients.Go(func() { requireStageTime(t, apis[index%len(apis)], path+"/query", queryBody, stages.Load, delay) })
		}
		clients.Wait()
		c.Store.SetInterceptor(nil)

		c.Network.SetDelay(func(from, to string) time.Duration {
			if strings.HasPrefix(from, "query") && strings.HasPrefix(to, "log") {
				return delay
			}
			return 0
		})
		for _, api := range apis {
			time.Sleep(time.Second)
			requireStageTime(t, api, path+"/query", queryBody, stages.Log, delay)
			// A write takes one round trip if its node has heard from the leader since the collection's previous write.
			api.RequireSuccess(t, http.MethodPost, otherPath+"/upsert", nodetest.Object{"ids": []string{"a"}, "embeddings": [][]int{{3}}}, nil)
			requireStageTime(t, api, path+"/upsert", `{"ids":["a"],"embeddings":[[2]]}`, stages.Log, delay)
		}
	})
}
