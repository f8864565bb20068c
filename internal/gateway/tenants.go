package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/state/tenant"
)

type tenantResponse struct {
	Name         string  `json:"name"`
	ResourceName *string `json:"resource_name"`
	IsSuspended  bool    `json:"suspended,omitempty"`
}

func convertTenant(owner *tenant.Tenant) tenantResponse {
	converted := tenantResponse{Name: owner.Name, IsSuspended: owner.IsSuspended}
	if owner.ResourceName != "" {
		converted.ResourceName = &owner.ResourceName
	}
	return converted
}

func (g *Gateway) createTenant(ctx context.Context, e *exchange) error {
	name, err := e.parser.ParseTenantName(e.requestBody)
	if err != nil {
		return err
	}
	return g.config.Catalog.CreateTenant(ctx, g.config.Tenants, name)
}

// getTenant also answers without the system shard, because every new Python client calls it.
func (g *Gateway) getTenant(ctx context.Context, e *exchange) error {
	owner, err := g.config.Tenants.RefreshTenant(ctx, e.owner)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertTenant(owner))
}

func (g *Gateway) listTenants(ctx context.Context, e *exchange) error {
	offset, limit, err := e.parsePage()
	if err != nil {
		return err
	}
	tenants, err := g.config.Tenants.ListTenants(ctx, offset, limit)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertList(tenants, convertTenant))
}

func (g *Gateway) updateTenant(ctx context.Context, e *exchange) error {
	resourceName, err := e.parser.ParseResourceName(e.requestBody)
	if err != nil {
		return err
	}
	return g.config.Tenants.SetResourceName(ctx, e.owner, resourceName)
}

func (g *Gateway) deleteTenant(ctx context.Context, e *exchange) error {
	isPermanent, err := e.parsePermanentHeader()
	if err != nil {
		return err
	}
	if isPermanent {
		return g.config.Catalog.DeleteTenant(ctx, g.config.Tenants, e.owner)
	}
	return g.config.Catalog.RecycleTenant(ctx, g.config.Tenants, e.owner)
}

func (g *Gateway) createSuspensionHandler(isSuspended bool) handlerFunc {
	return func(ctx context.Context, e *exchange) error {
		if err := e.parser.ParseEmpty(e.requestBody); err != nil {
			return err
		}
		return g.config.Tenants.SetSuspended(ctx, e.owner, isSuspended)
	}
}

func (g *Gateway) getUsage(ctx context.Context, e *exchange) error {
	usage, err := g.config.Catalog.GetTenantUsage(ctx, e.owner)
	if err != nil {
		return err
	}
	return e.setJSONResponse(map[string]uint64{
		"collection_count": usage.CollectionCount, "stored_bytes": usage.StoredBytes, "records_written": usage.RecordsWritten,
	})
}
