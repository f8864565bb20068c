package lognode

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics describes requests. multiraft exports the WAL size and the replica and leader counts.
type metrics struct {
	proposalSeconds, barrierSeconds                        prometheus.Histogram
	entryCount, duplicateCount, rejectionCount, relayCount prometheus.Counter
	followerReadBytes                                      prometheus.Counter
}

func newMetrics(node *Node) *metrics {
	factory := promauto.With(node.config.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_log_" + name, Help: help}, getValue)
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "logvec_log_" + name, Help: help})
	}
	addHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "logvec_log_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17)})
	}
	addGauge("deduplication_results", "Results in the deduplication tables.", func() float64 {
		resultCount := 0
		for _, replica := range node.getReplicas() {
			replica.stateMutex.RLock()
			resultCount += replica.results.resultCount
			replica.stateMutex.RUnlock()
		}
		return float64(resultCount)
	})
	addGauge("command_bytes_in_flight", "Bytes of commands that are not applied yet.", func() float64 { return float64(node.commandBytes.used.Load()) })
	addGauge("paced_bytes_in_flight", "Bytes of commands that count for a tenant's share, as all delayed ones do.",
		func() float64 { return float64(node.commandBytes.sumTenantCharges()) })
	addGauge("staged_bytes", "Bytes of large commands that wait for their Raft entry.", func() float64 { return float64(node.stagedBodies.GetSizeBytes()) })
	addGauge("read_bytes_in_flight", "Bytes of read requests that are not answered yet.", func() float64 { return float64(node.readBytes.used.Load()) })
	return &metrics{
		proposalSeconds:   addHistogram("proposal_seconds", "Time from the arrival of a command at the leader until it is applied, including pacing."),
		barrierSeconds:    addHistogram("barrier_seconds", "Time from the arrival of a read at the leader until it executes."),
		entryCount:        addCounter("entries_total", "Raft entries built from commands."),
		duplicateCount:    addCounter("duplicates_total", "Attempts whose request ID was already applied or in flight."),
		followerReadBytes: addCounter("follower_read_bytes_total", "Bytes of committed records that this node sent as a follower."),
		relayCount:        addCounter("relays_total", "Requests passed to a leader for a client that cannot reach it."),
		rejectionCount:    addCounter("rejections_total", "Requests refused by admission control, a memory limit or their deadline."),
	}
}
