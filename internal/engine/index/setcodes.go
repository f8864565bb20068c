package index

import (
	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// Below these sizes a float32 scan is as fast as byte codes plus a rerank, and needs 20% less memory.
	minByteCodedRowCount  = 128
	minByteCodedDimension = 40
	// byteFactorBytes follow the codes in a byte record: float32 step, error norm and row norm.
	byteFactorBytes = 12
	// Byte codes bound the distances of vectors with a norm in this range, or 0.
	minByteCodedNorm, maxByteCodedNorm = 1e-15, 1e15
	// centroidSampleRowCount rows give a tile's centroid a squared error below 1% of the rows' variance.
	centroidSampleRowCount = 128
)

// codeTile holds the codes of tileRowCount consecutive rows of a Set. Each tile has its own centroid,
// which follows drifting data.
type codeTile struct {
	codeArray
	centroid []float32
}

func getByteRecordSize(dimension int) int {
	return vector.PadDimension(dimension) + byteFactorBytes
}

func (s *Set) encodeByteRecords(startRow, endRow uint32) {
	storage, recordSize := s.storage.Load(), getByteRecordSize(s.dimension)
	records := storage.byteRecords
	if records == nil {
		startRow = 0
	}
	if slotCount := int(s.slotCount); len(records) < slotCount*recordSize {
		expectedCount := max(slotCount, s.expectedRowCount)
		records = make([]byte, max(slotCount, min(expectedCount+expectedCount/4, MinIndexedRowCount))*recordSize)
		copy(records, storage.byteRecords)
	}
	for row := startRow; row < endRow; row++ {
		values, record := s.GetVector(row), records[int(storage.getSlot(row))*recordSize:][:recordSize]
		step, errorNorm := vector.QuantizeToBytes(wire.CastFromBytes[int8](record[:s.dimension]), values)
		norm := vector.ComputeNorm(values)
		switch {
		case norm == 0:
			step, errorNorm = 0, 0
		case norm < minByteCodedNorm || norm > maxByteCodedNorm:
			step, errorNorm, norm = 0, float32(infinity), 0
		case s.space == collection.SpaceCosine:
			step, errorNorm, norm = step/float32(norm), errorNorm/float32(norm), 1
		}
		putFloats(record[recordSize-byteFactorBytes:], step, errorNorm, float32(norm))
	}
	if len(records) != len(storage.byteRecords) {
		s.storage.Store(&setStorage{chunks: storage.chunks, slots: storage.slots, byteRecords: records})
	}
}

func (s *Set) encodeTiles(startRow, endRow int) {
	storage := s.storage.Load()
	if s.encoder == nil {
		s.encoder, startRow = newRowEncoder(trainQuantizer(s.space, s.sampleRows(0, endRow, 4*centroidSampleRowCount))), 0
	}
	tiles, q := storage.tiles, s.encoder.quantizer
	for row := startRow; row < endRow; row++ {
		if row/tileRowCount == len(tiles) {
			// The centroid is that of the tile's own rows as far as they exist, and of the preceding rows otherwise.
			sampleEndRow := min(endRow, row+tileRowCount)
			mean := computeScaledMean(s.space, q.inputScale, s.sampleRows(sampleEndRow-tileRowCount, sampleEndRow, centroidSampleRowCount))
			tile := codeTile{centroid: make([]float32, q.paddedDimension), codeArray: codeArray{
				blocks:  make([]byte, tileRowCount/vector.BlockRowCount*q.getBlockSize()),
				records: make([]byte, tileRowCount*q.getRecordSize()),
			}}
			q.transformVector(tile.centroid, s.encoder.scratch, mean, 1)
			tiles = append(tiles, tile)
		}
		tile := &tiles[row/tileRowCount]
		s.encoder.encodeRow(tile.codeArray, row%tileRowCount, s.GetVector(uint32(row)), tile.centroid)
	}
	if len(tiles) != len(storage.tiles) {
		s.storage.Store(&setStorage{chunks: storage.chunks, slots: storage.slots, quantizer: q, tiles: tiles})
	}
}

// sampleRows returns the vectors of count evenly spaced rows of [startRow, endRow).
func (s *Set) sampleRows(startRow, endRow, count int) [][]float32 {
	sample := make([][]float32, count)
	for index := range sample {
		sample[index] = s.GetVector(uint32(startRow + index*(endRow-startRow)/count))
	}
	return sample
}

// scanByteRecords bounds the distance of every allowed row of a Set. The bounds follow from the
// Cauchy-Schwarz inequality, so the result after the rerank is that of an exact search.
// queryNorm is in [minByteCodedNorm, maxByteCodedNorm].
func (s *search) scanByteRecords(partIndex int, filter *rowFilter, records []byte, queryNorm float64) {
	dimension := len(s.query.Vector)
	s.queryBytes = resizeSlice(s.queryBytes, vector.PadDimension(dimension))
	clear(s.queryBytes[dimension:])
	queryStep, queryErrorNorm := vector.QuantizeToBytes(s.queryBytes[:dimension], s.query.Vector)
	// distance = offset + squareWeight*|row|^2 - productWeight*query.row
	offset, squareWeight, productWeight := 1.0, 0.0, 1.0
	switch s.query.Space {
	case collection.SpaceL2:
		offset, squareWeight, productWeight = queryNorm*queryNorm, 1, 2
	case collection.SpaceCosine:
		productWeight = 1 / queryNorm
	case collection.SpaceInnerProduct:
	}
	// The error of a product is at most |quantized query|*|row error| + |query error|*|row|.
	errorNormWeight := productWeight * (queryNorm + float64(queryErrorNorm))
	normWeight := productWeight * (float64(queryErrorNorm) + relativeRoundingError*queryNorm)
	productWeight *= float64(queryStep)
	storage, recordSize, cursor, scratch := s.parts[partIndex].Set.storage.Load(), getByteRecordSize(dimension), 0, &s.scratch
	var slotBuffer [len(scratch.rows)]uint32
	for rows := filter.readBatch(&cursor, scratch.rows[:]); len(rows) > 0; rows = filter.readBatch(&cursor, scratch.rows[:]) {
		products, slots := scratch.products[:len(rows)], storage.getSlots(rows, slotBuffer[:])
		vector.ComputeByteProducts(products, s.queryBytes, records, recordSize, slots)
		threshold := s.candidates.getThreshold()
		for index, row := range rows {
			factors := (*[byteFactorBytes]byte)(records[(int(slots[index])+1)*recordSize-byteFactorBytes:])[:]
			step, errorNorm, norm := readFloat(factors), readFloat(factors[4:]), readFloat(factors[8:])
			constant := offset + squareWeight*norm*norm
			distance := constant - productWeight*step*float64(products[index])
			margin := errorNormWeight*errorNorm + normWeight*norm + relativeRoundingError*constant
			if lower := distance - margin; lower <= threshold {
				s.candidates.addRowLocked(partIndex, boundedRow{lower, distance + margin, row})
				threshold = s.candidates.getThreshold()
			}
		}
	}
}
