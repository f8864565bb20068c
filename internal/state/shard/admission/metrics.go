package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics is shared by the shards of one node.
type Metrics struct {
	refusedAppends *prometheus.CounterVec
	pacingSeconds  prometheus.Counter
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	created := &Metrics{
		refusedAppends: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_shard_refused_appends_total", Help: "Appends refused by admission control, by limit.",
		}, []string{"limit"}),
		pacingSeconds: factory.NewCounter(prometheus.CounterOpts{
			Name: "logvec_shard_pacing_seconds_total", Help: "Delay added to appends near a limit.",
		}),
	}
	// Prometheus cannot see the first increment of a series that does not start at zero.
	for _, limitName := range []string{"backlog_records", "backlog_bytes", "tenant_log_bytes", "wal_usage"} {
		created.refusedAppends.WithLabelValues(limitName)
	}
	return created
}
