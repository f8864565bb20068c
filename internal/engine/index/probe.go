package index

import "math"

const (
	// minProbedListCount lists of mean size cost as much as ranking the centroids, and cover calibration noise.
	minProbedListCount = 4
	// minRowsPerResult bounds the probed rows from below.
	minRowsPerResult = 4
	// The norm of a residual is its record's scale times the product of its direction and its decoded 4-bit code. That
	// product is at most sqrt(paddedDimension) times the inverse of the code's step, which maxNibbleMagnitude rounds up,
	// plus a rounding error whose standard deviation is 0.29. maxNibbleRoundingError is 7 of those.
	maxNibbleMagnitude, maxNibbleRoundingError = 3, 2
)

// computeListRadii derives listRadii from the records.
func (x *Index) computeListRadii() {
	x.listRadii = make([]float64, x.listCount)
	recordSize, normPerScale := x.getRecordSize(), maxNibbleMagnitude*math.Sqrt(float64(x.paddedDimension))+maxNibbleRoundingError
	for listIndex := range x.listRadii {
		list, radius := x.getList(listIndex), minResidualNorm
		for position := list.start; position < list.end; position++ {
			factors := getRecordFactors(x.records, recordSize, uint32(position))
			if radius = max(radius, readFloat(factors)*normPerScale); math.IsInf(readFloat(factors[4:]), -1) {
				radius = infinity
			}
		}
		x.listRadii[listIndex] = radius
	}
}

// canSkipList reports whether every row within radius of a centroid is farther from the query than threshold.
// centroidScore may be a lower bound on scoreCentroid. The test is the triangle inequality, or for inner product
// the Cauchy-Schwarz inequality, so it assumes no distribution of rows, queries or filters.
func (c *codeQuery) canSkipList(centroidScore, radius, threshold float64) bool {
	minScore := centroidScore - c.uncenteredNorm*radius
	if !c.isInnerProduct {
		minDistance := max(math.Sqrt(2*max(centroidScore, 0))-radius-c.transformError, 0)
		minScore = minDistance * minDistance / 2
	}
	return minScore-c.distanceError-relativeRoundingError*math.Abs(centroidScore) > c.convertToScore(threshold)
}

// getProbeRowCount returns how many allowed rows a search for count results visits by ascending centroid score. It
// extrapolates the two calibrated values as a power of count.
func (x *Index) getProbeRowCount(count int) int {
	low, high := float64(x.probeRowCounts[0]), float64(x.probeRowCounts[1])
	exponent := math.Log(max(high/low, 1.5)) / math.Log(float64(calibratedCounts[1])/float64(calibratedCounts[0]))
	rowCount := low * math.Pow(max(float64(count)/float64(calibratedCounts[0]), 1), exponent)
	return max(int(min(rowCount, float64(x.rowCount))), minRowsPerResult*count, minProbedListCount*x.rowCount/x.listCount)
}

// scanNearestLists scans every list that canSkipList does not exclude. The order affects only the cost: the nearest
// lists come first, to lower the threshold, and the others follow in storage order, which the CPU prefetches.
func (c *codeScan) scanNearestLists(scratch *scanScratch) {
	x, queue := c.index, &scratch.lists
	queue.rankLists(c.query, &x.listCentroids)
	scratch.isListVisited = resizeSlice(scratch.isListVisited, x.listCount)
	clear(scratch.isListVisited)
	for remainingRowCount := x.getProbeRowCount(c.search.query.Count); remainingRowCount > 0 && len(queue.lists) > 0; {
		listIndex := queue.popNearestList(c.query, &x.listCentroids)
		scratch.isListVisited[listIndex] = true
		remainingRowCount -= c.probeList(listIndex, scratch)
	}
	for listIndex, isVisited := range scratch.isListVisited {
		if !isVisited {
			c.probeList(listIndex, scratch)
		}
	}
}

// probeList scans a list unless it can be skipped, and returns the number of allowed rows that it scanned.
func (c *codeScan) probeList(listIndex int, scratch *scanScratch) (allowedCount int) {
	list, radius, threshold := c.index.getList(listIndex), c.index.listRadii[listIndex], c.search.candidates.getThreshold()
	// The first test uses the bound from rankLists, and so does not read the centroid.
	if list.start == list.end || c.query.canSkipList(float64(scratch.lists.scores[listIndex]), radius, threshold) ||
		c.query.canSkipList(c.query.scoreCentroid(list.centroid), radius, threshold) {
		return 0
	}
	return c.scanList(&list, scratch)
}
