package backup

import (
	"bytes"
	"testing"
)

func FuzzKeyFile(f *testing.F) {
	f.Add([]byte{keyFileFormatVersion, 1, 0, 0, 0, 2, 0, 0, 0, 'k', 'v', 'v'})
	f.Add([]byte{keyFileFormatVersion, 255, 255, 255, 255, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		end := int64(1)
		err := visitPairs(bytes.NewReader(data), int64(len(data)), func(_ []byte, position, length int64) error {
			end = position + length
			return nil
		})
		if err == nil && end != int64(len(data)) {
			t.Fatalf("the pairs of a valid file end at position=%d of %d", end, len(data))
		}
	})
}
