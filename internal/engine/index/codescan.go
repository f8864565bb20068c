package index

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
)

const (
	// tileRowCount rows are scanned between threshold updates. Their sign blocks (104 KiB at 384
	// dimensions) stay in the L2 cache while the queries of a shared pass scan them in turn.
	tileRowCount   = 2048
	tileBlockCount = tileRowCount / vector.BlockRowCount
	// unitTileCount tiles form a work unit: about 70 us for one query, and 0.3 ms for 16 that share it.
	unitTileCount = 16
	unitRowCount  = unitTileCount * tileRowCount
	// gatherCostRatio is the cost of scoring one 4-bit record at a random address, in rows of a 1-bit scan.
	gatherCostRatio = 40
	// setupCost is that of transforming a query, and centroidCost that of ranking one list.
	setupCost, centroidCost = 512, 8
	// batchRowCount bounds the rows of one gather or fetch.
	batchRowCount = 256
)

// scanScratch holds the buffers of one scanning goroutine.
type scanScratch struct {
	pipeline      scanPipeline
	scanIndexes   []int
	rows          [batchRowCount]uint32
	positions     [tileRowCount]uint32
	products      [tileRowCount]float32
	bounded       []boundedRow
	lists         listQueue
	isListVisited []bool
	// query serves the scans that have no own query.
	query       codeQuery
	listIndexes [batchRowCount]uint32
	listScores  [batchRowCount]float32

	planeScanner vector.PlaneScanner
	planeMasks   []uint64
	planeOffsets []uint32
}

type scanMethod uint8

const (
	// scanAllTiles scans the 1-bit codes of every row. Concurrent queries can share its pass.
	scanAllTiles scanMethod = iota
	// scanNearestLists scans the 1-bit codes of the IVF lists that may hold a result.
	scanNearestLists
	// gatherAllowedRows scores the 4-bit codes of the allowed rows.
	gatherAllowedRows
)

// codeScan is the work of one search on one part that has 1-bit and 4-bit codes.
type codeScan struct {
	scanTarget
	scanSchedule
	// ownQuery is the query of a full scan, whose units run on several goroutines.
	ownQuery codeQuery
	// terms belong to the only list of an Index.
	terms centroidTerms
	// These are set if the scan reads sign planes.
	planeQuery  vector.PlaneQuery
	windowQuery vector.WindowQuery
	queryNorm   float64
	// bitmap is the storage for an allowed-row list converted to a bitmap.
	bitmap []uint64
}

// scanTarget holds the fields of a codeScan that reference the caller's memory.
type scanTarget struct {
	search    *search
	partIndex int
	filter    rowFilter
	method    scanMethod
	// cost is in rows of a 1-bit scan.
	cost      int
	query     *codeQuery
	quantizer *quantizer
	// Either index or tiles is set.
	index *Index
	tiles []codeTile
}

// chooseMethod selects the cheapest method, and sets its cost.
func (c *codeScan) chooseMethod() {
	filter, cost := &c.filter, c.filter.rowCount
	if c.method = scanAllTiles; c.index != nil && c.index.HasLists() {
		// The lists that can be skipped are unknown before the scan, and may be none.
		c.method, cost = scanNearestLists, cost+centroidCost*c.index.listCount
	}
	if gatherCost := gatherCostRatio * filter.allowedCount; gatherCost <= cost {
		c.method, cost = gatherAllowedRows, gatherCost
	} else if filter.rows != nil {
		c.bitmap = resizeSlice(c.bitmap, (filter.rowCount+63)/64)
		clear(c.bitmap)
		vector.SetBits(c.bitmap, filter.rows)
		filter.bitmap, filter.rows = c.bitmap, nil
	}
	c.cost = setupCost + cost
}

func sumCosts(scans []*codeScan) (cost int) {
	for _, scan := range scans {
		cost += scan.cost
	}
	return cost
}

// prepareQuery transforms the query into destination. It returns false if the codes cannot represent it.
func (c *codeScan) prepareQuery(destination *codeQuery) bool {
	c.query = destination
	query, needsTables := &c.search.query, c.method != gatherAllowedRows && !c.scansPlanes()
	if !destination.prepareQuery(c.quantizer, query.Vector, needsTables, query.IsCopyLookup()) {
		return false
	}
	if c.index != nil && !c.index.HasLists() {
		c.terms = destination.computeCentroidTerms(c.index.getCentroid(0))
	}
	if c.scansPlanes() {
		c.preparePlaneQuery()
	}
	return true
}

