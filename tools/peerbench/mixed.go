package main

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	queryP99LimitMs = 50
	// A query follows its write, so these two limits reject rates at which only the writes accumulate.
	writeP99LimitMs    = 1000
	minCompletionRatio = 0.98
	maxInFlightSteps   = 50000
)

type mixedBenchmark struct {
	database          driver
	serverPIDs        pidList
	models            []*collectionModel
	cumulativeWeights []float64
	isFiltered        bool
	// Totals over all trials, including failed trials.
	totalSteps, totalMisses, totalStaleHits, totalIncompleteHits int
}

// trialSamples accumulates the results of one trial.
type trialSamples struct {
	mutex                                                  sync.Mutex
	writeLatencies, queryLatencies, stepLatencies          []time.Duration
	completedInWindow, errorCount, collectionSizeSum       int
	readYourWriteMisses, staleHitCount, incompleteHitCount int
	// lateQueriesBySecond counts the queries above queryP99LimitMs by the second of the trial in which they ended.
	lateQueriesBySecond map[int]int
	startTime           time.Time
	firstError          string
}

func runMixedBenchmark(arguments []string) error {
	flags := flag.NewFlagSet("mixed", flag.ExitOnError)
	var options driverOptions
	options.registerFlags(flags)
	collectionCount := flags.Int("collections", 1000, "collection count")
	startRate := flags.Float64("start-rate", 200, "steps per second of the first trial")
	maxRate := flags.Float64("max-rate", 100000, "upper bound of the search in steps per second")
	fixedRate := flags.Bool("fixed-rate", false, "run one trial of -confirm-duration at -start-rate instead of the search")
	trialDuration := flags.Duration("trial-duration", 6*time.Second, "duration of one search trial")
	confirmDuration := flags.Duration("confirm-duration", 30*time.Second, "duration of one confirmation trial")
	loadTimeout := flags.Duration("load-timeout", 4*time.Minute, "timeout of each of the create, load, first-query and recall phases")
	loadWorkers := flags.Int("load-workers", 16, "concurrent requests in the create, load and first-query phases")
	isFiltered := flags.Bool("filter", false, "chroma and postgres: restrict each query to one of the 4 record kinds")
	_ = flags.Parse(arguments)
	if *isFiltered && options.name != "chroma" && options.name != "postgres" {
		return fmt.Errorf("-driver=%q: -filter requires chroma or postgres", options.name)
	}
	if *collectionCount < 1 || *startRate <= 0 || *loadWorkers < 1 {
		return fmt.Errorf("-collections=%d, -start-rate=%g and -load-workers=%d must be positive", *collectionCount, *startRate, *loadWorkers)
	}
	database, err := openDriver(context.Background(), &options, *collectionCount)
	if err != nil {
		return err
	}
	benchmark := createMixedBenchmark(database, options.serverPIDs, *collectionCount)
	benchmark.isFiltered = *isFiltered
	if err := benchmark.loadCollections(*loadWorkers, *loadTimeout); err != nil {
		return err
	}
	if *fixedRate {
		benchmark.runTrial("fixed", *startRate, *confirmDuration)
	} else {
		benchmark.searchMaxRate(*startRate, *maxRate, *trialDuration, *confirmDuration)
	}
	printReport("totals", reportFields{"steps": benchmark.totalSteps, "read_your_write_misses": benchmark.totalMisses,
		"stale_hits": benchmark.totalStaleHits, "incomplete_hits": benchmark.totalIncompleteHits})
	return benchmark.measureRecall(500, *loadTimeout)
}

// createMixedBenchmark generates the sizes and the popularity of collectionCount collections.
func createMixedBenchmark(database driver, serverPIDs pidList, collectionCount int) *mixedBenchmark {
	benchmark := &mixedBenchmark{database: database, serverPIDs: serverPIDs}
	random := rand.New(rand.NewPCG(2, 2))
	weightSum := 0.0
	for index := range collectionCount {
		size := min(maxCollectionSize, max(1, int(math.Round(100*math.Exp(random.NormFloat64())))))
		benchmark.models = append(benchmark.models, createCollectionModel(size))
		weightSum += math.Pow(float64(index+1), -0.99)
		benchmark.cumulativeWeights = append(benchmark.cumulativeWeights, weightSum)
	}
	return benchmark
}

