package record

import "github.com/nerola/logvec/internal/platform/wire"

// A permanent record has the value false under both expiry keys, which needs version.ScaleOut. The time that a TTL adds
// to an upsert does not replace that value. Writes look nothing up, so the fold decides that (journal/decisions/expiry.md).
//
// These keys occur only in operands and only with a null value, so every release's merge drops them.
const (
	// defaultExpiryKey says that a TTL has added the operand's expiry time.
	defaultExpiryKey = "#expiry_is_default"
	// LiteralNullKey says that the operand's null expiry time does not make the record permanent, even with a TTL.
	LiteralNullKey = "#expiry_is_literal"
)

var falseValue = AppendBoolValue(nil, false)

// PermanentMetadata has the fields that make a record permanent. It is read-only.
var PermanentMetadata = AppendMetadata(nil, []Field{{[]byte(HiddenExpiryKey), falseValue}, {[]byte(ExpiresAtKey), falseValue}})

// IsExpiryKey reports whether a TTL sets key.
func IsExpiryKey(key []byte) bool {
	return string(key) == HiddenExpiryKey || string(key) == ExpiresAtKey || string(key) == defaultExpiryKey
}

// IsPermanent reports whether m has the fields of PermanentMetadata.
func (m Metadata) IsPermanent() bool { return m.findExpiryValue().GetType() == TypeBool }

func (m Metadata) hasDefaultExpiry() bool { return m.findHiddenValue(defaultExpiryKey) != nil }

// removesExpiry reports whether an operand has a null expiry time without LiteralNullKey, and no literal value.
func (m Metadata) removesExpiry() bool {
	value := m.findExpiryValue()
	return value != nil && value.GetType() == TypeNull && m.findHiddenValue(LiteralNullKey) == nil &&
		m.FindValue([]byte(ExpiresAtKey)).GetType() == TypeNull
}

// expiryExclusion is a set of keys that a merge omits.
type expiryExclusion uint8

const (
	excludesNothing expiryExclusion = iota
	excludesDefaultKey
	excludesExpiryKeys
)

// selectExpiryExclusions returns the keys that a merge omits from current and from patch. With keepsNulls, current is
// a patch too. The time of the result is then a default only if neither has an explicit value, so merges are associative.
func selectExpiryExclusions(current, patch Metadata, keepsNulls bool) (fromCurrent, fromPatch expiryExclusion) {
	switch {
	case patch.findExpiryValue() == nil || current.findExpiryValue() == nil:
	case !patch.hasDefaultExpiry():
		fromCurrent = excludesDefaultKey
	case current.IsPermanent():
		fromPatch = excludesExpiryKeys
	case keepsNulls && !current.hasDefaultExpiry():
		fromPatch = excludesDefaultKey
	}
	return fromCurrent, fromPatch
}

// readIncludedField is readField that skips the keys of e.
func (e expiryExclusion) readIncludedField(reader *wire.Reader) (Field, bool) {
	for {
		field, hasField := readField(reader)
		if e == excludesNothing || !IsExpiryKey(field.Key) || e == excludesDefaultKey && string(field.Key) != defaultExpiryKey {
			return field, hasField
		}
	}
}

// countExpiryPatches returns the number of patches after which only default times follow a permanent value.
func (m PatchedMetadata) countExpiryPatches() int {
	for count := len(m.Patches); count > 0; count-- {
		if patch := m.Patches[count-1]; patch.IsPermanent() {
			return count
		} else if patch.findExpiryValue() != nil && !patch.hasDefaultExpiry() {
			return len(m.Patches)
		}
	}
	if m.Base.IsPermanent() {
		return 0
	}
	return len(m.Patches)
}
