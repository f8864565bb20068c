package record

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestPatchedMetadataEqualsConsecutiveMerges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawOperand := func(maxFieldCount int) *Record {
		fields := make([]Field, random.IntN(maxFieldCount+1))
		for index := range fields {
			fields[index] = Field{Key: fmt.Append(nil, random.IntN(200)), Value: AppendNullValue(nil)}
			if random.IntN(4) > 0 {
				fields[index].Value = AppendStringValue(nil, make([]byte, random.IntN(1000)))
			}
		}
		return &Record{Metadata: AppendMetadata(nil, fields)}
	}
	expected := MergeRecord(&Record{}, drawOperand(100), nil)
	patched, maxPatchCount := PatchedMetadata{Base: expected.Metadata}, 0
	for step := range 1000 {
		operand := drawOperand(1 << random.IntN(6))
		next, sizeBytes := patched.AddPatch(operand.Metadata)
		if !bytes.Equal(patched.EncodeFields(nil), expected.Metadata) {
			t.Fatalf("step=%d: the metadata before the patch differs from that of the merges", step)
		}
		patched, expected, maxPatchCount = next, MergeRecord(&expected, operand, nil), max(maxPatchCount, len(next.Patches))
		if clear(operand.Metadata); sizeBytes != len(expected.Metadata) {
			t.Fatalf("step=%d: size_bytes=%d, expected %d", step, sizeBytes, len(expected.Metadata))
		}
	}
	if maxPatchCount < 3 || maxPatchCount > 10 {
		t.Errorf("max_patch_count=%d, expected 3 to 10", maxPatchCount)
	}
}
