package payload

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

func TestIntegerThatWouldBeRoundedIsRejectedOnEveryPath(t *testing.T) {
	var parser Parser
	requireRejection := func(text string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "float64 would round") {
			t.Errorf("%s: err=%v, expected a rejection that names the rounding", text, err)
		}
	}
	for _, integer := range []string{"9223372036854775811", "18446744073709551615", "-9223372036854775809"} {
		for _, request := range [][2]string{
			{"add", `{"ids":["a"],"embeddings":[[1]],"metadatas":[{"k":%s}]}`}, {"update", `{"ids":["a"],"metadatas":[{"k":[1,%s]}]}`},
			{"get", `{"where":{"k":{"$gt":%s}}}`}, {"query", `{"query_embeddings":[[1]],"where":{"k":{"$contains":%s}}}`},
			{"delete", `{"where":{"k":%s}}`}, {"delete", `{"where":{"k":{"$nin":[%s]}}}`},
			{"create", `{"name":"notes","metadata":{"k":%s}}`}, {"modify", `{"new_metadata":{"k":%s}}`},
		} {
			body := fmt.Sprintf(request[1], integer)
			requireRejection(body, parseByRoute(&parser, request[0], body))
		}
		line := `{"id":"a","embedding":[1],"metadata":{"k":` + integer + `}}`
		_, err := parser.ParseLine([]byte(line), &DefaultLineFields, nil)
		requireRejection(line, err)
	}
	for _, text := range []string{`{"k":[9007199254740993,0.5]}`, `{"k":[9223372036854775807,9223372036854775808]}`} {
		_, err := parser.ParseMetadata([]byte(text))
		requireRejection(text, err)
	}
}

func TestRoundedIntegersOfEarlierReleasesCanBeExportedAndImported(t *testing.T) {
	for _, number := range []float64{1 << 53, 1 << 63, 1<<63 + 2048, -1 << 64, 1e30} {
		value := record.AppendFloatValue(nil, number)
		stored := record.Record{ID: []byte("a"), Vector: []float32{1}, Metadata: record.AppendMetadata(nil, []record.Field{
			{Key: []byte("array"), Value: record.AppendArrayValue(nil, []record.Value{value})}, {Key: []byte("scalar"), Value: value},
		})}
		line := AppendLine(nil, &stored)
		if parsed, err := new(Parser).ParseLine(line, &DefaultLineFields, nil); err != nil || !bytes.Equal(parsed.Metadata, stored.Metadata) {
			t.Errorf("line=%s does not parse to the stored metadata: err=%v", line, err)
		}
	}
}
