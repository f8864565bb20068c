package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
)

func (g *Gateway) searchRecords(ctx context.Context, e *exchange) error {
	request, err := decodeBody(ctx, g, e, e.parser.ParseSearch)
	if err == nil && request.HasSparseQuery() {
		err = g.checkWithSchema(ctx, e, request.ApplySchema)
	}
	if err == nil && request.HasTextQuery() {
		err = g.selectAnalyzer(ctx, e, &request)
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

// selectAnalyzer gives request the tokens of the active cluster version, which all query nodes and stored indexes then have.
func (g *Gateway) selectAnalyzer(ctx context.Context, e *exchange, request *payload.SearchRequest) error {
	err := g.config.Shards.RequireVersion(ctx, e.reference, version.StateValidation, "case folding")
	if errcode.GetCode(err) == errcode.VersionNotActive {
		_, err = parseMetered(ctx, g, e, func([]byte) (struct{}, error) { return struct{}{}, e.parser.UseLowerCaseAnalyzer(request) })
	}
	return err
}
