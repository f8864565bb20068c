package payload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// readSchema returns the vector index of the #embedding key, over the default vector index. The other indexes are in the
// result's schema, unless they are the built-in ones.
func (p *Parser) readSchema() *indexSettings {
	var settings, keySettings indexSettings
	schema := builtInSchema
	schema.keys = map[string]schemaIndexes{}
	p.readFields(fieldReaders{
		"defaults": func() { p.readIndexes("", &schema.defaults, &settings) },
		"keys": func() {
			for key := range p.iterateNonNullFields() {
				var indexes schemaIndexes
				switch string(key) {
				case documentKey:
					p.readIndexes(documentKey, &schema.document, nil)
				case embeddingKey:
					p.readIndexes(embeddingKey, &indexes, &keySettings)
				default:
					p.checkMetadataKey(key)
					if p.readIndexes(string(key), &indexes, nil); indexes != (schemaIndexes{}) {
						schema.keys[string(key)] = indexes
					}
				}
			}
		},
		"cmek": func() { p.decoder.Failf("customer-managed encryption keys are not supported") },
	})
	if settings.applyOverrides(&keySettings); !schema.isBuiltIn() {
		settings.schema = &schema
	}
	return &settings
}

// readIndexes reads {value type: {index name: {enabled, config}}}. key is empty for the defaults. vectorSettings is nil for
// a key that cannot have a vector index.
func (p *Parser) readIndexes(key string, indexes *schemaIndexes, vectorSettings *indexSettings) {
	for valueType := range p.iterateNonNullFields() {
		if expected := map[string]string{documentKey: "string", embeddingKey: "float_list"}[key]; expected != "" && expected != string(valueType) {
			p.decoder.Failf("%s has only the type %s", key, expected)
		}
		for name := range p.iterateNonNullFields() {
			if kind := slices.Index(indexNames[:], indexName{string(valueType), string(name)}); kind >= 0 {
				indexes[kind] = p.readIndex(key, indexKind(kind), vectorSettings)
			} else {
				p.readIndex(key, indexKindCount, nil)
			}
		}
	}
}

// readIndex takes indexKindCount for an unknown index, which a later client may send as disabled.
func (p *Parser) readIndex(key string, kind indexKind, vectorSettings *indexSettings) schemaIndex {
	setting, lacksFunction := schemaIndex{isSet: true, isEnabled: kind != indexVector || key != ""}, false
	for name := range p.iterateNonNullFields() {
		switch {
		case string(name) == "config" && kind == indexVector && vectorSettings != nil:
			p.readConfiguration(vectorSettings, true)
		case string(name) == "config" && kind == indexSparse:
			lacksFunction = p.readSparseConfig(&setting)
		case string(name) == "config":
			p.decoder.SkipValue()
		case string(name) == "enabled":
			setting.isEnabled = p.decoder.ReadBool()
		default:
			p.decoder.Failf("unknown field; expected enabled or config")
		}
	}
	switch {
	case !setting.isEnabled:
		return disabledIndex
	case kind == indexKindCount:
		p.decoder.Failf("the index is not supported for this type")
	case kind == indexVector && vectorSettings == nil, kind == indexVector && key == "":
		p.decoder.Failf("the index is not supported; a collection has one dense vector_index, on #embedding")
	case kind == indexSparse && key == "":
		p.decoder.Failf("the index is not supported in the defaults; enable it for a metadata key")
	case (kind == indexFullText) != (key == documentKey):
		p.decoder.Failf("the index is not supported; fts_index is the index of #document, and of no other key")
	case lacksFunction:
		p.decoder.Failf("source_key requires embedding_function")
	}
	return setting
}

// readSparseConfig reports whether the config has a source key without an embedding function.
func (p *Parser) readSparseConfig(setting *schemaIndex) (lacksFunction bool) {
	var sourceKey, function []byte
	p.readFields(fieldReaders{
		"embedding_function": func() { function = []byte(`,"embedding_function":` + p.readEmbeddingFunction()) },
		"source_key": func() {
			key := p.decoder.ReadString()
			if sourceKey = jsoncodec.AppendString([]byte(`,"source_key":`), key); string(key) != documentKey {
				p.checkMetadataKey(key)
			}
		},
		"bm25":      func() { setting.isBM25 = p.decoder.ReadBool() },
		"algorithm": func() { p.decoder.SkipValue() },
	})
	setting.configFields = fmt.Sprintf(`"bm25":%t%s%s`, setting.isBM25, sourceKey, function)
	return sourceKey != nil && function == nil
}

// selectEmbeddingFunction returns the one of two JSON texts that the caller chose. Either may be empty.
func selectEmbeddingFunction(fromConfiguration, fromSchema string) (string, error) {
	configurationChoice, schemaChoice := decodeChosenFunction(fromConfiguration), decodeChosenFunction(fromSchema)
	switch {
	case schemaChoice == nil:
		return cmp.Or(fromConfiguration, fromSchema), nil
	case configurationChoice == nil || reflect.DeepEqual(configurationChoice, schemaChoice):
		return fromSchema, nil
	}
	return "", newInvalidError("schema: its embedding function differs from configuration.embedding_function: %.100s and %.100s", fromSchema, fromConfiguration)
}

// decodeChosenFunction returns nil for the placeholders that clients send when the caller chose no embedding function.
func decodeChosenFunction(text string) (function map[string]any) {
	if json.Unmarshal([]byte(text), &function) != nil || function["type"] != "known" || function["name"] == "default" {
		return nil
	}
	return function
}
