package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/state/usage"
)

const (
	// DefaultSlowRequestThreshold is the default of Config.SlowRequestThreshold.
	DefaultSlowRequestThreshold = 100 * time.Millisecond
	// The rate of slow requests in the log is separate from that of failures.
	maxSlowLogsPerSecond, slowLogBurst = 1, 10
)

// accountExchange charges a finished request to the tenant of its key, or for the admin key to that of its path.
func (g *Gateway) accountExchange(e *exchange) {
	if e.owner == nil || e.route.access == accessAdmin {
		return
	}
	if e.status < http.StatusMultipleChoices {
		g.countUsage(e)
	}
	target := e.reference
	if target.Tenant != e.owner.Name {
		target = collection.Reference{Tenant: e.owner.Name}
	}
	cost := accounting.Cost{
		Route: e.route.name, Duration: e.duration, CPUTime: e.admitted.GetCPUTime(),
		IsRefused: e.status == http.StatusTooManyRequests || e.status == http.StatusUnprocessableEntity,
	}
	g.config.Queries.GetRecorder().RecordRequest(target, cost)
	if e.duration >= g.config.SlowRequestThreshold && g.slowLogLimiter.Allow() {
		g.logSlowRequest(e, target)
	}
}

func (g *Gateway) logSlowRequest(e *exchange, target collection.Reference) {
	attributes := append(g.describeExchange(e), slog.String("tenant_hash", g.hashName(target.Tenant)))
	if target.ID != (collection.ID{}) {
		attributes = append(attributes, slog.String("collection_id", target.ID.String()))
	}
	for stage := range stages.Count {
		attributes = append(attributes, slog.Duration(stage.String(), e.stageDurations[stage]))
	}
	attributes = append(attributes, slog.Duration("cpu_time", e.admitted.GetCPUTime()), slog.String("cache", e.cacheTier))
	g.config.Logger.LogAttrs(context.Background(), slog.LevelInfo, "slow request", attributes...)
}

// countUsage counts a request that has succeeded, if it reads or writes records.
func (g *Gateway) countUsage(e *exchange) {
	switch e.route.name {
	case "add", "upsert", "update", "delete", "patch", commitRoute:
		g.config.Usage.AddCounts(e.owner, usage.Counts{WriteCount: 1, WrittenRecordCount: e.writtenRecordCount})
	default:
		if e.route.access == accessRead && (e.route.hasBody || e.route.name == "count") {
			g.config.Usage.AddCounts(e.owner, usage.Counts{ReadCount: 1, ScannedRowCount: uint64(e.admitted.GetScannedRowCount())})
		}
	}
}
