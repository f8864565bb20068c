package vector

import "math/bits"

// SetBits sets the bit of bitmap at each of indexes.
func SetBits(bitmap []uint64, indexes []uint32) {
	for _, index := range indexes {
		bitmap[index/64] |= 1 << (index % 64)
	}
}

// MarkInterval16 sets bit i of bitmap for each values[i] in [low, low+width). low+width is at most 2^16.
func MarkInterval16(bitmap []uint64, values []uint16, low, width uint16) {
	wordCount := getAssemblyWordCount(bitmap, len(values))
	if wordCount > 0 {
		const signBit, lanes = 1 << 15, 0x0001_0001_0001_0001
		markInterval16AVX2(&bitmap[0], &values[0], wordCount, lanes*uint64(signBit-low), lanes*uint64(width^signBit))
	}
	markInterval(bitmap[wordCount:], values[64*wordCount:], low, width)
}

// MarkInterval64 is MarkInterval16 for 64-bit values.
func MarkInterval64(bitmap, values []uint64, low, width uint64) {
	wordCount := getAssemblyWordCount(bitmap, len(values))
	if wordCount > 0 {
		const signBit = 1 << 63
		markInterval64AVX2(&bitmap[0], &values[0], wordCount, signBit-low, width^signBit)
	}
	markInterval(bitmap[wordCount:], values[64*wordCount:], low, width)
}

func getAssemblyWordCount(bitmap []uint64, valueCount int) int {
	checkLength(len(bitmap), (valueCount+63)/64)
	return getAssemblyCount(valueCount) / 64
}

func markInterval[T uint16 | uint64](bitmap []uint64, values []T, low, width T) {
	for wordIndex := range bitmap {
		var word uint64
		for index := min(len(values), 64*wordIndex+64) - 1; index >= 64*wordIndex; index-- {
			// This compiles to a subtraction and an add with carry.
			_, isInside := bits.Sub64(uint64(values[index]-low), uint64(width), 0)
			word, _ = bits.Add64(word, word, isInside)
		}
		bitmap[wordIndex] |= word
	}
}
