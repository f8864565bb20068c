package payload

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/state/catalog"
)

const (
	reservedPrefix = "logvec:"
	// A key with literalPrefix is stored with reservedPrefix instead, as ordinary metadata. Exports use it for the keys
	// of earlier releases.
	literalPrefix = reservedPrefix + "literal:"
)

// HasExpiryKey reports whether the last body has a record.ExpiresAtKey, so that its batch needs record.ActivateExpiry.
func (p *Parser) HasExpiryKey() bool { return p.hasReservedKey }

// checkReservedField validates a field whose key has reservedPrefix, and returns the key to store. It adds the
// record.HiddenExpiryKey of the field to p.fields.
func (p *Parser) checkReservedField(key []byte, value record.Value, validKey string) []byte {
	isNull, isTTL := value.GetType() == record.TypeNull, validKey == catalog.TTLKey
	switch name, isLiteral := bytes.CutPrefix(key, []byte(literalPrefix)); {
	case isLiteral && validKey != "":
		if key = append([]byte(reservedPrefix), name...); !isTTL && string(key) == validKey {
			p.checkReservedField(key, record.AppendNullValue(nil), validKey) // The record does not expire.
		} else if string(key) == validKey {
			p.hasReservedKey = false // This value replaces that of a preceding catalog.TTLKey.
		}
	case string(key) != validKey && isNull, isTTL && isNull:
	case string(key) != validKey:
		p.decoder.Failf("the metadata key prefix %q is reserved; the valid key here is %s", reservedPrefix, cmp.Or(validKey, "none"))
	case isTTL && (!value.IsNumber() || value.GetNumber() <= 0):
		p.decoder.Failf("expected a number of seconds above 0")
	case !isNull && (!value.IsNumber() || value.GetNumber() < 0):
		p.decoder.Failf("expected a Unix time in seconds of at least 0")
	default:
		if p.hasReservedKey = true; !isTTL {
			p.fields = append(p.fields, record.Field{Key: []byte(record.HiddenExpiryKey), Value: value})
		}
	}
	return key
}

// encodeCollectionMetadata returns the JSON that the catalog stores for metadata.
func (p *Parser) encodeCollectionMetadata(metadata record.Metadata) []byte {
	if p.hasReservedKey {
		return appendMetadata([]byte{catalog.TTLMarker}, metadata)
	}
	return appendMetadata(nil, metadata)
}

// FindTTL returns the value of catalog.TTLKey in a collection's stored metadata, or 0 if it has no valid, active one.
func FindTTL(metadata []byte) (seconds float64) {
	if !catalog.HasTTL(metadata) {
		return 0
	}
	var decoder jsoncodec.Decoder
	decoder.Reset(metadata)
	for key := range decoder.IterateObject() {
		if text := decoder.SkipValue(); string(key) == catalog.TTLKey {
			seconds, _ = strconv.ParseFloat(string(text), 64) // Another type gives 0.
		}
	}
	return max(seconds, 0)
}

// EscapeKey returns the key that a request must have to store key as ordinary metadata.
func EscapeKey(key string) string {
	if name, isReserved := strings.CutPrefix(key, reservedPrefix); isReserved {
		return literalPrefix + name
	}
	return key
}

// EscapeMetadata applies EscapeKey to the keys of a stored record that have no effect.
func EscapeMetadata(metadata record.Metadata) record.Metadata {
	if !bytes.Contains(metadata, []byte(reservedPrefix)) {
		return metadata
	}
	var fields []record.Field
	for key, value := range metadata.IterateFields() {
		if string(key) != record.ExpiresAtKey || metadata.GetExpiry() == 0 {
			key = []byte(EscapeKey(string(key)))
		}
		fields = append(fields, record.Field{Key: key, Value: value})
	}
	return record.AppendMetadata(nil, fields)
}
