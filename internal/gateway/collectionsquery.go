package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// queryCollections answers one query over several collections of a database.
func (g *Gateway) queryCollections(ctx context.Context, e *exchange) error {
	selection, err := parseMetered(ctx, g, e, e.parser.ParseCollectionsQuery)
	if err != nil {
		return err
	}
	ids, descriptions, err := g.selectSearchedCollections(ctx, e, selection.CollectionIDs)
	if err != nil {
		return err
	}
	if len(selection.Vectors) == 0 {
		ids = nil
	}
	idIndexes, err := g.config.Queries.SearchCollections(ctx, new(makeSearchRequest(e, &selection)), ids, &e.result)
	if err != nil {
		return err
	}
	var codecs []mutation.Codec
	if selection.Include.HasVersions() {
		for index, id := range ids {
			codecs = append(codecs, mutation.NewCodec(id, &descriptions[index]))
		}
	}
	encodeVersions(e.result.Lists, selection.Include, func(rowIndex int) *mutation.Codec { return &codecs[idIndexes[rowIndex]] })
	format, fieldBytes := resultFormat{render: payload.AppendQueryResponse, include: selection.Include}, payload.CollectionIDCellBytes*len(idIndexes)
	if err := e.admitted.ReserveMemory(ctx, fieldBytes); err != nil {
		return err
	}
	encodeField := func() { format.extraFields = payload.EncodeCollectionIDsField(e.result.Lists, ids, idIndexes) }
	if err := overload.RunStep(ctx, time.Duration(fieldBytes)*responseByteCost, encodeField); err != nil {
		return err
	}
	return g.renderResult(ctx, e, format)
}

// selectSearchedCollections checks each collection of a query like one in a path, and returns those that have a dimension.
// Its read is linearizable, so it is the snapshot of the others.
func (g *Gateway) selectSearchedCollections(
	ctx context.Context, e *exchange, ids []collection.ID,
) (searchedIDs []collection.ID, searched []shardproto.Description, _ error) {
	defer func() { e.reference.ID = collection.ID{} }()
	references := make([]collection.Reference, len(ids))
	for index, id := range ids {
		e.reference.ID = id
		if err := g.confirmKey(ctx, e); err != nil {
			return nil, nil, err
		}
		references[index] = e.reference
	}
	descriptions, err := g.config.Shards.DescribeCollections(ctx, references)
	if err != nil {
		return nil, nil, err
	}
	dimension := 0
	for index, described := range descriptions {
		e.reference.ID, dimension = ids[index], cmp.Or(dimension, described.Dimension)
		switch {
		case !described.Exists:
			return nil, nil, cmp.Or(g.config.Catalog.ConfirmAbsence(ctx, e.owner, e.reference.Database, ids[index]), shardproto.NewNotFoundError(ids[index]))
		case described.Space != descriptions[0].Space:
			return nil, nil, errcode.Errorf(errcode.InvalidArgument, "collections[%d]: collection %s has space=%s, but collection %s has space=%s",
				index, ids[index], payload.FormatSpace(described.Space), ids[0], payload.FormatSpace(descriptions[0].Space))
		case described.Dimension != 0 && described.Dimension != dimension:
			return nil, nil, errcode.Errorf(errcode.InvalidArgument, "collections[%d]: collection %s has dimension=%d, but collection %s has dimension=%d",
				index, ids[index], described.Dimension, searchedIDs[0], dimension)
		case described.Dimension != 0:
			searchedIDs, searched = append(searchedIDs, ids[index]), append(searched, described)
		}
		if err := g.checkRequirements(ctx, e); err != nil {
			return nil, nil, err
		}
	}
	return searchedIDs, searched, nil
}
