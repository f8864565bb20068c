package gateway

import (
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/query/accounting"
)

var durationBuckets = accounting.LatencyBounds

// statusesByRouteName holds the statuses that only one route returns.
var statusesByRouteName = map[string]int{
	"add": http.StatusCreated, "unknown": http.StatusMethodNotAllowed, "api_v1": http.StatusGone, "not_implemented": http.StatusNotImplemented,
}

type metrics struct {
	windows                   []*latencyWindow
	requests                  *prometheus.CounterVec
	durations, stageDurations *prometheus.HistogramVec
	evictedConnections        prometheus.Counter
}

// routeMetrics holds the series of one route, so that the common case needs no label lookup.
type routeMetrics struct {
	requests  *prometheus.CounterVec
	successes prometheus.Counter
	durations prometheus.Observer
	// stageDurations is indexed by stages.Stage. It is empty for a route that neither reads nor writes records.
	stageDurations []prometheus.Observer
}

func newMetrics(g *Gateway) *metrics {
	factory := promauto.With(g.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "logvec_http_connections", Help: "Open HTTP connections.",
	}, func() float64 { return float64(len(g.server.connectionSlots)) })
	return &metrics{
		windows: []*latencyWindow{newLatencyWindow("read", "query", "query_collections", "get", "count", "search"), newLatencyWindow("write", "add", "upsert", "update", "delete")},
		evictedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "logvec_http_evicted_connections_total", Help: "Connections closed at the connection limit: without a valid key, or above their tenant's share.",
		}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_http_requests_total", Help: "HTTP responses by route and status.",
		}, []string{"route", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "logvec_http_request_duration_seconds", Help: "Time from the request header to the rendered response.",
			Buckets: durationBuckets[:],
		}, []string{"route"}),
		stageDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "logvec_http_stage_duration_seconds", Help: "Time of each read and write of records in the stages queue, log, load and compute.",
			Buckets: durationBuckets[:],
		}, []string{"kind", "stage"}),
	}
}

func (m *metrics) createRouteMetrics(routeName string) routeMetrics {
	requests := m.requests.MustCurryWith(prometheus.Labels{"route": routeName})
	// A series that first appears with a failure has no earlier sample, so rate() would miss that failure.
	for _, status := range slices.AppendSeq([]int{statusClientClosed, http.StatusInternalServerError}, maps.Values(statusesByCode)) {
		requests.WithLabelValues(strconv.Itoa(status))
	}
	if status, hasOwnStatus := statusesByRouteName[routeName]; hasOwnStatus {
		requests.WithLabelValues(strconv.Itoa(status))
	}
	created := routeMetrics{requests: requests, successes: requests.WithLabelValues("200"), durations: m.durations.WithLabelValues(routeName)}
	for _, window := range m.windows {
		if slices.Contains(window.routeNames, routeName) {
			for stage := range stages.Count {
				created.stageDurations = append(created.stageDurations, m.stageDurations.WithLabelValues(window.name, stage.String()))
			}
		}
	}
	return created
}

func (m *routeMetrics) observeResponse(observed *response) {
	m.durations.Observe(observed.duration.Seconds())
	for stage, histogram := range m.stageDurations {
		histogram.Observe(observed.stageDurations[stage].Seconds())
	}
	if observed.status == http.StatusOK {
		m.successes.Inc()
	} else {
		m.requests.WithLabelValues(strconv.Itoa(observed.status)).Inc()
	}
}
