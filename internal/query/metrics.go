package query

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/view"
)

// stage is a part of a read of a partitioned collection.
type stage uint8

const (
	stageCoordination stage = iota
	stageBarrier
	stageRound
	stageCall
	stageFold
	stageRead
	stageCount
)

var stageNames = [stageCount]string{"coordination", "barrier", "round", "call", "fold", "read"}

type metrics struct {
	// scanStages has the reads that scan all rows, and otherStages the others.
	scanStages, otherStages [stageCount]prometheus.Observer

	latencies    [view.TierCount]prometheus.Observer
	answerCounts [view.TierCount]atomic.Uint64
	recall       prometheus.Histogram

	overloadedCount, unavailableCount                     prometheus.Counter
	hedgeCount, failoverCount, resolveCount, refreshCount prometheus.Counter
	excerptSearchCount, repeatedSearchCount               prometheus.Counter
	scatterCount, roundCount, partitionCallCount          prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	created := &metrics{
		recall: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "logvec_query_recall", Help: "Recall of sampled live searches against exact search.",
			Buckets: []float64{0.5, 0.8, 0.89, 0.95, 0.99},
		}),
		overloadedCount:     newCounter("logvec_query_overloaded_total", "Reads refused by admission control."),
		unavailableCount:    newCounter("logvec_query_unavailable_total", "Reads that failed or timed out."),
		hedgeCount:          newCounter("logvec_query_hedges_total", "Slow calls that were also sent to the next owner."),
		failoverCount:       newCounter("logvec_query_failovers_total", "Failed calls that were sent to the next owner."),
		resolveCount:        newCounter("logvec_query_resolves_total", "Reads repeated after a missing object, a bad checksum or a split."),
		excerptSearchCount:  newCounter("logvec_query_excerpt_searches_total", "Filtered searches that the node answered for partitions that were not loaded."),
		scatterCount:        newCounter("logvec_query_scatters_total", "Reads of partitioned collections that this node coordinated."),
		roundCount:          newCounter("logvec_query_scatter_rounds_total", "Rounds of calls in those reads."),
		partitionCallCount:  newCounter("logvec_query_scatter_calls_total", "Calls in those rounds."),
		repeatedSearchCount: newCounter("logvec_query_repeated_searches_total", "Searches that started before their barrier, and were repeated after it."),
		refreshCount:        newCounter("logvec_query_prefetches_total", "Barriers sent because of a hint."),
	}
	latencies := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "logvec_query_duration_seconds", Help: "Duration of answered reads on the node that received them, by storage tier.",
		Buckets: []float64{0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.12, 0.25, 1, 2, 10},
	}, []string{"tier"})
	for tier := range view.TierCount {
		created.latencies[tier] = latencies.WithLabelValues(tier.String())
	}
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "logvec_query_stage_seconds", Help: "Duration of the stages of reads of partitioned collections, by whether they scan all rows.",
		Buckets: []float64{0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.1, 0.5},
	}, []string{"stage", "scan"})
	for index, name := range stageNames {
		created.scanStages[index], created.otherStages[index] = stages.WithLabelValues(name, "true"), stages.WithLabelValues(name, "false")
	}
	return created
}

// observeStage records a stage of op that ends now.
func (m *metrics) observeStage(ended stage, op *operation, startTime time.Time) {
	stages := &m.otherStages
	if op.countFullScans() > 0 {
		stages = &m.scanStages
	}
	stages[ended].Observe(time.Since(startTime).Seconds())
}

func (m *metrics) observeAnswer(tier Tier, latency time.Duration) {
	m.latencies[tier].Observe(latency.Seconds())
	m.answerCounts[tier].Add(1)
}

func (m *metrics) observeError(err error) {
	if code := errcode.GetCode(err); code == errcode.Overloaded {
		m.overloadedCount.Inc()
	} else if code == errcode.Unavailable {
		m.unavailableCount.Inc()
	}
}

// Status summarizes a Service since its start.
type Status struct {
	ViewCount                      int
	MemoryBytes, MemoryBudgetBytes int64
	// These count the answered reads that this node received, by tier.
	WarmCount, DiskCount, ColdCount uint64
	// Recall is zero while RecallSampleCount is.
	Recall            float64
	RecallSampleCount uint64
}

// GetStatus returns the current Status.
func (s *Service) GetStatus() Status {
	usage, counts := s.views.GetUsage(), &s.metrics.answerCounts
	return Status{
		ViewCount: usage.ViewCount, MemoryBytes: usage.MemoryBytes, MemoryBudgetBytes: s.config.MemoryBytes,
		WarmCount: counts[TierWarm].Load(), DiskCount: counts[TierDisk].Load(), ColdCount: counts[TierCold].Load(),
		RecallSampleCount: s.executor.recall.sampleCount.Load(),
		Recall:            min(1, float64(s.executor.recall.foundCount.Load())/float64(max(1, s.executor.recall.expectedCount.Load()))),
	}
}
