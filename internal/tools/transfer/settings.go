package transfer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/catalog"
)

// An export repeats these fields in every record, so that they survive a tool that filters or rewrites the file. For an
// empty collection, Parquet also has them as key-value metadata, and JSON Lines has one line with no other field.
const (
	// spaceKey names the distance function. JSON Lines omits l2.
	spaceKey = "logvec.space"
	// settingsKey is a string with the JSON text of Settings. It is absent or null if all of them are defaults.
	settingsKey = "logvec.settings"
	// Above maxRepeatedSettingsBytes, only the first record has the settings, and the others have settingsReference.
	maxRepeatedSettingsBytes = 1 << 10
	settingsReference        = "first record"
)

// spaceNames holds the API's name of each distance function.
var spaceNames = [...]string{collection.SpaceL2: "l2", collection.SpaceCosine: "cosine", collection.SpaceInnerProduct: "ip"}

// jsonObject keeps the text of its values, and with it the difference between 1 and 1.0.
type jsonObject map[string]json.RawMessage

// Settings describes the collection that an import creates. The zero value selects the defaults.
type Settings struct {
	Space             string     `json:"-"`
	Metadata          jsonObject `json:"metadata,omitempty"`
	EmbeddingFunction jsonObject `json:"embedding_function,omitempty"`
	// HNSW has the tuning fields that differ from their defaults.
	HNSW jsonObject `json:"hnsw,omitempty"`
	// IsSPANN gives the index the name spann, without which Chroma's Python client raises after a modify that uses it.
	IsSPANN bool `json:"is_spann,omitempty"`
	// Schema is absent for the built-in indexes.
	Schema json.RawMessage `json:"schema,omitempty"`
}

// EncodeSettings returns the value of Snapshot.SettingsText for a collection.
func EncodeSettings(entry *catalog.Collection) (string, error) {
	var described struct {
		Metadata      jsonObject
		Configuration Settings `json:"configuration_json"`
	}
	var defaults Settings
	// The API's form omits the invalid values that earlier releases stored.
	schema, err := payload.DecodeSchema(entry.Configuration)
	err = errors.Join(err, json.Unmarshal(payload.AppendCollection(nil, "", "", entry), &described),
		json.Unmarshal(payload.EncodeDefaultConfiguration(), &defaults))
	if err != nil {
		return "", fmt.Errorf("decode the settings of collection %q: %w", entry.Name, err)
	}
	settings := described.Configuration
	settings.Metadata, settings.Schema, settings.IsSPANN = jsonObject{}, schema.EncodeJSON(), payload.IsSPANN(entry.Configuration)
	for key, value := range described.Metadata {
		if key != catalog.TTLKey || !catalog.HasTTL(entry.Metadata) {
			key = payload.EscapeKey(key)
		}
		settings.Metadata[key] = value
	}
	maps.DeleteFunc(settings.HNSW, func(name string, value json.RawMessage) bool {
		return name == "space" || bytes.Equal(value, defaults.HNSW[name])
	})
	if len(settings.Metadata)+len(settings.EmbeddingFunction)+len(settings.HNSW)+len(settings.Schema) == 0 && !settings.IsSPANN {
		return "", nil
	}
	text, err := json.Marshal(settings)
	return string(text), err
}

// GetSettings returns the settings that the file names. A spaceOverride that is not empty replaces its space.
func (s *Source) GetSettings(spaceOverride string) (Settings, error) {
	settings := Settings{Space: cmp.Or(spaceOverride, s.Space)}
	switch {
	case s.hasSpaceColumn && settings.Space == "":
		return settings, fmt.Errorf("the file has the column %s, but no first row with a value in it; set --space", spaceKey)
	case s.settingsText == "":
		return settings, nil
	case s.settingsText == settingsReference:
		return settings, fmt.Errorf("%s: only the export's first record has the collection's settings; "+
			"keep that record first, or remove the field to import without them", settingsKey)
	}
	decoder := json.NewDecoder(strings.NewReader(s.settingsText))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil {
		return settings, fmt.Errorf("%s: %w", settingsKey, err)
	}
	// This key would contradict another space, and the API lets it override l2.
	space := cmp.Or(settings.Space, "l2")
	if settings.Metadata[legacySpaceKey] != nil && (space != s.Space || space == "l2") {
		settings.Metadata[legacySpaceKey] = jsoncodec.AppendString(nil, []byte(space))
	}
	return settings, nil
}

// getRecordSettings returns the value of settingsKey for one record, or "".
func (s *Snapshot) getRecordSettings(isFirstRecord bool) string {
	if !isFirstRecord && len(s.SettingsText) > maxRepeatedSettingsBytes {
		return settingsReference
	}
	return s.SettingsText
}

// formatCollectionFields returns the fields spaceKey and settingsKey of a line of JSON, each after a comma.
func (s *Snapshot) formatCollectionFields(isFirstRecord bool) (text []byte) {
	if s.Space != collection.SpaceL2 {
		text = fmt.Appendf(text, ",%q:%q", spaceKey, spaceNames[s.Space])
	}
	if settings := s.getRecordSettings(isFirstRecord); settings != "" {
		text = jsoncodec.AppendString(fmt.Appendf(text, ",%q:", settingsKey), []byte(settings))
	}
	return text
}

// readCollectionFields stores the spaceKey and the settingsKey of line, and reports whether it has no other field. It
// leaves the report of an invalid line to the record parser.
func (s *Source) readCollectionFields(line []byte) (hasNoRecord bool) {
	var decoder jsoncodec.Decoder
	decoder.Reset(line)
	fields := jsonObject{}
	for name := range decoder.IterateObject() {
		fields[string(name)] = decoder.SkipValueWithNaN()
	}
	if decoder.Finish() != nil || len(fields) == 0 {
		return false
	}
	if s.fieldNames == nil {
		s.fieldNames = slices.Collect(maps.Keys(fields))
	}
	var space string
	if json.Unmarshal(fields[spaceKey], &space) == nil && slices.Contains(spaceNames[:], space) {
		s.Space = space
		delete(fields, spaceKey)
	}
	if json.Unmarshal(fields[settingsKey], &s.settingsText) == nil {
		delete(fields, settingsKey)
	}
	return len(fields) == 0
}

// checkLineSpace rejects the JSON value of a line's spaceKey unless it is the file's space.
func (s *Source) checkLineSpace(value []byte) error {
	if s.Space == "" || string(bytes.Trim(value, `"`)) != s.Space {
		return fmt.Errorf("expected one of %q, and the same as on the first line, got %.40s", spaceNames, value)
	}
	return nil
}

// checkLineSettings rejects a JSON value of a line's settingsKey that readCollectionFields does not store.
func checkLineSettings(value []byte) error {
	if !bytes.HasPrefix(value, []byte(`"`)) {
		return fmt.Errorf("expected a string of JSON, got %.40s", value)
	}
	return nil
}
