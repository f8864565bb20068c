package index

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
)

// The rows of an index with sign planes have nearly equal norms and biases, so a threshold on the distance is one on the
// cosine of the query and the residual. See journal/decisions/sign-planes.md.
const (
	// planeUnitRowCount rows form a work unit of about 60 us, which reads 8 KiB of each plane.
	planeUnitRowCount = 1 << 16
	// A row is refined if its mismatch count is this many deviations below that of unrelated rows, however high the
	// threshold is. That admits 3 in 100,000 rows, and always the query's own row.
	unrelatedDeviationCount = 4
	maxThresholdCosine      = 0.99
	// The margin of the test by a window of the 4-bit codes exceeds that of the planes by windowDeviationCount. Its threshold is
	// at most maxWindowCosine, far below the query's own row.
	windowDeviationCount, maxWindowCosine = 1, 0.6
	// A scan for sparseResultShare of the rows reads minPlaneShare of the planes. More results mean more refined rows, which
	// more planes exclude, so the share grows by planeShareGain times the logarithm of their ratio.
	sparseResultShare, planeShareGain = 3e-7, 0.04
	minPlaneShare, maxPlaneShare      = 0.27, 0.55
)

// planeBounds holds for all rows of an index with sign planes. The score of a row is base + bias - query.residual.
type planeBounds struct{ MinBias, MaxResidualNorm float32 }

// computeTailCosine returns the cosine with a query that the given share of uniformly distributed vectors exceeds, or 0
// for a share of at least one half.
func computeTailCosine(share float64, dimension int) float64 {
	quantile := math.Sqrt2 * math.Erfcinv(min(2*share, 1))
	return math.Sqrt(-math.Expm1(-quantile * quantile / float64(dimension)))
}

// predictResultShare returns the share of allowedCount rows that the caller of query keeps. A plane scan starts with the threshold
// that this share implies for uniformly distributed rows, the hardest case. That refines a third as many rows as a threshold that
// starts at infinity, and matchesPrediction verifies it.
func predictResultShare(query *Query, allowedCount int) float64 {
	resultCount := float64(max(query.Count, SmallResultCount))
	if query.KeptShare > 0 {
		resultCount *= float64(query.KeptShare)
	}
	return resultCount / float64(max(allowedCount, 1))
}

// matchesPrediction reports whether the final threshold is about as low as it would be among uniformly distributed rows, or lower.
func (s *search) matchesPrediction() bool {
	// Of uniformly distributed rows, fewer than count are within this rank's expected cosine with a probability of about 1e-4.
	count := float64(s.query.Count)
	share := (count + 4*math.Sqrt(count) + 4) / float64(max(s.allowedCount, 1))
	minCosine := infinity
	for _, c := range s.scans {
		if c.scansPlanes() {
			minCosine = min(minCosine, c.convertToCosine(s.candidates.getThreshold()))
		}
	}
	// The cosine is too low by the 4-bit margin of an upper bound, and by the distance of the least bias from the mean.
	const tolerance = marginDeviationCount*nibbleErrorFactor/nibbleMagnitude + maxPlaneSpread/2
	dimension := len(s.query.Vector)
	return minCosine == infinity || s.resultShare >= 0.5 || minCosine >= computeTailCosine(share, dimension)-tolerance/math.Sqrt(float64(dimension))
}

func (c *codeScan) scansPlanes() bool {
	return c.method == scanAllTiles && c.index != nil && c.index.planes != nil
}

// convertToCosine returns the least cosine of the query and the residual of a row that is within distance, if that is positive.
func (c *codeScan) convertToCosine(distance float64) float64 {
	bounds := &c.index.planeBounds
	product := float64(bounds.MinBias) - float64(c.query.getScoreLimit(&c.terms, distance))
	return product / (max(c.queryNorm, minResidualNorm) * float64(bounds.MaxResidualNorm))
}

func (c *codeScan) preparePlaneQuery() {
	share := min(minPlaneShare+planeShareGain*math.Log(max(c.search.resultShare/sparseResultShare, 1)), maxPlaneShare)
	groupCount := int(math.Round(share * float64(c.quantizer.paddedDimension) / vector.PlaneGroupSize))
	c.planeQuery.Build(c.query.bytes, groupCount, vector.GetPlaneSize(c.index.rowCount))
	c.windowQuery.Build(c.query.bytes)
	c.queryNorm = vector.ComputeNorm(c.query.transformed)
}

// getMismatchLimit returns the mismatch count up to which rows are refined.
func (c *codeScan) getMismatchLimit(cosine float64) int {
	mean, deviation := c.planeQuery.PredictMismatches(min(cosine, maxThresholdCosine))
	unrelatedMean, unrelatedDeviation := c.planeQuery.PredictUnrelatedMismatches()
	return int(max(mean+marginDeviationCount*deviation, unrelatedMean-unrelatedDeviationCount*unrelatedDeviation))
}

// scanPlaneUnit runs one work unit of a plane scan.
func (c *codeScan) scanPlaneUnit(unit int, scratch *scanScratch) {
	lineCount, unitCount := (c.filter.rowCount+vector.PlaneLineRowCount-1)/vector.PlaneLineRowCount, c.getUnitCount()
	firstRow, endRow := unit*lineCount/unitCount*vector.PlaneLineRowCount, (unit+1)*lineCount/unitCount*vector.PlaneLineRowCount
	scratch.planeMasks = resizeSlice(scratch.planeMasks, planeUnitRowCount/64)
	masks := scratch.planeMasks[:(endRow-firstRow)/64]
	c.filter.copyWords(masks, firstRow/64)
	if !slices.ContainsFunc(masks, func(mask uint64) bool { return mask != 0 }) {
		return
	}
	cosine := max(c.convertToCosine(c.search.candidates.getThreshold()), computeTailCosine(c.search.resultShare, c.quantizer.dimension))
	if cosine > 0 {
		scratch.planeScanner.ScanPlanes(masks, &c.planeQuery, c.index.planes, firstRow, c.getMismatchLimit(cosine))
		c.index.verifyPlanes(firstRow, endRow)
	}
	scratch.planeOffsets = resizeSlice(scratch.planeOffsets, planeUnitRowCount)
	list, passed, recordSize := c.index.getList(0), vector.ListPositions(scratch.planeOffsets, masks), c.quantizer.getRecordSize()
	if cosine > 0 {
		const deviationCount = marginDeviationCount + windowDeviationCount
		passed = c.windowQuery.FilterRows(passed, list.records[firstRow*recordSize:], recordSize, min(cosine, maxWindowCosine), deviationCount)
	}
	for offsets := range slices.Chunk(passed, len(scratch.products)) {
		c.refinePositions(&list, &c.terms, firstRow, offsets, scratch)
	}
	if cosine > 0 && c.index.hasMappedCodes() { // FilterRows has also read the records that it removed.
		c.index.verifyRecords(list.records[firstRow*recordSize:], vector.ListPositions(scratch.planeOffsets, masks))
	}
}
