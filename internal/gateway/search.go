package gateway

import (
	"context"
)

func (g *Gateway) searchRecords(ctx context.Context, e *exchange) error {
	request, err := decodeBody(ctx, g, e, e.parser.ParseSearch)
	if err == nil && request.HasSparseQuery() {
		err = g.checkWithSchema(ctx, e, request.ApplySchema)
	}
	switch {
	case err != nil:
	case len(request.Searches) == 0:
		_, err = g.describeCollection(ctx, e.reference)
	default:
		err = g.config.Queries.RunSearches(ctx, e.reference, request.Searches, &e.result)
	}
	if err != nil {
		return err
	}
	return g.renderResult(ctx, e, resultFormat{render: request.AppendResponse})
}
