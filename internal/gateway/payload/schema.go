package payload

import (
	"cmp"
	"encoding/json"
	"iter"
	"reflect"
	"slices"
)

// filterIndexNames are the schema's indexes that only make filters possible. Every key and the document can
// always be filtered, so no result depends on whether they are enabled.
var filterIndexNames = []string{"fts_index", "string_inverted_index", "int_inverted_index", "float_inverted_index", "bool_inverted_index"}

// readSchema returns the vector index of the #embedding key, over the default vector index. It rejects each part of
// a schema that changes the collection's meaning and is not implemented.
func (p *Parser) readSchema() *indexSettings {
	var settings, keySettings indexSettings
	for name := range p.iterateNonNullFields() {
		switch string(name) {
		case "defaults":
			p.readIndexes(&settings)
		case "keys":
			for key := range p.iterateNonNullFields() {
				if string(key) == "#embedding" {
					p.readIndexes(&keySettings)
				} else {
					p.readIndexes(nil)
				}
			}
		case "cmek":
			p.decoder.Failf("customer-managed encryption keys are not supported")
		default:
			p.decoder.Failf("unknown field; expected defaults or keys")
		}
	}
	settings.applyOverrides(&keySettings)
	return &settings
}

// readIndexes reads {value type: {index name: {enabled, config}}}. vectorSettings is nil for a key that cannot have
// a vector index.
func (p *Parser) readIndexes(vectorSettings *indexSettings) {
	for range p.iterateNonNullFields() {
		for indexName := range p.iterateNonNullFields() {
			isVectorIndex := vectorSettings != nil && string(indexName) == "vector_index"
			isSupported := isVectorIndex || slices.Contains(filterIndexNames, string(indexName))
			isEnabled := true
			for name := range p.iterateNonNullFields() {
				switch {
				case string(name) == "config" && isVectorIndex:
					p.readConfiguration(vectorSettings)
				case string(name) == "config":
					p.decoder.SkipValue()
				case string(name) == "enabled":
					isEnabled = p.decoder.ReadBool()
				default:
					p.decoder.Failf("unknown field; expected enabled or config")
				}
			}
			if isEnabled && !isSupported {
				p.decoder.Failf("the index is not supported; a collection has one dense vector_index, on #embedding")
			}
		}
	}
}

func (p *Parser) iterateNonNullFields() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for name := range p.decoder.IterateObject() {
			if !p.decoder.SkipNull() && !yield(name) {
				return
			}
		}
	}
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
