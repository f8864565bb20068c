package shard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/statemachine"
)

const gaugeCount = 7

// gaugeOptions is in the order of readGauges. Only a shard's leader exports them, so they can be summed.
var gaugeOptions = [gaugeCount]prometheus.GaugeOpts{
	{Name: "logvec_shard_collections", Help: "Collections in the shard."},
	{Name: "logvec_shard_tail_bytes", Help: "Bytes of log records that are not yet in a segment."},
	{Name: "logvec_shard_oldest_tail_seconds", Help: "Age of the oldest record that is not yet in a segment."},
	{Name: "logvec_shard_merge_lag_seconds", Help: "Time for which the most overdue merge has waited."},
	{Name: "logvec_shard_running_jobs", Help: "Compaction jobs that hold a fencing epoch."},
	{Name: "logvec_shard_blobs", Help: "Committed packs and segment blobs that are not yet deleted."},
	{Name: "logvec_shard_queued_deletions", Help: "Entries in the deletion queue."},
}

func (m *machine) readGauges(now statemachine.Time) [gaugeCount]float64 {
	var tailAge, mergeLag statemachine.Time
	if oldest, exists := m.queues[queueRetention].Min(); exists {
		c := m.collections.getSlot(oldest.slot)
		batches, _ := c.findBatches(c.compactedOffset)
		tailAge = now - batches[0].time
	}
	for queue := queueDrain; queue < queueCount; queue++ {
		if oldest, exists := m.queues[queue].Min(); exists {
			mergeLag = max(mergeLag, now-statemachine.Time(oldest.key-1))
		}
	}
	return [gaugeCount]float64{
		float64(len(m.collections.byID)), float64(m.logBytes), time.Duration(tailAge).Seconds(), time.Duration(mergeLag).Seconds(),
		float64(len(m.jobs)), float64(len(m.objects)), float64(len(m.deletions.entries)),
	}
}

type metrics struct {
	gauges         [gaugeCount]*prometheus.GaugeVec
	refusedAppends *prometheus.CounterVec
	pacingSeconds  prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{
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
	for index, options := range gaugeOptions {
		created.gauges[index] = factory.NewGaugeVec(options, []string{"shard"})
	}
	return created
}

func (m *metrics) setGauges(shardLabel string, values [gaugeCount]float64) {
	for index, gauge := range m.gauges {
		gauge.WithLabelValues(shardLabel).Set(values[index])
	}
}

func (m *metrics) deleteGauges(shardLabel string) {
	for _, gauge := range m.gauges {
		gauge.DeleteLabelValues(shardLabel)
	}
}
