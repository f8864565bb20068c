package index

import (
	"context"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
)

// See journal/decisions/search-ivf.md for the measurements behind these constants.
const (
	calibrationQueryCount, calibratedResultCount = 256, 10
	// maxCalibrationRoundLength bounds the cost of rows that the 1-bit codes cannot tell apart.
	maxCalibrationRoundLength = 512
	// calibratedListRecall is the share of true neighbours that must lie in the probed lists.
	calibratedListRecall = 0.985
	// maxProbedShare: an index whose neighbours are spread over more of its rows has one list, and second bits
	// instead: without structure, too many rows are within the 1-bit error of the last result.
	maxProbedShare = 0.4
	// maxSampleProbedShare is the same bound for the estimate from the training sample, which saves the
	// assignment of all rows. Neighbours within a sample are farther apart, so it is looser.
	maxSampleProbedShare = 0.5
	sampleQueryCount     = 64
	sampleNeighborCount  = 3
	sampleListRecall     = 0.9
	// duplicateCosine: a row whose residual is this well aligned with a calibration query's is excluded
	// from its neighbours. A duplicate shares the query's list, which a fresh query's neighbours need not.
	duplicateCosine = 0.85
)

// calibrationQuery is a row that was not used to train the centroids.
type calibrationQuery struct {
	row    uint32
	values []float32
}

// countPrecedingRows returns, for each list, the number of rows in the lists that query probes before it.
func countPrecedingRows(query *codeQuery, lists *listCentroids, listRowCounts []int) []int {
	var queue listQueue
	queue.rankLists(query, lists)
	counts, total := make([]int, len(listRowCounts)), 0
	for len(queue.lists) > 0 {
		listIndex := queue.popNearestList(query, lists)
		counts[listIndex], total = total, total+listRowCounts[listIndex]
	}
	return counts
}

// computeQuantile returns the quantile of values, which it sorts, or fallback if there are none.
func computeQuantile(values []int, quantile float64, fallback int) int {
	if len(values) == 0 {
		return fallback
	}
	slices.Sort(values)
	return values[int(quantile*float64(len(values)))]
}

// estimateProbedShare returns the share of the sample that queries must probe to find their nearest sample rows.
func estimateProbedShare(q *quantizer, lists *listCentroids, sample []float32, sampleLists []uint32, queries []calibrationQuery) float64 {
	listRowCounts := make([]int, len(lists.spreads))
	for _, listIndex := range sampleLists {
		listRowCounts[listIndex]++
	}
	var query codeQuery
	var nearest nearestRows
	var depths []int
	for index := 0; index < len(queries); index += calibrationQueryCount / sampleQueryCount {
		if !query.prepareQuery(q, queries[index].values, false, false) {
			continue
		}
		nearest.reset(sampleNeighborCount)
		for row := range sampleLists {
			nearest.addRow(scoredRow{distance: query.scoreCentroid(sample[row*q.paddedDimension:][:q.paddedDimension]), row: uint32(row)})
		}
		precedingRowCounts := countPrecedingRows(&query, lists, listRowCounts)
		for _, neighbor := range nearest.rows {
			depths = append(depths, precedingRowCounts[sampleLists[neighbor.row]])
		}
	}
	return float64(computeQuantile(depths, sampleListRecall, len(sampleLists))) / float64(len(sampleLists))
}

// calibrateProbes returns how many rows a query must probe to reach
// calibratedListRecall. It ranks neighbours by their 4-bit bounds in a scan of all lists, so it reads no
// float32 vector.
func calibrateProbes(ctx context.Context, x *Index, queries []calibrationQuery) (probeRowCount uint32, _ error) {
	listRowCounts := make([]int, x.listCount)
	for listIndex := range listRowCounts {
		list := x.getList(listIndex)
		listRowCounts[listIndex] = list.end - list.start
	}
	var depths []int
	distantCount := 0
	var prepared codeQuery
	state, encoder, allowed := new(search), newRowEncoder(x.quantizer), make([]uint64, (x.rowCount+63)/64)
	for _, query := range queries {
		if !prepared.prepareQuery(x.quantizer, query.values, false, false) {
			continue
		}
		allowDistinctRows(allowed, x, encoder, query)
		// The search reads float32 vectors only if a handful of rows is allowed; zeros then leave no bounds.
		parts := []Part{{Index: x, AllowedBitmap: allowed, Fetch: func(context.Context, []uint32, []float32) error { return nil }}}
		if err := state.collectCandidates(ctx, nil, Query{Space: x.space, Vector: query.values, Count: calibratedResultCount}, parts, infinity); err != nil {
			return 0, err
		}
		for length := state.getFirstRoundLength(); length <= maxCalibrationRoundLength; length *= roundGrowth {
			if err := state.refineNearestRows(ctx, state.estimates.limit, length); err != nil {
				return 0, err
			}
		}
		neighbors, precedingRowCounts := state.candidates.upperBounds.rows, countPrecedingRows(&prepared, &x.listCentroids, listRowCounts)
		for _, neighbor := range neighbors {
			depth := precedingRowCounts[x.findList(x.getPosition(neighbor.row))] + 1
			if depths = append(depths, depth); float64(depth) > maxProbedShare*float64(x.rowCount) {
				distantCount++
			}
		}
		if float64(distantCount-1) > (1-calibratedListRecall)*float64(len(queries)*calibratedResultCount) {
			return uint32(x.rowCount), nil // The other queries cannot bring the quantile below maxProbedShare.
		}
	}
	return uint32(computeQuantile(depths, calibratedListRecall, x.rowCount)), nil
}

// allowDistinctRows sets allowed to all rows except the query's own row and its duplicates.
func allowDistinctRows(allowed []uint64, x *Index, encoder *rowEncoder, query calibrationQuery) {
	for index := range allowed {
		allowed[index] = math.MaxUint64
	}
	list, residual := x.getList(x.findList(x.getPosition(query.row))), encoder.transformed
	encoder.transformRow(residual, query.values)
	vector.ScaleAndSubtract(residual, residual, 1, list.centroid)
	codes := make([]int8, len(residual))
	vector.QuantizeToBytes(codes, residual)
	var codeSum, squaredNorm float64
	for _, code := range codes {
		codeSum, squaredNorm = codeSum+float64(code), squaredNorm+float64(code)*float64(code)
	}
	minProduct := duplicateCosine*nibbleMagnitude*math.Sqrt(squaredNorm*float64(len(codes))) + vector.NibbleMidpoint*codeSum
	positions, products := make([]uint32, list.end-list.start), make([]float32, list.end-list.start)
	for index := range positions {
		positions[index] = uint32(list.start + index)
	}
	vector.ComputeNibbleProducts(products, codes, x.records, x.getRecordSize(), positions)
	for index, position := range positions {
		if row := x.getRow(position); float64(products[index]) >= minProduct || row == query.row {
			allowed[row/64] &^= 1 << (row % 64)
		}
	}
}
