package payload

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// indexKind is an index of a schema. The kinds of one value type are adjacent.
type indexKind int

const (
	indexFullText indexKind = iota
	indexString
	indexInt
	indexFloat
	indexBool
	indexVector
	indexSparse
	indexKindCount
)

type indexName struct{ valueType, index string }

var indexNames = [indexKindCount]indexName{
	{"string", "fts_index"}, {"string", "string_inverted_index"}, {"int", "int_inverted_index"}, {"float", "float_inverted_index"},
	{"bool", "bool_inverted_index"}, {"float_list", "vector_index"}, {"sparse_vector", "sparse_vector_index"},
}

var indexKindsByType = [...]indexKind{record.TypeBool: indexBool, record.TypeInt: indexInt, record.TypeFloat: indexFloat, record.TypeString: indexString}

// schemaIndex is one index of a key, or of the defaults. The zero value inherits its setting.
type schemaIndex struct {
	isSet, isEnabled, isBM25 bool
	// configFields is the JSON text between the braces of its config.
	configFields string
}

type schemaIndexes [indexKindCount]schemaIndex

var (
	enabledIndex, disabledIndex = schemaIndex{isSet: true, isEnabled: true}, schemaIndex{isSet: true}

	builtInDefaults = schemaIndexes{disabledIndex, enabledIndex, enabledIndex, enabledIndex, enabledIndex, disabledIndex, disabledIndex}
	builtInDocument = schemaIndexes{indexFullText: enabledIndex, indexString: disabledIndex}
)

// Schema says which indexes a collection has, apart from that of its embeddings. It is immutable. logvec can filter on every
// key, so a disabled index only makes such a filter an error, as in Chroma.
type Schema struct {
	defaults, document schemaIndexes
	keys               map[string]schemaIndexes
}

var builtInSchema = Schema{defaults: builtInDefaults, document: builtInDocument}

func (s *Schema) isBuiltIn() bool {
	return s.defaults == builtInDefaults && s.document == builtInDocument && len(s.keys) == 0
}

func (s *Schema) findIndex(key string, kind indexKind) schemaIndex {
	if kind == indexFullText {
		return s.document[kind]
	}
	return cmp.Or(s.keys[key][kind], s.defaults[kind])
}

// restrictsFilters reports whether CheckFilters can fail.
func (s *Schema) restrictsFilters() bool {
	disablesScalar := func(indexes schemaIndexes) bool {
		return slices.Contains(indexes[indexString:indexVector], disabledIndex)
	}
	return !s.document[indexFullText].isEnabled || disablesScalar(s.defaults) || slices.ContainsFunc(slices.Collect(maps.Values(s.keys)), disablesScalar)
}

// indexUse is an index that a condition of a filter needs.
type indexUse struct {
	key  []byte
	kind indexKind
}

// CheckFilters rejects the last request if one of its conditions needs an index that schema disables.
func (p *Parser) CheckFilters(schema *Schema) error {
	for _, use := range p.indexUses {
		if !schema.findIndex(string(use.key), use.kind).isEnabled {
			return newInvalidError("cannot filter on key=%.40q: the collection's schema disables its %s", use.key, indexNames[use.kind].index)
		}
	}
	return nil
}

// HasFilter reports whether the last request has a condition that CheckFilters examines.
func (p *Parser) HasFilter() bool { return len(p.indexUses) > 0 }

func appendIndexes(destination []byte, indexes *schemaIndexes) []byte {
	valueType := ""
	destination = append(destination, '{')
	for kind, setting := range indexes {
		if !setting.isSet {
			continue
		}
		if valueType == indexNames[kind].valueType {
			destination = append(destination[:len(destination)-1], ',') // This reopens the object of the type.
		} else {
			if valueType != "" {
				destination = append(destination, ',')
			}
			valueType = indexNames[kind].valueType
			destination = append(append(append(destination, '"'), valueType...), `":{`...)
		}
		destination = append(append(append(destination, '"'), indexNames[kind].index...), `":{"enabled":`...)
		destination = append(strconv.AppendBool(destination, setting.isEnabled), `,"config":{`...)
		destination = append(append(destination, setting.configFields...), "}}}"...)
	}
	return append(destination, '}')
}

// appendSchema appends the JSON form. vectorConfigFields is the configFields of both vector indexes.
func (s *Schema) appendSchema(destination []byte, vectorConfigFields string) []byte {
	defaults, embedding := s.defaults, schemaIndexes{indexVector: enabledIndex}
	defaults[indexVector].configFields, embedding[indexVector].configFields = vectorConfigFields, vectorConfigFields
	destination = appendIndexes(append(destination, `{"defaults":`...), &defaults)
	destination = appendIndexes(append(destination, `,"keys":{"#document":`...), &s.document)
	destination = appendIndexes(append(destination, `,"#embedding":`...), &embedding)
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		destination = append(jsoncodec.AppendString(append(destination, ','), []byte(key)), ':')
		destination = appendIndexes(destination, new(s.keys[key]))
	}
	return append(destination, "}}"...)
}

// DecodeSchema returns the schema in the stored configuration of a collection.
func DecodeSchema(configuration []byte) (*Schema, error) {
	settings, err := decodeStoredConfiguration(configuration)
	return cmp.Or(settings.schema, &builtInSchema), err
}

// EncodeJSON returns a value of schema that creates a collection with the same indexes, or nil for the built-in ones. It
// has no setting of the embeddings.
func (s *Schema) EncodeJSON() []byte {
	if s.isBuiltIn() {
		return nil
	}
	return s.appendSchema(nil, "")
}
