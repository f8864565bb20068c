package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	// probeCollectionCount makes it likely that every shard and every query node has a collection.
	probeCollectionCount = 20
	probeInterval        = 25 * time.Millisecond
)

func (c *cluster) createProbeCollections() (paths []string) {
	for index := range probeCollectionCount {
		paths = append(paths, c.getAPI(c.queryNodes[0]).GetOrCreateCollection(c.t, fmt.Sprint("probe-", index)))
	}
	return paths
}

func createRecords(firstIndex, count int) (ids []string, vectors [][]int) {
	for index := firstIndex; index < firstIndex+count; index++ {
		ids, vectors = append(ids, fmt.Sprint(index)), append(vectors, []int{index, 0})
	}
	return ids, vectors
}

// splitCollection adds records until the collection has four partitions or more, so that it needs every query node.
func (c *cluster) splitCollection(path string) {
	const batchSize = 500
	rowCount := 0
	c.waitUntil("the collection is partitioned", func() error {
		ids, vectors := createRecords(rowCount, batchSize)
		c.getAPI(c.queryNodes[0]).RequireSuccess(c.t, http.MethodPost, path+"/add", nodetest.Object{"ids": ids, "embeddings": vectors}, nil)
		rowCount += batchSize
		infos, err := c.scanCollections()
		if slices.ContainsFunc(infos, func(info shardproto.CollectionInfo) bool { return info.Manifest.PartitionBits >= 2 }) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("no collection has 4 partitions at row_count=%d", rowCount))
	})
}

func sendWrite(api nodetest.API, path, id string, value int) (int, error) {
	return api.SendRequest(context.Background(), http.MethodPost, path+"/upsert", nodetest.Object{"ids": []string{id}, "embeddings": [][]int{{value, 0}}}, nil)
}

func sendQuery(api nodetest.API, path string) (int, error) {
	return api.SendRequest(context.Background(), http.MethodPost, path+"/query", nodetest.Object{"query_embeddings": [][]int{{0, 0}}}, nil)
}

type probeResult struct {
	// longestGap is the longest time between two successes of one client.
	longestGap   time.Duration
	slowestProbe string
	successCount int
	failures     []error
}

// startProbes writes to and queries every collection through every query node but excluded, with one
// client each. The returned function stops each client after its next success.
func (c *cluster) startProbes(paths []string, excluded *node) (stop func() probeResult) {
	var mutex sync.Mutex // guards result
	var result probeResult
	var clients sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	runClient := func(label string, send func() (int, error)) {
		for successTime, isDone := time.Now(), false; !isDone; time.Sleep(probeInterval) {
			isLast := ctx.Err() != nil
			_, err := send()
			mutex.Lock()
			if gap := time.Since(successTime); gap > result.longestGap {
				result.longestGap, result.slowestProbe = gap, label
			}
			if err == nil {
				result.successCount, successTime = result.successCount+1, time.Now()
			} else {
				result.failures = append(result.failures, fmt.Errorf("%s: %w", label, err))
			}
			mutex.Unlock()
			isDone = isLast && (err == nil || time.Since(successTime) > hangTimeout) || c.t.Context().Err() != nil
		}
	}
	// Without an excluded node, any server of a cell may be the target of a fault.
	gateways := c.queryNodes
	if excluded != nil {
		gateways = c.listGateways()
	}
	for _, queryNode := range slices.DeleteFunc(slices.Clone(gateways), func(candidate *node) bool { return candidate == excluded }) {
		api := c.getAPI(queryNode)
		for _, path := range paths {
			clients.Go(func() {
				runClient("write through "+queryNode.name, func() (int, error) { return sendWrite(api, path, queryNode.name, 1) })
			})
			clients.Go(func() {
				runClient("query through "+queryNode.name, func() (int, error) { return sendQuery(api, path) })
			})
		}
	}
	return func() probeResult {
		cancel()
		clients.Wait()
		return result
	}
}

func (r *probeResult) getError() error {
	if len(r.failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d requests failed, first: %w", len(r.failures), errors.Join(r.failures[:min(3, len(r.failures))]...))
}
