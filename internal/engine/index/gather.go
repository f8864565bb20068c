package index

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
)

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

// gatherIndexRows scans the sign block of each allowed row. That costs three times as much as a record in memory,
// but saves nine tenths of the disk reads.
func (c *codeScan) gatherIndexRows(scratch *scanScratch) {
	x, positions, cursor := c.index, scratch.allowedPositions[:0], 0
	for rows := c.filter.readAllowedBatch(&cursor, scratch.rows[:]); len(rows) > 0; rows = c.filter.readAllowedBatch(&cursor, scratch.rows[:]) {
		for _, row := range rows {
			positions = append(positions, x.getPosition(row))
		}
	}
	if scratch.allowedPositions = positions; x.hasMappedCodes { // A block then costs more than a record.
		scratch.bounded = scratch.bounded[:0]
		for _, position := range positions {
			scratch.bounded = append(scratch.bounded, boundedRow{-infinity, infinity, position})
		}
		c.search.pending.addRows(c.partIndex, scratch.bounded)
		return
	}
	list, terms := x.getList(0), c.terms
	if x.HasLists() {
		slices.Sort(positions)
		list.end = 0
	}
	for len(positions) > 0 {
		if int(positions[0]) >= list.end {
			list = x.getList(x.findList(positions[0]))
			terms = c.query.computeCentroidTerms(list.centroid)
		}
		block := int(positions[0] / vector.BlockRowCount)
		end := uint32(min(list.end, (block+1)*vector.BlockRowCount))
		for list.blockMask = 0; len(positions) > 0 && positions[0] < end; positions = positions[1:] {
			list.blockMask |= 1 << (positions[0] % vector.BlockRowCount)
		}
		nextBlock := block
		if len(positions) > 0 {
			if nextBlock = int(positions[0] / vector.BlockRowCount); int(positions[0]) >= list.end {
				vector.Prefetch(x.getCentroid(x.findList(positions[0])))
			}
		}
		batch := scratch.pipeline.getNextBatch()
		batch.list = list
		batch.addMember(batchMember{scan: c, terms: terms})
		scratch.pipeline.runNextBatch(block, 1, list.getBlocks(nextBlock, 1, x.getBlockSize()), scratch)
	}
	scratch.pipeline.refinePendingBatch(scratch)
}
