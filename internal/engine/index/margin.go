package index

import "math"

// The margins are in standard deviations of an estimate's error.
const (
	// marginDeviationCount applies to every code and every part. A row is refined if its 1-bit and 2-bit estimates are within
	// it of the threshold, and reranked if its 4-bit estimate is. Similar rows and similar queries share their errors, which
	// then average out neither over a result nor over a workload. So a miss must be rare for every single row, whatever the
	// other rows are (journal/bugs/j11-low-recall-of-single-topics.md).
	marginDeviationCount = 5.0
	// upperMarginShare is the margin of a scan's upper bound, as a share of that of the lower bound. An upper bound that is too
	// low repeats the scan, and so costs time but no recall.
	upperMarginShare = 2.5 / marginDeviationCount
)

// getNibbleErrorFactor returns nibbleErrorFactor for the rows with the largest errors. A 4-bit code clips a component at 2.7
// standard deviations, and one component of 4 has the squared error of clippedComponentCount others.
func getNibbleErrorFactor(independentComponentCount float64) float64 {
	const clippedComponentCount = 128
	return nibbleErrorFactor * math.Sqrt(1+clippedComponentCount/independentComponentCount)
}

// SmallResultCount is the least number of rows from which a threshold is predicted. That of fewer rows varies too much.
const SmallResultCount = 5
