package gateway

import (
	"context"
	"strings"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
)

// findNarrowestScope returns the narrowest scope whose keys may use a route.
func findNarrowestScope(pattern, routeName string) tenant.Scope {
	switch routeName {
	// Chroma's clients call these before they know a collection's ID. checkLookupScope restricts the last two.
	case "identity", "get_tenant", "get_database", "get_collection", "create_collection":
		return tenant.ScopeCollection
	// These take a name, under which another application's get_or_create would then find the collection.
	case "update_collection", "fork":
		return tenant.ScopeDatabase
	case "create_database", "list_databases", "get_quota", "get_usage":
		return tenant.ScopeApplication
	case "delete_database":
		return tenant.ScopeTenant
	}
	switch {
	case strings.Contains(pattern, "{collection_id}"):
		return tenant.ScopeCollection
	case strings.HasPrefix(pattern, databasePath):
		return tenant.ScopeDatabase
	}
	return tenant.ScopeTenant
}

// applyKeyScope refuses a route or a database outside the key's scope, and resolves wildcardName to the key's database.
func (e *exchange) applyKeyScope() error {
	keyScope, restrictions := e.principal.GetScope(), e.principal.Restrictions
	if keyScope > e.route.narrowestScope {
		return e.newScopeError()
	}
	if keyScope < tenant.ScopeDatabase || !e.route.hasDatabase {
		return nil
	}
	if e.reference.Database == wildcardName {
		e.reference.Database = restrictions.Database
	}
	if e.reference.Database != restrictions.Database {
		return e.newScopeError()
	}
	return nil
}

// checkCollectionScope refuses the ID of another collection than the key's. It can read the catalog, so it follows the rate quota.
func (g *Gateway) checkCollectionScope(ctx context.Context, e *exchange) error {
	restrictions := e.principal.Restrictions
	if e.principal.GetScope() != tenant.ScopeCollection || !e.route.hasCollectionID || e.reference.ID == restrictions.CollectionID {
		return nil
	}
	isInScope, err := g.config.Catalog.HasFirstID(ctx, e.owner, e.reference.Database, e.reference.ID, restrictions.GetFirstCollectionID())
	if err == nil && !isInScope {
		return e.newScopeError()
	}
	return err
}

// checkLookupScope takes the results of a lookup by name. A key of one collection gets the same error for another
// collection and for a missing one, so it can neither discover names nor continue to a creation.
func (e *exchange) checkLookupScope(entry *catalog.Collection, err error) error {
	if e.principal.GetScope() == tenant.ScopeCollection &&
		(errcode.GetCode(err) == errcode.NotFound || err == nil && entry.GetFirstID() != e.principal.Restrictions.GetFirstCollectionID()) {
		return e.newScopeError()
	}
	return err
}

func (e *exchange) newScopeError() error {
	restrictions, limit := e.principal.Restrictions, "is an application key"
	if restrictions.Scope >= tenant.ScopeDatabase {
		limit = "is limited to the collections of database [" + restrictions.Database + "]"
	}
	if restrictions.Scope == tenant.ScopeCollection {
		limit = "is limited to the records of collection [" + restrictions.CollectionID.String() + "] in database [" + restrictions.Database + "]"
	}
	return errcode.Errorf(errcode.PermissionDenied, "this %s request is outside the scope of API key [%s], which %s", e.route.name, e.principal.KeyID, limit)
}
