package payload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/model/collection"
)

// setting is a field of configuration.hnsw. Only the space has an effect; the others are stored and returned.
type setting struct {
	name string
	// legacyName follows "hnsw:" in collection metadata.
	legacyName string
}

const spaceSettingIndex = 0

var knownSettings = [...]setting{
	{"space", "space"}, {"ef_construction", "construction_ef"}, {"ef_search", "search_ef"}, {"max_neighbors", "M"},
	{"resize_factor", "resize_factor"}, {"sync_threshold", "sync_threshold"}, {"num_threads", "num_threads"}, {"batch_size", "batch_size"},
}

// spaceTexts is indexed by collection.Space.
var spaceTexts = []string{collection.SpaceL2: `"l2"`, collection.SpaceCosine: `"cosine"`, collection.SpaceInnerProduct: `"ip"`}

// indexSettings is a whole or partial configuration. Each value is JSON text, or empty if it is not set.
type indexSettings struct {
	values            [len(knownSettings)]string
	embeddingFunction string
	// schema is nil for the built-in indexes.
	schema *Schema
	// isSPANN says that the settings were named spann.
	isSPANN bool
}

var defaultSettings = indexSettings{values: [len(knownSettings)]string{`"l2"`, "100", "100", "16", "1.2", "1000"}}

func findSetting(matchSetting func(*setting) bool) int {
	for index := range knownSettings {
		if matchSetting(&knownSettings[index]) {
			return index
		}
	}
	return -1
}

// convertSetting returns text in the JSON type that Chroma's clients require for the setting.
func convertSetting(index int, text string) (string, error) {
	if index == spaceSettingIndex {
		if !slices.Contains(spaceTexts, text) {
			return "", newInvalidError("expected one of %v, got %.40s", spaceTexts, text)
		}
		return text, nil
	}
	if _, err := strconv.ParseUint(text, 10, 64); err == nil {
		return text, nil
	}
	switch number, err := strconv.ParseFloat(text, 64); {
	case err != nil || number < 0:
		return "", newInvalidError("expected a number that is not negative, got %.40s", text)
	case knownSettings[index].name == "resize_factor":
		return text, nil
	case number != math.Trunc(number) || number >= 1<<64:
		return "", newInvalidError("expected an integer below 2^64, got %.40s", text)
	default:
		return strconv.FormatUint(uint64(number), 10), nil
	}
}

// functionSummary describes the JSON object of an embedding function.
type functionSummary struct {
	functionType, name string
	hasConfig          bool
	// unknownField is the last field other than type, name and config, or empty.
	unknownField string
}

func inspectEmbeddingFunction(text []byte) (summary functionSummary) {
	var decoder jsoncodec.Decoder
	decoder.Reset(text)
	for name := range decoder.IterateObject() {
		switch isString := decoder.PeekKind() == jsoncodec.KindString; {
		case isString && string(name) == "type":
			summary.functionType = string(decoder.ReadString())
		case isString && string(name) == "name":
			summary.name = string(decoder.ReadString())
		case string(name) == "config":
			summary.hasConfig = true
			decoder.SkipValue()
		case !decoder.SkipNull():
			summary.unknownField = string(name)
			decoder.SkipValue()
		}
	}
	return summary
}

// isChosen returns false for the placeholders that clients send when the caller chose no embedding function.
func (s functionSummary) isChosen() bool { return s.functionType == "known" && s.name != "default" }

// convertEmbeddingFunction returns the JSON object text with the fields that Chroma's Rust client requires.
func convertEmbeddingFunction(text []byte) (string, error) {
	summary := inspectEmbeddingFunction(text)
	switch isNamed := summary.functionType == "known" && summary.name != ""; {
	case isNamed && !summary.hasConfig:
		return string(text[:len(text)-1]) + `,"config":{}}`, nil
	case isNamed, summary.functionType == "legacy", summary.functionType == "unknown":
		return string(text), nil
	}
	return "", newInvalidError(`expected the type "legacy", "unknown", or "known" with a name; got type=%.40q`, summary.functionType)
}

func (s *indexSettings) getSpace() collection.Space {
	return collection.Space(slices.Index(spaceTexts, s.values[spaceSettingIndex]))
}

func (s *indexSettings) applyOverrides(overrides *indexSettings) {
	for index, value := range overrides.values {
		s.values[index] = cmp.Or(value, s.values[index])
	}
	s.embeddingFunction = cmp.Or(overrides.embeddingFunction, s.embeddingFunction)
	s.schema = cmp.Or(overrides.schema, s.schema)
}

