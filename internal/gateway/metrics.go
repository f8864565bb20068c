package gateway

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var durationBuckets = [...]float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}

// statusesByRouteName holds the statuses that only one route returns.
var statusesByRouteName = map[string]int{
	"add": http.StatusCreated, "unknown": http.StatusMethodNotAllowed, "api_v1": http.StatusGone, "not_implemented": http.StatusNotImplemented,
}

type metrics struct {
	windows            []*latencyWindow
	requests           *prometheus.CounterVec
	durations          *prometheus.HistogramVec
	evictedConnections prometheus.Counter
}

// routeMetrics holds the series of one route, so that the common case needs no label lookup.
type routeMetrics struct {
	requests  *prometheus.CounterVec
	successes prometheus.Counter
	durations prometheus.Observer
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
	return routeMetrics{requests: requests, successes: requests.WithLabelValues("200"), durations: m.durations.WithLabelValues(routeName)}
}

func (m *routeMetrics) observeResponse(status int, duration time.Duration) {
	m.durations.Observe(duration.Seconds())
	if status == http.StatusOK {
		m.successes.Inc()
	} else {
		m.requests.WithLabelValues(strconv.Itoa(status)).Inc()
	}
}
