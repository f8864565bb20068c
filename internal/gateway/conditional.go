package gateway

import (
	"cmp"
	"context"
	"strconv"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
)

// These are the names of the routes of Chroma's transactions.
const snapshotGetRoute, commitRoute = "conditional_get", "conditional_commit"

// writeBatch logs batch, on the conditions of the request's if_versions.
func (g *Gateway) writeBatch(ctx context.Context, e *exchange, batch []byte) error {
	preconditions := e.parser.GetPreconditions()
	if len(preconditions) == 0 {
		return g.appendBatch(ctx, e, batch)
	}
	return g.config.Queries.GetMutations().WriteIfVersions(ctx, g.createTarget(e), batch, preconditions)
}

func (g *Gateway) patchRecords(ctx context.Context, e *exchange) error {
	patchedCount, err := g.writeAtMostOnce(ctx, e, g.applyPatch)
	e.responseBody = append(strconv.AppendInt(append(e.responseBody, `{"patched":`...), int64(patchedCount), 10), '}')
	return err
}

func (g *Gateway) applyPatch(ctx context.Context, e *exchange) (patchedCount int, _ error) {
	patch, err := decodeBody(ctx, g, e, e.parser.ParsePatch)
	if err == nil && (len(patch.Increments) > 0 || !patch.Metadata.HasOnlyNulls()) {
		err = g.config.Tenants.AdmitWrite(e.owner)
	}
	if err != nil {
		return 0, err
	}
	patchedCount, err = g.config.Queries.GetMutations().PatchMatches(ctx, g.createTarget(e), &patch)
	if err == nil && len(patch.Filter) == 0 {
		e.writtenRecordCount = uint64(len(patch.IDs)) // The batch omits the absent ones.
	}
	if errcode.GetCode(err) == errcode.InvalidArgument {
		// The stored values of a repetition differ from those that the first request incremented.
		err = cmp.Or(g.requireUnusedKey(ctx, e), err)
	}
	return patchedCount, err
}

func (g *Gateway) getSnapshotRecords(ctx context.Context, e *exchange) error {
	selection, err := decodeBody(ctx, g, e, e.parser.ParseSnapshotGet)
	if err != nil {
		return err
	}
	mutations := g.config.Queries.GetMutations()
	codec, err := mutations.ReadCodec(ctx, e.reference)
	if err != nil {
		return err
	}
	if selection.Token != 0 {
		token, err := codec.DecodeToken(selection.Token)
		if err != nil {
			return err
		}
		return g.answerGet(ctx, e, &selection, codec, token)
	}
	for {
		token, err := mutations.CreateReadToken(ctx, e.reference)
		if err != nil {
			return err
		}
		if selection.Token = codec.EncodeToken(token); selection.Limit == 0 && selection.Cursor == nil {
			return g.answerEmptySnapshot(ctx, e, &selection)
		}
		if err = g.answerGet(ctx, e, &selection, codec, token); errcode.GetCode(err) != errcode.StaleRead {
			return err
		}
	}
}

// answerEmptySnapshot loads no records. Its write_count is read after the token, so it includes every write of that snapshot.
func (g *Gateway) answerEmptySnapshot(ctx context.Context, e *exchange, selection *payload.Selection) error {
	description, err := g.describeCollection(ctx, e.reference)
	if err != nil {
		return err
	}
	writeCount := int64(description.HeadOffset) - int64(description.ExpiryCount)
	e.result.Reset()
	e.result.Lists = append(e.result.Lists, nil)
	return g.renderResult(ctx, e, resultFormat{
		render: payload.AppendGetResponse, include: selection.Include,
		extraFields: selection.AppendTokenField(strconv.AppendInt([]byte(`,"write_count":`), writeCount, 10)),
	})
}

func (g *Gateway) commitTransaction(ctx context.Context, e *exchange) error {
	var offsets collection.OffsetRange
	recordCount, err := g.writeAtMostOnce(ctx, e, func(ctx context.Context, e *exchange) (recordCount int, err error) {
		offsets, err = g.applyCommit(ctx, e)
		return int(offsets.End - offsets.Start), err
	})
	if err != nil {
		return err
	}
	var firstOffset *collection.Offset
	if recordCount > 0 && e.writeKey == nil { // A repetition must get the same body, and the shard stores no offset.
		firstOffset = &offsets.Start
	}
	return e.setJSONResponse(map[string]any{"record_count": recordCount, "first_inserted_record_offset": firstOffset})
}

func (g *Gateway) applyCommit(ctx context.Context, e *exchange) (offsets collection.OffsetRange, _ error) {
	commit, err := decodeBody(ctx, g, e, func(body []byte) (payload.Commit, error) {
		return e.parser.ParseCommit(body, e.getAppendOverhead())
	})
	if err == nil && !e.parser.OnlyRemovesKeys() {
		err = g.config.Tenants.AdmitWrite(e.owner)
	}
	if e.writeKey != nil {
		e.writeKey.RecordCount = uint64(commit.RecordCount)
	}
	switch {
	case err != nil:
	case commit.Token != 0:
		offsets, err = g.config.Queries.GetMutations().CommitTransaction(ctx, g.createTarget(e), &commit.Transaction)
	case commit.RecordCount > 0:
		offsets, err = g.appendRecords(ctx, e, commit.Batch, shardclient.AppendOptions{Key: e.writeKey})
	}
	if err == nil && commit.RecordCount == 0 {
		err = g.appendBatch(ctx, e, nil)
	}
	return offsets, err
}
