package index

import (
	"container/heap"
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
)

// listCentroids ranks the IVF lists.
type listCentroids struct {
	centroids []float32 // row-major, in the code space
	// spreads holds, for inner product only, half the mean squared norm of a list's rows less that of its
	// centroid. Averaging shortens the centroid of a wide list, whose best rows beat those of a narrow one.
	// Subtracting the spread from the score ranks the lists of unit vectors as l2 does.
	spreads []float32
}

// listQueue is a min-heap of IVF lists: distance is the centroid's score, and row the list index.
type listQueue struct{ lists []scoredRow }

func (q *listQueue) Len() int           { return len(q.lists) }
func (q *listQueue) Less(i, j int) bool { return q.lists[i].distance < q.lists[j].distance }
func (q *listQueue) Swap(i, j int)      { q.lists[i], q.lists[j] = q.lists[j], q.lists[i] }
func (q *listQueue) Push(list any)      { q.lists = append(q.lists, list.(scoredRow)) }

// Pop returns nil to avoid an allocation; popNearestList reads the element first.
func (q *listQueue) Pop() any {
	q.lists = q.lists[:len(q.lists)-1]
	return nil
}

// rankLists fills the queue with all lists.
func (q *listQueue) rankLists(query *codeQuery, lists *listCentroids) {
	dimension := len(query.transformed)
	q.lists = resizeSlice(q.lists, len(lists.spreads))
	for listIndex, spread := range lists.spreads {
		score := query.scoreCentroid(lists.centroids[listIndex*dimension:][:dimension]) - float64(spread)
		q.lists[listIndex] = scoredRow{distance: score, row: uint32(listIndex)}
	}
	heap.Init(q)
}

func (q *listQueue) popNearestList() (listIndex int, score float64) {
	nearest := q.lists[0]
	heap.Pop(q)
	return int(nearest.row), nearest.distance
}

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
func (c *codeScan) scanNearestLists(scratch *scanScratch) {
	x, queue := c.index, &scratch.lists
	queue.rankLists(&c.query, &x.listCentroids)
	scannedRowCount, requiredRowCount, nearestScore := 0, x.getProbeRowCount(c.search.query.Count), infinity
	squaredNorm := float64(vector.ComputeDotProduct(c.query.transformed, c.query.transformed))
	for queue.Len() > 0 {
		listIndex, score := queue.popNearestList()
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
		if allowedCount := c.scanList(&list, 0, scratch); allowedCount > 0 {
			if scratch.hasImproved {
				requiredRowCount = max(requiredRowCount, improvementRatio*scannedRowCount)
			}
			scannedRowCount, nearestScore = scannedRowCount+allowedCount, min(nearestScore, score)
		}
	}
}