// createQuery ignores kind without -filter.
func (benchmark *mixedBenchmark) createQuery(vector []float32, kind string) nearestQuery {
	if !benchmark.isFiltered {
		kind = ""
	}
	return nearestQuery{vector, kind}
}

// loadCollections creates, loads and queries every collection once. Per-collection memory and
// file descriptors are the growth since before the create phase, divided by the collection count.
func (benchmark *mixedBenchmark) loadCollections(workerCount int, timeout time.Duration) error {
	ctx := context.Background()
	time.Sleep(time.Second) // Connection pools open asynchronously; include them in the baseline.
	baseline := readMemoryUsage(benchmark.serverPIDs)
	var recordCount atomic.Int64
	phases := []struct {
		name string
		task func(index int) error
	}{
		{"create", func(index int) error { return benchmark.database.createCollection(ctx, index) }},
		{"load", func(index int) error {
			records := benchmark.models[index].generateLiveRecords(index)
			recordCount.Add(int64(len(records)))
			return benchmark.database.loadRecords(ctx, index, records)
		}},
		{"first_query", func(index int) error {
			_, err := benchmark.database.queryNearest(ctx, index, nearestQuery{vector: generateRecord(index, 0, 1).vector})
			return err
		}},
	}
	for _, phase := range phases {
		start := time.Now()
		recordCount.Store(0)
		successCount, err := runTasks(len(benchmark.models), workerCount, timeout, phase.task)
		seconds := time.Since(start).Seconds()
		usage := readMemoryUsage(benchmark.serverPIDs)
		printReport(phase.name, reportFields{
			"collections": successCount, "seconds": seconds, "collections_per_s": float64(successCount) / seconds,
			"records": recordCount.Load(), "records_per_s": float64(recordCount.Load()) / seconds,
			"pss_mib": usage.pssKiB / 1024, "fds": usage.descriptorCount,
			"pss_kib_per_collection": (usage.pssKiB - baseline.pssKiB) / float64(successCount),
			"fds_per_collection":     float64(usage.descriptorCount-baseline.descriptorCount) / float64(successCount),
		})
		if err != nil {
			return fmt.Errorf("phase %s: %w", phase.name, err)
		}
	}
	return benchmark.database.finishLoad(ctx)
}

// sampleCollection returns a collection index with Zipf(0.99) popularity.
func (benchmark *mixedBenchmark) sampleCollection(random *rand.Rand) int {
	weights := benchmark.cumulativeWeights
	return sort.SearchFloat64s(weights, random.Float64()*weights[len(weights)-1])
}

// searchMaxRate doubles or halves the rate until it has a passing and a failing rate, bisects until
// they differ by at most 10%, and confirms. Each failed confirmation lowers the rate by 15%.
func (benchmark *mixedBenchmark) searchMaxRate(rate, maxRate float64, trialDuration, confirmDuration time.Duration) {
	passingRate, failingRate := 0.0, math.Inf(1)
	for rate >= 5 && passingRate < maxRate && failingRate > 1.1*passingRate {
		if benchmark.runTrial("search", rate, trialDuration) {
			passingRate = rate
		} else {
			failingRate = rate
		}
		switch {
		case passingRate == 0:
			rate /= 2
		case math.IsInf(failingRate, 1):
			rate = min(2*rate, maxRate)
		default:
			rate = math.Sqrt(passingRate * failingRate)
		}
	}
	for attempt := 0; attempt < 6 && passingRate > 0; attempt++ {
		if benchmark.runTrial("confirm", passingRate, confirmDuration) {
			printReport("result", reportFields{"confirmed_steps_per_s": passingRate})
			return
		}
		passingRate *= 0.85
	}
	printReport("result", reportFields{"confirmed_steps_per_s": nil})
}