// hasOnlyDefaults reports whether every index setting is absent or has its default value.
func (s *indexSettings) hasOnlyDefaults() bool {
	for index, value := range s.values {
		if value != "" && value != defaultSettings.values[index] {
			return false
		}
	}
	return true
}

// combineSettings returns the settings of a new collection. fromSchema is nil without a schema.
//
// The Python client adds the space l2 and its default embedding function to the configuration by itself, so
// neither may override a value that the caller chose elsewhere (journal/decisions/collection-settings.md).
func combineSettings(fromMetadata, fromConfiguration, fromSchema *indexSettings) (settings indexSettings, err error) {
	settings = defaultSettings
	settings.applyOverrides(fromMetadata)
	hasIndexConfiguration := !fromConfiguration.hasOnlyDefaults()
	if hasIndexConfiguration {
		metadataSpace := settings.values[spaceSettingIndex]
		if settings.applyOverrides(fromConfiguration); settings.getSpace() == collection.SpaceL2 {
			settings.values[spaceSettingIndex] = metadataSpace
		}
	}
	settings.embeddingFunction = fromConfiguration.embeddingFunction
	settings.isSPANN = fromConfiguration.isSPANN || fromSchema != nil && fromSchema.isSPANN
	if fromSchema == nil {
		return settings, nil
	}
	// The client also adds the default space of its embedding function, which replaces only the l2 of a default schema.
	space, tuning := settings.values[spaceSettingIndex], *fromConfiguration
	tuning.values[spaceSettingIndex] = ""
	schemaSpace := cmp.Or(fromSchema.values[spaceSettingIndex], space)
	isSchemaDefault := fromSchema.hasOnlyDefaults() && decodeChosenFunction(fromSchema.embeddingFunction) == nil
	if !isSchemaDefault && (hasIndexConfiguration && schemaSpace != space || !tuning.hasOnlyDefaults() || *fromMetadata != (indexSettings{})) {
		return settings, newInvalidError("schema: cannot be combined with configuration.hnsw, configuration.spann or hnsw:* metadata if its vector index has settings; " +
			"set the space and the embedding function in the schema's vector index")
	}
	if settings.schema = fromSchema.schema; !isSchemaDefault {
		settings.applyOverrides(fromSchema)
	}
	settings.embeddingFunction, err = selectEmbeddingFunction(fromConfiguration.embeddingFunction, fromSchema.embeddingFunction)
	return settings, err
}

// encodeConfiguration returns configuration_json. Like single-node Chroma, it reports spann settings
// as hnsw, where frameworks look for the space.
func (s *indexSettings) encodeConfiguration() []byte { return s.encodeWithIndexName("hnsw", "spann") }

func (s *indexSettings) encodeWithIndexName(indexName, unusedName string) []byte {
	text := fmt.Appendf(make([]byte, 0, 256), `{"%s":`, indexName)
	separator := byte('{')
	for index, value := range s.values {
		if value != "" {
			text = append(append(append(append(text, separator, '"'), knownSettings[index].name...), '"', ':'), value...)
			separator = ','
		}
	}
	text = append(fmt.Appendf(text, `},"%s":null,"embedding_function":`, unusedName), cmp.Or(s.embeddingFunction, "null")...)
	return append(text, '}')
}

// encodeStoredConfiguration returns the text for the catalog: configuration_json, with the field schema if there is one,
// and with the index under the name spann if a request has used it. Every release reads both names.
func (s *indexSettings) encodeStoredConfiguration() []byte {
	text := s.encodeConfiguration()
	if s.isSPANN {
		text = s.encodeWithIndexName("spann", "hnsw")
	}
	if s.schema == nil {
		return text
	}
	return append(s.schema.appendSchema(append(text[:len(text)-1], `,"schema":`...), ""), '}')
}

// IsSPANN reports whether a stored configuration has its index under the name spann.
func IsSPANN(configuration []byte) bool {
	settings, _ := decodeStoredConfiguration(configuration) // An invalid one has the defaults.
	return settings.isSPANN
}

// EncodeDefaultConfiguration returns the configuration_json of a collection that was created without settings.
func EncodeDefaultConfiguration() []byte { return defaultSettings.encodeConfiguration() }

