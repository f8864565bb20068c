package gateway

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/state/tenant"
)

type tenantResponse struct {
	Name         string  `json:"name"`
	ResourceName *string `json:"resource_name"`
}

func convertTenant(owner *tenant.Tenant) tenantResponse {
	if owner.ResourceName == "" {
		return tenantResponse{Name: owner.Name}
	}
	return tenantResponse{Name: owner.Name, ResourceName: &owner.ResourceName}
}

type keyResponse struct {
	ID string `json:"id"`
	// Secret is known only when the key is created or rotated.
	Secret     string    `json:"key,omitempty"`
	IsReadOnly bool      `json:"read_only"`
	CreatedAt  time.Time `json:"created_at"`
}

func convertKey(key tenant.Key, secret string) keyResponse {
	return keyResponse{ID: key.ID, Secret: secret, IsReadOnly: key.IsReadOnly, CreatedAt: key.CreatedAt.UTC()}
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

func (g *Gateway) createKey(ctx context.Context, e *exchange) error {
	isReadOnly, err := e.parser.ParseKeyOptions(e.requestBody)
	if err != nil {
		return err
	}
	key, secret, err := g.config.Tenants.CreateKey(ctx, e.owner, isReadOnly)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertKey(key, secret))
}

func (g *Gateway) listKeys(ctx context.Context, e *exchange) error {
	owner, err := g.config.Tenants.ReadLatestVersion(ctx, e.owner)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertList(owner.Keys, func(key tenant.Key) keyResponse { return convertKey(key, "") }))
}

func (g *Gateway) rotateKey(ctx context.Context, e *exchange) error {
	if err := e.parser.ParseEmpty(e.requestBody); err != nil {
		return err
	}
	key, secret, err := g.config.Tenants.RotateKey(ctx, e.owner, e.resourceName)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertKey(key, secret))
}

func (g *Gateway) revokeKey(ctx context.Context, e *exchange) error {
	return g.config.Tenants.RevokeKey(ctx, e.owner, e.resourceName)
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
