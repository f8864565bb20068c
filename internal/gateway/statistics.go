package gateway

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// statisticsPeriod is the least age of the sample that statistics are compared with, once the node has run that long.
const statisticsPeriod = 30 * time.Second

// latencyWindow derives recent rates and percentiles from the duration histograms of some routes.
type latencyWindow struct {
	name       string
	routeNames []string

	mutex        sync.Mutex // guards older and newer
	older, newer latencySample
}

type latencySample struct {
	time time.Time
	// counts is cumulative. It has one element per durationBuckets, and then the total.
	counts [len(durationBuckets) + 1]uint64
}

func newLatencyWindow(name string, routeNames ...string) *latencyWindow {
	start := latencySample{time: time.Now()}
	return &latencyWindow{name: name, routeNames: routeNames, older: start, newer: start}
}

// GetStatistics returns the rate of reads and of writes in the last 30 to 60 s, and the upper bounds of the
// histogram buckets that hold their median and 99th percentile. The caller calls it about once per second.
func (g *Gateway) GetStatistics() map[string]float64 {
	statistics := map[string]float64{}
	for _, window := range g.metrics.windows {
		window.addStatistics(statistics, g.metrics.durations)
	}
	return statistics
}

func (w *latencyWindow) addStatistics(statistics map[string]float64, durations *prometheus.HistogramVec) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := latencySample{time: time.Now()}
	for _, routeName := range w.routeNames {
		var metric dto.Metric
		_ = durations.WithLabelValues(routeName).(prometheus.Metric).Write(&metric) // A histogram returns no error.
		for index, bucket := range metric.GetHistogram().GetBucket() {
			current.counts[index] += bucket.GetCumulativeCount()
		}
		current.counts[len(durationBuckets)] += metric.GetHistogram().GetSampleCount()
	}
	if current.time.Sub(w.newer.time) >= statisticsPeriod {
		w.older, w.newer = w.newer, current
	}
	for index, count := range w.older.counts {
		current.counts[index] -= count
	}
	requestCount := float64(current.counts[len(durationBuckets)])
	statistics[w.name+"s_per_second"] = requestCount / max(current.time.Sub(w.older.time), time.Second).Seconds()
	if requestCount == 0 {
		return
	}
	for suffix, quantile := range map[string]float64{"_p50_seconds": 0.5, "_p99_seconds": 0.99} {
		index, _ := slices.BinarySearch(current.counts[:], uint64(math.Ceil(quantile*requestCount)))
		statistics[w.name+suffix] = durationBuckets[min(index, len(durationBuckets)-1)]
	}
}