// decodeStoredConfiguration returns the settings of configuration, which may be empty.
func decodeStoredConfiguration(configuration []byte) (indexSettings, error) {
	settings := defaultSettings
	if len(configuration) == 0 {
		return settings, nil
	}
	var stored indexSettings
	parser := Parser{omitsInvalidSettings: true}
	parser.decoder.Reset(configuration)
	parser.readConfiguration(&stored, false)
	settings.applyOverrides(&stored)
	settings.isSPANN = stored.isSPANN
	return settings, parser.decoder.Finish()
}

// updateConfiguration returns the stored configuration current with the changes in s. metadataSpace is the
// hnsw:space of the request's new metadata, or empty.
func (s *indexSettings) updateConfiguration(current []byte, metadataSpace string) ([]byte, error) {
	settings, err := decodeStoredConfiguration(current)
	if err != nil {
		return nil, err
	}
	for _, space := range [...]string{s.values[spaceSettingIndex], metadataSpace} {
		if space != "" && space != settings.values[spaceSettingIndex] {
			return nil, newInvalidError("the collection's space %s cannot change to %.40s", settings.values[spaceSettingIndex], space)
		}
	}
	settings.applyOverrides(s)
	settings.isSPANN = settings.isSPANN || s.isSPANN
	return settings.encodeStoredConfiguration(), nil
}

// readConfiguration reads a configuration object, or the config of a schema's vector index, which has
// the space beside hnsw and spann.
func (p *Parser) readConfiguration(settings *indexSettings, isInSchema bool) {
	// The schema of a response can have both names, and chromadb's modify adds settings to one.
	var indexCount, configuredIndexCount int
	for name := range p.decoder.IterateObject() {
		switch {
		case p.decoder.SkipNull():
		case string(name) == "hnsw" || string(name) == "spann":
			settings.isSPANN = settings.isSPANN || string(name) == "spann"
			hasSetting := false
			for settingName := range p.decoder.IterateObject() {
				p.readSetting(settingName, settings)
				hasSetting = true
			}
			if indexCount++; hasSetting {
				configuredIndexCount++
			}
			if configuredIndexCount > 1 || indexCount > 1 && !isInSchema {
				p.decoder.Failf("hnsw and spann cannot both be set")
			}
		case string(name) == "schema" && p.omitsInvalidSettings:
			settings.schema = p.readSchema().schema
		case string(name) == "space":
			p.readSetting(name, settings)
		case string(name) == "embedding_function":
			settings.embeddingFunction = p.readEmbeddingFunction()
		case string(name) == "embeddingFunction":
			// The JavaScript client sends its caller's object beside embedding_function. It can hold an API key.
			p.decoder.SkipValue()
		case string(name) == "source_key":
			if key := p.decoder.ReadString(); string(key) != "#document" {
				p.decoder.Failf(`expected "#document", the only supported source of embeddings, got %.40q`, key)
			}
		default:
			p.decoder.Failf("unknown field; expected hnsw, spann or embedding_function")
		}
	}
}

// readEmbeddingFunction returns the JSON text to store. It refuses an unknown field that may be a misspelled config.
func (p *Parser) readEmbeddingFunction() string {
	if p.decoder.PeekKind() != jsoncodec.KindObject {
		p.decoder.FailExpected("an object")
	}
	text := p.decoder.SkipValue()
	converted, err := convertEmbeddingFunction(text)
	p.rejectSetting(err)
	if summary := inspectEmbeddingFunction(text); summary.isChosen() && !summary.hasConfig && summary.unknownField != "" {
		p.rejectSetting(newInvalidError("unknown field %.40q; expected type, name or config", summary.unknownField))
	}
	return converted
}

// readSetting ignores an unknown tuning field, because each Chroma release adds some. Those are numbers or booleans,
// except for quantize. Any other unknown field could be a misspelled space.
func (p *Parser) readSetting(name []byte, settings *indexSettings) {
	kind := p.decoder.PeekKind()
	text := string(p.decoder.SkipValue())
	switch index := findSetting(func(candidate *setting) bool { return candidate.name == string(name) }); {
	case kind == jsoncodec.KindNull:
	case index >= 0:
		converted, err := convertSetting(index, text)
		p.rejectSetting(err)
		settings.values[index] = converted
	case kind != jsoncodec.KindNumber && kind != jsoncodec.KindBool && string(name) != "quantize":
		p.decoder.Failf("unknown index setting with the value %.40s; the distance function is named space", text)
	}
}

func (p *Parser) rejectSetting(err error) {
	if err != nil && !p.omitsInvalidSettings {
		p.decoder.Fail(err)
	}
}