// runTrial starts steps with Poisson arrivals at rate per second and returns whether the limits
// held. It stops early when more than 2 seconds of arrivals or maxInFlightSteps are in flight.
func (benchmark *mixedBenchmark) runTrial(event string, rate float64, duration time.Duration) bool {
	var samples trialSamples
	var steps sync.WaitGroup
	var inFlightCount atomic.Int64
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	serverCPUStart, clientCPUStart := readCPUSeconds(benchmark.serverPIDs), readOwnCPUSeconds()
	start := time.Now()
	end := start.Add(duration)
	samples.startTime, samples.lateQueriesBySecond = start, map[int]int{}
	scheduledCount, aborted := 0, false
	for scheduledAt := start; scheduledAt.Before(end); scheduledAt = scheduledAt.Add(time.Duration(random.ExpFloat64() / rate * 1e9)) {
		time.Sleep(time.Until(scheduledAt))
		if aborted = float64(inFlightCount.Add(1)) > min(2*rate+20, maxInFlightSteps); aborted {
			break
		}
		scheduledCount++
		collectionIndex, stepScheduledAt := benchmark.sampleCollection(random), scheduledAt
		steps.Go(func() {
			defer inFlightCount.Add(-1)
			benchmark.runStep(collectionIndex, stepScheduledAt, end, &samples)
		})
	}
	steps.Wait()
	seconds := time.Since(start).Seconds()
	serverCPU, clientCPU := readCPUSeconds(benchmark.serverPIDs)-serverCPUStart, readOwnCPUSeconds()-clientCPUStart
	usage := readMemoryUsage(benchmark.serverPIDs)
	stepCount := float64(len(samples.stepLatencies))
	queryP99, writeP99 := computePercentileMs(samples.queryLatencies, 0.99), computePercentileMs(samples.writeLatencies, 0.99)
	completionRatio := float64(samples.completedInWindow) / float64(scheduledCount)
	// Below 250 steps per trial, 5 steps in flight at the end exceed 2% without indicating a backlog.
	hasBacklog := completionRatio < minCompletionRatio && scheduledCount-samples.completedInWindow > 5
	passed := !aborted && !hasBacklog && samples.errorCount == 0 && queryP99 <= queryP99LimitMs && writeP99 <= writeP99LimitMs
	benchmark.totalSteps += len(samples.stepLatencies)
	benchmark.totalMisses += samples.readYourWriteMisses
	benchmark.totalStaleHits += samples.staleHitCount
	benchmark.totalIncompleteHits += samples.incompleteHitCount
	printReport(event, reportFields{
		"passed": passed, "aborted": aborted, "offered_steps_per_s": rate, "steps": stepCount, "completion_ratio": completionRatio,
		"queries_per_s": stepCount / seconds, "records_per_s": stepCount * recordsPerWrite / seconds,
		"query_p50_ms": computePercentileMs(samples.queryLatencies, 0.5), "query_p99_ms": queryP99,
		"write_p50_ms": computePercentileMs(samples.writeLatencies, 0.5), "write_p99_ms": writeP99,
		"query_p999_ms": computePercentileMs(samples.queryLatencies, 0.999), "write_p999_ms": computePercentileMs(samples.writeLatencies, 0.999),
		"late_queries_by_second":      samples.lateQueriesBySecond,
		"step_p99_ms":                 computePercentileMs(samples.stepLatencies, 0.99),
		"server_cpu_s_per_1000_steps": 1000 * serverCPU / stepCount, "server_cores": serverCPU / seconds, "client_cores": clientCPU / seconds,
		"rss_mib": usage.rssKiB / 1024, "pss_mib": usage.pssKiB / 1024, "fds": usage.descriptorCount,
		"read_your_write_misses": samples.readYourWriteMisses, "stale_hits": samples.staleHitCount, "incomplete_hits": samples.incompleteHitCount,
		"mean_queried_collection_size": float64(samples.collectionSizeSum) / stepCount,
		"errors":                       samples.errorCount, "first_error": samples.firstError,
	})
	time.Sleep(time.Second)
	return passed
}

