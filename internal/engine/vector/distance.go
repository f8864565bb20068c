package vector

import (
	"fmt"
	"math"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// A float32 sum of squares outside [minSafeSquare, maxSafeSquare] may have underflowed or
	// overflowed, and is recomputed in float64.
	minSafeSquare = 1e-30
	maxSafeSquare = 1e37
	// A smaller cosine distance is recomputed in float64: float32 rounding (about 1e-7) would
	// otherwise decide the order of near-duplicates.
	minFloat32CosineDistance = 1e-3
	// minResolvedProduct is the product a.b of which 1 - a.b keeps three decimal digits in float32.
	minResolvedProduct = 1e-4
	minNormalFloat32   = 0x1p-126
)

// ComputeDistance returns the exact distance between a and b, which must have equal lengths and
// finite components. The result is always finite. For l2 and cosine, the distance between a nonzero
// vector and itself is exactly 0.
func ComputeDistance(space collection.Space, a, b []float32) float32 {
	return RoundRankingDistance(space, ComputeRankingDistance(space, a, b))
}

// ComputeRankingDistance returns the distance less GetDistanceOffset, without clamping it to the range of float32.
// Unlike ComputeDistance, it orders vectors of every magnitude.
func ComputeRankingDistance(space collection.Space, a, b []float32) float64 {
	switch space {
	case collection.SpaceL2:
		if distance := ComputeSquaredDistance(a, b); isSafeSquare(distance) {
			return float64(distance)
		}
	case collection.SpaceCosine:
		if ab, aa, bb := computeCosineTerms(a, b); isSafeSquare(aa) && isSafeSquare(bb) {
			if distance := 1 - float64(ab)/math.Sqrt(float64(aa)*float64(bb)); distance >= minFloat32CosineDistance {
				return min(distance, 2)
			}
		}
	case collection.SpaceInnerProduct:
		if product := ComputeDotProduct(a, b); isSafeSquare(max(product, -product)) {
			return -float64(product)
		}
	}
	return computeDistanceInFloat64(space, a, b)
}

// GetDistanceOffset returns the constant term of the distance.
func GetDistanceOffset(space collection.Space) float64 {
	if space == collection.SpaceInnerProduct {
		return 1
	}
	return 0
}

// RoundRankingDistance converts a result of ComputeRankingDistance to that of ComputeDistance. It is monotonic.
func RoundRankingDistance(space collection.Space, rankingDistance float64) float32 {
	distance := GetDistanceOffset(space) + rankingDistance
	if distance > 0 {
		distance = max(distance, math.SmallestNonzeroFloat32)
	}
	return float32(max(-math.MaxFloat32, min(distance, math.MaxFloat32)))
}

// HasLostPrecision reports whether ranking distances that differ by more than about 0.1% can round to distance.
func HasLostPrecision(space collection.Space, distance float64) bool {
	if space == collection.SpaceInnerProduct && math.Abs(distance-1) < minResolvedProduct {
		return true
	}
	return 0 < distance && distance < minNormalFloat32 || math.Abs(distance) == math.MaxFloat32
}

func isSafeSquare(value float32) bool { return minSafeSquare <= value && value <= maxSafeSquare }

// computeDistanceInFloat64 returns a ranking distance.
func computeDistanceInFloat64(space collection.Space, a, b []float32) float64 {
	var ab, aa, bb, distance float64
	for index := range a {
		x, y := float64(a[index]), float64(b[index])
		ab += x * y
		aa += x * x
		bb += y * y
		distance += (x - y) * (x - y)
	}
	switch space {
	case collection.SpaceL2:
	case collection.SpaceCosine:
		if aa == 0 || bb == 0 {
			return 1
		}
		distance = max(0, min(1-ab/math.Sqrt(aa*bb), 2))
	case collection.SpaceInnerProduct:
		distance = -ab
	}
	return distance
}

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
	}
	var remainder float64
	for index := count; index < len(a); index++ {
		difference := float64(a[index] - b[index])
		remainder += difference * difference
	}
	return distance + float32(remainder)
}

func computeCosineTerms(a, b []float32) (ab, aa, bb float32) {
	checkLength(len(b), len(a))
	count := getAssemblyCount(len(a))
	if count > 0 && activeInstructionSet == avx512 {
		ab, aa, bb = computeCosineTermsAVX512(&a[0], &b[0], count)
	} else if count > 0 {
		ab, aa, bb = computeCosineTermsAVX2(&a[0], &b[0], count)
	}
	if count == len(a) {
		return ab, aa, bb
	}
	a, b = a[count:], b[count:]
	return ab + ComputeDotProduct(a, b), aa + ComputeDotProduct(a, a), bb + ComputeDotProduct(b, b)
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
