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

// chromadb's modify adds the setting to its copy of the schema.
func TestSchemaMayHaveSettingsInOnlyOneOfItsIndexes(t *testing.T) {
	for indexes, isValid := range map[string]bool{
		`"hnsw":{},"spann":{"ef_search":50}`: true, `"hnsw":{"ef_search":50},"spann":{}`: true,
		`"hnsw":{"ef_search":50},"spann":{"ef_search":60}`: false,
	} {
		body := `{"name":"notes","schema":{"defaults":{"float_list":{"vector_index":{"enabled":false,"config":{` + indexes + `}}}},"keys":{}}}`
		if _, err := new(Parser).ParseCreateCollection([]byte(body)); (err == nil) != isValid {
			t.Errorf("indexes=%s: error = %v, expected valid=%t", indexes, err, isValid)
		}
	}
}

func TestUpdateThatNamesSPANNAddsThatIndexToTheSchema(t *testing.T) {
	configuration := EncodeDefaultConfiguration()
	for _, test := range []struct {
		indexName string
		hasSPANN  bool
	}{{"hnsw", false}, {"spann", true}, {"hnsw", true}} {
		request, err := new(Parser).ParseUpdateCollection([]byte(`{"new_configuration":{"` + test.indexName + `":{"ef_search":50}}}`))
		if err == nil {
			configuration, err = request.UpdateConfiguration(configuration)
		}
		described := AppendCollection(nil, "", "", &catalog.Collection{Configuration: configuration})
		if err != nil || strings.Contains(string(described), `"hnsw":{},"spann":{}`) != test.hasSPANN {
			t.Errorf("%+v: error = %v, collection=%s", test, err, described)
		}
	}
}
