package vector

import (
	"math"

	"github.com/nerola/logvec/internal/model/collection"
)

// RankingQuery computes the ranking distances of one query vector. A ranking distance is the distance less
// GetDistanceOffset, in float64. It is bit-identical on every instruction set, so equal vectors tie on all nodes.
type RankingQuery struct {
	space  collection.Space
	values []float32
	// squaredNorm is set for cosine.
	squaredNorm float64
}

// NewRankingQuery returns a RankingQuery that aliases values.
func NewRankingQuery(space collection.Space, values []float32) RankingQuery {
	query := RankingQuery{space: space, values: values}
	if space == collection.SpaceCosine {
		query.squaredNorm = sumProducts(values, values)
	}
	return query
}

// ComputeDistance returns the ranking distance of row, which has the length of the query.
func (q *RankingQuery) ComputeDistance(row []float32) float64 {
	checkLength(len(row), len(q.values))
	if q.space == collection.SpaceL2 {
		return sumSquaredDifferences(q.values, row)
	}
	if q.space == collection.SpaceInnerProduct {
		return -sumProducts(q.values, row)
	}
	product, squaredNorm := sumCosineTerms(q.values, row)
	if product == 0 {
		return 1
	}
	// Dividing before the square root gives multiples of a vector the same result if the operands are exact.
	return 1 - math.Copysign(math.Sqrt(min(product*product/(q.squaredNorm*squaredNorm), 1)), product)
}

// ComputeRankingDistance returns the ranking distance of a single pair of vectors.
func ComputeRankingDistance(space collection.Space, a, b []float32) float64 {
	query := NewRankingQuery(space, a)
	return query.ComputeDistance(b)
}

// ComputeDistance returns the exact distance between a and b, which must have equal lengths and
// finite components. The result is always finite. For l2 and cosine, the distance between a nonzero
// vector and itself is exactly 0.
func ComputeDistance(space collection.Space, a, b []float32) float32 {
	return RoundRankingDistance(space, ComputeRankingDistance(space, a, b))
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

// laneSums defines the order of a float64 sum. Of the whole groups of laneCount terms, term i is added to lane
// i%laneCount. The remaining terms are added in turn to the result of reduceLanes.
type laneSums [laneCount]float64

func (s *laneSums) reduceLanes() float64 {
	for width := laneCount / 2; width > 0; width /= 2 {
		for lane := range width {
			s[lane] += s[lane+width]
		}
	}
	return s[0]
}

func sumProducts(a, b []float32) (sum float64) {
	count := len(a) &^ (laneCount - 1)
	switch {
	case count == 0:
	case activeInstructionSet == avx512:
		sum = sumProductsAVX512(&a[0], &b[0], count)
	case activeInstructionSet == avx2:
		sum = sumProductsAVX2(&a[0], &b[0], count)
	default:
		var lanes laneSums
		for index := range uint(count) {
			lanes[index%laneCount] += float64(a[index]) * float64(b[index])
		}
		sum = lanes.reduceLanes()
	}
	for index := count; index < len(a); index++ {
		sum += float64(a[index]) * float64(b[index])
	}
	return sum
}

func sumSquaredDifferences(a, b []float32) (sum float64) {
	squareDifference := func(a, b float32) float64 {
		difference := float64(a) - float64(b)
		return float64(difference * difference) // The conversion prevents a fused multiply-add.
	}
	count := len(a) &^ (laneCount - 1)
	switch {
	case count == 0:
	case activeInstructionSet == avx512:
		sum = sumSquaredDifferencesAVX512(&a[0], &b[0], count)
	case activeInstructionSet == avx2:
		sum = sumSquaredDifferencesAVX2(&a[0], &b[0], count)
	default:
		var lanes laneSums
		for index := range uint(count) {
			lanes[index%laneCount] += squareDifference(a[index], b[index])
		}
		sum = lanes.reduceLanes()
	}
	for index := count; index < len(a); index++ {
		sum += squareDifference(a[index], b[index])
	}
	return sum
}

// sumCosineTerms returns sumProducts(a, b) and sumProducts(b, b).
func sumCosineTerms(a, b []float32) (ab, bb float64) {
	count := getAssemblyCount(len(a))
	switch {
	case count == 0:
		return sumProducts(a, b), sumProducts(b, b)
	case activeInstructionSet == avx512:
		ab, bb = sumCosineTermsAVX512(&a[0], &b[0], count)
	default:
		ab, bb = sumCosineTermsAVX2(&a[0], &b[0], count)
	}
	for index := count; index < len(a); index++ {
		ab += float64(a[index]) * float64(b[index])
		bb += float64(b[index]) * float64(b[index])
	}
	return ab, bb
}
