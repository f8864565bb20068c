package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"time"
)

// runBulkBenchmark loads one collection, then measures sequential query latency and recall@10.
func runBulkBenchmark(arguments []string) error {
	flags := flag.NewFlagSet("bulk", flag.ExitOnError)
	var options driverOptions
	options.registerFlags(flags)
	recordCount := flags.Int("records", 200000, "record count")
	batchSize := flags.Int("batch-size", 1000, "records per request")
	workerCount := flags.Int("load-workers", 4, "concurrent load requests")
	queryCount := flags.Int("queries", 100, "measured queries, after 5 warm-up queries")
	loadTimeout := flags.Duration("load-timeout", 5*time.Minute, "timeout of the load, and of the index build")
	_ = flags.Parse(arguments)
	if min(*recordCount, *batchSize, *workerCount, *queryCount) < 1 {
		return fmt.Errorf("-records=%d, -batch-size=%d, -load-workers=%d and -queries=%d must be positive", *recordCount, *batchSize, *workerCount, *queryCount)
	}
	ctx := context.Background()
	database, err := openDriver(ctx, &options, 1)
	if err != nil {
		return err
	}
	if err := database.createCollection(ctx, 0); err != nil {
		return err
	}
	records := createCollectionModel(*recordCount).generateLiveRecords(0)
	cpuStart, start := readCPUSeconds(options.serverPIDs), time.Now()
	_, err = runTasks((len(records)+*batchSize-1) / *batchSize, *workerCount, *loadTimeout, func(index int) error {
		return database.loadRecords(ctx, 0, records[index**batchSize:min(len(records), (index+1)**batchSize)])
	})
	if err != nil {
		return fmt.Errorf("load records: %w", err)
	}
	loadSeconds := time.Since(start).Seconds()
	finishContext, cancel := context.WithTimeout(ctx, *loadTimeout)
	defer cancel()
	if err := database.finishLoad(finishContext); err != nil {
		return err
	}
	totalSeconds := time.Since(start).Seconds()
	printReport("bulk_load", reportFields{
		"records": len(records), "load_seconds": loadSeconds, "total_seconds": totalSeconds,
		"load_records_per_s": float64(len(records)) / loadSeconds, "total_records_per_s": float64(len(records)) / totalSeconds,
		"server_cpu_s": readCPUSeconds(options.serverPIDs) - cpuStart, "pss_mib": readMemoryUsage(options.serverPIDs).pssKiB / 1024,
	})

	random := rand.New(rand.NewPCG(4, 4))
	for range 5 {
		if _, err := database.queryNearest(ctx, 0, nearestQuery{vector: generateUnitVector(random)}); err != nil {
			return err
		}
	}
	vectors, results, latencies := make([][]float32, *queryCount), make([][]searchHit, *queryCount), make([]time.Duration, *queryCount)
	cpuStart = readCPUSeconds(options.serverPIDs)
	for index := range vectors {
		vectors[index] = generateUnitVector(random)
		queryStart := time.Now()
		if results[index], err = database.queryNearest(ctx, 0, nearestQuery{vector: vectors[index]}); err != nil {
			return err
		}
		latencies[index] = time.Since(queryStart)
	}
	cpuSeconds := readCPUSeconds(options.serverPIDs) - cpuStart
	recalls := make([]float64, *queryCount)
	if _, err := runTasks(*queryCount, 8, *loadTimeout, func(index int) error {
		recalls[index] = computeRecall(records, vectors[index], results[index])
		return nil
	}); err != nil {
		return err
	}
	recallSum := 0.0
	for _, recall := range recalls {
		recallSum += recall
	}
	printReport("bulk_query", reportFields{
		"queries": *queryCount, "query_p50_ms": computePercentileMs(latencies, 0.5), "query_p99_ms": computePercentileMs(latencies, 0.99),
		"server_cpu_ms_per_query": 1000 * cpuSeconds / float64(*queryCount), "recall_at_10": recallSum / float64(*queryCount),
	})
	return nil
}
