package payload

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const defaultFeedLimit, maxFeedLimit = 1000, 100_000

var feedFieldNames = []string{"cursor", "limit", "include"}

// FeedRequest is the body of a request for changes.
type FeedRequest struct {
	// Cursor is empty for the first page.
	Cursor  []byte
	Limit   int
	Include Include
}

// ParseFeedRequest decodes the body of a request for changes.
func (p *Parser) ParseFeedRequest(body []byte) (FeedRequest, error) {
	request := FeedRequest{Limit: defaultFeedLimit, Include: includeDocuments | includeMetadatas}
	err := p.parseBody(body, feedFieldNames, func(name []byte) bool {
		switch string(name) {
		case "cursor":
			request.Cursor = p.decoder.ReadString()
		case "limit":
			request.Limit = p.decoder.ReadCount(maxFeedLimit)
		case "include":
			request.Include = p.readInclude()
		default:
			return false
		}
		return true
	})
	if err == nil && request.Limit == 0 {
		err = newInvalidError("limit: expected at least 1, got 0")
	}
	return request, err
}

// A feed cursor is the URL-safe base64 of a digest and then: uint64 feed ID, length-prefixed CopiedSortKey, ChangesAfter.
// The digest covers feedCursorFormat, the collection and those fields.
const feedCursorFormat = 0x81

func computeFeedDigest(id collection.ID, fields []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte{feedCursorFormat}, id[:], fields))
	return digest[:cursorDigestBytes]
}

func appendFeedCursor(destination []byte, id collection.ID, cursor *query.FeedCursor) []byte {
	fields := append(wire.AppendBytes(wire.AppendUint64(nil, uint64(cursor.FeedID)), cursor.CopiedSortKey), cursor.ChangesAfter...)
	return base64.RawURLEncoding.AppendEncode(destination, append(computeFeedDigest(id, fields), fields...))
}

// DecodeFeedCursor decodes a FeedRequest.Cursor for the collection id.
func DecodeFeedCursor(id collection.ID, text []byte) (query.FeedCursor, error) {
	if len(text) == 0 {
		return query.FeedCursor{}, nil
	}
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	reader := wire.NewReader(decoded)
	digest := reader.ReadFixed(cursorDigestBytes)
	isIntact := err == nil && bytes.Equal(digest, computeFeedDigest(id, reader.PeekRemaining()))
	cursor := query.FeedCursor{FeedID: shardproto.FeedID(reader.ReadUint64()), CopiedSortKey: reader.ReadBytes(), ChangesAfter: reader.PeekRemaining()}
	if !isIntact || reader.Err() != nil || cursor.FeedID == 0 || len(cursor.ChangesAfter) < table.MinChangeKeyBytes {
		return query.FeedCursor{}, newInvalidError("cursor: %.40q is not a next_cursor of this collection's changes", text)
	}
	return cursor, nil
}

// ListLiteralExpiryIDs returns the IDs of the rows whose record.ExpiresAtKey a write must send as a literal key.
func ListLiteralExpiryIDs(lists [][]query.Row) (ids [][]byte) {
	for _, rows := range lists {
		for index := range rows {
			if metadata := rows[index].Metadata; !hasWritableExpiry(metadata) && metadata.FindValue([]byte(record.ExpiresAtKey)).GetType() != record.TypeNull {
				ids = append(ids, rows[index].ID)
			}
		}
	}
	return ids
}

// EstimateFeedFieldBytes returns the approximate length of the result of EncodeFeedFields.
func EstimateFeedFieldBytes(page *query.FeedPage, literalExpiryIDs [][]byte) (sizeBytes int) {
	for _, id := range slices.Concat(page.DeletedIDs, literalExpiryIDs) {
		sizeBytes += len(`"",`) + len(id) + jsoncodec.CountEscapeBytes(id)
	}
	return sizeBytes
}

// EncodeFeedFields returns the RenderOptions.ExtraFields of a page of the collection id.
func EncodeFeedFields(id collection.ID, page *query.FeedPage, literalExpiryIDs [][]byte) []byte {
	fields := appendIDArray([]byte(`,"deleted_ids":`), page.DeletedIDs)
	if len(literalExpiryIDs) > 0 {
		fields = appendIDArray(append(fields, `,"literal_expiry_ids":`...), literalExpiryIDs)
	}
	fields = appendFeedCursor(append(fields, `,"next_cursor":"`...), id, &page.NextCursor)
	return strconv.AppendBool(append(fields, `","has_more":`...), page.HasMore)
}

func appendIDArray(destination []byte, ids [][]byte) []byte {
	destination = append(destination, '[')
	for _, id := range ids {
		destination = append(jsoncodec.AppendString(destination, id), ',')
	}
	return closeArray(destination)
}
