package vector

import (
	"math"
	"slices"
	"unsafe"
)

const (
	// A window starts at a multiple of windowStepBytes in its record.
	windowStepBytes  = 8
	windowStartCount = cacheLineBytes / windowStepBytes
	// nibbleErrorVariance is the squared error of the 4-bit code of a unit Gaussian.
	nibbleErrorVariance = 0.0115
)

// WindowQuery tests rows by a window of their 4-bit codes: the whole cache lines that hold about two thirds of them. At 384
// dimensions that reads two lines of a record instead of four. It is read-only after Build.
type WindowQuery struct {
	// lowWeights and highWeights hold the query's component for each nibble of the codes.
	lowWeights, highWeights []int8
	windowBytes             int
	// These hold the sum of the weights, and of their squares, for each start of the window.
	sums, squareSums [windowStartCount]int
	squaredNorm      int
}

// Build prepares q for query, reusing its memory.
func (q *WindowQuery) Build(query []int8) {
	checkLength(len(query), PadDimension(len(query)))
	codeBytes := len(query) / 2
	*q = WindowQuery{lowWeights: q.lowWeights[:0], highWeights: q.highWeights[:0]}
	q.windowBytes = max(0, min(codeBytes*2/3, codeBytes-cacheLineBytes)) &^ (cacheLineBytes - 1)
	for chunk := range slices.Chunk(query, 64) {
		q.lowWeights, q.highWeights = append(q.lowWeights, chunk[:32]...), append(q.highWeights, chunk[32:]...)
	}
	sum, squareSum := 0, 0
	for offset := 0; offset < codeBytes; offset += windowStepBytes {
		if offset < cacheLineBytes {
			q.sums[offset/windowStepBytes], q.squareSums[offset/windowStepBytes] = -sum, -squareSum
		}
		if start := offset - q.windowBytes; 0 <= start && start < cacheLineBytes {
			q.sums[start/windowStepBytes] += sum
			q.squareSums[start/windowStepBytes] += squareSum
		}
		highWeights := (*[windowStepBytes]int8)(q.highWeights[offset:])
		for index, weight := range (*[windowStepBytes]int8)(q.lowWeights[offset:]) {
			low, high := int(weight), int(highWeights[index])
			sum, squareSum = sum+low+high, squareSum+low*low+high*high
		}
	}
	q.squaredNorm = squareSum
}

// computeLimits returns the least product for each start of the window.
func (q *WindowQuery) computeLimits(cosine, deviationCount float64) (limits [windowStartCount]int64) {
	squaredNorm, dimension := float64(max(q.squaredNorm, 1)), float64(2*len(q.lowWeights))
	slope := (1 - nibbleErrorVariance) * cosine * math.Sqrt(dimension/squaredNorm)
	for index, sum := range q.sums {
		squareSum := float64(q.squareSums[index])
		deviation := math.Sqrt(squareSum * ((1-cosine*cosine)*(1-squareSum/squaredNorm) + nibbleErrorVariance))
		limits[index] = int64(math.Floor((slope*squareSum-deviationCount*deviation)/nibbleStep + NibbleMidpoint*float64(sum)))
	}
	return limits
}

// FilterRows removes, in place, the rows whose product is more than deviationCount standard deviations below that of a random
// row that has the given cosine with the query. Records are stride bytes long, and start with their codes.
// Below 256 dimensions there is no window, and every row is kept.
func (q *WindowQuery) FilterRows(rows []uint32, records []byte, stride int, cosine, deviationCount float64) []uint32 {
	if len(rows) == 0 || q.windowBytes == 0 {
		return rows
	}
	_ = records[int(slices.Max(rows))*stride+len(q.lowWeights)-1]
	limits := q.computeLimits(cosine, deviationCount)
	if activeInstructionSet != portable {
		return rows[:filterWindowsAVX2(&rows[0], len(rows), &records[0], stride, &q.lowWeights[0], &q.highWeights[0], q.windowBytes, &limits[0])]
	}
	return slices.DeleteFunc(rows, func(row uint32) bool {
		record := records[int(row)*stride:]
		start, product := int(-uintptr(unsafe.Pointer(&record[0]))&(cacheLineBytes-windowStepBytes)), int64(0)
		for index, codes := range record[start : start+q.windowBytes] {
			product += int64(codes&15)*int64(q.lowWeights[start+index]) + int64(codes>>4)*int64(q.highWeights[start+index])
		}
		return product < limits[start/windowStepBytes]
	})
}
