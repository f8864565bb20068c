package gateway

import (
	"cmp"
	"context"
	"regexp"
	"strings"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

// permanentHeader makes a deletion skip the recycle bin. It is no query parameter, which an unescaped name could add.
const permanentHeader = "x-logvec-permanent"

// deletedIDPattern matches a UUID and a tenant's incarnation. Other text may be a name, and is not logged.
var deletedIDPattern = regexp.MustCompile(`^([0-9a-f-]{36}|[0-9]{1,20})$`)

// parsePermanentHeader refuses an unknown value, because either guess could break a promise to the caller.
func (e *exchange) parsePermanentHeader() (isPermanent bool, _ error) {
	switch strings.ToLower(e.permanentHeaderValue) {
	case "true":
		return true, nil
	case "false", "":
		return false, nil
	}
	return false, errcode.Errorf(errcode.InvalidArgument,
		"%s: expected true or false, got %.40q", permanentHeader, e.permanentHeaderValue)
}

// parseDeletedID returns the path's ID of a deleted collection or database.
func (e *exchange) parseDeletedID() (uuid.UUID, error) {
	id, err := uuid.Parse(e.resourceName)
	if err != nil {
		return id, tenant.NewNotInBinError(e.resourceName)
	}
	return id, nil
}

func (e *exchange) setBinResponse(listItems func(offset, limit int) ([]tenant.BinItem, error)) error {
	offset, limit, err := e.parsePage()
	if err != nil {
		return err
	}
	items, err := listItems(offset, limit)
	if err != nil {
		return err
	}
	return e.setJSONResponse(append([]tenant.BinItem{}, items...))
}

func (g *Gateway) listDeletedCollections(ctx context.Context, e *exchange) error {
	return e.setBinResponse(func(offset, limit int) ([]tenant.BinItem, error) {
		return g.config.Catalog.ListDeletedCollections(ctx, e.owner, e.reference.Database, offset, limit)
	})
}

func (g *Gateway) listDeletedDatabases(ctx context.Context, e *exchange) error {
	return e.setBinResponse(func(offset, limit int) ([]tenant.BinItem, error) {
		return g.config.Catalog.ListDeletedDatabases(ctx, e.owner, offset, limit)
	})
}

func (g *Gateway) listDeletedTenants(ctx context.Context, e *exchange) error {
	return e.setBinResponse(func(offset, limit int) ([]tenant.BinItem, error) {
		return g.config.Tenants.ListDeletedTenants(ctx, offset, limit)
	})
}

// restoreCollection ignores max_stored_bytes, because the bin already counts there.
func (g *Gateway) restoreCollection(ctx context.Context, e *exchange) error {
	name, err := e.parser.ParseRestoreName(e.requestBody)
	id, idErr := e.parseDeletedID()
	if err := cmp.Or(err, idErr); err != nil {
		return err
	}
	owner, err := g.config.Tenants.ReadLatestVersion(ctx, e.owner)
	if err != nil {
		return err
	}
	entry, err := g.config.Catalog.RestoreCollection(ctx, owner, e.reference.Database, collection.ID(id), name)
	if err == nil {
		g.setCollectionResponse(e, &entry)
	}
	return err
}

func (g *Gateway) restoreDatabase(ctx context.Context, e *exchange) error {
	name, err := e.parser.ParseRestoreName(e.requestBody)
	id, idErr := e.parseDeletedID()
	if err := cmp.Or(err, idErr); err != nil {
		return err
	}
	owner, err := g.config.Tenants.ReadLatestVersion(ctx, e.owner)
	if err != nil {
		return err
	}
	database, err := g.config.Catalog.RestoreDatabase(ctx, owner, collection.DatabaseID(id), name)
	if err != nil {
		return err
	}
	return e.setJSONResponse(e.convertDatabase(database))
}

func (g *Gateway) restoreTenant(ctx context.Context, e *exchange) error {
	request, err := e.parser.ParseRestoreTenant(e.requestBody)
	if err != nil {
		return err
	}
	request.ID = e.resourceName
	restored, err := g.config.Catalog.RestoreTenant(ctx, g.config.Tenants, request)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertTenant(restored))
}

func (g *Gateway) purgeCollection(ctx context.Context, e *exchange) error {
	id, err := e.parseDeletedID()
	if err := cmp.Or(e.parser.ParseEmpty(e.requestBody), err); err != nil {
		return err
	}
	return g.config.Catalog.PurgeCollection(ctx, e.owner, e.reference.Database, collection.ID(id))
}

func (g *Gateway) purgeDatabase(ctx context.Context, e *exchange) error {
	id, err := e.parseDeletedID()
	if err := cmp.Or(e.parser.ParseEmpty(e.requestBody), err); err != nil {
		return err
	}
	return g.config.Catalog.PurgeDatabase(ctx, e.owner, collection.DatabaseID(id))
}

func (g *Gateway) purgeTenant(ctx context.Context, e *exchange) error {
	if err := e.parser.ParseEmpty(e.requestBody); err != nil {
		return err
	}
	return g.config.Tenants.PurgeTenant(ctx, e.resourceName)
}
