package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	largeResultCount = 50
	largeBatchSize   = 100
	routeTimeout     = 4 * time.Minute
)

// routeBenchmark times the routes of the Chroma API that a step does not use.
type routeBenchmark struct {
	*mixedBenchmark
	chroma *chromaDriver
}

func runRouteBenchmark(arguments []string) error {
	flags := flag.NewFlagSet("routes", flag.ExitOnError)
	var options driverOptions
	options.registerFlags(flags)
	collectionCount := flags.Int("collections", 1000, "collection count")
	requestCount := flags.Int("requests", 40000, "requests per route; a tenth of it for batches of 100")
	workerCount := flags.Int("workers", 64, "requests in flight")
	_ = flags.Parse(arguments)
	if options.name != "chroma" || *collectionCount < 1 || *requestCount < 10 || *workerCount < 1 {
		return fmt.Errorf("-driver=%q must be chroma, -collections=%d and -workers=%d positive, -requests=%d at least 10",
			options.name, *collectionCount, *workerCount, *requestCount)
	}
	database, err := openDriver(context.Background(), &options, *collectionCount)
	if err != nil {
		return err
	}
	benchmark := routeBenchmark{
		createMixedBenchmark(database, options.serverPIDs, *collectionCount), database.(*chromaDriver),
	}
	if err := benchmark.loadCollections(*workerCount, routeTimeout); err != nil {
		return err
	}
	// The reads come first, because they expect the loaded records. The upserts come last, because their flushes
	// would count for the next route.
	for _, route := range []struct {
		name         string
		requestCount int
		sendRequest  func(ctx context.Context, collectionIndex int) error
	}{
		{"get_or_create", *requestCount, benchmark.getOrCreateCollection},
		{"get_by_id", *requestCount, benchmark.getFirstRecord},
		{"top_50", *requestCount, benchmark.queryLargeResult},
		{"delete_by_id", *requestCount, benchmark.deleteRandomRecord},
		{"upsert_100", *requestCount / 10, benchmark.upsertLargeBatch},
	} {
		if err := benchmark.measureRoute(route.name, route.requestCount, *workerCount, route.sendRequest); err != nil {
			return fmt.Errorf("route %s: %w", route.name, err)
		}
	}
	return nil
}

// measureRoute reports one closed-loop run with the routing table, if -route is set, and one without it.
func (benchmark routeBenchmark) measureRoute(
	name string, requestCount, workerCount int, sendRequest func(context.Context, int) error,
) error {
	routes := benchmark.chroma.routes
	defer func() { benchmark.chroma.routes = routes }()
	for {
		latencies := make([]time.Duration, requestCount)
		startTime, startCPUSeconds := time.Now(), readCPUSeconds(benchmark.serverPIDs)
		_, err := runTasks(requestCount, workerCount, routeTimeout, func(index int) error {
			collectionIndex, sendTime := benchmark.sampleCollection(rand.New(rand.NewPCG(4, uint64(index)))), time.Now()
			err := sendRequest(context.Background(), collectionIndex)
			latencies[index] = time.Since(sendTime)
			return err
		})
		if err != nil {
			return err
		}
		printReport("route", reportFields{
			"name": name, "routed": benchmark.chroma.routes != nil,
			"requests_per_s": float64(requestCount) / time.Since(startTime).Seconds(),
			"server_cpu_us":  1e6 * (readCPUSeconds(benchmark.serverPIDs) - startCPUSeconds) / float64(requestCount),
			"p50_ms":         computePercentileMs(latencies, 0.5), "p99_ms": computePercentileMs(latencies, 0.99),
		})
		if benchmark.chroma.routes == nil {
			return nil
		}
		benchmark.chroma.routes = nil
	}
}

func (benchmark routeBenchmark) getOrCreateCollection(ctx context.Context, collectionIndex int) error {
	chroma := benchmark.chroma
	var response struct {
		ID string `json:"id"`
	}
	request := map[string]any{"name": fmt.Sprintf("%s-%d", chroma.prefix, collectionIndex), "get_or_create": true}
	err := chroma.sendRequest(ctx, http.MethodPost, chroma.collectionsPath, request, &response)
	if expectedID := chroma.collectionIDs[collectionIndex]; err == nil && response.ID != expectedID {
		return fmt.Errorf("collection %d: id=%q, expected %q", collectionIndex, response.ID, expectedID)
	}
	return err
}

func (benchmark routeBenchmark) getFirstRecord(ctx context.Context, collectionIndex int) error {
	var response struct {
		IDs []string `json:"ids"`
	}
	request := map[string]any{"ids": []string{formatID(0)}}
	err := benchmark.chroma.postOperation(ctx, collectionIndex, "get", request, &response)
	if err == nil && (len(response.IDs) != 1 || response.IDs[0] != formatID(0)) {
		return fmt.Errorf("collection %d: ids=%q, expected only %q", collectionIndex, response.IDs, formatID(0))
	}
	return err
}

func (benchmark routeBenchmark) queryLargeResult(ctx context.Context, collectionIndex int) error {
	var response struct {
		IDs [1][]string `json:"ids"`
	}
	request := map[string]any{
		"query_embeddings": [][]float32{generateRecord(collectionIndex, 0, 1).vector}, "n_results": largeResultCount,
	}
	err := benchmark.chroma.postOperation(ctx, collectionIndex, "query", request, &response)
	expectedCount := min(largeResultCount, benchmark.models[collectionIndex].liveCount)
	if err == nil && len(response.IDs[0]) != expectedCount {
		return fmt.Errorf("collection %d: row_count=%d, expected %d", collectionIndex, len(response.IDs[0]), expectedCount)
	}
	return err
}

func (benchmark routeBenchmark) upsertLargeBatch(ctx context.Context, collectionIndex int) error {
	records := make([]record, largeBatchSize)
	for index := range records {
		records[index] = generateRecord(collectionIndex, uint32(index), 2)
	}
	return benchmark.chroma.upsertRecords(ctx, collectionIndex, records)
}

func (benchmark routeBenchmark) deleteRandomRecord(ctx context.Context, collectionIndex int) error {
	return benchmark.chroma.deleteRecords(ctx, collectionIndex, []record{{id: rand.Uint32N(largeBatchSize)}})
}
