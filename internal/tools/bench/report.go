package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	reportFormatVersion = 1
	maxListedViolations = 20
)

// RecallScore counts true nearest neighbours.
type RecallScore struct {
	FoundCount    int `json:"found"`
	ExpectedCount int `json:"expected"`
}

func (s RecallScore) getRecall() float64 {
	return float64(s.FoundCount) / float64(max(s.ExpectedCount, 1))
}

// TimelinePoint describes one progress interval.
type TimelinePoint struct {
	// Seconds is the interval's end, from the start of the measurement. It is negative during the warm-up.
	Seconds float64 `json:"seconds"`
	// P99 holds milliseconds, and Rates requests per second, by series.
	P99         map[string]float64 `json:"p99_ms"`
	Rates       map[string]float64 `json:"rates"`
	BulkBacklog int64              `json:"bulk_backlog,omitempty"`
	Gauges      map[string]float64 `json:"gauges,omitempty"`
	// BulkQueries can be merged, because one copy has too few of them for a percentile.
	BulkQueries *Series `json:"bulk_queries,omitempty"`
}

// Report is the result of a run, or of several copies after MergeReport.
type Report struct {
	FormatVersion   int       `json:"format_version"`
	Workload        string    `json:"workload"`
	Dataset         string    `json:"dataset"`
	Rate            float64   `json:"rate"`
	StartTime       time.Time `json:"start_time,omitzero"`
	DurationSeconds float64   `json:"duration_seconds"`
	// Rates are per second, and add up over copies.
	Rates           map[string]float64     `json:"rates"`
	Latency         map[string]*Series     `json:"latency"`
	Recall          map[string]RecallScore `json:"recall"`
	AuditedKeyCount int64                  `json:"audited_keys"`
	ViolationCount  int                    `json:"wrong_answers"`
	// Violations holds the first few wrong answers.
	Violations      []string             `json:"first_wrong_answers"`
	GeneratorCores  float64              `json:"generator_cores"`
	Generators      []GeneratorSummary   `json:"generators,omitempty"`
	FailureMessages messageCounts        `json:"failure_messages,omitempty"`
	Servers         map[string]RoleUsage `json:"servers"`
	Timeline        []TimelinePoint      `json:"timeline"`
	Intervals       []*Period            `json:"intervals"`
	// The fields below belong to a scenario. Each of its events starts a phase.
	Phases      []*Period    `json:"phases,omitempty"`
	Completions []Completion `json:"completions,omitempty"`
	// CapacityRate is the highest Options.Rate at which the capacity search met the latency target.
	CapacityRate float64 `json:"capacity_rate,omitempty"`
}

// MergeReport adds another copy's results. The timeline stays that of the receiver, except for its bulk queries,
// and so do server metrics that both have.
func (r *Report) MergeReport(other *Report) {
	for name, rate := range other.Rates {
		r.Rates[name] += rate
	}
	for name, series := range other.Latency {
		seriesSet(r.Latency).getSeries(name).mergeSeries(series)
	}
	for index := range min(len(r.Timeline), len(other.Timeline)) {
		if point, added := r.Timeline[index], other.Timeline[index].BulkQueries; point.BulkQueries != nil && added != nil {
			point.BulkQueries.mergeSeries(added)
			point.P99[seriesBulkQuery] = point.BulkQueries.getPercentile(99)
		}
	}
	mergePeriods(r.Intervals, other.Intervals)
	mergePeriods(r.Phases, other.Phases)
	for name, score := range other.Recall {
		r.Recall[name] = RecallScore{r.Recall[name].FoundCount + score.FoundCount, r.Recall[name].ExpectedCount + score.ExpectedCount}
	}
	if len(r.Servers) == 0 {
		r.Servers = other.Servers
	}
	r.AuditedKeyCount += other.AuditedKeyCount
	r.GeneratorCores += other.GeneratorCores
	r.Generators = append(r.Generators, other.Generators...)
	r.FailureMessages = r.FailureMessages.mergeCounts(other.FailureMessages)
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations...)
}

// CheckAnswers returns an error if an answer was wrong or recall is below the promised 0.9.
func (r *Report) CheckAnswers() error {
	if r.ViolationCount > 0 {
		return fmt.Errorf("%d wrong answers; the first is: %s", r.ViolationCount, r.Violations[0])
	}
	for name, score := range r.Recall {
		if score.ExpectedCount > 0 && score.getRecall() < minRecall {
			return fmt.Errorf("recall of class %s is %.3f, below %g", name, score.getRecall(), minRecall)
		}
	}
	return nil
}

func formatSorted[V any](values map[string]V, format func(V) string) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		items = append(items, name+" "+format(values[name]))
	}
	return strings.Join(items, ", ")
}

// WriteTable prints the report for people.
func (r *Report) WriteTable(destination io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s rate=%g, measured for %.0f s\n\n", r.Workload, r.Dataset, r.Rate, r.DurationSeconds)
	text.WriteString("request\tper second\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tfailed\n")
	for _, name := range slices.Sorted(maps.Keys(r.Latency)) {
		series := r.Latency[name]
		fmt.Fprintf(&text, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%d", name, float64(series.histogram.TotalCount())/r.DurationSeconds,
			series.getPercentile(50), series.getPercentile(99), series.getPercentile(99.9), series.getPercentile(100), series.getFailureCount())
		if len(series.Failures) > 0 {
			fmt.Fprintf(&text, " (%s)", formatSorted(series.Failures, func(count int64) string { return fmt.Sprint("x", count) }))
		}
		text.WriteString("\n")
	}
	r.FailureMessages.writeCounts(&text)
	r.writeStages(&text)
	r.writeReferences(&text)
	r.writeUsage(&text)
	writePhases(&text, r.Phases)
	if r.CapacityRate > 0 {
		fmt.Fprintf(&text, "capacity: --rate %.4f, or %.0f queries/s\n", r.CapacityRate, r.CapacityRate*queriesPerSecond)
	}
	fmt.Fprintf(&text, "\nper second: %s\n", formatSorted(r.Rates, func(rate float64) string { return fmt.Sprintf("%.0f", rate) }))
	fmt.Fprintf(&text, "recall: %s\n", formatSorted(r.Recall, func(score RecallScore) string { return fmt.Sprintf("%.3f", score.getRecall()) }))
	fmt.Fprintf(&text, "audited keys: %d, wrong answers: %d\n", r.AuditedKeyCount, r.ViolationCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "  %s\n", violation)
	}
	table := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func (r *Report) writeUsage(text *strings.Builder) {
	text.WriteString("\nrole\tcores\tpeak MiB on a node\n")
	serverCores := 0.0
	for _, role := range slices.Sorted(maps.Keys(r.Servers)) {
		usage := r.Servers[role]
		fmt.Fprintf(text, "%s\t%.2f\t%.0f\n", role, usage.CounterRates[cpuMetric], usage.GaugeMaxima[memoryMetric]/(1<<20))
		if role != "objectstore" {
			serverCores += usage.CounterRates[cpuMetric]
		}
	}
	fmt.Fprintf(text, "generator\t%.2f\t\n", r.GeneratorCores)
	if queries := r.Latency[seriesQuery]; queries != nil && serverCores > 0 {
		answeredCount := queries.histogram.TotalCount() - queries.getFailureCount()
		fmt.Fprintf(text, "queries per second per used server core: %.0f\n", float64(answeredCount)/r.DurationSeconds/serverCores)
	}
}
