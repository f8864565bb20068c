package bench

import (
	"context"
	"time"

	clientmodel "github.com/prometheus/client_model/go"

	"github.com/nerola/logvec/internal/tools/localcluster"
)

// defaultSampledMetrics are recorded for each server and second of a scenario.
var defaultSampledMetrics = []string{
	cpuMetric, memoryMetric, "logvec_raft_leaders", "logvec_raft_replicas", "logvec_raft_unconfirmed_replicas",
}

// sampleNode records a server's metrics at the end of each second, summed over their labels. Of a histogram it
// records the rates of NAME_sum and NAME_count. A server that does not respond has no sample.
func (r *runner) sampleNode(ctx context.Context, node localcluster.Node, names []string) {
	var previous map[string]float64
	var previousTime time.Time
	for second := 0; ctx.Err() == nil; second = int(time.Since(r.recorder.startTime)/time.Second) + 1 {
		r.recorder.sleepUntilSecond(ctx, second)
		families, err := scrapeMetrics(ctx, node.MetricsURL)
		if err != nil {
			continue
		}
		values, counters := sumMetrics(families, names)
		for name, value := range counters {
			if value >= previous[name] { // Otherwise the server has restarted.
				value -= previous[name]
			}
			values[name] = value / time.Since(previousTime).Seconds()
		}
		if previous != nil {
			r.recorder.recordNodeSample(second-1, node.Name, values)
		}
		previous, previousTime = counters, time.Now()
	}
}

func sumMetrics(families map[string]*clientmodel.MetricFamily, names []string) (gauges, counters map[string]float64) {
	gauges, counters = map[string]float64{}, map[string]float64{}
	for _, name := range names {
		for _, metric := range families[name].GetMetric() {
			switch {
			case metric.Histogram != nil:
				counters[name+"_sum"] += metric.Histogram.GetSampleSum()
				counters[name+"_count"] += float64(metric.Histogram.GetSampleCount())
			case metric.Counter != nil:
				counters[name] += metric.Counter.GetValue()
			default:
				gauges[name] += metric.GetGauge().GetValue()
			}
		}
	}
	return gauges, counters
}
