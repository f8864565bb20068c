package index

import (
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// byteRoundingError covers the float32 arithmetic of the exact distance and of its bounds.
const byteRoundingError = 2 * relativeRoundingError

// maxPrefetchedChunkCount bounds the chunk addresses that a scan prefetches for its rerank.
const maxPrefetchedChunkCount = 256

// byteScanner holds the buffers of scanByteRecords.
type byteScanner struct {
	query  vector.ByteQuery
	bounds []vector.Bounds
	slots  [batchRowCount]uint32
}

// prepareQuery returns the terms to add to the lower and the upper bound of each row.
func (b *byteScanner) prepareQuery(query *Query, queryNorm float64) (lowerOffset, upperOffset float64) {
	step, errorNorm := b.query.SetValues(query.Vector)
	// distance = offset + squareWeight*|row|^2 - productWeight*query.row
	offset, squareWeight, productWeight := 1.0, 0.0, 1.0
	switch query.Space {
	case collection.SpaceL2:
		offset, squareWeight, productWeight = queryNorm*queryNorm, 1, 2
	case collection.SpaceCosine:
		productWeight = 1 / queryNorm
	case collection.SpaceInnerProduct:
		offset = 0
	}
	// The error of a product is at most |quantized query|*|row error| + |query error|*|row|.
	b.query.Weights = vector.ByteWeights{
		Product: float32(-productWeight * step), Square: float32(squareWeight),
		ErrorMargin:  float32(productWeight * (queryNorm + errorNorm)),
		NormMargin:   float32(productWeight * (errorNorm + byteRoundingError*queryNorm)),
		SquareMargin: float32(byteRoundingError * squareWeight),
	}
	return offset * (1 - byteRoundingError), offset * (1 + byteRoundingError)
}

// scanByteRecords bounds the distance of every allowed row of a Set. The bounds follow from the
// Cauchy-Schwarz inequality, so the result after the rerank is that of an exact search.
// queryNorm is in [minByteCodedNorm, maxByteCodedNorm].
func (s *search) scanByteRecords(partIndex int, filter *rowFilter, storage *setStorage, queryNorm float64) {
	scanner, records := &s.byteScanner, storage.byteRecords
	vector.Prefetch(storage.slots)
	lowerOffset, upperOffset := scanner.prepareQuery(&s.query, queryNorm)
	slotCount := min(int(s.parts[partIndex].Set.codedSlotCount.Load()), len(records)/getByteRecordSize(len(s.query.Vector)))
	scanner.bounds = resizeSlice(scanner.bounds, max(slotCount, batchRowCount))
	bounds := scanner.bounds
	// Memory is fastest in the order of the slots, which is worth reading some that no allowed row has.
	isConsecutive := 4*filter.allowedCount >= 3*slotCount
	if isConsecutive {
		scanner.query.ComputeConsecutiveBounds(bounds[:slotCount], records)
	}
	vector.Prefetch(storage.chunks[:min(len(storage.chunks), maxPrefetchedChunkCount)])
	cursor, limit := 0, s.candidates.getThreshold()-lowerOffset
	for rows := filter.readBatch(&cursor, s.scratch.rows[:]); len(rows) > 0; rows = filter.readBatch(&cursor, s.scratch.rows[:]) {
		if !isConsecutive {
			scanner.query.ComputeBounds(bounds[:len(rows)], records, storage.getSlots(rows, scanner.slots[:]))
		}
		for index, row := range rows {
			if isConsecutive {
				index = int(storage.getSlot(row))
			}
			if lower := float64(bounds[index].Lower); lower <= limit {
				s.candidates.addRowLocked(partIndex, boundedRow{lowerOffset + lower, upperOffset + float64(bounds[index].Upper), row})
				limit = s.candidates.getThreshold() - lowerOffset
			}
		}
	}
}
