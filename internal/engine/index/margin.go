package index

// marginDeviationCount is a margin in standard deviations of an estimate's error. A row is refined if its 1-bit estimate is
// within it of the threshold, and reranked if its 4-bit estimate is. Similar rows and similar queries share their errors, which
// then average out neither over a result nor over a workload. So a miss must be rare for every single row.
const marginDeviationCount = 3.5

// scanMargins are those of the codes that an Index has in memory, in standard deviations.
type scanMargins struct {
	sign, twoBits float64
	// upperShare is the margin of an upper bound, as a share of that of the lower bound. An upper bound that is too low
	// repeats the scan, and so costs time but no recall.
	upperShare float64
}

var (
	defaultMargins = scanMargins{marginDeviationCount, marginDeviationCount, 2.5 / marginDeviationCount}
	// distinctMargins apply if Build has found no similar rows. A row that is missed then takes no other with it. They
	// save three quarters of the disk reads, for 0.0005 of recall (journal/decisions/disk-tier.md).
	distinctMargins = scanMargins{3, 2.5, 1.5 / 2.5}
	// largeDistinctMargins replace those in a large search. They halve both the second bits and the records that it reads,
	// for 0.01 of recall (journal/decisions/scan-kernels.md).
	largeDistinctMargins = scanMargins{2, 2, 1.5 / 2}
)

// minLargeSearchRowCount is the size from which the 1-bit scan and the second bits are most of a search's cost.
const minLargeSearchRowCount = 1 << 20

// selectForSearch returns the margins for a search of rowCount rows.
func (m scanMargins) selectForSearch(rowCount int) scanMargins {
	if m == distinctMargins && rowCount >= minLargeSearchRowCount {
		return largeDistinctMargins
	}
	return m
}

// SmallResultCount is the least number of rows from which a threshold is predicted. That of fewer rows varies too much.
const SmallResultCount = 5
