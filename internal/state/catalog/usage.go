package catalog

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// measurementTimeout bounds the wait for an unavailable shard in each of the two steps of GetStoredBytes.
const measurementTimeout = 2 * time.Second

// countAttributeBytes omits the ordinary part of a configuration, which most collections share.
func countAttributeBytes(metadataBytes, configurationBytes int) int64 {
	return int64(metadataBytes + max(0, configurationBytes-maxSmallAttributeBytes))
}

func (e *entry) getAttributeBytes() int64 {
	return countAttributeBytes(e.getMetadataBytes(), e.configuration.length)
}

// AddsStoredBytes reports whether the new collection's attributes count in its tenant's usage.
func (r *CreateRequest) AddsStoredBytes() bool {
	return countAttributeBytes(len(r.Metadata), len(r.Configuration)) > 0
}

// AddsStoredBytes reports whether the update of current raises its tenant's usage.
func (r *UpdateRequest) AddsStoredBytes(current *Collection) (_ bool, err error) {
	configuration := current.Configuration
	if r.UpdateConfiguration != nil {
		configuration, err = r.UpdateConfiguration(configuration)
	}
	updatedBytes := countAttributeBytes(cmp.Or(len(r.Metadata), len(current.Metadata)), len(configuration))
	return updatedBytes > countAttributeBytes(len(current.Metadata), len(current.Configuration)), err
}

// CreateTenant creates a tenant that inherits no usage from an earlier one of that name.
func (c *Client) CreateTenant(ctx context.Context, tenants *tenant.Client, name string) error {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	err := c.data.ResetOrphanedUsage(ctx, name, func() (bool, error) {
		if _, err := tenants.ReadTenant(ctx, name); errcode.GetCode(err) != errcode.NotFound {
			return false, err
		}
		return true, nil
	})
	if err != nil {
		return errcode.Errorf(errcode.Unavailable, "the tenant was not created, because the usage under its name could not be read or reset: %v", err)
	}
	return tenants.CreateTenant(ctx, name)
}

// GetTenantUsage returns the usage of the data shards, with the collections' own attributes in StoredBytes.
func (c *Client) GetTenantUsage(ctx context.Context, owner *tenant.Tenant) (shardproto.Usage, error) {
	nameUsage, err := c.data.GetNameUsage(ctx, owner.Name)
	if err != nil {
		return shardproto.Usage{}, err
	}
	usage := nameUsage.SelectIncarnation(owner.Incarnation)
	result, err := c.sendRead(ctx, readTenantCollectionCount, newRequest(owner, ""))
	usage.StoredBytes += uint64(result.AttributeBytes)
	return usage, err
}

// ReadForkBytes returns what a fork of source adds to its tenant's stored bytes.
func (c *Client) ReadForkBytes(ctx context.Context, owner *tenant.Tenant, database string, source collection.ID) (int64, error) {
	arguments := newRequest(owner, database)
	arguments.Collection.ID = source
	found, err := c.lookUpCollection(ctx, readCollection, *arguments)
	if err != nil {
		return 0, err
	}
	descriptions, err := c.data.DescribeCollections(ctx, []collection.Reference{{Tenant: owner.Name, Database: database, ID: source}})
	if err != nil {
		return 0, err
	}
	return int64(descriptions[0].StoredBytes) + countAttributeBytes(len(found.Collections[0].Metadata), len(found.Collections[0].Configuration)), nil
}

// GetStoredBytes is the measurement of tenant.Config. At the quota it also asks the shards to free deleted rows.
// Part 0 is the collections' attributes, and each other part is the data shard with that ID.
func (c *Client) GetStoredBytes(ctx context.Context, owner *tenant.Tenant) tenant.Measurement {
	readContext, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	attributeBytes := int64(tenant.UnknownBytes)
	var calls sync.WaitGroup
	calls.Go(func() {
		if result, err := c.sendRead(readContext, readTenantCollectionCount, newRequest(owner, "")); err == nil {
			attributeBytes = result.AttributeBytes
		}
	})
	byteCounts := c.data.GetStoredBytesByShard(readContext, owner.Name)
	calls.Wait()
	parts := slices.Repeat(tenant.Measurement{tenant.UnknownBytes}, 1+len(byteCounts))
	parts[0] = attributeBytes
	for index, byteCount := range byteCounts {
		if byteCount != nil {
			parts[1+index] = int64(*byteCount)
		}
	}
	if maxBytes := owner.Quota.MaxStoredBytes; maxBytes > 0 && parts.SumKnownBytes() >= maxBytes {
		purgeContext, cancel := context.WithTimeout(ctx, measurementTimeout)
		defer cancel()
		for index := 1; index < len(parts); index++ {
			if parts[index] > 0 {
				// The next measurement repeats a failed request.
				calls.Go(func() { _ = c.data.RequestPurge(purgeContext, statemachine.ShardID(index), owner.Name) })
			}
		}
		calls.Wait()
	}
	return parts
}
