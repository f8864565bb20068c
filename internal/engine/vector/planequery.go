package vector

import (
	"math"
	"slices"
)

// PlaneGroupSize is the number of planes that one call of the kernel adds.
const PlaneGroupSize = 16

// planeTerm selects a plane. The assembly reads it.
type planeTerm struct {
	// offset is the position of the plane in bytes.
	offset int
	// inversion has all bits set if the query's component is negative.
	inversion uint64
}

// PlaneQuery selects the sign planes of a query's largest components. The mismatch count of a row is the
// number of those components in which its sign differs from the query's. The largest quarter counts twice.
type PlaneQuery struct {
	// terms is sorted by descending magnitude.
	terms []planeTerm
	// groupMagnitudes holds the mean magnitude of each group of terms, relative to the root mean square of all components.
	groupMagnitudes      []float64
	dimension, planeSize int
}

// Build selects groupCount groups of planes of planeSize bytes, reusing the memory of q. No element of query is -128.
func (q *PlaneQuery) Build(query []int8, groupCount, planeSize int) {
	getMagnitude := func(value int8) uint8 { return uint8(max(value, -value)) % 128 }
	var ranks [128]int32
	for _, value := range query {
		ranks[getMagnitude(value)]++
	}
	q.groupMagnitudes = slices.Grow(q.groupMagnitudes[:0], groupCount)[:groupCount]
	clear(q.groupMagnitudes)
	rank, squaredNorm := 0, 0
	for magnitude, count := range slices.Backward(ranks[:]) {
		ranks[magnitude], squaredNorm = int32(rank), squaredNorm+int(count)*magnitude*magnitude
		for index := rank; index < min(rank+int(count), groupCount*PlaneGroupSize); index++ {
			q.groupMagnitudes[index/PlaneGroupSize] += float64(magnitude)
		}
		rank += int(count)
	}
	scale := math.Sqrt(float64(len(query))/float64(max(squaredNorm, 1))) / PlaneGroupSize
	for group := range q.groupMagnitudes {
		q.groupMagnitudes[group] *= scale
	}
	terms := slices.Grow(q.terms[:0], len(query))[:len(query)]
	for component, value := range query {
		next := &ranks[getMagnitude(value)]
		terms[*next] = planeTerm{component * planeSize, uint64(value >> 7)}
		*next++
	}
	q.terms, q.dimension, q.planeSize = terms[:groupCount*PlaneGroupSize:len(query)], len(query), planeSize
}

// getWeightShift returns the binary logarithm of the weight of a group.
func (q *PlaneQuery) getWeightShift(group int) int {
	if group < (len(q.groupMagnitudes)+1)/4 {
		return 1
	}
	return 0
}

// PredictUnrelatedMismatches returns the mean and the standard deviation of the mismatch count of a row with random signs.
func (q *PlaneQuery) PredictUnrelatedMismatches() (mean, deviation float64) {
	weightSum, squareSum := 0, 0
	for group := range q.groupMagnitudes {
		shift := q.getWeightShift(group)
		weightSum, squareSum = weightSum+PlaneGroupSize<<shift, squareSum+PlaneGroupSize<<(2*shift)
	}
	return float64(weightSum) / 2, math.Sqrt(float64(squareSum)) / 2
}

// PredictMismatches returns the mean and the standard deviation of the mismatch count of a random row that
// has the given cosine, in (-1, 1), with the query.
func (q *PlaneQuery) PredictMismatches(cosine float64) (mean, deviation float64) {
	slope := cosine / math.Sqrt(2*(1-cosine*cosine))
	var variance, covariance float64
	for group, magnitude := range q.groupMagnitudes {
		weight, argument := float64(int(1)<<q.getWeightShift(group)), slope*magnitude
		probability := math.Erfc(argument) / 2
		mean += PlaneGroupSize * weight * probability
		variance += PlaneGroupSize * weight * weight * probability * (1 - probability)
		covariance += PlaneGroupSize * weight * magnitude * math.Exp(-argument*argument) / (math.Sqrt2 * math.SqrtPi)
	}
	// The cosine is given, so the row does not vary along the query.
	return mean, math.Sqrt(max(variance-covariance*covariance/float64(q.dimension), 0))
}
