package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query"
)

func (g *Gateway) readChanges(ctx context.Context, e *exchange) error {
	request, err := decodeBody(ctx, g, e, e.parser.ParseFeedRequest)
	if err != nil {
		return err
	}
	cursor, err := payload.DecodeFeedCursor(e.reference.ID, request.Cursor)
	if err != nil {
		return err
	}
	codec, err := g.readCodec(ctx, e, request.Include.HasVersions())
	if err != nil {
		return err
	}
	page, err := g.config.Queries.ReadFeed(ctx, &query.FeedRequest{
		Collection: e.reference, Cursor: cursor, Limit: request.Limit, Include: request.Include.GetStoredColumns(),
	}, &e.result)
	if errcode.GetCode(err) == errcode.StaleRead {
		return &statusError{http.StatusGone, err.Error()}
	} else if err != nil {
		return err
	}
	encodeCollectionVersions(e.result.Lists, request.Include, codec)
	literalExpiryIDs := payload.ListLiteralExpiryIDs(e.result.Lists)
	format, fieldBytes := resultFormat{render: payload.AppendGetResponse, include: request.Include}, payload.EstimateFeedFieldBytes(&page, literalExpiryIDs)
	if err := e.admitted.ReserveMemory(ctx, fieldBytes); err != nil {
		return err
	}
	if err := overload.RunStep(ctx, time.Duration(fieldBytes)*responseByteCost, func() {
		format.extraFields = payload.EncodeFeedFields(e.reference.ID, &page, literalExpiryIDs)
	}); err != nil {
		return err
	}
	return g.renderResult(ctx, e, format)
}
