package shard

import (
	"encoding"
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// requireRoundTrip checks that whatever decodes into first is encoded without loss. first and second are empty lists.
func requireRoundTrip[List interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}](t *testing.T, data []byte, first, second List) {
	if first.UnmarshalBinary(data) != nil {
		return
	}
	encoded, _ := first.MarshalBinary()
	if err := second.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(first, second) {
		t.Fatalf("decoded %+v with error=%v, expected %+v", second, err, first)
	}
}

func FuzzJobLists(f *testing.F) {
	offsets := collection.OffsetRange{Start: 5, End: 300}
	for _, list := range []encoding.BinaryMarshaler{
		shardproto.TaskList{{Kind: shardproto.TaskFlushDelta, Offsets: offsets}}, shardproto.LogRangeList{{TaskIndex: 1, Offsets: offsets, ByteCount: 900}},
	} {
		encoded, _ := list.MarshalBinary()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, &shardproto.TaskList{}, &shardproto.TaskList{})
		requireRoundTrip(t, data, &shardproto.LogRangeList{}, &shardproto.LogRangeList{})
	})
}
