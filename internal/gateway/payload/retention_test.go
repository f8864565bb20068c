package payload

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

func measureLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestLargeMetadataRetainsAboutItsDecodedBytes(t *testing.T) {
	fields := make([]string, 15)
	for index := range fields {
		fields[index] = fmt.Sprintf(`"key%d":"%s"`, index, strings.Repeat("x", 500_000))
	}
	body := []byte(`{"ids":["a"],"metadatas":[{` + strings.Join(fields, ",") + `}]}`)
	var parser Parser
	initialBytes := measureLiveHeapBytes()
	if _, err := parser.ParseWrite(body, record.OperationUpdate, 0); err != nil {
		t.Fatal(err)
	}
	if retainedBytes := measureLiveHeapBytes() - initialBytes; retainedBytes > parser.GetDecodedBytes()*5/4 {
		t.Errorf("retained_bytes=%d, expected at most 125%% of decoded_bytes=%d", retainedBytes, parser.GetDecodedBytes())
	}
	runtime.KeepAlive(body) // initialBytes includes body, so its release would hide a retained copy of that size.
}

func TestShortIDsRetainAtMostTheirDecodedBytes(t *testing.T) {
	ids := make([]string, maxRecordCount)
	for index := range ids {
		ids[index] = fmt.Sprintf(`"%x"`, index)
	}
	body := []byte(`{"ids":[` + strings.Join(ids, ",") + `]}`)
	for _, routeName := range []string{"update", "get", "delete"} {
		var parser Parser
		initialBytes := measureLiveHeapBytes()
		if err := parseByRoute(&parser, routeName, string(body)); err != nil {
			t.Fatal(err)
		}
		if retainedBytes := measureLiveHeapBytes() - initialBytes; retainedBytes > len(body)+parser.GetDecodedBytes() {
			t.Errorf("route=%s: retained_bytes=%d exceeds body_bytes=%d plus decoded_bytes=%d", routeName, retainedBytes, len(body), parser.GetDecodedBytes())
		}
		runtime.KeepAlive(body)
	}
}
