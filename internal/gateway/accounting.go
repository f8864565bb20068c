package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/state/usage"
)

const (
	// A request that takes minLoggedDuration is logged, within a rate that is separate from that of failures.
	minLoggedDuration                  = time.Second
	maxSlowLogsPerSecond, slowLogBurst = 1, 10
)

// accountExchange charges a finished request to the tenant of its key, or for the admin key to that of its path.
func (g *Gateway) accountExchange(e *exchange, duration time.Duration) {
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
		Duration: duration, CPUTime: e.admitted.GetCPUTime(),
		IsRefused: e.status == http.StatusTooManyRequests || e.status == http.StatusUnprocessableEntity,
	}
	g.config.Queries.GetRecorder().RecordRequest(target, cost)
	if duration >= minLoggedDuration && g.slowLogLimiter.Allow() {
		g.config.Logger.LogAttrs(context.Background(), slog.LevelInfo, "slow request",
			append(g.describeExchange(e, duration), slog.Duration("cpu_time", cost.CPUTime), slog.String("cache", e.cacheTier))...)
	}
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
