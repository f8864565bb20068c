package identity

import (
	"cmp"
	"testing"
)

func FuzzPrefixRecord(f *testing.F) {
	for _, isFenced := range []bool{false, true} {
		data, _ := (&prefixRecord{ClusterID: "cluster", isFenced: isFenced}).encodeDocument()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second prefixRecord
		if first.decodeDocument(data) != nil {
			return
		}
		encoded, err := first.encodeDocument()
		if err = cmp.Or(err, second.decodeDocument(encoded)); err != nil || first.isFenced != second.isFenced || first.ClusterID != second.ClusterID {
			t.Errorf("record=%+v became %+v, err=%v", first, second, err)
		}
	})
}
