package gateway

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
)

type keyResponse struct {
	ID string `json:"id"`
	// Secret is known only when the key is created or rotated.
	Secret       string    `json:"key,omitempty"`
	IsReadOnly   bool      `json:"read_only"`
	CreatedAt    time.Time `json:"created_at"`
	Name         string    `json:"name,omitempty"`
	Scope        string    `json:"scope"`
	Database     string    `json:"database,omitempty"`
	CollectionID string    `json:"collection_id,omitempty"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
}

func convertKey(key tenant.Key, secret string) keyResponse {
	var restrictions tenant.Restrictions
	if key.Restrictions != nil {
		restrictions = *key.Restrictions
	}
	converted := keyResponse{
		ID: key.ID, Secret: secret, IsReadOnly: key.IsReadOnly, CreatedAt: key.CreatedAt.UTC(),
		Name: key.Name, Scope: restrictions.Scope.String(), Database: restrictions.Database,
	}
	if restrictions.Scope == tenant.ScopeCollection {
		converted.CollectionID = restrictions.CollectionID.String()
	}
	if restrictions.ExpiresAt != 0 {
		converted.ExpiresAt = time.Unix(restrictions.ExpiresAt, 0).UTC()
	}
	return converted
}

func (g *Gateway) createKey(ctx context.Context, e *exchange) error {
	request, err := e.parser.ParseKeyRequest(e.requestBody, time.Now())
	switch {
	case err != nil:
	case request.Scope == tenant.ScopeDatabase:
		_, err = g.config.Catalog.GetDatabase(ctx, e.owner, request.Database)
	case request.Scope == tenant.ScopeCollection:
		var entry catalog.Collection
		entry, err = g.config.Catalog.GetCollection(ctx, e.owner, request.Database, request.CollectionName)
		request.CollectionID, request.FirstCollectionID = entry.ID, entry.Origin.FirstID
	}
	if err != nil {
		return err
	}
	key, secret, err := g.config.Tenants.CreateKey(ctx, e.owner, request.KeyOptions)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertKey(key, secret))
}

func (g *Gateway) listKeys(ctx context.Context, e *exchange) error {
	offset, limit, err := e.parsePage()
	if err != nil {
		return err
	}
	owner, err := g.config.Tenants.ReadLatestVersion(ctx, e.owner)
	if err != nil {
		return err
	}
	keys := slices.SortedStableFunc(slices.Values(owner.Keys), func(left, right tenant.Key) int { return strings.Compare(left.Name, right.Name) })
	if keys = keys[min(offset, len(keys)):]; limit >= 0 {
		keys = keys[:min(limit, len(keys))]
	}
	return e.setJSONResponse(convertList(keys, func(key tenant.Key) keyResponse { return convertKey(key, "") }))
}

func (g *Gateway) rotateKey(ctx context.Context, e *exchange) error {
	if err := e.parser.ParseEmpty(e.requestBody); err != nil {
		return err
	}
	key, secret, err := g.config.Tenants.RotateKey(ctx, e.owner, e.resourceName)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertKey(key, secret))
}

func (g *Gateway) revokeKey(ctx context.Context, e *exchange) error {
	return g.config.Tenants.RevokeKey(ctx, e.owner, e.resourceName)
}
