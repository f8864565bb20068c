package catalog

import (
	"bytes"
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
)

// Stored metadata has two JSON encodings of TTLKey. Clients decode both to the same key, but the inactive one never sets a TTL.
const (
	activeTTLKeyJSON   = `"` + TTLKey + `":`
	inactiveTTLKeyJSON = `"logvec\u003attl_seconds":`
)

// DeactivateTTL returns JSON that is equivalent to metadata, and for which MayHaveTTL is false.
func DeactivateTTL(metadata []byte) []byte {
	return bytes.ReplaceAll(metadata, []byte(activeTTLKeyJSON), []byte(inactiveTTLKeyJSON))
}

// MayHaveTTL reports whether a collection's stored metadata contains the active encoding of TTLKey.
func MayHaveTTL(metadata []byte) bool { return bytes.Contains(metadata, []byte(activeTTLKeyJSON)) }

// requireTTLSupport checks the versions of the two shards that store a new collection.
func (c *Client) requireTTLSupport(ctx context.Context, tenantName string, id collection.ID) error {
	if err := c.versions.RequireVersion(ctx, c.log, c.selectShard(tenantName), version.Expiry, TTLKey); err != nil {
		return err
	}
	return c.data.RequireVersion(ctx, collection.Reference{ID: id}, version.Expiry, TTLKey)
}

// inferTTL sets HasTTL of a collection whose creation has not reached its data shard.
func (c *Client) inferTTL(ctx context.Context, tenantName string, created *Collection) error {
	if !MayHaveTTL(created.Metadata) {
		return nil
	}
	err := c.requireTTLSupport(ctx, tenantName, created.ID)
	if created.HasTTL = err == nil; errcode.GetCode(err) == errcode.VersionNotActive {
		return nil
	}
	return err
}
