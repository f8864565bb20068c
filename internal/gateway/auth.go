package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"strings"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
)

// access is what a route requires. Routes up to accessRead change nothing.
type access uint8

const (
	accessPublic access = iota
	// accessRead needs any key of the path's tenant, or any valid key if the path has no tenant.
	accessRead
	// accessReadOrCreate is accessRead for a handler that itself refuses changes by a read-only key.
	accessReadOrCreate
	// accessWrite needs a key of the path's tenant that is not read-only.
	accessWrite
	accessAdmin
)

// wildcardName is the tenant or database of an identity that is not restricted to one. Chroma's Rust client copies it
// into its paths, where it selects the default.
const wildcardName = "*"

// authorizeRequest checks the key against the route, resolves the path's tenant, and charges its rate quota.
func (g *Gateway) authorizeRequest(ctx context.Context, e *exchange) (err error) {
	if e.route.access == accessPublic {
		return nil
	}
	if e.principal, err = g.authenticateRequest(ctx, e); err != nil {
		return err
	}
	e.connection.exemptFromEviction(e.principal.Tenant)
	if err := e.validateTarget(); err != nil {
		return err
	}
	if e.reference.Tenant == wildcardName && e.route.access != accessAdmin {
		if e.reference.Tenant = tenant.DefaultName; e.principal.Tenant != nil {
			e.reference.Tenant = e.principal.Tenant.Name
		}
	}
	switch e.owner = e.principal.Tenant; {
	case e.owner == nil:
		if e.route.hasTenant {
			e.owner, err = g.resolveTenant(ctx, e)
		}
	case e.route.hasTenant && e.owner.Name != e.reference.Tenant:
		err = errcode.Errorf(errcode.PermissionDenied, "the API key does not belong to tenant [%s]", e.reference.Tenant)
	case e.route.access == accessAdmin:
		err = errcode.Errorf(errcode.PermissionDenied, "%s requires the admin key", e.route.name)
	case e.route.access == accessWrite && e.principal.IsReadOnly:
		err = e.newReadOnlyError()
	default:
		err = e.applyKeyScope()
	}
	// Administration is exempt, so that a quota can be changed while the tenant exhausts it.
	if err != nil || e.owner == nil || e.route.access == accessAdmin {
		return err
	}
	if err := g.config.Tenants.AdmitRequest(e.owner); err != nil {
		return err
	}
	if err := g.checkCollectionScope(ctx, e); err != nil || e.reference.Database != wildcardName || e.route.name == "delete_database" {
		return err
	}
	e.reference.Database, err = g.selectPathDatabase(ctx, e)
	return err
}

// resolveTenant returns the path's tenant for the admin key.
func (g *Gateway) resolveTenant(ctx context.Context, e *exchange) (*tenant.Tenant, error) {
	getTenant := g.config.Tenants.GetTenant
	if e.route.access == accessAdmin {
		getTenant = g.config.Tenants.ReadTenant
	}
	owner, err := getTenant(ctx, e.reference.Tenant)
	if errcode.GetCode(err) == errcode.NotFound && e.route.isWrite() {
		owner, err = g.config.Tenants.ReadAfterEarlierWrites(ctx, e.reference.Tenant)
	}
	if err != nil && e.route.name == "delete_tenant" {
		return nil, g.config.Tenants.ConfirmAccessChange(ctx, err)
	}
	return owner, err
}

// confirmKey checks a tenant's key again, because the client decides how long after the header the body arrives.
// A collection of another incarnation may be newer than the cache, and its data shard compares only the tenant's name.
// If the key is still valid, only the catalog can tell whether that incarnation is one that a rollback has lost.
func (g *Gateway) confirmKey(ctx context.Context, e *exchange) error {
	if e.principal.Tenant == nil {
		return nil
	}
	isForeign := catalog.NamesOtherIncarnation(e.reference.ID, e.owner)
	principal, err := g.config.Tenants.RenewPrincipal(ctx, e.principal, isForeign)
	if err != nil {
		return err
	}
	if e.principal, e.owner = principal, principal.Tenant; isForeign {
		_, err = g.config.Catalog.GetCollectionByID(ctx, e.owner, e.reference.Database, e.reference.ID)
	}
	return err
}

