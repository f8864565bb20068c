package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
)

const (
	// minProbedListCount lists of mean size cost as much as ranking the centroids, and cover calibration noise.
	minProbedListCount = 4
	// probeMarginRatio: beyond the calibrated rows, a list is probed if its centroid's score exceeds
	// that of the nearest list by at most this share of the last result's half squared distance. It
	// covers queries from another distribution than the rows.
	probeMarginRatio = 0.2
	// improvementRatio: a list that improves the result after n allowed rows extends the probe to this
	// multiple of n. It covers filters whose rows are far from the query, where list order says little.
	improvementRatio = 3
	// assignmentRoundingError bounds the rounding of the build's nearest-centroid search, relative to the
	// squared norms, so that a row's own list is always probed for its vector.
	assignmentRoundingError = 1e-5
	// exclusionSampleCount rows of a probed list estimate the share that Part.IsExcluded leaves.
	exclusionSampleCount = 4
)

// getProbeRowCount returns how many allowed rows a search for count results scans at least. It
// extrapolates the two calibrated values as a power of count.
func (x *Index) getProbeRowCount(count int) int {
	low, high := float64(x.probeRowCounts[0]), float64(x.probeRowCounts[1])
	exponent := math.Log(max(high/low, 1.5)) / math.Log(float64(calibratedCounts[1])/float64(calibratedCounts[0]))
	rowCount := low * math.Pow(max(float64(count)/float64(calibratedCounts[0]), 1), exponent)
	return max(int(min(rowCount, float64(x.rowCount))), 4*count, minProbedListCount*x.rowCount/x.listCount)
}

// scanNearestLists scans lists by ascending centroid score until three rules are met: the lists held the
// calibrated number of allowed rows, the result has stopped improving, and the next list is outside the margin.
// Counting allowed rows makes a filter probe more lists, also when it is correlated with the vectors.
// The calibrated number is that for twice the rows that the part has contributed to the result: each of many
// segments holds a small share of it.
func (c *codeScan) scanNearestLists(scratch *scanScratch) {
	x, queue, resultCount := c.index, &scratch.lists, c.search.query.Count
	queue.rankLists(c.query, &x.listCentroids)
	calibratedCount := min(resultCount, calibratedCounts[0])
	scannedRowCount, requiredRowCount, nearestScore := 0, x.getProbeRowCount(calibratedCount), infinity
	squaredNorm := float64(vector.ComputeDotProduct(c.query.transformed, c.query.transformed))
	for len(queue.lists) > 0 {
		listIndex, score := queue.popNearestList(c.query, &x.listCentroids)
		if scannedRowCount >= requiredRowCount && calibratedCount < resultCount {
			calibratedCount = min(resultCount, 2*c.search.candidates.countBestRows(c.partIndex))
			requiredRowCount = max(requiredRowCount, x.getProbeRowCount(calibratedCount))
		}
		if scannedRowCount >= requiredRowCount {
			halfSquaredDistance := c.query.convertToScore(c.search.candidates.getThreshold())
			if c.query.isInnerProduct {
				halfSquaredDistance += x.rowNorm * x.rowNorm
			}
			if score-nearestScore > probeMarginRatio*max(halfSquaredDistance, 0)+assignmentRoundingError*(squaredNorm+math.Abs(score)) {
				return
			}
		}
		list := x.getList(listIndex)
		scratch.hasImproved = false
		if allowedCount := c.estimateRemainingRows(&list, c.scanList(&list, 0, scratch)); allowedCount > 0 || scratch.hasImproved {
			if scratch.hasImproved {
				requiredRowCount = max(requiredRowCount, improvementRatio*scannedRowCount)
			}
			scannedRowCount, nearestScore = scannedRowCount+allowedCount, min(nearestScore, score)
		}
	}
}

// estimateRemainingRows returns how many of the allowedCount rows of list are not excluded. Deletions can
// empty the lists of one topic, which must not count as probed.
func (c *codeScan) estimateRemainingRows(list *codeList, allowedCount int) int {
	if c.filter.isExcluded == nil || allowedCount == 0 {
		return allowedCount
	}
	remainingCount := 0
	for sample := range exclusionSampleCount {
		if !c.filter.isExcluded(list.rows[list.start+(2*sample+1)*(list.end-list.start)/(2*exclusionSampleCount)]) {
			remainingCount++
		}
	}
	return allowedCount * remainingCount / exclusionSampleCount
}
