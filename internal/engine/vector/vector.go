// Package vector holds the numeric kernels of vector search: exact distances, rotation, and the
// encoders and scanners of the quantized codes.
//
// Each kernel has a portable implementation, which is its specification, and amd64 assembly that is
// selected at run time. On arm64, the inner loops of searches and of k-means use NEON. Inputs may have any alignment. Exported functions check slice lengths and
// panic on a mismatch, so the assembly never reads or writes out of bounds. Floating-point results
// of different instruction sets differ in rounding only, and ranking distances do not differ.
package vector

import (
	"runtime"
	"unsafe"
)

//go:generate go run -C generator . -out ../kernels_amd64.s -stubs ../kernels_amd64.go -pkg vector

type instructionSet uint8

const (
	portable instructionSet = iota
	neon
	avx2
	avx512
)

// activeInstructionSet is constant outside of tests.
var activeInstructionSet = detectInstructionSet()

func usesNEON() bool { return runtime.GOARCH == "arm64" && activeInstructionSet == neon }

// laneCount is the granularity, in elements, of the assembly kernels that accept any dimension. Go
// code processes the remainder.
const laneCount = 16

// getAssemblyCount returns how many of count leading elements an amd64 kernel processes.
func getAssemblyCount(count int) int {
	if activeInstructionSet < avx2 {
		return 0
	}
	return count &^ (laneCount - 1)
}

// Prefetch starts loading values into the CPU cache.
func Prefetch[T any](values []T) {
	data, length := (*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(values[0]))
	if length > 0 && activeInstructionSet >= avx2 {
		prefetchMemory(data, length)
	} else if length > 0 && usesNEON() {
		prefetchMemoryNEON(data, length)
	}
}
