package index

import (
	"encoding/binary"
	"math/bits"
)

// packedArray is a little-endian bit string of integers that each have width bits, at most 32.
type packedArray struct {
	// data has at least 8 bytes from the first byte of every element on.
	data  []byte
	width uint
}

// getPackedWidth returns the width of the values below limit.
func getPackedWidth(limit uint32) uint { return uint(bits.Len32(limit - 1)) }

func getPackedSize(length int, width uint) int { return length*int(width)/8 + 8 }

func (a *packedArray) getValue(index uint32) uint32 {
	bit := uint(index) * a.width
	return uint32(binary.LittleEndian.Uint64(a.data[bit/8:]) >> (bit % 8) & (1<<(a.width%64) - 1))
}

// setValue takes an element that is 0.
func (a *packedArray) setValue(index, value uint32) {
	bit := uint(index) * a.width
	word := a.data[bit/8:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(value)<<(bit%8))
}
