package catalog

import (
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
)

// getAttributeBytes omits the ordinary part of a configuration, which most collections share.
func (e *entry) getAttributeBytes() int64 {
	return int64(e.getMetadataBytes() + max(0, e.configuration.length-maxSmallAttributeBytes))
}

// CreateTenant creates a tenant that inherits no usage from an earlier one of that name.
func (c *Client) CreateTenant(ctx context.Context, tenants *tenant.Client, name string) error {
	err := c.data.ResetOrphanedUsage(ctx, name, func() bool {
		_, err := tenants.ReadTenant(ctx, name)
		return errcode.GetCode(err) == errcode.NotFound
	})
	if err != nil {
		return errcode.Errorf(errcode.Unavailable, "the tenant was not created, because the usage of an earlier one of that name was not reset: %v", err)
	}
	return tenants.CreateTenant(ctx, name)
}

// GetTenantUsage returns the usage of the data shards, with the collections' own attributes in StoredBytes.
func (c *Client) GetTenantUsage(ctx context.Context, owner *tenant.Tenant) (shard.Usage, error) {
	usage, err := c.data.GetTenantUsage(ctx, owner.Name)
	if err != nil {
		return usage, err
	}
	result, err := c.sendRead(ctx, readTenantCollectionCount, newRequest(owner, ""))
	usage.StoredBytes += uint64(result.AttributeBytes)
	return usage, err
}

// GetStoredBytes is the measurement of tenant.Config. At the quota it also asks the shards to free deleted rows.
func (c *Client) GetStoredBytes(ctx context.Context, owner *tenant.Tenant) (int64, error) {
	usage, err := c.GetTenantUsage(ctx, owner)
	if maxBytes := owner.Quota.MaxStoredBytes; err == nil && maxBytes > 0 && int64(usage.StoredBytes) >= maxBytes {
		_ = c.data.RequestPurge(ctx, owner.Name) // The next measurement repeats it.
	}
	return int64(usage.StoredBytes), err
}
