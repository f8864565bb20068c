package process

import (
	"crypto/subtle"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// The paths of the diagnostics port.
const (
	MetricsPath   = "/metrics"
	ReadinessPath = "/readyz"
	StatusPath    = "/status"
	LivenessPath  = "/healthz"
)

// NewRegistry returns a registry with the Go runtime's and the process's metrics.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// IsLoopback reports whether only this host can connect to a listener's address.
func IsLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}

// NewDiagnosticsServer returns the server for a listener on address. Liveness and readiness are open.
// Metrics need adminKey unless address is loopback, and profiles and the status page always need it.
func NewDiagnosticsServer(address net.Addr, gatherer prometheus.Gatherer, adminKey string, isReady func() bool, serveStatus http.HandlerFunc) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc(LivenessPath, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(ReadinessPath, func(writer http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
		}
	})
	metricsHandler := promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{})
	if !IsLoopback(address) {
		metricsHandler = requireKey(adminKey, metricsHandler.ServeHTTP)
	}
	mux.Handle(MetricsPath, metricsHandler)
	mux.Handle("GET "+StatusPath, requireKey(adminKey, serveStatus))
	mux.Handle("/debug/pprof/", requireKey(adminKey, pprof.Index))
	mux.Handle("/debug/pprof/profile", requireKey(adminKey, pprof.Profile))
	mux.Handle("/debug/pprof/trace", requireKey(adminKey, pprof.Trace))
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
}

// RefuseRemoteKeys limits a handler of NewDiagnosticsServer to liveness and readiness, except on a connection to a
// loopback address. It does not ask for the key, so a browser does not send it.
func RefuseRemoteKeys(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
		if path := request.URL.Path; path != LivenessPath && path != ReadinessPath && !IsLoopback(localAddress) {
			http.Error(writer, "this path needs the admin key, which this node accepts in plain HTTP only on loopback, or with --allow-plain-http", http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// requireKey accepts the key as a bearer token or, for browsers and `go tool pprof`, as the password of basic authentication.
func requireKey(expected string, handler http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, key, isBasic := request.BasicAuth()
		if !isBasic {
			key = strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
		}
		if expected == "" || subtle.ConstantTimeCompare([]byte(key), []byte(expected)) != 1 {
			writer.Header().Set("WWW-Authenticate", `Basic realm="logvec: any user name, and the admin key as the password"`)
			http.Error(writer, "this path needs the admin key: Authorization: Bearer KEY", http.StatusUnauthorized)
			return
		}
		handler(writer, request)
	})
}
