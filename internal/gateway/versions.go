package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/mutation"
)

// readCodec must precede the read of the request. It returns the zero Codec without a request if isNeeded is false.
func (g *Gateway) readCodec(ctx context.Context, e *exchange, isNeeded bool) (mutation.Codec, error) {
	if !isNeeded {
		return mutation.Codec{}, nil
	}
	return g.config.Queries.GetMutations().ReadCodec(ctx, e.reference)
}

// encodeVersions converts the versions in lists. getCodec receives the index of a row among all lists.
func encodeVersions(lists [][]query.Row, include payload.Include, getCodec func(rowIndex int) *mutation.Codec) {
	if !include.HasVersions() {
		return
	}
	rowIndex := 0
	for _, rows := range lists {
		for index := range rows {
			rows[index].Version = getCodec(rowIndex).EncodeVersion(rows[index].Version)
			rowIndex++
		}
	}
}

// encodeCollectionVersions is encodeVersions for the rows of one collection.
func encodeCollectionVersions(lists [][]query.Row, include payload.Include, codec mutation.Codec) {
	encodeVersions(lists, include, func(int) *mutation.Codec { return &codec })
}
