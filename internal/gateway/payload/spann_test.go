package payload

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/state/catalog"
)

// Chroma's Python client raises an error after it has modified an index that the schema lacks.
func TestSchemaOfASPANNCollectionHasBothIndexes(t *testing.T) {
	body := `{"name":"notes","configuration":{"spann":{"space":"cosine"}}}`
	// The second creation has the schema that the first has returned.
	for range 2 {
		request, err := new(Parser).ParseCreateCollection([]byte(body))
		var described struct {
			Configuration json.RawMessage `json:"configuration_json"`
			Schema        json.RawMessage
		}
		if err == nil {
			err = json.Unmarshal(AppendCollection(nil, "", "", &catalog.Collection{Configuration: request.Configuration, Space: request.Space}), &described)
		}
		if err != nil || !strings.Contains(string(described.Schema), `"hnsw":{},"spann":{}`) ||
			!strings.HasPrefix(string(described.Configuration), `{"hnsw":{"space":"cosine"`) {
			t.Fatalf("error = %v, configuration=%s schema=%s", err, described.Configuration, described.Schema)
		}
		body = `{"name":"notes","schema":` + string(described.Schema) + `}`
	}
}
