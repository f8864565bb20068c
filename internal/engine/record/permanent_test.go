package record

import (
	"bytes"
	"testing"
)

// createExpiryOperand returns the metadata that an upsert logs for value, which is nil without the key.
func createExpiryOperand(t *testing.T, value, defaultTime Value) Metadata {
	fields := []Field{{[]byte("other"), AppendIntValue(nil, 1)}}
	if value != nil {
		fields = append(fields, Field{[]byte(HiddenExpiryKey), value}, Field{[]byte(ExpiresAtKey), value})
	}
	builder := StartBatch(nil, OperationUpsert, nil)
	builder.AddRecord(&Record{ID: []byte("a"), Metadata: AppendMetadata(nil, fields)})
	encoded, err := ActivateExpiry(builder.FinishBatch(), TTL{DefaultTime: defaultTime})
	batch, _, readErr := ReadBatch(encoded)
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	for _, operand := range batch.IterateRecords() {
		return operand.Metadata
	}
	return nil
}

func TestEveryGroupingOfMergesKeepsARecordPermanent(t *testing.T) {
	const operandCount, kindCount = 5, 5
	for sequence := range kindCount * kindCount * kindCount * kindCount * kindCount {
		var operands []Metadata
		var expectedValue Value
		for index, remaining := 0, sequence; index < operandCount; index, remaining = index+1, remaining/kindCount {
			expiryTime := AppendFloatValue(nil, 2e9+float64(index))
			kind := [kindCount]struct{ value, defaultTime Value }{
				{}, {value: expiryTime}, {value: falseValue}, {value: AppendNullValue(nil)}, {defaultTime: expiryTime},
			}[remaining%kindCount]
			operands = append(operands, createExpiryOperand(t, kind.value, kind.defaultTime))
			if kind.value != nil {
				expectedValue = kind.value
			} else if kind.defaultTime != nil && !bytes.Equal(expectedValue, falseValue) {
				expectedValue = kind.defaultTime
			}
		}
		if expectedValue.GetType() == TypeNull {
			expectedValue = nil
		}
		expected := createExpiryOperand(t, expectedValue, nil)
		var base Metadata
		for start := range operandCount + 1 {
			for end := start; end <= operandCount; end++ {
				patched := PatchedMetadata{Base: base, Patches: append([]Metadata{combinePatches(operands[start:end])}, operands[end:]...)}
				if actual := patched.EncodeFields(nil); !bytes.Equal(actual, expected) || patched.GetExpiry() != expected.GetExpiry() ||
					!bytes.Equal(patched.FindValue([]byte(ExpiresAtKey)), expectedValue) {
					t.Fatalf("operands=%q start=%d end=%d: metadata=%q, expected %q", operands, start, end, actual, expected)
				}
			}
			if start < operandCount {
				base = mergeMetadata(nil, base, operands[start], false)
			}
		}
	}
}
