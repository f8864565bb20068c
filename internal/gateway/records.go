package gateway

import (
	"context"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// cacheTierNames are the values of the x-logvec-cache header.
var cacheTierNames = [...]string{query.TierWarm: "memory", query.TierDisk: "disk", query.TierCold: "object-store"}

// readLevels are accepted and have no effect: every read is linearizable.
var readLevels = []string{"index_and_wal", "index_only", "index_and_bounded_wal"}

func (g *Gateway) createWriteHandler(operation record.Operation, successStatus int) handlerFunc {
	return func(ctx context.Context, e *exchange) error {
		if err := g.config.Tenants.AdmitWrite(e.owner); err != nil {
			return err
		}
		batch, err := decodeBody(ctx, g, e, func(body []byte) ([]byte, error) {
			return e.parser.ParseWrite(body, operation, shardproto.GetAppendOverhead(e.reference))
		})
		if err != nil {
			return err
		}
		e.status = successStatus
		return g.appendBatch(ctx, e.reference, batch)
	}
}

// appendBatch logs batch. For an empty one it only checks that the collection exists.
func (g *Gateway) appendBatch(ctx context.Context, reference collection.Reference, batch []byte) error {
	if len(batch) == 0 {
		_, err := g.describeCollection(ctx, reference)
		return err
	}
	write := g.config.Queries.BeginWrite(reference, batch)
	offsets, err := g.config.Shards.Append(ctx, reference, batch)
	if errcode.GetCode(err) == errcode.CheckRequired {
		if err = g.checkMergedSizes(ctx, reference, batch); err == nil {
			offsets, err = g.config.Shards.AppendChecked(ctx, reference, batch)
		}
	}
	if err != nil {
		return err
	}
	g.config.Queries.FinishWrite(write, offsets)
	return nil
}

func (g *Gateway) describeCollection(ctx context.Context, reference collection.Reference) (shardproto.Description, error) {
	descriptions, err := g.config.Shards.DescribeCollections(ctx, []collection.Reference{reference})
	if err != nil {
		return shardproto.Description{}, err
	}
	if !descriptions[0].Exists {
		return shardproto.Description{}, shardproto.NewNotFoundError(reference.ID)
	}
	return descriptions[0], nil
}

func (g *Gateway) deleteRecords(ctx context.Context, e *exchange) error {
	selection, err := decodeBody(ctx, g, e, e.parser.ParseDelete)
	if err != nil {
		return err
	}
	deletedCount := selection.SentIDCount
	if len(selection.Filter) > 0 {
		deletedCount, err = g.config.Queries.DeleteWhere(ctx,
			&query.DeleteRequest{Collection: e.reference, Selector: selection.Selector, Limit: selection.Limit})
	} else {
		var batch []byte
		if batch, err = e.parser.EncodeDelete(selection.IDs, shardproto.GetAppendOverhead(e.reference)); err == nil {
			err = g.appendBatch(ctx, e.reference, batch)
		}
	}
	e.responseBody = append(strconv.AppendInt(append(e.responseBody, `{"deleted":`...), int64(deletedCount), 10), '}')
	return err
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
	if len(selection.Vectors) == 0 {
		_, err = g.describeCollection(ctx, e.reference)
	} else {
		err = g.config.Queries.Search(ctx, &query.SearchRequest{
			Collection: e.reference, Selector: selection.Selector, Vectors: selection.Vectors,
			ResultCount: selection.Limit, Include: selection.Include.GetStoredColumns(),
		}, &e.result)
	}
	if err != nil {
		return err
	}
	return g.renderResult(ctx, e, selection.Include, true)
}

func (g *Gateway) getRecords(ctx context.Context, e *exchange) error {
	selection, err := decodeBody(ctx, g, e, e.parser.ParseGet)
	if err == nil {
		err = g.config.Queries.Get(ctx, &query.GetRequest{
			Collection: e.reference, Selector: selection.Selector,
			Offset: selection.Offset, Limit: selection.Limit, Include: selection.Include.GetStoredColumns(),
		}, &e.result)
	}
	if err != nil {
		return err
	}
	return g.renderResult(ctx, e, selection.Include, false)
}

func (g *Gateway) countRecords(ctx context.Context, e *exchange) error {
	if level := e.getQueryParameter("read_level"); level != "" && !slices.Contains(readLevels, level) {
		return errcode.Errorf(errcode.InvalidArgument, "read_level: expected one of %v, got %.40q", readLevels, level)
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
