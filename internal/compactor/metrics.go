package compactor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

type metrics struct {
	jobs, tasks, writtenBytes, phaseSeconds *prometheus.CounterVec
	jobSeconds                              *prometheus.HistogramVec
	logReadBytes, orphans                   prometheus.Counter
	uncachedBuilds                          prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{
		jobs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_compactor_jobs_total", Help: "Ended jobs, by class and outcome: committed, fenced or failed.",
		}, []string{"class", "outcome"}),
		tasks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_compactor_tasks_total", Help: "Tasks of committed jobs, by class and outcome: accepted or rejected.",
		}, []string{"class", "outcome"}),
		writtenBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_compactor_written_bytes_total", Help: "Bytes of committed blobs, by class.",
		}, []string{"class"}),
		phaseSeconds: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_compactor_phase_seconds_total", Help: "Time that jobs spent, by class and phase: read, build or commit. A build includes its upload.",
		}, []string{"class", "phase"}),
		jobSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "logvec_compactor_job_seconds", Help: "Duration of committed jobs, by class.", Buckets: prometheus.ExponentialBuckets(0.025, 2, 14),
		}, []string{"class"}),
		logReadBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "logvec_compactor_log_read_bytes_total", Help: "Log bytes read by committed jobs.",
		}),
		uncachedBuilds: factory.NewCounter(prometheus.CounterOpts{
			Name: "logvec_compactor_uncached_builds_total", Help: "Segments whose inputs were streamed because they did not fit the disk cache.",
		}),
		orphans: factory.NewCounter(prometheus.CounterOpts{
			Name: "logvec_compactor_orphans_total", Help: "Blobs that the sweep found and a shard queued for deletion.",
		}),
	}
	// Prometheus cannot see the first increment of a series that does not start at zero.
	for class := range shardproto.ClassCount {
		for _, outcome := range []string{"committed", "fenced", "failed"} {
			created.jobs.WithLabelValues(class.String(), outcome)
		}
		for _, outcome := range []string{"accepted", "rejected"} {
			created.tasks.WithLabelValues(class.String(), outcome)
		}
		for _, phase := range phaseNames {
			created.phaseSeconds.WithLabelValues(class.String(), phase)
		}
		created.writtenBytes.WithLabelValues(class.String())
		created.jobSeconds.WithLabelValues(class.String())
	}
	return created
}

func (m *metrics) recordJob(job *shardclient.Job, output *shardclient.JobOutput, result shardproto.CommitResult, err error, duration time.Duration) {
	class := job.Class.String()
	switch {
	case errcode.GetCode(err) == errcode.Fenced:
		m.jobs.WithLabelValues(class, "fenced").Inc()
		return
	case err != nil:
		m.jobs.WithLabelValues(class, "failed").Inc()
		return
	}
	m.jobs.WithLabelValues(class, "committed").Inc()
	m.jobSeconds.WithLabelValues(class).Observe(duration.Seconds())
	m.tasks.WithLabelValues(class, "accepted").Add(float64(result.AcceptedCount))
	m.tasks.WithLabelValues(class, "rejected").Add(float64(result.RejectedCount))
	for _, size := range output.BlobSizes {
		m.writtenBytes.WithLabelValues(class).Add(float64(size))
	}
	for index := range job.Inputs {
		m.logReadBytes.Add(float64(len(job.Inputs[index].Batches)))
	}
}

// phaseNames is indexed by the Step that ends a phase.
var phaseNames = [...]string{StepAcquired: "read", StepRead: "read", StepUploaded: "build", StepBeforeCommit: "commit", StepCommitted: "commit"}

func (m *metrics) recordStep(class shardproto.JobClass, step Step, duration time.Duration) {
	m.phaseSeconds.WithLabelValues(class.String(), phaseNames[step]).Add(duration.Seconds())
}
