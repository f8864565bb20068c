package gateway

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/engine/collection"
)

// confirmedIDs is a direct-mapped cache of the collection IDs that the tenant cache is known to be newer than.
// An ID's first four bytes select the element that holds its last eight, which are never 0 in a generated UUID.
type confirmedIDs [1 << 17]atomic.Uint64

// confirmVersion4ID refreshes the tenant cache before the first use of an ID that names no incarnation. During an upgrade,
// an older node can generate one for the successor of a cached tenant. Data traffic must continue without the system
// shard, so a failed refresh refuses nothing.
func (g *Gateway) confirmVersion4ID(ctx context.Context, id collection.ID) {
	if uuid.UUID(id).Version() != 4 {
		return
	}
	element, suffix := &g.confirmedIDs[binary.BigEndian.Uint32(id[:])%uint32(len(g.confirmedIDs))], binary.BigEndian.Uint64(id[8:])
	if element.Load() != suffix && g.config.Tenants.RefreshCacheIfReachable(ctx) {
		element.Store(suffix)
	}
}
