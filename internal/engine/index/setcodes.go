package index

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// Below these sizes a float32 scan is as fast as byte codes plus a rerank, and needs 20% less memory.
	minByteCodedRowCount  = 64
	minByteCodedDimension = 40
	// Byte codes bound the distances of vectors with a norm in this range, or 0.
	minByteCodedNorm, maxByteCodedNorm = 1e-15, 1e15
	// Below minApproximateRowCount rows, a tile would be larger than the vectors, and its setup as slow as an int8 scan.
	minApproximateRowCount = 512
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
	return vector.PadDimension(dimension) + vector.ByteFactorBytes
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
		putFloats(record[recordSize-vector.ByteFactorBytes:], step, errorNorm, float32(norm))
	}
	s.codedSlotCount.Store(s.slotCount)
	if len(records) != len(storage.byteRecords) {
		s.storage.Store(&setStorage{chunks: storage.chunks, slots: storage.slots, byteRecords: records})
	}
}

func (s *Set) encodeTiles(startRow, endRow int) {
	storage := s.storage.Load()
	if s.encoder == nil {
		s.encoder, startRow = newRowEncoder(trainQuantizer(s.space, s.sampleRows(0, endRow, 4*centroidSampleRowCount), 0)), 0
	}
	tiles, q := storage.tiles, s.encoder.quantizer
	for row := startRow; row < endRow; row++ {
		if row/tileRowCount == len(tiles) {
			// The centroid is that of the tile's own rows as far as they exist, and of the preceding rows otherwise.
			sampleEndRow := min(endRow, row+tileRowCount)
			mean := computeScaledMean(s.space, q.inputScale, s.sampleRows(max(0, sampleEndRow-tileRowCount), sampleEndRow, centroidSampleRowCount))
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
	if s.hasAliases {
		// Zero vectors are then placeholders, which would move the centroid away from the searched rows.
		isZero := func(values []float32) bool { return vector.ComputeNorm(values) == 0 }
		nonzero := slices.DeleteFunc(slices.Clone(sample), isZero)
		if len(nonzero) > 0 {
			return nonzero
		}
	}
	return sample
}
