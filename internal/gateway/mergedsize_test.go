package gateway

import (
	"runtime"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

func TestMergedSizeIsCheckedWithoutACopy(t *testing.T) {
	makeField := func(key, text string) record.Field {
		return record.Field{Key: []byte(key), Value: record.AppendStringValue(nil, []byte(text))}
	}
	makeNullField := func(key string) record.Field {
		return record.Field{Key: []byte(key), Value: record.AppendNullValue(nil)}
	}
	current := record.AppendMetadata(nil, []record.Field{makeField("large", strings.Repeat("x", record.MaxMetadataBytes)), makeField("small", "old")})
	for name, testCase := range map[string]struct {
		fields    []record.Field
		isRefused bool
	}{
		"added key":      {[]record.Field{makeField("other", "")}, true},
		"equal size":     {[]record.Field{makeField("small", "new")}, true},
		"exchanged key":  {[]record.Field{makeNullField("small"), makeField("other", "old")}, true},
		"no metadata":    {nil, false},
		"equal value":    {[]record.Field{makeField("small", "old")}, false},
		"absent key":     {[]record.Field{makeNullField("other")}, false},
		"shorter value":  {[]record.Field{makeField("small", "")}, false},
		"below the size": {[]record.Field{makeNullField("large"), makeField("other", "new")}, false},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := checkMergedSize(&record.Record{ID: []byte("a"), Metadata: current}, record.AppendMetadata(nil, testCase.fields))
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; (err != nil) != testCase.isRefused || allocatedBytes > record.MaxMetadataBytes/2 {
			t.Errorf("%s: err=%v allocated_bytes=%d, expected is_refused=%t without a copy", name, err, allocatedBytes, testCase.isRefused)
		}
	}
}
