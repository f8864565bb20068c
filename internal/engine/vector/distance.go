package vector

import (
	"fmt"
	"math"
)

const (
	// A float32 sum of squares outside [minSafeSquare, maxSafeSquare] may have underflowed or
	// overflowed, and is recomputed in float64.
	minSafeSquare = 1e-30
	maxSafeSquare = 1e37
)

func isSafeSquare(value float32) bool { return minSafeSquare <= value && value <= maxSafeSquare }

// ComputeNorm returns the Euclidean norm of values, without overflow or underflow.
func ComputeNorm(values []float32) float64 {
	if square := ComputeDotProduct(values, values); isSafeSquare(square) {
		return math.Sqrt(float64(square))
	}
	var square float64
	for _, value := range values {
		square += float64(value) * float64(value)
	}
	return math.Sqrt(square)
}

// ComputeDotProduct returns the float32 dot product of a and b, which may overflow.
func ComputeDotProduct(a, b []float32) (product float32) {
	checkLength(len(b), len(a))
	count := getAssemblyCount(len(a))
	if count > 0 && activeInstructionSet == avx512 {
		product = computeDotProductAVX512(&a[0], &b[0], count)
	} else if count > 0 {
		product = computeDotProductAVX2(&a[0], &b[0], count)
	} else if usesNEON() && len(a) >= laneCount {
		count = len(a) &^ (laneCount - 1)
		product = computeDotProductNEON(&a[0], &b[0], count)
	}
	var remainder float64
	for index := count; index < len(a); index++ {
		remainder += float64(a[index]) * float64(b[index])
	}
	return product + float32(remainder)
}

// ComputeSquaredDistance returns the float32 squared Euclidean distance of a and b, which may overflow.
func ComputeSquaredDistance(a, b []float32) (distance float32) {
	checkLength(len(b), len(a))
	count := getAssemblyCount(len(a))
	if count > 0 && activeInstructionSet == avx512 {
		distance = computeSquaredDistanceAVX512(&a[0], &b[0], count)
	} else if count > 0 {
		distance = computeSquaredDistanceAVX2(&a[0], &b[0], count)
	} else if usesNEON() && len(a) >= laneCount {
		count = len(a) &^ (laneCount - 1)
		distance = computeSquaredDistanceNEON(&a[0], &b[0], count)
	}
	var remainder float64
	for index := count; index < len(a); index++ {
		difference := float64(a[index] - b[index])
		remainder += difference * difference
	}
	return distance + float32(remainder)
}

func checkLength(length, expectedLength int) {
	if length != expectedLength {
		panicOnLength(length, expectedLength)
	}
}

//go:noinline
func panicOnLength(length, expectedLength int) {
	panic(fmt.Sprintf("vector: length=%d differs from expected_length=%d", length, expectedLength))
}
