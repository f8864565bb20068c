package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/accounting"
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
