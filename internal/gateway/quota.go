package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/state/tenant"
)

func (g *Gateway) getQuota(ctx context.Context, e *exchange) error {
	owner, err := g.config.Catalog.ReadQuota(ctx, g.config.Tenants, e.owner)
	if err != nil {
		return err
	}
	return e.setJSONResponse(owner.Quota)
}

// setQuota replaces all limits. Its response has the previous value of each limit that it removed.
func (g *Gateway) setQuota(ctx context.Context, e *exchange) error {
	quota, err := e.parser.ParseQuota(e.requestBody, tenant.Quota{})
	if err != nil {
		return err
	}
	if err := g.config.Tenants.SetQuota(ctx, e.owner, quota); err != nil {
		return err
	}
	if err := g.config.Catalog.PublishQuota(ctx, g.config.Tenants, e.owner); err != nil {
		return err
	}
	removedLimits := map[string]int64{}
	for name, limit := range map[string]struct{ previous, current int64 }{
		"requests_per_second": {e.owner.Quota.RequestsPerSecond, quota.RequestsPerSecond},
		"max_collections":     {e.owner.Quota.MaxCollections, quota.MaxCollections},
		"max_stored_bytes":    {e.owner.Quota.MaxStoredBytes, quota.MaxStoredBytes},
	} {
		if limit.previous != 0 && limit.current == 0 {
			removedLimits[name] = limit.previous
		}
	}
	if len(removedLimits) == 0 {
		return nil
	}
	return e.setJSONResponse(map[string]any{"removed_limits": removedLimits})
}

// updateQuota changes only the limits in the request.
func (g *Gateway) updateQuota(ctx context.Context, e *exchange) error {
	changes, err := e.parser.ParseQuota(e.requestBody, tenant.NewQuotaChanges())
	if err != nil {
		return err
	}
	quota, err := g.config.Tenants.UpdateQuota(ctx, e.owner, changes)
	if err == nil && changes.MaxCollections >= 0 {
		err = g.config.Catalog.PublishQuota(ctx, g.config.Tenants, e.owner)
	}
	if err != nil {
		return err
	}
	return e.setJSONResponse(quota)
}
