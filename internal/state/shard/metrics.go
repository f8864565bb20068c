package shard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func (m *Machine) readGauges(now statemachine.Time) [shardproto.GaugeCount]float64 {
	var tailAge statemachine.Time
	if oldest := m.queues.FindOldestBatch(); oldest != nil {
		tailAge = now - oldest.Time
	}
	return [shardproto.GaugeCount]float64{
		float64(m.registry.GetCollectionCount()), float64(m.registry.GetLogBytes()),
		time.Duration(tailAge).Seconds(), time.Duration(m.queues.GetMergeLag(now)).Seconds(),
		float64(m.jobs.GetJobCount()), float64(m.blobs.GetObjectCount()), float64(m.blobs.GetDeletionCount()),
	}
}

type metrics struct {
	gauges      [shardproto.GaugeCount]*prometheus.GaugeVec
	admission   *admission.Metrics
	slotCounts  *prometheus.CounterVec
	moveSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	created := &metrics{admission: admission.NewMetrics(registerer)}
	for index, options := range shardproto.GaugeOptions {
		created.gauges[index] = promauto.With(registerer).NewGaugeVec(options, []string{"shard"})
	}
	created.slotCounts = promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "logvec_shard_slots_total", Help: "Hash slots in the moves that this node has finished, by outcome.",
	}, []string{"outcome"})
	created.moveSeconds = promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name: "logvec_shard_move_seconds", Help: "Time for which a slot move, also an aborted one, has refused writes.",
		Buckets: []float64{0.01, 0.025, 0.05, 0.075, 0.1, 0.25, 1},
	})
	return created
}

func (m *metrics) setGauges(shardLabel string, values [shardproto.GaugeCount]float64) {
	for index, gauge := range m.gauges {
		gauge.WithLabelValues(shardLabel).Set(values[index])
	}
}

func (m *metrics) deleteGauges(shardLabel string) {
	for _, gauge := range m.gauges {
		gauge.DeleteLabelValues(shardLabel)
	}
}
