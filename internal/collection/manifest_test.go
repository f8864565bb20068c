package collection

import (
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/wire"
)

func FuzzReadManifest(f *testing.F) {
	f.Add(AppendManifest(nil, &Manifest{}))
	f.Add(AppendManifest(nil, &Manifest{Version: 3, CompactedOffset: 9, PartitionBits: 1, Segments: []Segment{
		{Hashes: HashRange{Bits: 1, Prefix: 1}, Length: 300, Offsets: OffsetRange{End: 9}, RowCount: 9, Checksum: 7},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		first := ReadManifest(&reader)
		if reader.Err() != nil {
			return
		}
		first.SelectSegments(HashRange{Bits: first.PartitionBits})
		reader = wire.NewReader(AppendManifest(nil, &first))
		if second := ReadManifest(&reader); reader.Err() != nil || reader.Len() != 0 || !reflect.DeepEqual(first, second) {
			t.Fatalf("decoded %+v with error=%v, expected %+v", second, reader.Err(), first)
		}
	})
}
