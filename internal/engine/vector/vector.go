// Package vector holds the numeric kernels of vector search: exact distances, rotation, and the
// encoders and scanners of the quantized codes.
//
// Each kernel has a portable implementation, which is its specification, and amd64 assembly that is
// selected at run time. Inputs may have any alignment. Exported functions check slice lengths and
// panic on a mismatch, so the assembly never reads or writes out of bounds. Floating-point results
// of different instruction sets differ in rounding only, and ranking distances do not differ.
package vector

import "unsafe"

//go:generate go run -C generator . -out ../kernels_amd64.s -stubs ../kernels_amd64.go -pkg vector

type instructionSet uint8

const (
	portable instructionSet = iota
	avx2
	avx512
)

// activeInstructionSet is constant outside of tests.
var activeInstructionSet = detectInstructionSet()

// laneCount is the granularity, in elements, of the assembly kernels that accept any dimension. Go
// code processes the remainder.
const laneCount = 16

// getAssemblyCount returns how many of count leading elements an assembly kernel processes.
func getAssemblyCount(count int) int {
	if activeInstructionSet == portable {
		return 0
	}
	return count &^ (laneCount - 1)
}

// Prefetch starts loading values into the CPU cache.
func Prefetch[T any](values []T) {
	if len(values) > 0 && activeInstructionSet != portable {
		prefetchMemory((*byte)(unsafe.Pointer(&values[0])), len(values)*int(unsafe.Sizeof(values[0])))
	}
}
