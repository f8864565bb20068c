package payload

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/state/catalog"
)

// metadataRules says which values a metadata object may have besides scalars.
type metadataRules struct {
	// allowsArray also allows sparse vectors.
	allowsNull, allowsArray bool
	// hasDataFrameNulls reads [] and NaN as null.
	hasDataFrameNulls bool
	// isMerged omits the limits of one write on the key count and the total size, which a stored record can exceed.
	isMerged bool
	// reservedKey is the one valid key with reservedPrefix, if any. With isMerged, such keys are not checked.
	reservedKey string
}

// readMetadata reads an object into metadataArena. It returns nil for {}.
func (p *Parser) readMetadata(rules metadataRules) record.Metadata {
	p.fields, p.valueArena = p.fields[:0], p.valueArena[:0]
	keyBytes, keyCount := 0, 0
	for key := range p.decoder.IterateObject() {
		p.checkMetadataKey(key)
		if keyCount++; keyCount > maxMetadataKeyCount && !rules.isMerged {
			p.decoder.Failf("the metadata exceeds the limit of %d keys", maxMetadataKeyCount)
		}
		startIndex := len(p.valueArena)
		switch {
		case (rules.allowsNull || string(key) == record.ExpiresAtKey || string(key) == literalExpiryKey) && p.decoder.SkipNull(),
			rules.reservedKey == catalog.TTLKey && string(key) == catalog.TTLKey && p.skipFalse(),
			rules.hasDataFrameNulls && (p.decoder.SkipEmptyArray() || p.decoder.SkipNaN()):
			p.valueArena = record.AppendNullValue(p.valueArena)
		case rules.allowsArray && p.decoder.PeekKind() == jsoncodec.KindArray:
			p.readArrayValue()
		case rules.allowsArray && p.decoder.PeekKind() == jsoncodec.KindObject:
			p.readSparseValue()
		default:
			p.readScalar()
		}
		if keyBytes += len(key); keyBytes+len(p.valueArena) > record.MaxMetadataBytes && !rules.isMerged {
			p.decoder.Failf("the metadata exceeds the limit of %d bytes", record.MaxMetadataBytes)
		}
		if bytes.HasPrefix(key, []byte(reservedPrefix)) && !rules.isMerged {
			key = p.checkReservedField(key, p.valueArena[startIndex:], rules.reservedKey)
		}
		p.fields = append(p.fields, record.Field{Key: key, Value: p.valueArena[startIndex:]})
	}
	if len(p.fields) == 0 || p.decoder.HasFailed() {
		return nil
	}
	p.metadataArena = jsoncodec.ContinueArena(p.metadataArena)
	startIndex := len(p.metadataArena)
	p.metadataArena = record.AppendMetadata(p.metadataArena, p.fields)
	clear(p.fields) // They keep each array alive that valueArena has outgrown.
	p.addArenaBytes(len(p.metadataArena) - startIndex)
	return slices.Clip(p.metadataArena[startIndex:])
}

func (p *Parser) checkMetadataKey(key []byte) {
	if len(key) == 0 || key[0] == '#' || key[0] == '$' {
		p.decoder.Failf("a metadata key must not be empty or start with # or $, got %.40q", key)
	} else if bytes.HasPrefix(key, []byte("chroma:")) {
		p.decoder.Failf(`the metadata key prefix "chroma:" is reserved`)
	} else if len(key) > maxMetadataKeyBytes {
		p.decoder.Failf("the key length %d exceeds the limit of %d bytes", len(key), maxMetadataKeyBytes)
	}
}

// readScalar appends a string, boolean or number to valueArena, and returns it.
func (p *Parser) readScalar() record.Value {
	p.chargeWork(stringCost)
	startIndex := len(p.valueArena)
	switch p.decoder.PeekKind() {
	case jsoncodec.KindString:
		p.valueArena = record.AppendStringValue(p.valueArena, p.readText(maxMetadataValueBytes))
	case jsoncodec.KindBool:
		p.valueArena = record.AppendBoolValue(p.valueArena, p.decoder.ReadBool())
	case jsoncodec.KindNumber:
		p.valueArena = p.appendNumber(p.valueArena)
	default:
		p.decoder.FailExpected("a string, number or boolean")
	}
	return p.valueArena[startIndex:]
}

