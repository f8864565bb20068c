package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
)

const progressInterval = 5 * time.Second

type runner struct {
	options  *Options
	client   *apiClient
	content  *contentGenerator
	data     *dataset
	recorder *recorder
	requests errgroup.Group
	loads    loadFactors

	loadedRecordCount, auditedKeyCount atomic.Int64
	// reportMutex guards the violations and completions of report.
	reportMutex sync.Mutex
	report      *Report
}

// Run loads the data, sends the traffic and audits the result. Wrong answers are in the report, not in the error.
func Run(ctx context.Context, options *Options) (*Report, error) {
	if err := options.validateOptions(); err != nil {
		return nil, err
	}
	content, err := newContentGenerator(options)
	if err != nil {
		return nil, err
	}
	client, err := newAPIClient(options.Endpoints, options.IsRouted)
	if err != nil {
		return nil, err
	}
	defer client.closeConnections()
	if options.IsRouted {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := client.startRouting(ctx, options.Endpoints, options.AdminKey); err != nil {
			return nil, err
		}
	}
	r := &runner{options: options, client: client, content: content, report: &Report{
		FormatVersion: reportFormatVersion, Workload: options.Workload, Dataset: describeDataset(options), Rate: options.Rate,
		DurationSeconds: options.Duration.Seconds(), Rates: map[string]float64{}, Recall: map[string]RecallScore{},
	}}
	r.requests.SetLimit(maxRequestsInFlight)
	steps := []func(context.Context) error{r.prepareDataset, r.runTraffic, r.saveDataset, r.verifyDataset}
	if options.Workload == WorkloadCatalog {
		steps = append(steps[:0], r.runCatalog)
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return r.report, nil
}

func (r *runner) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
}

// reportViolation records a wrong answer, unless violation is nil.
func (r *runner) reportViolation(model *collectionModel, violation error) {
	if violation == nil {
		return
	}
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	if r.report.ViolationCount++; r.report.ViolationCount <= maxListedViolations {
		r.report.Violations = append(r.report.Violations, fmt.Sprintf("%s: %v", model.Path, violation))
		r.printProgress("WRONG ANSWER: %s: %v", model.Path, violation)
	}
}

// runPeriodically calls tick every progressInterval until the returned function is called.
func runPeriodically(tick func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var ticks sync.WaitGroup
	ticks.Go(func() {
		for next := time.Now().Add(progressInterval); clock.SleepUntil(ctx, next); next = next.Add(progressInterval) {
			tick()
		}
	})
	return func() {
		cancel()
		ticks.Wait()
	}
}

// runPhase runs closed-loop work with progress, and reports its rate.
func (r *runner) runPhase(ctx context.Context, name string, count int, work func(index int) error) error {
	var doneCount atomic.Int64
	startTime := time.Now()
	printPhase := func() {
		r.printProgress("%s: %d of %d after %.0f s, %d records loaded", name, doneCount.Load(), count, time.Since(startTime).Seconds(), r.loadedRecordCount.Load())
	}
	stop := runPeriodically(printPhase)
	err := runInParallel(ctx, r.options.LoadConcurrency, count, func(index int) error {
		defer doneCount.Add(1)
		return work(index)
	})
	stop()
	printPhase()
	if name == "collections" {
		r.report.Rates["created_collections"] = float64(count) / time.Since(startTime).Seconds()
	}
	return err
}

func (r *runner) prepareDataset(ctx context.Context) (err error) {
	if r.data, err = readDataset(r.options); errors.Is(err, fs.ErrNotExist) {
		r.data = planDataset(r.options)
		err = r.loadDataset(ctx)
	}
	if err != nil {
		return err
	}
	r.data.RunCount++
	if r.options.BulkRecordCount > 0 && r.data.Bulk == nil {
		r.data.Bulk = planSharedCollection(r.options, -1-len(largeCollectionSizes), classBulk, bulkTenant, r.options.BulkRecordCount)
		err = r.createModelCollection(r.data.Bulk)
	} else if r.data.Bulk != nil {
		// A later run continues the load, also to a larger size.
		r.data.Bulk.Cap = max(r.data.Bulk.Cap, r.options.BulkRecordCount/r.options.CopyCount)
	}
	if err == nil && r.options.Workload == WorkloadWake && r.options.ClearCaches != nil {
		err = r.options.ClearCaches()
	}
	if err != nil || !r.options.StartTime.IsZero() {
		return err
	}
	return r.waitForCopies(ctx, "traffic")
}

func (r *runner) saveDataset(context.Context) error {
	if r.options.StatePath == "" {
		return nil
	}
	return r.data.writeDataset(r.options.StatePath)
}

func (r *runner) verifyDataset(ctx context.Context) error {
	if r.options.AuditShare == 0 {
		return nil
	}
	err := r.waitForCopies(ctx, "audit")
	if err == nil {
		err = r.measureRecall(ctx)
	}
	if err == nil && r.options.ClearCaches != nil {
		err = r.options.ClearCaches()
	}
	if err == nil {
		err = r.auditDataset(ctx)
	}
	r.report.AuditedKeyCount = r.auditedKeyCount.Load()
	return err
}

