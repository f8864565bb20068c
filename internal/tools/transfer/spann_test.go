package transfer

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/state/catalog"
)

func TestCopiesKeepTheNameOfTheIndex(t *testing.T) {
	describeCreation := func(body []byte) (*catalog.Collection, []byte) {
		request, err := new(payload.Parser).ParseCreateCollection(body)
		requireNoError(t, err)
		entry := &catalog.Collection{Configuration: request.Configuration, Space: request.Space}
		return entry, payload.AppendCollection(nil, "", "", entry)
	}
	for _, index := range []string{`"hnsw":{"ef_search":50}`, `"spann":{"ef_search":50}`, `"spann":{}`} {
		entry, expected := describeCreation([]byte(`{"name":"notes","configuration":{` + index + `}}`))
		text, err := EncodeSettings(entry)
		requireNoError(t, err)
		exported, err := (&Source{settingsText: text}).GetSettings("")
		requireNoError(t, err)
		var source ChromaCollection
		requireNoError(t, json.Unmarshal(expected, &source))
		migrated, err := source.convertSettings()
		requireNoError(t, err)
		for name, settings := range map[string]Settings{"export": exported, "migration": migrated} {
			plan, err := settings.planCreation("notes")
			requireNoError(t, err)
			if _, actual := describeCreation(plan.createBody); !bytes.Equal(actual, expected) {
				t.Errorf("%s of %s: collection=%s, expected %s", name, index, actual, expected)
			}
		}
	}
}