// getUnitCount returns the number of independent work units of the scan.
func (c *codeScan) getUnitCount() int {
	if c.scansPlanes() {
		return (c.filter.rowCount + planeUnitRowCount - 1) / planeUnitRowCount
	}
	if c.method == scanAllTiles {
		return (c.filter.rowCount + unitRowCount - 1) / unitRowCount
	}
	return 1
}

// runWholeScan runs all units of the only element of scans.
func runWholeScan(scans []*codeScan, scratch *scanScratch) {
	switch c := scans[0]; {
	case c.method == scanAllTiles:
		for unit := range c.getUnitCount() {
			scanUnit(scans, unit, scratch)
		}
	case !c.prepareQuery(&scratch.query):
		c.search.addUnboundedRows(c.partIndex, &c.filter, scratch)
	case c.method == scanNearestLists:
		c.scanNearestLists(scratch)
	case c.index == nil:
		c.gatherSetRows(scratch)
	case c.index.HasLists():
		c.gatherListRows(scratch)
	default:
		c.gatherIndexRows(scratch)
	}
}

// codeList is a range of positions in a code array that share a centroid.
type codeList struct {
	codeArray
	centroid   []float32
	start, end int
	// The row at a position is rows[position], or firstRow+position if rows is nil.
	rows     []uint32
	firstRow int
}

func (c *codeScan) getTile(tileIndex int) codeList {
	start := tileIndex * tileRowCount
	end := min(start+tileRowCount, c.filter.rowCount)
	if c.index != nil {
		return codeList{codeArray: c.index.codeArray, centroid: c.index.getCentroid(0), start: start, end: end}
	}
	tile := &c.tiles[tileIndex]
	return codeList{codeArray: tile.codeArray, centroid: tile.centroid, end: end - start, firstRow: start}
}

var fullMasks = slices.Repeat([]uint64{math.MaxUint64}, tileBlockCount)

// fillAllowedMasks sets masks to the allowed positions of list in the sign blocks from firstBlock on.
func (c *codeScan) fillAllowedMasks(masks []uint64, list *codeList, firstBlock int) {
	start, bitmap := firstBlock*vector.BlockRowCount, c.filter.bitmap
	switch {
	case bitmap == nil:
		copy(masks, fullMasks)
	case list.rows == nil:
		clear(masks[copy(masks, bitmap[min((list.firstRow+start)/64, len(bitmap)):]):])
	default:
		for index := range masks {
			var mask uint64
			for bit, row := range list.rows[start+64*index : min(start+64*index+64, list.end)] {
				if wordIndex := int(row / 64); wordIndex < len(bitmap) {
					mask |= (bitmap[wordIndex] >> (row % 64) & 1) << (bit & 63)
				}
			}
			masks[index] = mask
		}
	}
	masks[0] &^= getLowBits(list.start - start)
	masks[len(masks)-1] &= getLowBits(list.end - start - 64*(len(masks)-1))
}

// refinePositions bounds the distances at the positions firstPosition+offsets[i] of list with the 4-bit codes.
func (c *codeScan) refinePositions(list *codeList, terms *centroidTerms, firstPosition int, offsets []uint32, scratch *scanScratch) {
	products, recordSize := scratch.products[:len(offsets)], c.quantizer.getRecordSize()
	records := list.records[firstPosition*recordSize:]
	vector.ComputeNibbleProducts(products, c.query.bytes, records, recordSize, offsets)
	defer c.index.verifyRecords(records, offsets)
	bounded, threshold := scratch.bounded[:0], c.search.candidates.getThreshold()
	limit := float64(c.query.getScoreLimit(terms, threshold))
	step, productOffset := c.query.byteStep, terms.nibbleMargin-c.query.nibbleOffset
	for index, offset := range offsets {
		factors := getRecordFactors(records, recordSize, offset)
		if readFloat(factors[4:])-readFloat(factors)*(step*float64(products[index])+productOffset) <= limit {
			lower, upper := c.query.boundDistance(terms, factors, products[index])
			position := firstPosition + int(offset)
			row := uint32(list.firstRow + position)
			if list.rows != nil {
				row = list.rows[position]
			}
			if c.filter.isExcluded == nil || !c.filter.isExcluded(row) {
				bounded = append(bounded, boundedRow{lower, upper, row})
			}
		}
	}
	c.search.candidates.addRows(c.partIndex, bounded)
	scratch.bounded = bounded
}
