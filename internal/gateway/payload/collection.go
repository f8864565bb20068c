package payload

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/state/catalog"
)

// ParseCreateCollection decodes the body that creates a collection. The catalog stores the metadata and
// the configuration as the JSON text that responses contain.
func (p *Parser) ParseCreateCollection(body []byte) (catalog.CreateRequest, error) {
	var request catalog.CreateRequest
	var metadata record.Metadata
	var fromConfiguration indexSettings
	var fromSchema *indexSettings
	validNames := []string{"name", "get_or_create", "metadata", "configuration", "schema"}
	err := p.parseSettings(body, validNames, func(name []byte) bool {
		switch string(name) {
		case "name":
			request.Name = p.readName()
		case "get_or_create":
			request.GetOrCreate = p.decoder.ReadBool()
		case "metadata":
			metadata = p.readCollectionMetadata(metadataRules{})
		case "configuration":
			p.readConfiguration(&fromConfiguration, false)
		case "schema":
			fromSchema = p.readSchema()
		default:
			return false
		}
		return true
	})
	if err != nil {
		return request, err
	}
	if request.Name == "" {
		return request, newInvalidError("name: the field is required")
	}
	fromMetadata, err := convertLegacySettings(metadata)
	if err != nil {
		return request, err
	}
	settings, err := combineSettings(&fromMetadata, &fromConfiguration, fromSchema)
	if err != nil {
		return request, err
	}
	request.Space, request.Configuration = settings.getSpace(), settings.encodeStoredConfiguration()
	if settings.schema != nil {
		request.RestrictsFilters = settings.schema.restrictsFilters()
	}
	if metadata != nil {
		request.Metadata = p.encodeCollectionMetadata(metadata)
	}
	return request, nil
}

// ParseUpdateCollection decodes the body that modifies a collection.
func (p *Parser) ParseUpdateCollection(body []byte) (catalog.UpdateRequest, error) {
	var request catalog.UpdateRequest
	var changes indexSettings
	var metadataSpace string
	hasConfiguration := false
	validNames := []string{"new_name", "new_metadata", "new_configuration"}
	err := p.parseSettings(body, validNames, func(name []byte) bool {
		switch string(name) {
		case "new_name":
			request.Name = p.readName()
		case "new_metadata":
			metadata := p.readCollectionMetadata(metadataRules{allowsNull: true})
			request.Metadata, request.UpdateMetadata = p.encodeCollectionMetadata(metadata), nil
			if metadata.FindValue([]byte(catalog.TTLKey)) == nil {
				request.UpdateMetadata = func(current []byte) []byte { return encodeWithStoredTTL(metadata, current) }
			}
			if space := metadata.FindValue([]byte("hnsw:space")); space.GetType() != record.TypeNull {
				metadataSpace = string(appendScalar(nil, space))
			}
		case "new_configuration":
			p.readConfiguration(&changes, false)
			hasConfiguration = true
		default:
			return false
		}
		return true
	})
	if hasConfiguration || metadataSpace != "" {
		request.UpdateConfiguration = func(current []byte) ([]byte, error) { return changes.updateConfiguration(current, metadataSpace) }
	}
	return request, err
}

func (p *Parser) readCollectionMetadata(rules metadataRules) record.Metadata {
	rules.reservedKey = catalog.TTLKey
	metadata := p.readMetadata(rules)
	if metadata == nil {
		p.decoder.Failf("the object is empty; omit it or send null")
	}
	return metadata
}

// convertLegacySettings returns the index settings that hnsw:* metadata keys give.
func convertLegacySettings(metadata record.Metadata) (indexSettings, error) {
	var settings indexSettings
	for key, value := range metadata.IterateFields() {
		legacyName, isSetting := bytes.CutPrefix(key, []byte("hnsw:"))
		if !isSetting {
			continue
		}
		index := findSetting(func(candidate *setting) bool { return candidate.legacyName == string(legacyName) })
		if index < 0 {
			return settings, newInvalidError("metadata.%.40s: unknown index setting", key)
		}
		var err error
		if settings.values[index], err = convertSetting(index, string(appendScalar(nil, value))); err != nil {
			return settings, newInvalidError("metadata.%s: %v", key, err)
		}
	}
	return settings, nil
}

// appendSettings appends the fields configuration_json and schema.
func appendSettings(destination []byte, entry *catalog.Collection) []byte {
	// "legacy" keeps clients from substituting their default function.
	configuration, function, schema := entry.Configuration, `{"type":"legacy"}`, &builtInSchema
	// The Python client raises after it modifies an index that the schema lacks.
	indexFields := `,"hnsw":{}`
	if settings, err := decodeStoredConfiguration(configuration); err == nil && len(configuration) > 0 {
		if configuration = settings.encodeConfiguration(); inspectEmbeddingFunction([]byte(settings.embeddingFunction)).isChosen() {
			function = settings.embeddingFunction
		}
		if schema = cmp.Or(settings.schema, schema); settings.isSPANN {
			indexFields += `,"spann":{}`
		}
	}
	destination = appendStoredJSON(append(destination, `,"configuration_json":`...), configuration, "{}")
	return schema.appendSchema(append(destination, `,"schema":`...), `"space":`+spaceTexts[entry.Space]+`,"embedding_function":`+function+indexFields)
}

// AppendCollection appends the JSON form of a collection.
func AppendCollection(destination []byte, tenantName, databaseName string, entry *catalog.Collection) []byte {
	destination = append(append(destination, `{"id":"`...), entry.ID.String()...)
	destination = jsoncodec.AppendString(append(destination, `","name":`...), []byte(entry.Name))
	destination = jsoncodec.AppendString(append(destination, `,"tenant":`...), []byte(tenantName))
	destination = jsoncodec.AppendString(append(destination, `,"database":`...), []byte(databaseName))
	destination = appendStoredJSON(append(destination, `,"metadata":`...), entry.Metadata, "null")
	destination = appendSettings(destination, entry)
	if destination = append(destination, `,"dimension":`...); entry.Dimension == 0 {
		destination = append(destination, "null"...)
	} else {
		destination = strconv.AppendInt(destination, int64(entry.Dimension), 10)
	}
	return append(destination, `,"version":0,"log_position":0}`...)
}

// AppendCollections appends a JSON array of collections.
func AppendCollections(destination []byte, tenantName, databaseName string, entries []catalog.Collection) []byte {
	destination = append(destination, '[')
	for index := range entries {
		destination = append(AppendCollection(destination, tenantName, databaseName, &entries[index]), ',')
	}
	return closeArray(destination)
}

// EstimateCollectionsBytes returns the approximate length that AppendCollections appends.
func EstimateCollectionsBytes(tenantName, databaseName string, entries []catalog.Collection) (sizeBytes int) {
	const fixedBytes = 1024
	for index := range entries {
		entry := &entries[index]
		sizeBytes += fixedBytes + len(tenantName) + len(databaseName) + len(entry.Name) + len(entry.Metadata) + 3*len(entry.Configuration)
	}
	return sizeBytes
}

func appendStoredJSON(destination, stored []byte, fallback string) []byte {
	if len(stored) == 0 {
		return append(destination, fallback...)
	}
	return append(destination, bytes.TrimPrefix(stored, []byte{catalog.TTLMarker})...)
}
