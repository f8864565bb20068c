package gateway

import (
	"context"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// cacheTierNames are the values of the x-logvec-cache header.
var cacheTierNames = [...]string{query.TierWarm: "memory", query.TierDisk: "disk", query.TierCold: "object-store"}

func (g *Gateway) createWriteHandler(operation record.Operation, successStatus int) handlerFunc {
	writeRecords := func(ctx context.Context, e *exchange) (int, error) {
		quotaErr := g.config.Tenants.AdmitWrite(e.owner)
		if quotaErr != nil && operation != record.OperationUpdate {
			return 0, quotaErr
		}
		batch, err := decodeBody(ctx, g, e, func(body []byte) ([]byte, error) {
			batch, err := e.parser.ParseWrite(body, operation, e.getAppendOverhead())
			if err == nil && quotaErr != nil && !e.parser.OnlyRemovesKeys() {
				return nil, quotaErr
			}
			return batch, err
		})
		if err != nil {
			return 0, err
		}
		return 0, g.writeBatch(ctx, e, batch)
	}
	return func(ctx context.Context, e *exchange) error {
		e.status = successStatus
		_, err := g.writeAtMostOnce(ctx, e, writeRecords)
		return err
	}
}

func (g *Gateway) describeCollection(ctx context.Context, reference collection.Reference) (shardproto.Description, error) {
	return g.config.Shards.DescribeCollection(ctx, reference)
}

func (g *Gateway) deleteRecords(ctx context.Context, e *exchange) error {
	deletedCount, err := g.writeAtMostOnce(ctx, e, g.applyDelete)
	e.responseBody = append(strconv.AppendInt(append(e.responseBody, `{"deleted":`...), int64(deletedCount), 10), '}')
	return err
}

func (g *Gateway) applyDelete(ctx context.Context, e *exchange) (deletedCount int, _ error) {
	selection, err := decodeBody(ctx, g, e, e.parser.ParseDelete)
	if err != nil {
		return 0, err
	}
	if len(selection.Filter) > 0 {
		if err := g.requireUnusedKey(ctx, e); err != nil {
			return 0, err
		}
		deletedCount, err = g.config.Queries.DeleteWhere(ctx, &query.DeleteRequest{
			Collection: e.reference, Selector: selection.Selector, Limit: selection.Limit, Key: e.writeKey,
		})
		e.writtenRecordCount = uint64(deletedCount)
		return deletedCount, err
	}
	batch, err := e.parser.EncodeDelete(selection.IDs, e.getAppendOverhead())
	if err != nil {
		return 0, err
	}
	if e.writeKey != nil {
		e.writeKey.RecordCount = uint64(selection.SentIDCount)
	}
	return selection.SentIDCount, g.writeBatch(ctx, e, batch)
}

func (g *Gateway) queryRecords(ctx context.Context, e *exchange) error {
	selection, err := decodeBody(ctx, g, e, e.parser.ParseQuery)
	if err != nil {
		return err
	}
	if limit := e.getQueryParameter("limit"); limit != "" && limit != strconv.Itoa(selection.Limit) {
		return errcode.Errorf(errcode.InvalidArgument,
			"the query parameter limit=%.40q differs from n_results=%d; set only n_results", limit, selection.Limit)
	}
	// Without vectors, this read checks that the collection exists.
	codec, err := g.readCodec(ctx, e, selection.Include.HasVersions() || len(selection.Vectors) == 0)
	if err == nil && len(selection.Vectors) > 0 {
		err = g.config.Queries.Search(ctx, new(makeSearchRequest(e, &selection)), &e.result)
	}
	if err != nil {
		return err
	}
	encodeCollectionVersions(e.result.Lists, selection.Include, codec)
	return g.renderResult(ctx, e, resultFormat{render: payload.AppendQueryResponse, include: selection.Include})
}

func makeSearchRequest(e *exchange, selection *payload.Selection) query.SearchRequest {
	return query.SearchRequest{
		Collection: e.reference, Selector: selection.Selector, Vectors: selection.Vectors,
		ResultCount: selection.Limit, Include: selection.Include.GetStoredColumns(),
	}
}

func (g *Gateway) getRecords(ctx context.Context, e *exchange) error {
	selection, err := decodeBody(ctx, g, e, e.parser.ParseGet)
	if err != nil {
		return err
	}
	codec, err := g.readCodec(ctx, e, selection.Include.HasVersions() || selection.Cursor != nil)
	if err != nil {
		return err
	}
	return g.answerGet(ctx, e, &selection, codec, 0)
}

// answerGet reads the snapshot of token, which is the decoded selection.Token.
func (g *Gateway) answerGet(
	ctx context.Context, e *exchange, selection *payload.Selection, codec mutation.Codec, token mutation.ReadToken,
) error {
	cursorScope := codec.GetCursorScope()
	order, err := selection.DecodeOrder(e.reference.ID, cursorScope)
	if err == nil {
		err = g.config.Queries.Get(ctx, &query.GetRequest{
			Collection: e.reference, Selector: selection.Selector, Order: order, NeedsLastSortKey: selection.Cursor != nil,
			Offset: selection.Offset, Limit: selection.Limit, Include: selection.Include.GetStoredColumns(),
			Token: token,
		}, &e.result)
	}
	if err != nil {
		return err
	}
	encodeCollectionVersions(e.result.Lists, selection.Include, codec)
	return g.renderResult(ctx, e, resultFormat{
		render: payload.AppendGetResponse, include: selection.Include,
		extraFields: selection.AppendTokenField(selection.EncodeCursorField(e.reference.ID, cursorScope, e.result.LastSortKey)),
	})
}

func (g *Gateway) countRecords(ctx context.Context, e *exchange) error {
	if level := e.getQueryParameter("read_level"); level != "" {
		if err := payload.ValidateReadLevel(level); err != nil {
			return err
		}
	}
	recordCount, tier, err := g.config.Queries.Count(ctx, e.reference)
	if err != nil {
		return err
	}
	e.cacheTier, e.responseBody = cacheTierNames[tier], strconv.AppendInt(e.responseBody, int64(recordCount), 10)
	return nil
}

func (g *Gateway) getIndexingStatus(ctx context.Context, e *exchange) error {
	description, err := g.describeCollection(ctx, e.reference)
	if err != nil {
		return err
	}
	if description.CanRequestIndexing {
		// A client polls until the backlog is zero. If the request fails, its next poll repeats it.
		_ = g.config.Shards.RequestIndexing(ctx, e.reference.ID)
	}
	totalCount := uint64(description.HeadOffset)
	indexedCount := totalCount - min(totalCount, description.BacklogRecords)
	progress := 1.0
	if totalCount > 0 {
		progress = float64(indexedCount) / float64(totalCount)
	}
	return e.setJSONResponse(map[string]any{
		"num_indexed_ops": indexedCount, "num_unindexed_ops": totalCount - indexedCount,
		"total_ops": totalCount, "op_indexing_progress": progress,
	})
}
