package wire

import (
	"bytes"
	"testing"
)

func TestAppendLargeEqualsAppend(t *testing.T) {
	var actual, expected []byte
	for _, length := range []int{0, 1, preemptionBytes, preemptionBytes + 1, 3*preemptionBytes - 1, 7} {
		data := make([]byte, length)
		for index := range data {
			data[index] = byte(index % 251)
		}
		if actual, expected = AppendLarge(actual, data), append(expected, data...); !bytes.Equal(actual, expected) {
			t.Fatalf("the result differs after an append of length=%d", length)
		}
	}
}