// appendNumber reads a number. An integer outside int64 becomes a float if that is exact or is JavaScript's text of
// the float, and fails otherwise.
func (p *Parser) appendNumber(destination []byte) record.Value {
	text, isInteger := p.decoder.ReadNumber()
	if isInteger {
		if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return record.AppendIntValue(destination, integer)
		}
	}
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		p.decoder.Failf("%.40s is outside the range of float64", text)
	} else if isInteger && strconv.FormatFloat(number, 'f', 0, 64) != string(text) &&
		(!p.HasJavaScriptNumbers || strconv.FormatFloat(number, 'f', -1, 64) != string(text)) {
		p.decoder.Failf("the integer %.40s is outside the range of int64, and float64 would round it; send it as a string", text)
	}
	return record.AppendFloatValue(destination, number)
}

// readScalarList reads a non-empty array of scalars of one JSON type into values.
func (p *Parser) readScalarList(maxCount int) {
	p.values = p.values[:0]
	var listKind jsoncodec.Kind
	for index := range p.decoder.IterateArray() {
		switch kind := p.decoder.PeekKind(); {
		case index == 0:
			listKind = kind
		case kind != listKind:
			p.decoder.FailExpected("a value of the same type as the first element")
		case index == maxCount:
			p.decoder.Failf("the array exceeds the limit of %d elements", maxCount)
		}
		p.values = append(p.values, p.readScalar())
	}
	if len(p.values) == 0 {
		p.decoder.Failf("the array is empty")
	}
}

// readArrayValue appends an array to valueArena. Integers mixed with floats become floats, which must be exact.
func (p *Parser) readArrayValue() {
	// A number takes ten bytes in an array: its length, its type and its payload.
	const maxElementCount = maxMetadataValueBytes / 10
	startIndex := len(p.valueArena)
	p.readScalarList(maxElementCount)
	if slices.ContainsFunc(p.values, func(value record.Value) bool { return value.GetType() == record.TypeFloat }) {
		for _, value := range p.values {
			if value.GetType() == record.TypeInt {
				integer := value.GetInt()
				if float64(integer) == 1<<63 || int64(float64(integer)) != integer {
					p.decoder.Failf("the array has a float, and float64 would round its integer %d", integer)
				}
				record.AppendFloatValue(value[:0], float64(integer))
			}
		}
	}
	arrayIndex := len(p.valueArena)
	p.valueArena = record.AppendArrayValue(p.valueArena, p.values)
	p.valueArena = slices.Delete(p.valueArena, startIndex, arrayIndex)
	if length := len(p.valueArena) - startIndex; length > maxMetadataValueBytes {
		p.decoder.Failf("the array of %d bytes exceeds the limit of %d", length, maxMetadataValueBytes)
	}
}

// appendMetadata appends a JSON object, or null if metadata has no value.
func appendMetadata(destination []byte, metadata record.Metadata) []byte {
	separator := byte('{')
	for key, value := range metadata.IterateFields() {
		if value.GetType() != record.TypeNull && string(key) != record.HiddenExpiryKey {
			destination = append(jsoncodec.AppendString(append(destination, separator), key), ':')
			destination, separator = appendValue(destination, value), ','
		}
	}
	if separator == '{' {
		return append(destination, "null"...)
	}
	return append(destination, '}')
}

func appendValue(destination []byte, value record.Value) []byte {
	if value.GetType() == record.TypeSparseVector {
		return appendSparseVector(destination, value)
	}
	if value.GetType() != record.TypeArray {
		return appendScalar(destination, value)
	}
	destination = append(destination, '[')
	for element := range value.IterateElements() {
		destination = append(appendScalar(destination, element), ',')
	}
	return closeArray(destination)
}

func appendScalar(destination []byte, value record.Value) []byte {
	switch value.GetType() {
	case record.TypeBool:
		return strconv.AppendBool(destination, value.GetBool())
	case record.TypeInt:
		return strconv.AppendInt(destination, value.GetInt(), 10)
	case record.TypeFloat:
		return jsoncodec.AppendFloat(destination, value.GetFloat(), 64)
	default:
		return jsoncodec.AppendString(destination, value.GetString())
	}
}
