package vector

import (
	"math"
	"slices"
)

// Two rounds of a Rotation mix this many consecutive components.
const twoRoundDimension = 512

var positiveSigns = slices.Repeat([]float32{0.125}, maxThreeRoundDimension)

// EstimateRedundancy returns by what factor the variance of a code's error exceeds that of independent components, for
// differences of rotated vectors like left - right. right may be nil. It is about 1 unless their norm was in a part of the
// components before the rotation.
// The last of three rounds then gets empty groups, and repeats each magnitude, and its error, up to 8 times.
func EstimateRedundancy(left, right []float32) float64 {
	// The squared norm of a group of 8 Gaussian components has this ratio of its second moment to its squared mean.
	const groupLength, gaussianRatio = 8, 1.25
	count := len(left)
	checkLength(count, PadDimension(count))
	if count <= twoRoundDimension || count > maxThreeRoundDimension {
		return 1
	}
	// This inverts the last round, except for the signs and the order of the groups.
	var blocks, groups [maxThreeRoundDimension]float32
	if right == nil {
		right = blocks[:count]
	}
	ScaleAndSubtract(groups[:count], left, 1, right)
	for start := 0; start < count; start += 64 {
		for group := range 8 {
			*(*[groupLength]float32)(blocks[start+groupLength*group:]) = [groupLength]float32(groups[(group*count+start)/8:])
		}
	}
	rotateOnce(groups[:count], blocks[:count], positiveSigns[:count])
	sum, squareSum := 0.0, 0.0
	for start := 0; start < count; start += groupLength {
		var squaredNorm float32
		for _, value := range (*[groupLength]float32)(groups[start:]) {
			squaredNorm += value * value
		}
		sum, squareSum = sum+float64(squaredNorm), squareSum+float64(squaredNorm)*float64(squaredNorm)
	}
	if sum == 0 {
		return 1
	}
	// That is the factor for rows like the difference itself. By the Cauchy-Schwarz inequality, the result covers the most
	// concentrated rows too.
	excess := max(0, float64(count/groupLength)*squareSum/(sum*sum)/gaussianRatio-1)
	return 1 + max(excess, math.Sqrt(excess*(GetMaxRedundancy(count)-1)))
}

// GetMaxRedundancy returns the EstimateRedundancy of a vector with one nonzero window of components.
func GetMaxRedundancy(paddedDimension int) float64 {
	if paddedDimension > maxThreeRoundDimension {
		return 1
	}
	return max(1, float64(paddedDimension)/twoRoundDimension)
}
