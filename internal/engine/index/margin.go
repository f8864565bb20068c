package index

import (
	"math"
	"sync/atomic"
)

// A row is refined if its 1-bit estimate is within a margin of the threshold, and reranked if its 4-bit estimate
// is. The margins are counts of standard deviations, and they set recall. See journal/search-cascade.md.
const (
	// nibbleDeviationCount is the 4-bit margin.
	nibbleDeviationCount = 2.2
	// The 1-bit margin is at least signDeviationCount, or largeSignDeviationCount in a full scan of at least
	// largeRowCount allowed rows, where refinement would otherwise cost more than the scan.
	signDeviationCount, largeSignDeviationCount = 1.7, 1.1
	largeRowCount                               = 1 << 18
	// These are the two margins of a plane scan. They are wider, because its predicted threshold has no 4-bit margin.
	planeDeviationCount, largePlaneDeviationCount = 2.3, 1.7
	// SmallResultCount: a search for fewer rows has a tight threshold, so a wide margin refines few rows.
	SmallResultCount      = 5
	maxSignDeviationCount = 2.3
	// Duplicates are missed together, and a result that consists of them is like a result of one row.
	duplicateSignDeviationCount = 2.1
	// Below lowDimension, neighbouring rows have nearly equal errors, which then do not average out over a
	// result. Both margins are lowDimensionDeviationCount there.
	lowDimension, lowDimensionDeviationCount = 16, 3.5

	// At the smallest margin, a search for k of n rows without structure, the hardest case, refines about
	// budgetFactor * sqrt(k*n) rows. A search that has refined fewer widens its
	// margin by marginGain times the logarithm of the ratio.
	budgetFactor = 3.6
	marginGain   = 2
)

func getNibbleDeviationCount(dimension int) float64 {
	if dimension < lowDimension {
		return lowDimensionDeviationCount
	}
	return nibbleDeviationCount
}

// getDuplicateSpread returns the share of an error interval within which the count best of distinct rows lie
// with a probability of about 1e-4.
func getDuplicateSpread(count int) float64 { return float64(min(count-4, 8)) / 36 }

// signMargin is the 1-bit margin of one search. Clusters make the threshold tight, which loses
// more results at a given margin but refines fewer rows, so the search spends the difference on a wider one.
type signMargin struct {
	// listDeviationCount applies to IVF lists, planeDeviationCount to sign planes, and minDeviationCount to other full scans.
	listDeviationCount, planeDeviationCount, minDeviationCount float64
	resultCount                                                int
	// deviationCount holds the bits of the present margin of full scans.
	deviationCount                   atomic.Uint64
	scannedRowCount, refinedRowCount atomic.Int64
}

// reset prepares a search whose full scans have allowedCount rows.
func (m *signMargin) reset(query *Query, allowedCount int) {
	m.resultCount, m.listDeviationCount, m.minDeviationCount = query.Count, signDeviationCount, signDeviationCount
	m.planeDeviationCount = planeDeviationCount
	switch {
	case len(query.Vector) < lowDimension:
		m.listDeviationCount, m.minDeviationCount = lowDimensionDeviationCount, lowDimensionDeviationCount
	case query.Count < SmallResultCount:
		m.listDeviationCount, m.minDeviationCount = maxSignDeviationCount, maxSignDeviationCount
	case allowedCount >= largeRowCount:
		m.minDeviationCount, m.planeDeviationCount = largeSignDeviationCount, largePlaneDeviationCount
	}
	m.deviationCount.Store(math.Float64bits(m.minDeviationCount))
	m.scannedRowCount.Store(0)
	m.refinedRowCount.Store(0)
}

// recordUnit adapts the margin after a work unit of a full scan.
func (m *signMargin) recordUnit(scannedRowCount, refinedRowCount int) {
	scanned, refined := float64(m.scannedRowCount.Add(int64(scannedRowCount))), float64(m.refinedRowCount.Add(int64(refinedRowCount)))
	budget := budgetFactor * math.Sqrt(float64(m.resultCount)*scanned)
	deviationCount := largeSignDeviationCount + marginGain*math.Log((budget+1)/(refined+1))
	m.deviationCount.Store(math.Float64bits(max(m.minDeviationCount, min(deviationCount, maxSignDeviationCount))))
}

func (c *codeScan) getSignDeviationCount() float64 {
	if c.scansPlanes() && c.search.candidates.hasDuplicates.Load() {
		return planeDeviationCount
	} else if c.scansPlanes() {
		return c.search.margin.planeDeviationCount
	}
	deviationCount := math.Float64frombits(c.search.margin.deviationCount.Load())
	if c.method == scanNearestLists {
		deviationCount = c.search.margin.listDeviationCount
	}
	if c.search.candidates.hasDuplicates.Load() {
		return max(deviationCount, duplicateSignDeviationCount)
	}
	return deviationCount
}
