package jsoncodec

import (
	"slices"

	"golang.org/x/sys/cpu"
)

var hasKernels = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// decimalConstants holds the operands of convertDecimalsAVX2.
type decimalConstants struct {
	// keptBytes[32-n:] starts with n bytes that have all bits set.
	keptBytes [12]int32
	scales    [2]float64
}

var kernelConstants = decimalConstants{[12]int32{-1, -1, -1, -1, -1, -1, -1, -1}, [2]float64{lowerScale, upperScale}}

// convertDecimalsAVX2 is appendDecimalsPortably for a destination of fixed length.
//
//go:noescape
func convertDecimalsAVX2(destination []float32, text []byte, constants *decimalConstants) (valueCount, byteCount int)

func appendDecimals(destination []float32, data []byte, position, maxLength int) ([]float32, int) {
	if !hasKernels {
		return appendDecimalsPortably(destination, data, position, maxLength)
	}
	for isFull := true; isFull && len(destination) < maxLength; isFull = len(destination) == cap(destination) {
		destination = slices.Grow(destination, 1)
		valueCount, byteCount := convertDecimalsAVX2(destination[len(destination):min(cap(destination), maxLength)], data[position:], &kernelConstants)
		destination, position = destination[:len(destination)+valueCount], position+byteCount
	}
	return destination, position
}

//go:noescape
func skipPlainBlocksAVX2(text []byte) int

// skipPlainBlocks returns an index up to which text has no special byte.
func skipPlainBlocks(text []byte) int {
	if len(text) < 32 || !hasKernels {
		return 0
	}
	return skipPlainBlocksAVX2(text)
}
