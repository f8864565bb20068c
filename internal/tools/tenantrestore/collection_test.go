package tenantrestore

import (
	"testing"
)

func FuzzStagingMetadata(f *testing.F) {
	for _, text := range []string{`{"copied_records":7}`, `{"copied_records":-9223372036854775808}`, `{"copied_records":1.5}`, "null"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		// fillStaging subtracts a position from CopiedCount, and would skip records after an overflow.
		progress := decodeStagingMetadata(text)
		if progress.CopiedCount < 0 || decodeStagingMetadata(progress.encodeJSON()) != progress {
			t.Errorf("text=%q gives progress=%+v, expected a count of at least 0 that can be stored", text, progress)
		}
	})
}
