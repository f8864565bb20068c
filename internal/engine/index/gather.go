package index

import "github.com/nerola/logvec/internal/engine/vector"

// maxUnpublishedRowCount bounds the rows that a gather over lists accepts before it updates the threshold.
const maxUnpublishedRowCount = 16

func (c *codeScan) gatherSetRows(scratch *scanScratch) {
	cursor := 0
	for rows := c.filter.readBatch(&cursor, scratch.rows[:]); len(rows) > 0; rows = c.filter.readBatch(&cursor, scratch.rows[:]) {
		for len(rows) > 0 {
			list, positions := c.getTile(int(rows[0])/tileRowCount), scratch.positions[:0]
			for ; len(rows) > 0 && int(rows[0]) < list.firstRow+tileRowCount; rows = rows[1:] {
				positions = append(positions, rows[0]%tileRowCount)
			}
			terms := c.query.computeCentroidTerms(list.centroid)
			c.refinePositions(&list, &terms, 0, positions, scratch)
		}
	}
}

func (c *codeScan) gatherIndexRows(scratch *scanScratch) {
	list, cursor := c.index.getList(0), 0
	for rows := c.filter.readBatch(&cursor, scratch.rows[:]); len(rows) > 0; rows = c.filter.readBatch(&cursor, scratch.rows[:]) {
		c.refinePositions(&list, &c.terms, 0, rows, scratch)
	}
}

// gatherListRows gathers across lists, because a selective filter leaves too few rows per list to prefetch.
// It reads a centroid only if its codes do not exclude the row.
func (c *codeScan) gatherListRows(scratch *scanScratch) {
	x, recordSize, cursor, candidates := c.index, c.quantizer.getRecordSize(), 0, &c.search.candidates
	bounds := newCentroidBounds(c.query, &x.listCentroids)
	widestTerms := c.query.deriveTerms(0, bounds.maxSquaredDistance)
	for rows := c.filter.readBatch(&cursor, scratch.rows[:]); len(rows) > 0; rows = c.filter.readBatch(&cursor, scratch.rows[:]) {
		positions, products := scratch.positions[:len(rows)], scratch.products[:len(rows)]
		listIndexes, listScores := scratch.listIndexes[:len(rows)], scratch.listScores[:len(rows)]
		for index, row := range rows {
			positions[index] = x.positions[row]
		}
		for index, position := range positions {
			listIndexes[index] = uint32(x.findList(position))
		}
		vector.ComputeNibbleProducts(products, c.query.bytes, x.records, recordSize, positions)
		bounds.boundScores(listScores, listIndexes)
		bounded := scratch.bounded[:0]
		for index, position := range positions {
			factors := getRecordFactors(x.records, recordSize, position)
			widestTerms.base = float64(listScores[index])
			if lower, _ := c.query.boundDistance(&widestTerms, factors, products[index]); lower > candidates.getThreshold() {
				continue
			}
			terms := c.query.computeCentroidTerms(x.getCentroid(int(listIndexes[index])))
			lower, upper := c.query.boundDistance(&terms, factors, products[index])
			if bounded = append(bounded, boundedRow{lower, upper, rows[index]}); len(bounded) == maxUnpublishedRowCount {
				candidates.addRows(c.partIndex, bounded)
				bounded = bounded[:0]
			}
		}
		x.verifyRecords(x.records, positions)
		candidates.addRows(c.partIndex, bounded)
		scratch.bounded = bounded
	}
}
