package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/state/catalog"
)

type databaseResponse struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Tenant string `json:"tenant"`
}

func (e *exchange) convertDatabase(database catalog.Database) databaseResponse {
	return databaseResponse{ID: database.ID.String(), Name: database.Name, Tenant: e.owner.Name}
}

func (g *Gateway) createDatabase(ctx context.Context, e *exchange) error {
	name, err := e.parser.ParseDatabaseName(e.requestBody)
	if err != nil {
		return err
	}
	return g.config.Catalog.CreateDatabase(ctx, e.owner, name)
}

func (g *Gateway) getDatabase(ctx context.Context, e *exchange) error {
	database, err := g.config.Catalog.GetDatabase(ctx, e.owner, e.reference.Database)
	if err != nil {
		return err
	}
	return e.setJSONResponse(e.convertDatabase(database))
}

func (g *Gateway) listDatabases(ctx context.Context, e *exchange) error {
	offset, limit, err := e.parsePage()
	if err != nil {
		return err
	}
	databases, err := g.config.Catalog.ListDatabases(ctx, e.owner, offset, limit)
	if err != nil {
		return err
	}
	return e.setJSONResponse(convertList(databases, e.convertDatabase))
}

func (g *Gateway) deleteDatabase(ctx context.Context, e *exchange) error {
	isPermanent, err := e.parsePermanentHeader()
	if err != nil {
		return err
	}
	if isPermanent {
		return g.config.Catalog.DeleteDatabase(ctx, e.owner, e.reference.Database)
	}
	return g.config.Catalog.RecycleDatabase(ctx, e.owner, e.reference.Database)
}

// convertList never returns nil, which would be rendered as null.
func convertList[Input, Output any](inputs []Input, convertElement func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convertElement(input)
	}
	return outputs
}
