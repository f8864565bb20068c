// Package gateway serves the Chroma v2 HTTP API: routing, authentication, limits and error mapping.
//
// Invariants: a request is authenticated, authorized for the tenant in its path and charged to the
// memory budget before its body is read. A write is validated completely before it is appended.
// Every response but the routing table is JSON. Only server.go knows the HTTP library.
package gateway

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// defaultMaxConnections bounds connection buffers at about 640 MiB.
	defaultMaxConnections = 16_384
	// maxLogsPerSecond keeps an outage, in which every request fails, from filling the disk.
	maxLogsPerSecond = 50
)

// Config configures a Gateway. The four clients and Usage are required; other zero fields get defaults.
type Config struct {
	Tenants *tenant.Client
	Catalog *catalog.Client
	Shards  *shardclient.Client
	Queries *query.Service
	Usage   *usage.Meter

	// AdminKey may act for any tenant. It is required unless NoAuth is set.
	AdminKey string
	// NoAuth gives every request the admin key's access, and AllowReset enables POST /reset. Both
	// serve local test suites, and the caller must refuse them on any address but loopback.
	NoAuth, AllowReset bool
	// TLS, if not nil, secures every accepted connection.
	TLS *tls.Config
	// IsReady, if not nil, reports whether the node can serve requests.
	IsReady func() bool
	// GetMap, if not nil, is the source of the routing table, and NodeName is this node's name in it.
	GetMap   func() *placement.Map
	NodeName string

	RequestTimeout time.Duration
	// SlowRequestThreshold is the duration from which a tenant's request is logged.
	SlowRequestThreshold time.Duration
	// PollSchedule, if not nil, is shared with the log node of this process.
	PollSchedule *rawsocket.PollSchedule
	// MaxConnections bounds open connections. Further ones evict those without a valid key or above
	// their tenant's share, or wait in the listener's backlog.
	MaxConnections int

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Gateway is the HTTP front end of a query node.
type Gateway struct {
	config       Config
	adminKeyHash [sha256.Size]byte
	routes       []route
	// unknownRoute labels the metrics of requests that match no route.
	unknownRoute route
	// scheduler is that of config.Queries.
	scheduler  *overload.Scheduler
	metrics    *metrics
	logLimiter *rate.Limiter
	deadlines  sharedDeadlines
	buffers    bufferPools
	schemas    schemaCache
	server     server

	slowLogLimiter *rate.Limiter
}

// New returns a Gateway that is ready for Serve.
func New(config Config) (*Gateway, error) {
	if config.Tenants == nil || config.Catalog == nil || config.Shards == nil || config.Queries == nil {
		return nil, errors.New("create gateway: Tenants, Catalog, Shards and Queries must not be nil")
	}
	if config.AdminKey == "" && !config.NoAuth {
		return nil, errors.New("create gateway: AdminKey is empty and NoAuth is false")
	}
	config.RequestTimeout = cmp.Or(config.RequestTimeout, statemachine.RequestTimeout)
	config.SlowRequestThreshold = cmp.Or(config.SlowRequestThreshold, DefaultSlowRequestThreshold)
	config.MaxConnections = cmp.Or(config.MaxConnections, defaultMaxConnections)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	g := &Gateway{
		config:       config,
		adminKeyHash: sha256.Sum256([]byte(config.AdminKey)),
		scheduler:    config.Queries.GetScheduler(),
		unknownRoute: route{name: "unknown"},
		logLimiter:   rate.NewLimiter(maxLogsPerSecond, maxLogsPerSecond),

		slowLogLimiter: rate.NewLimiter(maxSlowLogsPerSecond, slowLogBurst),
	}
	config.Catalog.SetScheduler(g.scheduler)
	g.server.initialize(g)
	g.metrics = newMetrics(g)
	g.routes = g.createRoutes()
	g.unknownRoute.metrics = g.metrics.createRouteMetrics(g.unknownRoute.name)
	return g, nil
}
