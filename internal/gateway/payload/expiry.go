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
	// With a null value, literalExpiryKey stores no expiry key at all, even with a TTL.
	literalExpiryKey = literalPrefix + "expires_at"

	// An expiry time is in this half-open range, from the year 2001 to 5138. A lower value is a duration or a
	// placeholder, which would delete the record. A higher one is in milliseconds, and the record would never expire.
	minExpirySeconds, endExpirySeconds = 1e9, 1e11
)

// HasExpiryKey reports whether the last body has a record.ExpiresAtKey, so that its batch needs record.ActivateExpiry.
func (p *Parser) HasExpiryKey() bool { return p.hasReservedKey }

// HasNullExpiry reports whether the last body has a record.ExpiresAtKey with a null value.
func (p *Parser) HasNullExpiry() bool { return p.hasNullExpiry }

// HasFalseExpiry reports whether the last body has a record.ExpiresAtKey with the value false, which needs version.ScaleOut.
func (p *Parser) HasFalseExpiry() bool { return p.hasFalseExpiry }

// skipFalse consumes a boolean, which must be false, and reports whether the next value was one.
func (p *Parser) skipFalse() bool {
	isBool := p.decoder.PeekKind() == jsoncodec.KindBool
	if isBool && p.decoder.ReadBool() {
		p.decoder.Failf(ttlValueMessage)
	}
	return isBool
}

const ttlValueMessage = "expected a number of seconds above 0, or false for no TTL"

// checkReservedField validates a field whose key has reservedPrefix, and returns the key to store. It adds the
// record.HiddenExpiryKey of the field to p.fields.
func (p *Parser) checkReservedField(key []byte, value record.Value, validKey string) []byte {
	isNull, isTTL := value.GetType() == record.TypeNull, validKey == catalog.TTLKey
	switch name, isLiteral := bytes.CutPrefix(key, []byte(literalPrefix)); {
	case isLiteral && validKey != "":
		if key = append([]byte(reservedPrefix), name...); !isTTL && string(key) == validKey {
			p.addHiddenExpiry(record.AppendNullValue(nil)) // The record does not expire.
			if isNull {
				p.fields = append(p.fields, record.Field{Key: []byte(record.LiteralNullKey), Value: value})
			}
		} else if string(key) == validKey {
			p.hasReservedKey = false // This value replaces that of a preceding catalog.TTLKey.
		}
	case string(key) != validKey && isNull, isTTL && isNull:
	case string(key) != validKey:
		p.decoder.Failf("the metadata key prefix %q is reserved; the valid key here is %s", reservedPrefix, cmp.Or(validKey, "none"))
	case isTTL && (!value.IsNumber() || value.GetNumber() <= 0):
		p.decoder.Failf(ttlValueMessage)
	case isTTL:
		p.hasReservedKey = true
	default:
		p.checkExpiryValue(value)
		p.addHiddenExpiry(value)
	}
	return key
}

func (p *Parser) addHiddenExpiry(value record.Value) {
	p.fields, p.hasReservedKey = append(p.fields, record.Field{Key: []byte(record.HiddenExpiryKey), Value: value}), true
}

func (p *Parser) checkExpiryValue(value record.Value) {
	switch {
	case value.GetType() == record.TypeNull:
		p.hasNullExpiry = true
	case value.GetType() == record.TypeBool && !value.GetBool():
		p.hasFalseExpiry = true
	case !value.IsNumber():
		p.decoder.Failf("expected a Unix time in seconds, or false for a record that never expires")
	case value.GetNumber() < minExpirySeconds:
		p.decoder.Failf("expected a Unix time in seconds of at least %.0f, got %s; add a duration to the current time, "+
			"or send false for a record that never expires", minExpirySeconds, appendScalar(nil, value))
	case value.GetNumber() >= endExpirySeconds:
		p.decoder.Failf("expected a Unix time in seconds below %.0f, got %s; divide milliseconds by 1000, "+
			"or send false for a record that never expires", endExpirySeconds, appendScalar(nil, value))
	}
}

// hasWritableExpiry reports whether a stored record.ExpiresAtKey has an effect, and a value that a write accepts. Release
// 8c53c575 stored later times, and a TTL can give one. Such a record never expires, like one with a literal key.
func hasWritableExpiry(metadata record.Metadata) bool {
	return metadata.IsPermanent() || metadata.GetExpiry() != 0 && metadata.FindValue([]byte(record.HiddenExpiryKey)).GetNumber() < endExpirySeconds
}

// encodeCollectionMetadata returns the JSON that the catalog stores for metadata.
func (p *Parser) encodeCollectionMetadata(metadata record.Metadata) []byte {
	if p.hasReservedKey {
		return appendMetadata([]byte{catalog.TTLMarker}, metadata)
	}
	return appendMetadata(nil, metadata)
}

// findTTLValue returns the value of catalog.TTLKey in a collection's stored metadata, or nil if it has no active one.
func findTTLValue(metadata []byte) (value record.Value) {
	if !catalog.HasTTL(metadata) {
		return nil
	}
	var decoder jsoncodec.Decoder
	decoder.Reset(metadata)
	for key := range decoder.IterateObject() {
		if text := decoder.SkipValue(); string(key) != catalog.TTLKey {
			continue
		} else if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			value = record.AppendIntValue(nil, integer)
		} else if number, err := strconv.ParseFloat(string(text), 64); err == nil {
			value = record.AppendFloatValue(nil, number)
		}
	}
	return value
}

// FindTTL returns the TTL in a collection's stored metadata, or 0 if it has no valid, active one.
func FindTTL(metadata []byte) (seconds float64) {
	if value := findTTLValue(metadata); value != nil {
		return max(value.GetNumber(), 0)
	}
	return 0
}

// encodeWithStoredTTL returns the JSON that the catalog stores for metadata together with the TTL of stored, if that has one.
func encodeWithStoredTTL(metadata record.Metadata, stored []byte) []byte {
	value := findTTLValue(stored)
	if value == nil {
		return appendMetadata(nil, metadata)
	}
	ttl := record.AppendMetadata(nil, []record.Field{{Key: []byte(catalog.TTLKey), Value: value}})
	return appendMetadata([]byte{catalog.TTLMarker}, record.CombineMetadata(nil, metadata, ttl))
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
		if string(key) != record.ExpiresAtKey || !hasWritableExpiry(metadata) {
			key = []byte(EscapeKey(string(key)))
		}
		fields = append(fields, record.Field{Key: key, Value: value})
	}
	return record.AppendMetadata(nil, fields)
}
