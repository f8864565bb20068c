package payload

import (
	"encoding/base64"
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

func FuzzFeedRequest(f *testing.F) {
	f.Add([]byte(`{"cursor":"AAAA","limit":1,"include":["uris"]}`))
	f.Add([]byte("feed--id\x02abtheoffset"))
	f.Fuzz(func(t *testing.T, data []byte) {
		id := collection.ID{1}
		request, err := new(Parser).ParseFeedRequest(data)
		if err == nil && (request.Limit < 1 || request.Limit > maxFeedLimit) {
			t.Fatalf("limit=%d was accepted", request.Limit)
		}
		// A client can compute the digest of any fields.
		for _, text := range [][]byte{request.Cursor, base64.RawURLEncoding.AppendEncode(nil, append(computeFeedDigest(id, data), data...))} {
			if cursor, err := DecodeFeedCursor(id, text); err == nil && len(text) > 0 {
				_, otherErr := DecodeFeedCursor(collection.ID{2}, text)
				if decoded, _ := DecodeFeedCursor(id, appendFeedCursor(nil, id, &cursor)); !reflect.DeepEqual(decoded, cursor) || otherErr == nil {
					t.Fatalf("offset=%d: decoded=%+v other_error=%v, expected %+v", cursor.ChangesAfter.GetOffset(), decoded, otherErr, cursor)
				}
			}
		}
	})
}
