package catalog

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
)

// TTLMarker precedes the stored JSON of metadata whose TTLKey has an effect. It is JSON whitespace, which no release
// before version.Expiry stored. So the command that stores a TTL is also the one that activates it.
const TTLMarker = ' '

// HasTTL reports whether a collection's stored metadata starts with TTLMarker.
func HasTTL(metadata []byte) bool { return len(metadata) > 0 && metadata[0] == TTLMarker }

// requireTTLSupport checks the versions of the two shards that store a collection.
func (c *Client) requireTTLSupport(ctx context.Context, tenantName string, id collection.ID) error {
	if err := c.versions.RequireVersion(ctx, c.log, c.selectShard(tenantName), version.Expiry, TTLKey); err != nil {
		return err
	}
	return c.data.RequireVersion(ctx, collection.Reference{ID: id}, version.Expiry, TTLKey)
}
