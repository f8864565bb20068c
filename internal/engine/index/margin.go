package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
)

// The margins are in standard deviations of an estimate's error. A row is refined if its 1-bit and 2-bit estimates are within
// their margins of the threshold, and reranked if its 4-bit estimate is.
const (
	// marginDeviationCount is the wide margin. Similar rows with one rotation share their errors, and are missed together. So
	// a miss must be rare for every single one of them (journal/bugs/j11-low-recall-of-single-topics.md).
	marginDeviationCount = 5.0
	// upperMarginShare is the margin of a scan's upper bound, as a share of that of the lower bound. An upper bound that is too
	// low repeats the scan, and so costs time but no recall.
	upperMarginShare = 0.5
	// A narrow margin applies to the rows whose errors are independent: those of an Index with its own rotation that are not
	// similar to another of its rows. Two misses in one result are then as rare as one miss with the wide margin. It needs
	// minNarrowRowCount allowed rows in the search, below which it saves little, and minNarrowDimension components, below which
	// similar rows are not found reliably. See journal/decisions/narrow-margins.md.
	minNarrowRowCount, minNarrowDimension = 1 << 14, 128
	// If more than one row in maxRetestedRowRatio is similar, a wide 1-bit test of all rows is cheaper than a second test of those.
	// Grouped copies do not count, because omitLaterTies removes most of them.
	maxRetestedRowRatio = 4
)

// deviationCounts holds the margins of the codes in memory and of the 4-bit code.
type deviationCounts struct{ scan, nibble float64 }

var (
	wideDeviationCounts   = deviationCounts{marginDeviationCount, marginDeviationCount}
	narrowDeviationCounts = deviationCounts{3.5, 3.5}
	// With lists, the rows near a query have correlated residuals also if they are not marked as similar.
	listDeviationCounts = deviationCounts{4, 4}
	// One miss is a large share of a result below SmallResultCount rows.
	smallResultDeviationCounts = deviationCounts{4.5, 4.5}
)

// SmallResultCount is the least number of rows from which a threshold is predicted. That of fewer rows varies too much.
const SmallResultCount = 5

// getNibbleErrorFactor returns nibbleErrorFactor for the rows with the largest errors. A 4-bit code clips a component at 2.7
// standard deviations, and one component of 4 has the squared error of clippedComponentCount others.
func getNibbleErrorFactor(independentComponentCount float64) float64 {
	const clippedComponentCount = 128
	return nibbleErrorFactor * math.Sqrt(1+clippedComponentCount/independentComponentCount)
}

// rareProducts holds, for each code of an Index without lists, a product with the query that few unrelated rows reach. A row
// that reaches it keeps the wide margin, which then costs almost nothing. So a narrow margin loses only rows that are about
// as near as the nearest unrelated ones.
type rareProducts struct{ rareSignProduct, rareTwoBitProduct, rareNibbleProduct float64 }

// The product of a query and the code of an unrelated row is Gaussian. Its deviation is the query's norm times the root
// mean square of the code. 2% of such rows exceed rareSignDeviationCount, and 0.007% rareTwoBitDeviationCount. Together
// they keep all wide margins for a row whose true product is 6.4 deviations: a cosine of 0.33 at 384 dimensions.
const (
	rareSignDeviationCount, rareTwoBitDeviationCount, rareNibbleDeviationCount = 2.05, 3.8, 5.7
	twoBitMagnitude                                                            = 0.94
)

// selectMargins follows codeQuery.prepareQuery, and precedes the computation of any centroidTerms.
func (c *codeScan) selectMargins() {
	x, query := c.index, &c.search.query
	c.rareProducts = rareProducts{infinity, infinity, infinity}
	if x == nil || x.similarBitmap == nil || x.dimension < minNarrowDimension || !query.allowsNarrowMargins || query.IsCopyLookup() ||
		c.method == refineFlatRecords {
		return
	}
	switch {
	case query.Count < SmallResultCount:
		c.query.narrowDeviationCounts = smallResultDeviationCounts
	case x.HasLists():
		c.query.narrowDeviationCounts = listDeviationCounts
	default:
		c.query.narrowDeviationCounts = narrowDeviationCounts
	}
	if !x.HasLists() {
		norm := vector.ComputeNorm(c.query.transformed)
		c.rareProducts = rareProducts{
			rareSignDeviationCount * norm, rareTwoBitDeviationCount * twoBitMagnitude * norm, rareNibbleDeviationCount * nibbleMagnitude * norm,
		}
	}
}

// getRowMargins returns the margins of the row at position of an Index.
func (c *codeScan) getRowMargins(terms *centroidTerms, position uint32, hasRareProduct bool) *codeMargins {
	if hasRareProduct || c.index.similarRowCount > 0 && c.index.isSimilar(position) {
		return &terms.codeMargins
	}
	return &terms.narrow
}

// selectSignMargin returns the margin of the 1-bit kernel at the score limit. If it is below the wide one, the similar rows
// need a second test.
func (c *codeScan) selectSignMargin(terms *centroidTerms, limit float32) float64 {
	if x := c.index; x != nil && x.similarRowCount-len(x.copies) <= x.rowCount/maxRetestedRowRatio {
		return widenMargin(terms.narrow.signMargin, terms.signMargin, (x.typicalBias-float64(limit))/x.typicalSignScale-c.rareSignProduct)
	}
	return terms.signMargin
}

// selectTwoBitMargin returns a margin that suffices for every row of the blockCount blocks from firstPosition on.
func (c *codeScan) selectTwoBitMargin(terms *centroidTerms, limit float32, firstPosition, blockCount int) float64 {
	x := c.index
	if x.similarRowCount > 0 && countSetBits(x.similarBitmap[firstPosition/vector.BlockRowCount:][:blockCount]) > 0 {
		return terms.twoBitMargin
	}
	return widenMargin(terms.narrow.twoBitMargin, terms.twoBitMargin, (x.typicalBias-float64(limit))/x.typicalTwoBitScale-c.rareTwoBitProduct)
}

// widenMargin clamps rareMargin, at which a typical row with a rare product passes. That may be NaN.
func widenMargin(narrow, wide, rareMargin float64) float64 {
	if rareMargin > narrow {
		return min(rareMargin, wide)
	}
	return narrow
}
