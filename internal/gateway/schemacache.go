package gateway

import (
	"context"
	"strings"
	"sync"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
)

const (
	maxSchemaCacheBytes = 32 << 20
	// A cached schema takes about schemaEntryBytes, plus schemaExpansionFactor times its text.
	schemaEntryBytes, schemaExpansionFactor = 1 << 10, 4
)

// schemaCache keeps the schemas that requests have needed, which never change. When it is full, it starts again. The zero
// value is empty.
type schemaCache struct {
	mutex     sync.Mutex // guards schemas and sizeBytes
	schemas   map[collection.Reference]*payload.Schema
	sizeBytes int
}

func (c *schemaCache) findSchema(reference collection.Reference) *payload.Schema {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.schemas[reference]
}

func (c *schemaCache) addSchema(reference collection.Reference, schema *payload.Schema, textBytes int) {
	// The names alias the request.
	reference.Tenant, reference.Database = strings.Clone(reference.Tenant), strings.Clone(reference.Database)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schemas == nil || c.sizeBytes > maxSchemaCacheBytes {
		c.schemas, c.sizeBytes = map[collection.Reference]*payload.Schema{}, 0
	}
	c.schemas[reference], c.sizeBytes = schema, c.sizeBytes+schemaEntryBytes+schemaExpansionFactor*textBytes
}

// checkWithSchema returns the result of check for the schema of the request's collection. An error comes from a current
// read of the catalog, so that a deleted collection gets 404.
func (g *Gateway) checkWithSchema(ctx context.Context, e *exchange, check func(*payload.Schema) error) error {
	if schema := g.schemas.findSchema(e.reference); schema != nil && check(schema) == nil {
		return nil
	}
	entry, err := g.config.Catalog.GetCollectionByID(ctx, e.owner, e.reference.Database, e.reference.ID)
	if err != nil {
		return err
	}
	schema, err := payload.DecodeSchema(entry.Configuration)
	if err != nil {
		return err
	}
	g.schemas.addSchema(e.reference, schema, len(entry.Configuration))
	return check(schema)
}
