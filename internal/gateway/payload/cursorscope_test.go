package payload

import (
	"bytes"
	"testing"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

func TestOnlyACursorOverOffsetsIsBoundToItsHistory(t *testing.T) {
	byID, byWrite, byValue := table.OrderKey{Source: table.OrderByID}, table.OrderKey{Source: table.OrderByLastWrite}, table.OrderKey{}
	for _, test := range []struct {
		keys    []table.OrderKey
		isBound bool
	}{{[]table.OrderKey{byID}, false}, {[]table.OrderKey{byValue, byID}, false}, {[]table.OrderKey{byValue}, true}, {[]table.OrderKey{byWrite, byID}, true}} {
		selection := Selection{OrderKeys: test.keys, Cursor: []byte{}}
		field := selection.EncodeCursorField(collection.ID{}, []byte("history 1"), []byte("key"))
		selection.Cursor = bytes.Split(field, []byte(`"`))[3]
		if _, err := selection.DecodeOrder(collection.ID{}, []byte("history 2")); (err != nil) != test.isBound {
			t.Errorf("keys=%v: error=%v in another history, expected is_bound=%t", test.keys, err, test.isBound)
		}
	}
}
