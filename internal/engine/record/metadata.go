package record

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/platform/wire"
)

// Metadata is an encoded map: (length-prefixed key, length-prefixed Value) pairs in ascending key
// order. A stored row has no TypeNull value; in an operand, one removes its key.
type Metadata []byte

// MaxMetadataBytes limits the metadata of one record. The fold never applies it, because a logged operation
// must not fail. Merges are refused before they are logged, once compaction has found a record above it.
const MaxMetadataBytes = 16 << 20

// Type is the first byte of a Value. The values are stored.
type Type uint8

// The payload of a Value is: nothing for TypeNull, one byte for TypeBool, eight bytes for TypeInt and
// TypeFloat, the text for TypeString, and length-prefixed scalar Values for TypeArray.
const (
	TypeNull Type = iota
	TypeBool
	TypeInt
	TypeFloat
	TypeString
	TypeArray
	// sparse.go has the payload of TypeSparseVector.
	TypeSparseVector
)

// Value is an encoded metadata value: a Type and its payload. An empty Value is a missing key.
type Value []byte

// AppendNullValue appends a Value that removes its key.
func AppendNullValue(destination []byte) Value { return append(destination, byte(TypeNull)) }

// AppendBoolValue appends a boolean Value.
func AppendBoolValue(destination []byte, value bool) Value {
	return wire.AppendBool(append(destination, byte(TypeBool)), value)
}

// AppendIntValue appends an integer Value.
func AppendIntValue(destination []byte, value int64) Value {
	return wire.AppendUint64(append(destination, byte(TypeInt)), uint64(value))
}

// AppendFloatValue appends a floating-point Value.
func AppendFloatValue(destination []byte, value float64) Value {
	return wire.AppendUint64(append(destination, byte(TypeFloat)), math.Float64bits(value))
}

// AppendStringValue appends a string Value.
func AppendStringValue(destination, value []byte) Value {
	return append(append(destination, byte(TypeString)), value...)
}

// AppendArrayValue appends an array of scalar Values.
func AppendArrayValue(destination []byte, elements []Value) Value {
	destination = append(destination, byte(TypeArray))
	for _, element := range elements {
		destination = wire.AppendBytes(destination, element)
	}
	return destination
}

// GetType returns the type of the value: TypeNull for a missing key.
func (v Value) GetType() Type {
	if len(v) == 0 {
		return TypeNull
	}
	return Type(v[0])
}

// IsScalar reports whether the value is a boolean, a number or a string.
func (v Value) IsScalar() bool { return v.GetType() >= TypeBool && v.GetType() <= TypeString }

// GetBool returns the payload of a TypeBool value.
func (v Value) GetBool() bool { return len(v) > 1 && v[1] != 0 }

// GetInt returns the payload of a TypeInt value.
func (v Value) GetInt() int64 {
	reader := wire.NewReader(v[1:])
	return int64(reader.ReadUint64())
}

// GetFloat returns the payload of a TypeFloat value.
func (v Value) GetFloat() float64 { return math.Float64frombits(uint64(v.GetInt())) }

// GetString returns the payload of a TypeString value.
func (v Value) GetString() []byte { return v[1:] }

// IterateElements yields the elements of a TypeArray value.
func (v Value) IterateElements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for reader := wire.NewReader(v[1:]); reader.Len() > 0; {
			if !yield(reader.ReadBytes()) {
				return
			}
		}
	}
}

// Field is one key of a metadata map.
type Field struct {
	Key   []byte
	Value Value
}

// AppendMetadata sorts fields in place and appends their encoding. Of equal keys, the last is kept.
func AppendMetadata(destination []byte, fields []Field) Metadata {
	slices.SortStableFunc(fields, func(left, right Field) int { return bytes.Compare(left.Key, right.Key) })
	for index, field := range fields {
		if index+1 == len(fields) || !bytes.Equal(field.Key, fields[index+1].Key) {
			destination = appendField(destination, field)
		}
	}
	return destination
}

func appendField(destination []byte, field Field) []byte {
	return wire.AppendBytes(wire.AppendBytes(destination, field.Key), field.Value)
}

func readField(reader *wire.Reader) (Field, bool) {
	if reader.Len() == 0 {
		return Field{}, false
	}
	return Field{Key: reader.ReadBytes(), Value: reader.ReadBytes()}, true
}

// IterateFields yields the keys and values in ascending key order.
func (m Metadata) IterateFields() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		for reader := wire.NewReader(m); reader.Len() > 0; {
			if !yield(reader.ReadBytes(), reader.ReadBytes()) {
				return
			}
		}
	}
}

// FindValue returns the value of key, or nil.
func (m Metadata) FindValue(key []byte) Value {
	for fieldKey, value := range m.IterateFields() {
		if bytes.Equal(fieldKey, key) {
			return value
		}
	}
	return nil
}

// mergeMetadata appends current with the keys of patch replaced or, where null and without keepsNulls, removed. It returns
// nil if no key remains. A default expiry time does not replace that of a permanent record.
func mergeMetadata(destination []byte, current, patch Metadata, keepsNulls bool) Metadata {
	destination = wire.GrowBytes(destination, len(current)+len(patch))
	currentReader, patchReader := wire.NewReader(current), wire.NewReader(patch)
	fromCurrent, fromPatch := selectExpiryExclusions(current, patch, keepsNulls)
	currentField, hasCurrent := fromCurrent.readIncludedField(&currentReader)
	patchField, hasPatch := fromPatch.readIncludedField(&patchReader)
	for hasCurrent || hasPatch {
		order := 1
		if !hasPatch {
			order = -1
		} else if hasCurrent {
			order = bytes.Compare(currentField.Key, patchField.Key)
		}
		if order < 0 {
			destination = appendField(destination, currentField)
		} else {
			if keepsNulls || patchField.Value.GetType() != TypeNull {
				destination = appendField(destination, patchField)
			}
			patchField, hasPatch = fromPatch.readIncludedField(&patchReader)
		}
		if order <= 0 {
			currentField, hasCurrent = fromCurrent.readIncludedField(&currentReader)
		}
	}
	if len(destination) == 0 {
		return nil
	}
	return destination
}

// HasOnlyNulls reports whether a merge of m can only remove keys.
func (m Metadata) HasOnlyNulls() bool {
	for _, value := range m.IterateFields() {
		if value.GetType() != TypeNull {
			return false
		}
	}
	return true
}
