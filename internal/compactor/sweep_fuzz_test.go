package compactor

import (
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// The sweep deletes the parts of the blob that a key names, so a foreign key must not name one.
func FuzzParseObjectKey(f *testing.F) {
	f.Add(collection.ObjectID{Shard: 1, Epoch: 2, Sequence: 3}.FormatKey() + ".0")
	f.Add(collection.SegmentKeyPrefix + "1/2/-3")
	f.Fuzz(func(t *testing.T, key string) {
		if id, isBlob := parseObjectKey(key); isBlob && key != id.FormatKey() && !strings.HasPrefix(key, id.FormatKey()+".") {
			t.Fatalf("key=%q is not a part of blob=%s", key, id.FormatKey())
		}
	})
}
