package catalog

import (
	"cmp"
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
)

// Every replica holds the metadata and configurations of its collections in memory. A tenant may have
// freeAttributeBytes per collection, which max_collections bounds, and maxTenantAttributeBytes more.
const (
	freeAttributeBytes      = 512
	maxTenantAttributeBytes = 128 << 20
)

// countAttributeBytes omits the ordinary part of a configuration, which most collections share.
func countAttributeBytes(metadataBytes, configurationBytes int) int64 {
	return int64(metadataBytes + max(0, configurationBytes-freeAttributeBytes))
}

func (e *entry) getAttributeBytes() int64 {
	return countAttributeBytes(len(e.metadata), len(e.configuration.data))
}

// checkAttributeLimit refuses a creation or an update that grows a tenant beyond its limit. It is part of admission, not
// of Apply, so that replicas of different releases apply the same log alike.
func (m *machine) checkAttributeLimit(arguments *request) error {
	state, changes := m.tenants[arguments.Incarnation], &arguments.Collection
	if state == nil {
		return nil
	}
	addedBytes := countAttributeBytes(len(changes.Metadata), len(changes.Configuration)) - freeAttributeBytes
	if current := m.findEntryByID(changes.ID); current != nil {
		addedBytes = countAttributeBytes(cmp.Or(len(changes.Metadata), len(current.metadata)),
			cmp.Or(len(changes.Configuration), len(current.configuration.data))) - current.getAttributeBytes()
	}
	if limitBytes := maxTenantAttributeBytes + freeAttributeBytes*state.collectionCount; addedBytes > 0 && state.attributeBytes+addedBytes > limitBytes {
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: the collections of tenant [%s] would have %d bytes of metadata and configuration, above the limit of %d; store large values in records",
			arguments.Tenant, state.attributeBytes+addedBytes, limitBytes)
	}
	return nil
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