func getProcessCPU() time.Duration {
	var usage syscall.Rusage
	// The call cannot fail with these arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// waitForWarmup returns the start of the measurement, once its warm-up is due.
func (r *runner) waitForWarmup(ctx context.Context) (time.Time, error) {
	startTime := r.options.StartTime
	if startTime.IsZero() {
		return time.Now().Add(r.options.Warmup), nil
	}
	if delay := time.Since(startTime); delay > 0 {
		return startTime, fmt.Errorf("the data was ready %v after --start-time", delay.Round(time.Second))
	}
	clock.SleepUntil(ctx, startTime.Add(-r.options.Warmup))
	// The result has a monotonic reading, so that a step of the clock moves no event.
	return time.Now().Add(time.Until(startTime)), ctx.Err()
}

func (r *runner) runTraffic(ctx context.Context) error {
	if r.options.Scenario != nil {
		defer runtime.KeepAlive(reserveBacklogMemory())
		r.client.openConnections()
	}
	startTime, err := r.waitForWarmup(ctx)
	if err != nil {
		return err
	}
	r.recorder = newRecorder(startTime)
	r.loads.setInitialValues(r.options.Scenario)
	trafficContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var generators sync.WaitGroup
	generators.Go(func() { r.runRankedTraffic(trafficContext) })
	generators.Go(func() { r.runLargeTraffic(trafficContext) })
	generators.Go(func() { r.runFloorProbe(trafficContext) })
	r.startHotTraffic(trafficContext, &generators)

	stopProgress := runPeriodically(func() { r.recordInterval(nil) })
	clock.SleepUntil(ctx, startTime)
	stopProgress()
	_, _ = r.recorder.takeInterval()
	if r.data.Bulk != nil {
		generators.Go(func() { r.runBulkLoader(trafficContext) })
		generators.Go(func() { r.runBulkQueries(trafficContext) })
	}
	if r.options.Workload == WorkloadWake {
		generators.Go(func() { r.runWakeBurst(trafficContext) })
	}
	monitor, startCPU := newServerMonitor(r.options.MetricsURLs), getProcessCPU()
	monitor.sampleServers(ctx)
	stopProgress = runPeriodically(func() { r.recordInterval(monitor.sampleServers(ctx)) })
	scenario := &scenarioRun{runner: r}
	duration, err := scenario.runUntilEnd(ctx)
	cancel()
	stopProgress()
	monitor.sampleServers(ctx)
	r.report.GeneratorCores = (getProcessCPU() - startCPU).Seconds() / duration.Seconds()
	generators.Wait()
	_ = r.requests.Wait()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}

	r.report.Latency, r.report.Servers = r.recorder.total, monitor.finishUsage(duration)
	r.report.StartTime, r.report.DurationSeconds = startTime, duration.Seconds()
	r.report.Generators, r.report.FailureMessages = []GeneratorSummary{r.summarizeGenerator()}, r.recorder.failureMessages
	r.report.Intervals = r.recorder.summarizeIntervals(int(duration/time.Second), r.options.IntervalSeconds)
	scenario.reportPhases()
	for name, recordCount := range r.recorder.recordCounts {
		r.report.Rates[name+"_records"] = float64(recordCount) / duration.Seconds()
	}
	return nil
}

func (r *runner) recordInterval(gauges map[string]float64) {
	interval, firstFailure := r.recorder.takeInterval()
	point := TimelinePoint{Seconds: time.Since(r.recorder.startTime).Seconds(), P99: map[string]float64{}, Rates: map[string]float64{}, Gauges: gauges}
	point.BulkQueries = interval[seriesBulkQuery]
	for name, series := range interval {
		point.P99[name] = series.getPercentile(99)
		point.Rates[name] = float64(series.histogram.TotalCount()-series.getFailureCount()) / progressInterval.Seconds()
	}
	line := fmt.Sprintf("%4.0f s:", point.Seconds)
	for _, name := range []string{seriesQuery, seriesWrite, seriesBulkQuery, seriesBulkWrite, seriesWakeQuery} {
		if interval[name] != nil {
			line += fmt.Sprintf("  %s %.0f/s p99 %.1f ms", name, point.Rates[name], point.P99[name])
		}
	}
	if model := r.data.Bulk; model != nil {
		var status struct {
			Backlog int64 `json:"num_unindexed_ops"`
		}
		if r.client.callSetup(model.Path+"/indexing_status", r.data.TenantKeys[model.Tenant], nil, &status) == nil {
			point.BulkBacklog = status.Backlog
			line += fmt.Sprintf("  backlog %d", status.Backlog)
		}
	}
	if firstFailure != nil {
		line += fmt.Sprintf("  first failure: %v", firstFailure)
	}
	r.report.Timeline = append(r.report.Timeline, point)
	r.printProgress("%s", line)
}
