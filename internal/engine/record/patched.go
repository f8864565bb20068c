package record

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/nerola/logvec/internal/platform/wire"
)

// A new patch is combined with its predecessor if that is at most twice as large or at most smallPatchBytes, and
// both fit maxCombinedPatchBytes. There are then few patches, and each byte is copied a logarithmic number of times.
const smallPatchBytes, maxCombinedPatchBytes = 1 << 10, 16 << 20

// PatchedMetadata is the result of merging Patches into Base, in order, without a copy of them. It is immutable.
type PatchedMetadata struct {
	Base    Metadata
	Patches []Metadata
}

// AddPatch returns m after a merge of patch, which it copies, and the encoded size of that result.
func (m PatchedMetadata) AddPatch(patch Metadata) (_ PatchedMetadata, sizeBytes int) {
	return m.AddSharedPatch(wire.AppendLarge(nil, patch))
}

// AddSharedPatch is AddPatch whose result may alias patch, which must then not change.
func (m PatchedMetadata) AddSharedPatch(patch Metadata) (_ PatchedMetadata, sizeBytes int) {
	if len(patch) == 0 {
		return m, measureFields(m.IterateFields())
	}
	m.Patches = append(slices.Clip(m.Patches), patch)
	sizeBytes = measureFields(m.IterateFields())
	startIndex, patchBytes := len(m.Patches)-1, len(patch)
	for index, previous := range slices.Backward(m.Patches[:startIndex]) {
		if index+1 == startIndex && len(previous) <= max(2*patchBytes, smallPatchBytes) && len(previous)+patchBytes <= maxCombinedPatchBytes {
			startIndex = index
		}
		patchBytes += len(previous)
	}
	// Most bytes of the patches are then overwritten values.
	if patchBytes > 2*sizeBytes && patchBytes > 2*measureFields(m.iterateNewestFields(true)) {
		startIndex = 0
	}
	m.Patches = append(m.Patches[:startIndex:startIndex], combinePatches(m.Patches[startIndex:]))
	return m, sizeBytes
}

// GetSize returns the length of the result of EncodeFields(nil).
func (m PatchedMetadata) GetSize() int { return measureFields(m.IterateFields()) }

// IsEqual reports whether other equals the result of EncodeFields(nil).
func (m PatchedMetadata) IsEqual(other Metadata) bool {
	hasPrefix := true
	m.WriteFields(func(data []byte) {
		if hasPrefix {
			other, hasPrefix = bytes.CutPrefix(other, data)
		}
	})
	return hasPrefix && len(other) == 0
}

// FindValue returns the value of key, or nil.
func (m PatchedMetadata) FindValue(key []byte) Value {
	value := m.FindPatchedValue(key)
	if value == nil {
		value = m.Base.FindValue(key)
	}
	if value.GetType() == TypeNull {
		return nil
	}
	return value
}

// FindPatchedValue returns the value with which the patches replace that of key, which may be null, or else nil. Of Base
// it reads only whether that is permanent, and only if IsExpiryKey(key).
func (m PatchedMetadata) FindPatchedValue(key []byte) Value {
	patches := m.Patches
	if IsExpiryKey(key) {
		patches = patches[:m.countExpiryPatches()]
	}
	for _, patch := range slices.Backward(patches) {
		if value := patch.FindValue(key); value != nil {
			return value
		}
	}
	return nil
}

// IterateFields yields the keys and values in ascending key order.
func (m PatchedMetadata) IterateFields() iter.Seq2[[]byte, Value] {
	return m.iterateNewestFields(false)
}

func (m PatchedMetadata) iterateNewestFields(keepsNulls bool) iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		type fieldCursor struct {
			Field
			reader     wire.Reader
			layerIndex int
		}
		// cursors is in descending key order, and for one key in ascending layer order.
		cursors := make([]fieldCursor, 0, len(m.Patches)+1)
		expiryPatchCount := m.countExpiryPatches()
		advanceCursor := func(cursor fieldCursor) {
			var hasField bool
			exclusion := excludesNothing
			if cursor.layerIndex > expiryPatchCount {
				exclusion = excludesExpiryKeys
			}
			if cursor.Field, hasField = exclusion.readIncludedField(&cursor.reader); hasField {
				index, _ := slices.BinarySearchFunc(cursors, cursor, func(left, right fieldCursor) int {
					return cmp.Or(bytes.Compare(right.Key, left.Key), left.layerIndex-right.layerIndex)
				})
				cursors = slices.Insert(cursors, index, cursor)
			}
		}
		advanceCursor(fieldCursor{reader: wire.NewReader(m.Base)})
		for index, patch := range m.Patches {
			advanceCursor(fieldCursor{reader: wire.NewReader(patch), layerIndex: index + 1})
		}
		for previousKey := []byte(nil); len(cursors) > 0; {
			next := cursors[len(cursors)-1]
			isReplaced := previousKey != nil && bytes.Equal(next.Key, previousKey)
			if !isReplaced && (keepsNulls || next.Value.GetType() != TypeNull) && !yield(next.Key, next.Value) {
				return
			}
			previousKey, cursors = next.Key, cursors[:len(cursors)-1]
			advanceCursor(next)
		}
	}
}

func measureFields(fields iter.Seq2[[]byte, Value]) (sizeBytes int) {
	for key, value := range fields {
		sizeBytes += GetFieldSize(len(key)) + GetFieldSize(len(value))
	}
	return sizeBytes
}

// EncodeFields returns a copy of the fields of includedKeys, or of all fields if that is nil.
func (m PatchedMetadata) EncodeFields(includedKeys map[string]bool) Metadata {
	if len(m.Patches) == 1 && includedKeys == nil {
		return mergeMetadata(nil, m.Base, m.Patches[0], false)
	}
	var encoded Metadata
	if includedKeys == nil {
		encoded = make(Metadata, 0, measureFields(m.IterateFields()))
	}
	for key, value := range m.IterateFields() {
		if includedKeys == nil || includedKeys[string(key)] {
			encoded = appendField(encoded, Field{key, value})
		}
	}
	return encoded
}

// WriteFields passes consecutive parts of the result of EncodeFields(nil) to write, without a copy of the values.
func (m PatchedMetadata) WriteFields(write func(data []byte)) {
	if len(m.Patches) == 0 {
		write(m.Base)
		return
	}
	var prefix []byte
	for key, value := range m.IterateFields() {
		prefix = wire.AppendUvarint(wire.AppendBytes(prefix[:0], key), uint64(len(value)))
		write(prefix)
		write(value)
	}
}
