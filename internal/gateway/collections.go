package gateway

import (
	"cmp"
	"context"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
)

// createCollection lets a caller who may not create use get_or_create on an existing collection, because
// frameworks call it before every read.
func (g *Gateway) createCollection(ctx context.Context, e *exchange) error {
	request, err := decodeBody(ctx, g, e, e.parser.ParseCreateCollection)
	if err != nil {
		return err
	}
	if e.resourceName = request.Name; request.GetOrCreate {
		if err := g.getCollection(ctx, e); errcode.GetCode(err) != errcode.NotFound {
			return err
		}
	}
	if e.principal.IsReadOnly {
		return e.newReadOnlyError()
	}
	if e.principal.GetScope() == tenant.ScopeCollection {
		return e.newScopeError()
	}
	if request.AddsStoredBytes() {
		if err := g.config.Tenants.AdmitWrite(e.owner); err != nil {
			return err
		}
	}
	request.SkipsLookup = true
	entry, err := g.config.Catalog.CreateWithCachedQuota(ctx, g.config.Tenants, e.owner, e.reference.Database, request)
	if err == nil {
		g.setCollectionResponse(e, &entry)
	}
	return err
}

func (g *Gateway) getCollection(ctx context.Context, e *exchange) error {
	entry, err := g.config.Catalog.GetCollection(ctx, e.owner, e.reference.Database, e.resourceName)
	if err = e.checkLookupScope(&entry, err); err == nil {
		g.setCollectionResponse(e, &entry)
	}
	return g.explainIDAsName(ctx, e, err)
}

// explainIDAsName returns err, with a remedy if it reports a name as missing that is the ID of a collection. Any other
// message stays as it is, because some clients compare it.
func (g *Gateway) explainIDAsName(ctx context.Context, e *exchange, err error) error {
	if errcode.GetCode(err) != errcode.NotFound {
		return err
	}
	id, lookupErr := parseCollectionID(e.resourceName)
	var entry catalog.Collection
	if lookupErr == nil {
		entry, lookupErr = g.config.Catalog.GetCollectionByID(ctx, e.owner, e.reference.Database, id)
	}
	if lookupErr != nil {
		return err
	}
	return errcode.Errorf(errcode.NotFound, "%v as a name; it is the ID of collection [%s], and this route takes the name", err, entry.Name)
}

func (g *Gateway) getCollectionByID(ctx context.Context, e *exchange) error {
	entry, err := g.config.Catalog.GetCollectionByID(ctx, e.owner, e.reference.Database, e.reference.ID)
	if err == nil {
		g.setCollectionResponse(e, &entry)
	}
	return err
}

// confirmMissingCollection returns err, unless that reports a collection ID as missing whose creation may be unfinished.
func (g *Gateway) confirmMissingCollection(ctx context.Context, e *exchange, err error) error {
	if !e.route.hasCollectionID || errcode.GetCode(err) != errcode.NotFound {
		return err
	}
	return cmp.Or(g.config.Catalog.ConfirmAbsence(ctx, e.owner, e.reference.Database, e.reference.ID), err)
}

// setCollectionResponse also sends the prefetch hint, unless the collection never had a record.
func (g *Gateway) setCollectionResponse(e *exchange, entry *catalog.Collection) {
	if e.reference.ID = entry.ID; entry.Dimension > 0 {
		g.config.Queries.NotifyLookup(e.reference)
	}
	e.responseBody = payload.AppendCollection(e.responseBody, e.reference.Tenant, e.reference.Database, entry)
}

func (g *Gateway) listCollections(ctx context.Context, e *exchange) error {
	offset, limit, err := e.parsePage()
	if err != nil {
		return err
	}
	entries, err := g.config.Catalog.ListCollections(ctx, e.owner, e.reference.Database, offset, limit)
	if err != nil {
		return err
	}
	return g.renderResponse(ctx, e, payload.EstimateCollectionsBytes(e.reference.Tenant, e.reference.Database, entries), func(destination []byte) []byte {
		return payload.AppendCollections(destination, e.reference.Tenant, e.reference.Database, entries)
	})
}

func (g *Gateway) countCollections(ctx context.Context, e *exchange) error {
	collectionCount, err := g.config.Catalog.CountCollections(ctx, e.owner, e.reference.Database)
	if err != nil {
		return err
	}
	return e.setJSONResponse(collectionCount)
}

func (g *Gateway) updateCollection(ctx context.Context, e *exchange) error {
	request, err := decodeBody(ctx, g, e, e.parser.ParseUpdateCollection)
	if err != nil {
		return err
	}
	if err := g.admitCollectionUpdate(ctx, e, &request); err != nil {
		return err
	}
	return g.config.Catalog.UpdateCollection(ctx, e.owner, e.reference.Database, e.reference.ID, request)
}

// admitCollectionUpdate lets a tenant at its storage quota rename a collection, and shrink its attributes.
func (g *Gateway) admitCollectionUpdate(ctx context.Context, e *exchange, request *catalog.UpdateRequest) error {
	quotaErr := g.config.Tenants.AdmitWrite(e.owner)
	if quotaErr == nil {
		return nil
	}
	current, err := g.config.Catalog.GetCollectionByID(ctx, e.owner, e.reference.Database, e.reference.ID)
	if err != nil {
		return err
	}
	if addsBytes, err := request.AddsStoredBytes(&current); err != nil || !addsBytes {
		return err
	}
	return quotaErr
}

func (g *Gateway) deleteCollection(ctx context.Context, e *exchange) error {
	isPermanent, err := e.parsePermanentHeader()
	if err != nil {
		return err
	}
	if isPermanent {
		return g.explainIDAsName(ctx, e, g.config.Catalog.DeleteCollection(ctx, e.owner, e.reference.Database, e.resourceName))
	}
	return g.explainIDAsName(ctx, e, g.config.Catalog.RecycleCollection(ctx, e.owner, e.reference.Database, e.resourceName))
}

func (g *Gateway) forkCollection(ctx context.Context, e *exchange) error {
	name, err := e.parser.ParseForkName(e.requestBody)
	if err != nil {
		return err
	}
	owner, err := g.config.Tenants.ReadLatestVersion(ctx, e.owner)
	if err != nil {
		return err
	}
	nodeCount := 1
	if g.config.GetMap != nil {
		placementMap := g.config.GetMap()
		nodeCount = len(placementMap.QueryNodes) + len(placementMap.PoolNodes)
	}
	finishFork, err := g.config.Tenants.AdmitFork(ctx, owner, nodeCount, func() (int64, error) {
		return g.config.Catalog.ReadForkBytes(ctx, owner, e.reference.Database, e.reference.ID)
	})
	if err != nil {
		return err
	}
	defer finishFork()
	entry, err := g.config.Catalog.ForkCollection(ctx, owner, e.reference.Database, e.reference.ID, name)
	if err == nil {
		g.setCollectionResponse(e, &entry)
	}
	return err
}

func (g *Gateway) countForks(ctx context.Context, e *exchange) error {
	forkCount, err := g.config.Catalog.CountForks(ctx, e.owner, e.reference.Database, e.reference.ID)
	if err != nil {
		return err
	}
	return e.setJSONResponse(map[string]int{"count": forkCount})
}

func (g *Gateway) swapCollections(ctx context.Context, e *exchange) error {
	swap, err := e.parser.ParseSwap(e.requestBody)
	if err != nil {
		return err
	}
	return g.config.Catalog.SwapCollections(ctx, e.owner, e.reference.Database, swap.Names, swap.IDs)
}
