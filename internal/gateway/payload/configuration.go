package payload

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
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
	// hasIndex says that the source had an hnsw or spann object, or an hnsw:* key.
	hasIndex bool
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

func checkSetting(index int, text string) error {
	if index == spaceSettingIndex {
		if !slices.Contains(spaceTexts, text) {
			return newInvalidError("expected one of %v, got %.40s", spaceTexts, text)
		}
	} else if number, err := strconv.ParseFloat(text, 64); err != nil || number < 0 {
		return newInvalidError("expected a number that is not negative, got %.40s", text)
	}
	return nil
}

func (s *indexSettings) getSpace() collection.Space {
	return collection.Space(slices.Index(spaceTexts, s.values[spaceSettingIndex]))
}

func (s *indexSettings) applyOverrides(overrides *indexSettings) {
	for index, value := range overrides.values {
		s.values[index] = cmp.Or(value, s.values[index])
	}
	s.embeddingFunction = cmp.Or(overrides.embeddingFunction, s.embeddingFunction)
}

// encodeConfiguration returns configuration_json. Like single-node Chroma, it reports spann settings
// as hnsw, where frameworks look for the space.
func (s *indexSettings) encodeConfiguration() []byte {
	text := append(make([]byte, 0, 256), `{"hnsw":`...)
	separator := byte('{')
	for index, value := range s.values {
		if value != "" {
			text = append(append(append(append(text, separator, '"'), knownSettings[index].name...), '"', ':'), value...)
			separator = ','
		}
	}
	text = append(append(text, `},"spann":null,"embedding_function":`...), cmp.Or(s.embeddingFunction, "null")...)
	return append(text, '}')
}

// updateConfiguration returns the stored configuration current with the changes in s.
func (s *indexSettings) updateConfiguration(current []byte) ([]byte, error) {
	var parser Parser
	settings := defaultSettings
	if len(current) > 0 {
		parser.decoder.Reset(current)
		parser.readConfiguration(&settings)
		if err := parser.decoder.Finish(); err != nil {
			return nil, err
		}
	}
	if space := s.values[spaceSettingIndex]; space != "" && space != settings.values[spaceSettingIndex] {
		return nil, newInvalidError("new_configuration: the space %s cannot change to %s", settings.values[spaceSettingIndex], space)
	}
	settings.applyOverrides(s)
	return settings.encodeConfiguration(), nil
}

// readConfiguration reads a configuration object, or the config of a schema's vector index, which has
// the space beside hnsw and spann.
func (p *Parser) readConfiguration(settings *indexSettings) {
	hasIndex := false
	for name := range p.decoder.IterateObject() {
		switch {
		case p.decoder.SkipNull():
		case string(name) == "hnsw" || string(name) == "spann":
			if hasIndex {
				p.decoder.Failf("hnsw and spann cannot both be set")
			}
			hasIndex, settings.hasIndex = true, true
			for settingName := range p.decoder.IterateObject() {
				p.readSetting(settingName, settings)
			}
		case string(name) == "space":
			p.readSetting(name, settings)
		case string(name) == "embedding_function":
			if p.decoder.PeekKind() != jsoncodec.KindObject {
				p.decoder.FailExpected("an object")
			}
			settings.embeddingFunction = string(p.decoder.SkipValue())
		default:
			p.decoder.SkipValue()
		}
	}
}

// readSetting ignores an unknown name: each Chroma release adds tuning fields.
func (p *Parser) readSetting(name []byte, settings *indexSettings) {
	text := string(p.decoder.SkipValue())
	if index := findSetting(func(candidate *setting) bool { return candidate.name == string(name) }); index >= 0 && text != "null" {
		if err := checkSetting(index, text); err != nil {
			p.decoder.Fail(err)
		}
		settings.values[index] = text
	}
}

// readSchema reads the vector index of the #embedding key, over the default vector index. Every
// metadata key can be filtered, whatever else the schema says.
func (p *Parser) readSchema(settings *indexSettings) {
	var keySettings indexSettings
	for name := range p.decoder.IterateObject() {
		switch string(name) {
		case "defaults":
			p.readNestedConfiguration([]string{"float_list", "vector_index", "config"}, settings)
		case "keys":
			p.readNestedConfiguration([]string{"#embedding", "float_list", "vector_index", "config"}, &keySettings)
		default:
			p.decoder.SkipValue()
		}
	}
	settings.applyOverrides(&keySettings)
}

func (p *Parser) readNestedConfiguration(path []string, settings *indexSettings) {
	if p.decoder.SkipNull() {
		return
	}
	if len(path) == 0 {
		p.readConfiguration(settings)
		return
	}
	for name := range p.decoder.IterateObject() {
		if string(name) == path[0] {
			p.readNestedConfiguration(path[1:], settings)
		} else {
			p.decoder.SkipValue()
		}
	}
}
