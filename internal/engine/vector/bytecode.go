package vector

import (
	"math"
	"slices"
)

// minQuantizedMagnitude keeps the inverse of a quantization step finite.
const minQuantizedMagnitude = 1e-30

// QuantizeToBytes sets codes so that step*codes[i] approximates values[i], and returns step and the
// Euclidean norm of the error.
func QuantizeToBytes(codes []int8, values []float32) (step, errorNorm float32) {
	checkLength(len(codes), len(values))
	count := getAssemblyCount(len(values))
	step = max(findMaxMagnitude(values), minQuantizedMagnitude) / 127
	inverseStep := 1 / step
	var squaredError float32
	if count > 0 {
		squaredError = quantizeToBytesAVX2(&codes[0], &values[0], count, inverseStep)
	}
	for index := count; index < len(values); index++ {
		scaled := float32(values[index] * inverseStep)
		rounded := float32(math.RoundToEven(float64(scaled)))
		codes[index] = int8(rounded)
		squaredError += (scaled - rounded) * (scaled - rounded)
	}
	return step, step * float32(math.Sqrt(float64(squaredError)))
}

func findMaxMagnitude(values []float32) (magnitude float32) {
	count := getAssemblyCount(len(values))
	if count > 0 {
		magnitude = findMaxMagnitudeAVX2(&values[0], count)
	}
	for _, value := range values[count:] {
		magnitude = max(magnitude, value, -value)
	}
	return magnitude
}

// checkGather panics unless the first codeBytes of every listed record are inside records. It reports
// whether any row is listed.
func checkGather(products []float32, records []byte, codeBytes, stride int, rows []uint32) bool {
	checkLength(len(products), len(rows))
	if len(rows) == 0 {
		return false
	}
	_ = records[int(slices.Max(rows))*stride:][codeBytes-1]
	return true
}
