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
	// gapRatio: a probe ends before the calibrated rows if the next centroid is farther from the query than the nearest
	// one by this share of that distance, and of the last result's. The calibration follows the largest clusters, and a
	// query in a small one has then left it.
	gapRatio = 0.7
	// minRowsPerResult bounds the probed rows from below.
	minRowsPerResult = 4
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
	return max(int(min(rowCount, float64(x.rowCount))), minRowsPerResult*count, minProbedListCount*x.rowCount/x.listCount)
}

// listProbe decides when a scan of lists by ascending score ends: once the lists held the calibrated number of allowed
// rows, the result has stopped improving, and the next list is outside the margin; or at a gap.
// Counting allowed rows makes a filter probe more lists, also when it is correlated with the vectors.
type listProbe struct {
	*codeScan
	// calibratedCount is the result count that requiredRowCount covers. It follows twice the rows that the part has
	// contributed, because each of many segments holds a small share of the result.
	calibratedCount                   int
	scannedRowCount, requiredRowCount int
	nearestScore, squaredQueryNorm    float64
}

// canStop reports whether the lists whose score is at least score are not needed.
func (p *listProbe) canStop(score float64) bool {
	resultCount, halfSquaredDistance := p.search.query.Count, p.query.convertToScore(p.search.candidates.getThreshold())
	if p.query.isInnerProduct {
		halfSquaredDistance += p.index.rowNorm * p.index.rowNorm
	}
	if !(score-p.nearestScore > probeMarginRatio*max(halfSquaredDistance, 0)+assignmentRoundingError*(p.squaredQueryNorm+math.Abs(score))) {
		return false
	}
	if !p.query.isInnerProduct && p.scannedRowCount >= minRowsPerResult*resultCount &&
		math.Sqrt(score)-math.Sqrt(p.nearestScore) > gapRatio*math.Sqrt(max(p.nearestScore, halfSquaredDistance)) {
		return true
	}
	if p.scannedRowCount >= p.requiredRowCount && p.calibratedCount < resultCount {
		p.calibratedCount = min(resultCount, 2*p.search.candidates.countBestRows(p.partIndex))
		p.requiredRowCount = max(p.requiredRowCount, p.index.getProbeRowCount(p.calibratedCount))
	}
	return p.scannedRowCount >= p.requiredRowCount
}

func (p *listProbe) recordList(score float64, allowedCount int, hasImproved bool) {
	if hasImproved {
		p.requiredRowCount = max(p.requiredRowCount, improvementRatio*p.scannedRowCount)
	}
	if allowedCount > 0 || hasImproved {
		p.scannedRowCount, p.nearestScore = p.scannedRowCount+allowedCount, min(p.nearestScore, score)
	}
}

// findNextList returns the nearest list of queue, or false if the probe can stop before it.
func (p *listProbe) findNextList(queue *listQueue) (list codeList, isNeeded bool) {
	for len(queue.lists) > 0 && !p.canStop(queue.lists[0].score) {
		if queue.lists[0].isExact {
			return p.index.getList(int(queue.lists[0].listIndex)), true
		}
		queue.scoreFirstList(p.query, &p.index.listCentroids)
	}
	return codeList{}, false
}

func (c *codeScan) scanNearestLists(scratch *scanScratch) {
	x, queue, calibratedCount := c.index, &scratch.lists, min(c.search.query.Count, calibratedCounts[0])
	queue.rankLists(c.query, &x.listCentroids)
	probe := listProbe{
		codeScan: c, calibratedCount: calibratedCount, requiredRowCount: x.getProbeRowCount(calibratedCount),
		nearestScore: infinity, squaredQueryNorm: float64(vector.ComputeDotProduct(c.query.transformed, c.query.transformed)),
	}
	for list, isNeeded := probe.findNextList(queue); isNeeded; list, isNeeded = probe.findNextList(queue) {
		_, score := queue.popNearestList(c.query, &x.listCentroids)
		// A list is too short for the CPU's own prefetching, so its scan prefetches the probable next one.
		var nextBlocks []byte
		predicted := probe
		predicted.recordList(score, (list.end-list.start)*c.filter.allowedCount/x.rowCount, false)
		if next, isNeeded := predicted.findNextList(queue); isNeeded {
			nextBlocks = next.getBlocks(next.start/vector.BlockRowCount, next.getEndBlock()-next.start/vector.BlockRowCount, x.getBlockSize())
		}
		scratch.hasImproved, scratch.hasExcluded = false, false
		allowedCount := c.scanList(&list, 0, nextBlocks, scratch)
		if scratch.hasExcluded {
			allowedCount = c.estimateRemainingRows(&list, allowedCount)
		}
		probe.recordList(score, allowedCount, scratch.hasImproved)
	}
}

// estimateRemainingRows returns how many of the allowedCount rows of list are not excluded. Deletions can
// empty the lists of one topic, which must not count as probed.
func (c *codeScan) estimateRemainingRows(list *codeList, allowedCount int) int {
	remainingCount := 0
	for sample := range exclusionSampleCount {
		if !c.filter.isExcluded(list.rows[list.start+(2*sample+1)*(list.end-list.start)/(2*exclusionSampleCount)]) {
			remainingCount++
		}
	}
	return allowedCount * remainingCount / exclusionSampleCount
}
