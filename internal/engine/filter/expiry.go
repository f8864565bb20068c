package filter

import "github.com/nerola/logvec/internal/engine/record"

// EncodeExpiry returns the encoded filter of the records that have expired at unixSeconds.
func EncodeExpiry(unixSeconds float64) []byte {
	return AppendFilter(nil, NewRange([]byte(record.HiddenExpiryKey), LessOrEqual, record.AppendFloatValue(nil, unixSeconds)))
}

var expiryFilterBytes = len(EncodeExpiry(0))

// IsExpiry reports whether encoded is a result of EncodeExpiry.
func IsExpiry(encoded []byte) bool {
	if len(encoded) != expiryFilterBytes {
		return false
	}
	decoded, err := Decode(encoded)
	return err == nil && string(decoded.Key) == record.HiddenExpiryKey
}

// NewPermanent returns the filter of the records for which record.Metadata.IsPermanent holds.
func NewPermanent() *Filter {
	return NewEquals([]byte(record.HiddenExpiryKey), record.AppendBoolValue(nil, false))
}
