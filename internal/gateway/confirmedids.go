package gateway

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
)

// confirmedIDs is a direct-mapped cache of the collection IDs that the tenant cache is known to be newer than.
// An ID's first four bytes select the element that holds its last eight, which are never 0 in a generated UUID.
type confirmedIDs [1 << 17]atomic.Uint64

// confirmVersion4ID ensures that an ID that names no incarnation does not belong to the successor of a cached tenant.
// During an upgrade, an older node can generate such an ID. Data traffic must continue without the system shard, so
// the collection's data shard or else the tenant's catalog can give that proof too.
func (g *Gateway) confirmVersion4ID(ctx context.Context, e *exchange) error {
	id := e.reference.ID
	if uuid.UUID(id).Version() != 4 || g.prefetchedIDs.containsID(id) {
		return nil
	}
	element, suffix := &g.confirmedIDs[binary.BigEndian.Uint32(id[:])%uint32(len(g.confirmedIDs))], shard.GetIDSuffix(id)
	if element.Load() == suffix {
		return nil
	}
	if !g.config.Tenants.RefreshCacheIfReachable(ctx) {
		// The default tenant has no successor, and the catalog compares the incarnation on the routes that it serves.
		if e.owner.Name == tenant.DefaultName || e.route.name == "get_collection_by_id" || e.route.name == "update_collection" {
			return nil
		}
		minAge, err := g.config.Shards.GetMinVersion4Age(ctx, g.config.Shards.SelectShard(id))
		if err != nil {
			return err
		}
		if !g.config.Tenants.IsCacheNewerThan(minAge) {
			return g.confirmIncarnation(ctx, e.owner) // The result holds only for this tenant, so it is not cached under id.
		}
	}
	element.Store(suffix)
	return nil
}

func (g *Gateway) confirmIncarnation(ctx context.Context, owner *tenant.Tenant) error {
	err := g.config.Catalog.CheckIncarnation(ctx, owner)
	if tenant.IsNotFoundError(err, owner.Name) {
		return errcode.Errorf(errcode.Unauthenticated, "the API key was revoked by the deletion of tenant [%s]", owner.Name)
	}
	return err
}