// selectPathDatabase is selectDefaultDatabase that needs no catalog, which may be in another cell, for a collection of
// the default tenant's default database: while that database exists, it is the result.
func (g *Gateway) selectPathDatabase(ctx context.Context, e *exchange) (string, error) {
	isAdmin := e.principal.Tenant == nil
	if reference := e.reference; !isAdmin && e.route.hasCollectionID && reference.Tenant == tenant.DefaultName {
		reference.Database = catalog.DefaultDatabaseName
		if descriptions, err := g.config.Shards.DescribeCollections(ctx, []collection.Reference{reference}); err != nil || descriptions[0].Exists {
			return reference.Database, err
		}
	}
	return g.selectDefaultDatabase(ctx, e.owner, isAdmin)
}

// selectDefaultDatabase returns the database that wildcardName stands for in a path.
func (g *Gateway) selectDefaultDatabase(ctx context.Context, owner *tenant.Tenant, isAdmin bool) (string, error) {
	if isAdmin && owner.Name == tenant.DefaultName {
		return catalog.DefaultDatabaseName, nil
	}
	databases, err := g.config.Catalog.ListDatabases(ctx, owner, 0, 2)
	if err != nil {
		return "", err
	}
	if len(databases) != 1 {
		if owner.Name == tenant.DefaultName {
			return catalog.DefaultDatabaseName, nil
		}
		return "", errcode.Errorf(errcode.InvalidArgument, "the path has database [*], but tenant [%s] does not have exactly one database; name one in the client", owner.Name)
	}
	return databases[0].Name, nil
}

// confirmMissingTenant returns err, unless that reports a tenant of the admin key's request as missing while its name
// is in use: the cache may have supplied a deleted incarnation. A tenant's own key belongs to one incarnation,
// and administration does not use the cache.
func (g *Gateway) confirmMissingTenant(ctx context.Context, e *exchange, err error) error {
	if err == nil || e.owner == nil || e.principal.Tenant != nil || e.route.access == accessAdmin || !tenant.IsNotFoundError(err, e.owner.Name) {
		return err
	}
	if _, err := g.config.Tenants.ReadTenant(ctx, e.owner.Name); err != nil {
		return err
	}
	return errcode.Errorf(errcode.Unavailable, "Tenant [%s] was deleted and created again; retry the request", e.owner.Name)
}

func (e *exchange) newReadOnlyError() error {
	return errcode.Errorf(errcode.PermissionDenied, "%s requires write access, but API key [%s] is read-only", e.route.name, e.principal.KeyID)
}

// authenticateRequest returns the zero Principal for the admin key.
func (g *Gateway) authenticateRequest(ctx context.Context, e *exchange) (tenant.Principal, error) {
	if g.config.NoAuth {
		return tenant.Principal{}, nil
	}
	secret := e.chromaToken
	if scheme, token, _ := strings.Cut(e.authorization, " "); secret == "" && strings.EqualFold(scheme, "Bearer") {
		secret = strings.TrimSpace(token)
	}
	if secret == "" {
		return tenant.Principal{}, errcode.Errorf(errcode.Unauthenticated,
			"the request has no API key; send one in x-chroma-token or in Authorization: Bearer")
	}
	var buffer [128]byte
	if hash := sha256.Sum256(append(buffer[:0], secret...)); subtle.ConstantTimeCompare(hash[:], g.adminKeyHash[:]) == 1 {
		return tenant.Principal{}, nil
	}
	return g.config.Tenants.Authenticate(ctx, secret)
}

// getIdentity reports "*" where the key is not restricted. A client that finds one name there refuses all others.
func (g *Gateway) getIdentity(_ context.Context, e *exchange) error {
	identity := struct {
		UserID    string   `json:"user_id"`
		Tenant    string   `json:"tenant"`
		Databases []string `json:"databases"`
	}{UserID: "admin", Tenant: wildcardName, Databases: []string{wildcardName}}
	if g.config.NoAuth {
		identity.UserID, identity.Tenant, identity.Databases[0] = "", tenant.DefaultName, catalog.DefaultDatabaseName
	} else if e.owner != nil {
		identity.UserID, identity.Tenant = e.principal.KeyID, e.owner.Name
	}
	if e.principal.GetScope() >= tenant.ScopeDatabase {
		identity.Databases[0] = e.principal.Restrictions.Database
	}
	return e.setJSONResponse(identity)
}