// runStep sends one write and, after its acknowledgement, one query with the first record's vector.
// Write and step latency start at scheduledAt. Query latency starts at the acknowledgement and
// additionally includes the step's dispatch delay.
func (benchmark *mixedBenchmark) runStep(collectionIndex int, scheduledAt, windowEnd time.Time, samples *trialSamples) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	dispatchDelay := time.Since(scheduledAt)
	model := benchmark.models[collectionIndex]
	plan := model.reserveWrite()
	records := make([]record, recordsPerWrite)
	for index := range records {
		records[index] = generateRecord(collectionIndex, plan.ids[index], plan.versions[index])
	}
	sendWrite := benchmark.database.upsertRecords
	if plan.isDelete {
		sendWrite = benchmark.database.deleteRecords
	}
	err := sendWrite(ctx, collectionIndex, records)
	defer model.releaseWrite(plan, err != nil)
	query := benchmark.createQuery(records[0].vector, records[0].metadata.Kind)
	var hits []searchHit
	var queryStart time.Time
	if err == nil {
		model.acknowledgeWrite(plan)
		queryStart = time.Now()
		hits, err = benchmark.database.queryNearest(ctx, collectionIndex, query)
	}
	queryEnd := time.Now()
	staleCount, incompleteCount := model.countInvalidHits(hits, query.kind, queryStart)
	found := slices.ContainsFunc(hits, func(hit searchHit) bool {
		return hit.id == plan.ids[0] && (plan.isDelete || hit.version == plan.versions[0])
	})
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	if err != nil {
		if samples.errorCount++; samples.errorCount == 1 {
			samples.firstError = err.Error()
		}
		return
	}
	samples.writeLatencies = append(samples.writeLatencies, queryStart.Sub(scheduledAt))
	queryLatency := queryEnd.Sub(queryStart) + dispatchDelay
	samples.queryLatencies = append(samples.queryLatencies, queryLatency)
	if queryLatency > queryP99LimitMs*time.Millisecond {
		samples.lateQueriesBySecond[int(queryEnd.Sub(samples.startTime).Seconds())]++
	}
	samples.stepLatencies = append(samples.stepLatencies, queryEnd.Sub(scheduledAt))
	samples.collectionSizeSum += plan.collectionSize
	samples.staleHitCount += staleCount
	samples.incompleteHitCount += incompleteCount
	if found == plan.isDelete {
		samples.readYourWriteMisses++
	}
	if queryEnd.Before(windowEnd) {
		samples.completedInWindow++
	}
}

// measureRecall compares queryCount random queries with exact search while no write is in flight.
// It skips collections that have no matching record or had a failed write.
func (benchmark *mixedBenchmark) measureRecall(queryCount int, timeout time.Duration) error {
	var mutex sync.Mutex
	recallSum, sampleCount := 0.0, 0
	_, err := runTasks(queryCount, 8, timeout, func(index int) error {
		random := rand.New(rand.NewPCG(3, uint64(index)))
		collectionIndex := benchmark.sampleCollection(random)
		model := benchmark.models[collectionIndex]
		if model.indeterminate {
			return nil
		}
		query := benchmark.createQuery(generateUnitVector(random), recordKinds[index%len(recordKinds)])
		records := slices.DeleteFunc(model.generateLiveRecords(collectionIndex), func(item record) bool {
			return query.kind != "" && item.metadata.Kind != query.kind
		})
		if len(records) == 0 {
			return nil
		}
		hits, err := benchmark.database.queryNearest(context.Background(), collectionIndex, query)
		if err != nil {
			return err
		}
		recall := computeRecall(records, query.vector, hits)
		mutex.Lock()
		defer mutex.Unlock()
		recallSum += recall
		sampleCount++
		return nil
	})
	printReport("recall", reportFields{"queries": sampleCount, "recall_at_10": recallSum / float64(sampleCount)})
	return err
}
