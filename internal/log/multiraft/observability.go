package multiraft

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds, checkpointSeconds                                      prometheus.Histogram
	replicas, leaders, walBytes, diskUsage, delaySeconds                prometheus.Gauge
	appliedEntries, readRounds, electionsWon, droppedFrames             prometheus.Counter
	checkpointRepairs                                                   prometheus.Counter
	elidedBytes                                                         prometheus.Counter
	unconfirmedReplicas                                                 *prometheus.GaugeVec
	sentFrames                                                          prometheus.Counter
	skippedEntryBytes, snapshotsSent, snapshotsInstalled, stateDiscards prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.0001, 2, 17)})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	unconfirmedReplicas := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "logvec_raft_unconfirmed_replicas", Help: "Replicas that wait for other nodes to confirm this node's restart.",
	}, []string{"reason", "awaited_nodes"})
	unconfirmedReplicas.WithLabelValues("", "") // exports the metric while nothing waits
	return &metrics{
		syncSeconds:       newHistogram("logvec_wal_sync_seconds", "Duration of writing and syncing one WAL batch."),
		checkpointSeconds: newHistogram("logvec_raft_checkpoint_seconds", "Duration of a checkpoint of all groups."),
		replicas:          newGauge("logvec_raft_replicas", "Replicas that run on this node."),
		leaders:           newGauge("logvec_raft_leaders", "Groups that this node leads."),
		walBytes:          newGauge("logvec_wal_bytes", "Size of the WAL files."),
		delaySeconds:      newGauge("logvec_raft_delay_seconds", "What this node adds to a request as a leader: round trip, stalls and syncs."),
		diskUsage:         newGauge("logvec_wal_needed_ratio", "Share of the WAL budget that cannot be deleted yet; 1 on a full disk."),
		appliedEntries:    newCounter("logvec_raft_applied_entries_total", "Entries applied by this node."),
		readRounds:        newCounter("logvec_raft_read_rounds_total", "ReadIndex rounds started by this node."),
		electionsWon:      newCounter("logvec_raft_elections_won_total", "Times that this node became the leader of a group."),

		sentFrames:          newCounter("logvec_raft_sent_frames_total", "Frames sent to peers."),
		droppedFrames:       newCounter("logvec_raft_dropped_frames_total", "Frames dropped at a full queue or an unreachable peer."),
		elidedBytes:         newCounter("logvec_raft_elided_bytes_total", "Bytes of large appends that came from their writer instead of the leader."),
		skippedEntryBytes:   newCounter("logvec_raft_skipped_entry_bytes_total", "Bytes of missed entries for which a smaller snapshot was started."),
		snapshotsSent:       newCounter("logvec_raft_snapshots_sent_total", "Snapshots sent completely."),
		snapshotsInstalled:  newCounter("logvec_raft_snapshots_installed_total", "Snapshots received and installed."),
		stateDiscards:       newCounter("logvec_raft_state_discards_total", "Times that local state was found corrupt or superseded by a later disk."),
		checkpointRepairs:   newCounter("logvec_raft_checkpoint_repairs_total", "Attempts to replace a damaged checkpoint store."),
		unconfirmedReplicas: unconfirmedReplicas,
	}
}

// libraryLogger implements the logger interfaces of etcd/raft and Pebble. It demotes their verbose
// information to the debug level.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) writeMessage(level slog.Level, format string, arguments []any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, fmt.Sprintf(format, arguments...))
	}
}

func (l libraryLogger) Debug(...any)                     {}
func (l libraryLogger) Debugf(string, ...any)            {}
func (l libraryLogger) Info(v ...any)                    { l.writeMessage(slog.LevelDebug, "%v", []any{v}) }
func (l libraryLogger) Infof(format string, v ...any)    { l.writeMessage(slog.LevelDebug, format, v) }
func (l libraryLogger) Warning(v ...any)                 { l.writeMessage(slog.LevelWarn, "%v", []any{v}) }
func (l libraryLogger) Warningf(format string, v ...any) { l.writeMessage(slog.LevelWarn, format, v) }
func (l libraryLogger) Error(v ...any)                   { l.writeMessage(slog.LevelError, "%v", []any{v}) }
func (l libraryLogger) Errorf(format string, v ...any)   { l.writeMessage(slog.LevelError, format, v) }
func (l libraryLogger) Fatal(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l libraryLogger) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l libraryLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l libraryLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
