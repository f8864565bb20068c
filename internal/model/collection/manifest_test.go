package collection

import (
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
)

func FuzzReadSegment(f *testing.F) {
	f.Add(AppendSegment(nil, &Segment{}))
	f.Add(AppendSegment(nil, &Segment{
		Hashes: HashRange{Bits: 1, Prefix: 1}, Length: 300, Offsets: OffsetRange{End: 9}, RowCount: 9, Checksum: 7,
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		first := ReadSegment(&reader)
		if reader.Err() != nil {
			return
		}
		manifest := Manifest{Segments: []Segment{first}}
		manifest.SelectSegments(HashRange{Bits: data[0]})
		reader = wire.NewReader(AppendSegment(nil, &first))
		if second := ReadSegment(&reader); reader.Err() != nil || reader.Len() != 0 || !reflect.DeepEqual(first, second) {
			t.Fatalf("decoded %+v with error=%v, expected %+v", second, reader.Err(), first)
		}
	})
}
