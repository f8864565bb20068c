package transfer

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestChromaSchemaKeepsOnlyItsCustomIndexes(t *testing.T) {
	const (
		disabled = `"large":{"string":{"string_inverted_index":{"enabled":false}}}`
		sparse   = `"terms":{"sparse_vector":{"sparse_vector_index":{"enabled":true}}}`
	)
	var described ChromaCollection
	requireNoError(t, json.Unmarshal([]byte(`{"configuration_json":{"hnsw":null,"spann":{"space":"ip"}},"schema":{"keys":{"#embedding":{},`+
		`"written":{"int":{"int_inverted_index":{"enabled":true}}},`+disabled+","+sparse+"}}}"), &described))
	settings, err := described.convertSettings()
	if expected := `{"keys":{` + disabled + "," + sparse + "}}"; err != nil || settings.Space != "ip" || string(settings.Schema) != expected {
		t.Errorf("space=%s schema=%s err=%v, expected ip and %s", settings.Space, settings.Schema, err, expected)
	}
}

func FuzzChromaPage(f *testing.F) {
	f.Add(`{"ids":["a"],"embeddings":[[1]],"documents":[null],"uris":["u"],"metadatas":[{"k":1.0}]}`)
	f.Fuzz(func(t *testing.T, response string) {
		var page recordPage
		if json.Unmarshal([]byte(response), &page) == nil {
			lines, _ := page.convertToLines()
			for _, line := range lines {
				if !json.Valid(line) || strings.Count(string(line), "\n") != 1 {
					t.Errorf("line=%q, expected one line of JSON", line)
				}
			}
		}
	})
}
