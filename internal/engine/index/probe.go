package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
)

const (
	// A search first scans the minSeedListCount nearest lists of an Index, to lower the threshold. It continues up to
	// maxSeedListCount lists until it has seen seedRowsPerResult allowed rows for each result.
	minSeedListCount, maxSeedListCount = 4, 16
	seedRowsPerResult                  = 4
)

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

// scanNearestLists scans the first lists of a full scan, and sets listScores. The order affects only the cost.
func (c *codeScan) scanNearestLists(scratch *scanScratch) {
	x, queue, allowedCount := c.index, &scratch.lists, 0
	queue.rankLists(&c.query, &x.listCentroids)
	c.listScores = append(c.listScores[:0], queue.scores...)
	for listCount := range min(maxSeedListCount, x.listCount) {
		if listCount >= minSeedListCount && allowedCount >= seedRowsPerResult*c.search.query.Count {
			break
		}
		listIndex := queue.popNearestList(&c.query, &x.listCentroids)
		// A longer list is left to the workers.
		if list := x.getList(listIndex); list.end-list.start <= unitRowCount && c.mayNeedList(listIndex) {
			allowedCount += c.scanList(&list, scratch)
			c.listScores[listIndex] = float32(infinity)
		}
	}
}

// mayNeedList reports whether a list is unscanned, and not excluded by the bound of its centroid's score.
func (c *codeScan) mayNeedList(listIndex int) bool {
	score := float64(c.listScores[listIndex])
	return score != infinity && !c.query.canSkipList(score, c.index.listRadii[listIndex], c.search.getScanThreshold())
}

// countNeededRows returns the number of rows in the lists that the scan may need.
func (c *codeScan) countNeededRows() (rowCount int) {
	for listIndex := range c.listScores {
		if c.mayNeedList(listIndex) {
			start, end := c.index.getListRange(listIndex)
			rowCount += end - start
		} else {
			c.listScores[listIndex] = float32(infinity)
		}
	}
	return rowCount
}

// scanListUnit is scanUnit for an Index with lists. Each list is scanned for the queries that cannot skip it.
func scanListUnit(scans []*codeScan, unit int, scratch *scanScratch) {
	x := scans[0].index
	start, end := unit*unitRowCount, min((unit+1)*unitRowCount, x.rowCount)
	for listIndex := x.findList(uint32(start)); start < end; listIndex++ {
		list, members := x.getList(listIndex), scratch.members[:0]
		list.start, list.end = start, min(list.end, end)
		if start = list.end; list.start == list.end {
			continue
		}
		if listIndex+1 < x.listCount && scans[0].listScores[listIndex+1] < math.MaxFloat32 {
			vector.Prefetch(x.getCentroid(listIndex + 1))
		}
		for _, c := range scans {
			if c.mayNeedList(listIndex) {
				terms := c.query.computeCentroidTerms(list.centroid)
				if !c.query.canSkipList(terms.base, x.listRadii[listIndex], c.search.getScanThreshold()) {
					members = append(members, batchMember{scan: c, terms: terms})
				}
			}
		}
		scratch.members = members
		for block := list.start / vector.BlockRowCount; block < countBlocks(list.end); block += tileBlockCount {
			blockCount := min(countBlocks(list.end)-block, tileBlockCount)
			scanForMembers(&list, block, blockCount, list.getBlocks(block+blockCount, blockCount, x.getBlockSize()), scratch)
		}
		clear(members)
	}
	scratch.pipeline.refinePendingBatch(scratch)
}
