package payload

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
)

type renderedCollection struct {
	Configuration json.RawMessage `json:"configuration_json"`
	Schema        json.RawMessage `json:"schema"`
}

func renderCollection(t *testing.T, configuration []byte) (rendered renderedCollection) {
	t.Helper()
	var entry catalog.Collection
	entry.Configuration = configuration
	if err := json.Unmarshal(AppendCollection(nil, "tenant", "database", &entry), &rendered); err != nil {
		t.Fatal(err)
	}
	return rendered
}

func parseCreation(fields string) (catalog.CreateRequest, error) {
	return new(Parser).ParseCreateCollection([]byte(`{"name":"notes",` + fields + `}`))
}

func TestDefaultSchemaTakesTheSpaceOfTheEmbeddingFunction(t *testing.T) {
	const configuration = `,"configuration":{"hnsw":{"space":"cosine"},` + customFunction + `}`
	for _, schema := range []string{`"schema":{}`, formatSchema(`"space":"l2",` + defaultFunction), formatSchema(`"space":"cosine"`)} {
		if request, err := parseCreation(schema + configuration); err != nil || request.Space != collection.SpaceCosine {
			t.Errorf("%s: space=%d err=%v, expected cosine", schema, request.Space, err)
		}
	}
	for _, schema := range []string{formatSchema(`"space":"ip"`), formatSchema(`"space":"l2",` + customFunction)} {
		if _, err := parseCreation(schema + configuration); errcode.GetCode(err) != errcode.InvalidArgument {
			t.Errorf("%s: err=%v, expected a conflict of the spaces", schema, err)
		}
	}
}

func TestSettingsAreConvertedToTheTypesOfTheClientsOrRejected(t *testing.T) {
	for fields, expectedPart := range map[string]string{
		`"metadata":{"hnsw:search_ef":200.0}`:                                `"ef_search":200,`,
		`"configuration":{"hnsw":{"ef_search":2e2,"resize_factor":1.5}}`:     `"ef_search":200,"max_neighbors":16,"resize_factor":1.5`,
		`"configuration":{"embedding_function":{"type":"known","name":"a"}}`: `"name":"a","config":{}}`,
		`"metadata":{"hnsw:M":1.5}`:                                          "",
		`"configuration":{"hnsw":{"ef_search":1e30}}`:                        "",
		`"configuration":{"embedding_function":{}}`:                          "",
		`"configuration":{"embedding_function":{"type":"known"}}`:            "",
	} {
		request, err := parseCreation(fields)
		if (err != nil) != (expectedPart == "") || !strings.Contains(string(request.Configuration), expectedPart) {
			t.Errorf("%s: configuration=%s err=%v, expected_part=%q", fields, request.Configuration, err, expectedPart)
		}
	}
}

func TestInvalidSettingsOfEarlierReleasesAreCorrected(t *testing.T) {
	stored := []byte(`{"hnsw":{"space":"l2","ef_construction":100.0,"ef_search":1.5},"spann":null,"embedding_function":{}}`)
	expected := string(defaultSettings.encodeConfiguration())
	updated, err := new(indexSettings).updateConfiguration(stored, "")
	if rendered := renderCollection(t, stored).Configuration; string(rendered) != expected || string(updated) != expected {
		t.Errorf("rendered=%s updated=%s err=%v, expected %s", rendered, updated, err, expected)
	}
}

func TestReturnedSchemaKeepsTheEmbeddingFunction(t *testing.T) {
	source, err := parseCreation(formatSchema(customFunction))
	if err != nil {
		t.Fatal(err)
	}
	copied, err := parseCreation(clientConfiguration + `,"schema":` + string(renderCollection(t, source.Configuration).Schema))
	if err != nil || !strings.Contains(string(copied.Configuration), customFunction) {
		t.Errorf("configuration=%s err=%v, expected %s", copied.Configuration, err, customFunction)
	}
}

func TestEmbeddingFunctionObjectOfJavaScriptIsAcceptedButNotStored(t *testing.T) {
	request, err := parseCreation(`"configuration":{"embeddingFunction":{"apiKey":"placeholder"},` + customFunction + `}`)
	if err != nil || strings.Contains(string(request.Configuration), "placeholder") {
		t.Errorf("configuration=%s err=%v", request.Configuration, err)
	}
}
