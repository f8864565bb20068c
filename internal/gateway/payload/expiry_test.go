package payload

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
)

func encodeExpiryFields(value record.Value, keys ...string) record.Metadata {
	var fields []record.Field
	for _, key := range keys {
		fields = append(fields, record.Field{Key: []byte(key), Value: value})
	}
	return record.AppendMetadata(nil, fields)
}

func TestExpiryTimeMustBeAPlausibleNumberOfSeconds(t *testing.T) {
	for value, isValid := range map[string]bool{
		"0": false, "3600": false, "999999999.9": false, "1e9": true, "99999999999": true, "1e11": false, "1800000000000": false,
		"false": true, "true": false, "null": true,
	} {
		var parser Parser
		if _, err := parser.ParsePatch([]byte(`{"ids":["a"],"metadata":{"logvec:expires_at":` + value + `}}`)); (err == nil) != isValid {
			t.Errorf("value=%s: error=%v, expected is_valid=%t", value, err, isValid)
		}
		if parser.HasFalseExpiry() != (value == "false") {
			t.Errorf("value=%s: has_false_expiry=%t", value, parser.HasFalseExpiry())
		}
	}
}

func TestEveryStoredExpiryValueIsExportedInAFormThatAWriteAccepts(t *testing.T) {
	for expected, stored := range map[string]record.Metadata{
		`{"logvec:expires_at":false}`:                 record.PermanentMetadata,
		`{"logvec:expires_at":1800000000}`:            encodeExpiryFields(record.AppendIntValue(nil, 18e8), record.HiddenExpiryKey, record.ExpiresAtKey),
		`{"logvec:literal:expires_at":1800000000000}`: encodeExpiryFields(record.AppendIntValue(nil, 18e11), record.HiddenExpiryKey, record.ExpiresAtKey),
		`{"logvec:literal:expires_at":false}`:         encodeExpiryFields(record.AppendBoolValue(nil, false), record.ExpiresAtKey),
	} {
		escaped := EscapeMetadata(stored)
		if actual, err := appendMetadata(nil, escaped), new(Parser).CheckReservedKeys(escaped); string(actual) != expected || err != nil {
			t.Errorf("metadata=%s error=%v, expected %s", actual, err, expected)
		}
	}
}
