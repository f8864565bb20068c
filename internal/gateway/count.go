package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/gateway/payload"
)

func (g *Gateway) countMatches(ctx context.Context, e *exchange) error {
	request, err := decodeBody(ctx, g, e, e.parser.ParseCount)
	if err != nil {
		return err
	}
	request.Collection = e.reference
	result, err := g.config.Queries.CountMatches(ctx, &request)
	if err != nil {
		return err
	}
	e.cacheTier = cacheTierNames[result.Tier]
	return g.renderResponse(ctx, e, payload.EstimateCountResponseBytes(&result), func(destination []byte) []byte {
		return payload.AppendCountResponse(destination, &result, request.GroupKey != nil)
	})
}
