package index

import (
	"math"

	"github.com/nerola/logvec/internal/engine/vector"
)

// List radii and second bits derive from the 4-bit records. Build stores them. Earlier formats lack them, so
// OpenStorage derives them, and a search treats all formats alike.

// The norm of a residual is its record's scale times the product of its direction and its decoded 4-bit code. That
// product is at most sqrt(paddedDimension) times the inverse of the code's step, which maxNibbleMagnitude rounds up,
// plus a rounding error whose standard deviation is 0.29. maxNibbleRoundingError is 7 of those.
const maxNibbleMagnitude, maxNibbleRoundingError = 3, 2

func (x *Index) deriveMissingSections(formatVersion uint32) {
	if x.HasLists() {
		x.computeListRadii()
		x.copiedBytes += 8 * len(x.listRadii)
		return
	}
	secondBitSize, blockSize := vector.GetSecondBitSize(x.paddedDimension), x.getBlockSize()
	x.secondBits = make([]byte, x.rowCount*secondBitSize)
	x.copiedBytes += len(x.secondBits)
	needsBlocks := formatVersion == planeFormatVersion
	if needsBlocks {
		x.blocks = make([]byte, countBlocks(x.rowCount)*blockSize)
		x.copiedBytes += len(x.blocks)
	}
	x.visitRecords(func(position int, record []byte) {
		destination := x.secondBits[position*secondBitSize:][:secondBitSize]
		block, blockRow := x.locateSigns(position)
		nibbles, factors := record[:x.paddedDimension/2], record[x.paddedDimension/2:]
		if needsBlocks {
			vector.DeriveSigns(block, blockRow, nibbles)
		}
		// The centroid is zero, so every code has the same bias.
		ratios, scale, bias := vector.DeriveSecondBits(destination, block, blockRow, nibbles), readFloat32(factors), readFloat32(factors[4:])
		putFloats(destination[secondBitSize-recordFactorBytes:], scale*ratios.TwoBits, bias)
		if needsBlocks {
			vector.SetSignFactors(block, blockRow, vector.RoundUpToBfloat16(scale*ratios.Sign), bias)
		} else if blockRow == vector.BlockRowCount-1 || position == x.rowCount-1 {
			x.verifyCodes(block)
		}
	})
}

// visitRecords passes a verified copy of each record to visit, without its checksum.
func (x *Index) visitRecords(visit func(position int, record []byte)) {
	const maxBatchBytes = 256 << 10
	batchLength := min(x.rowCount, maxBatchBytes/x.recordStride)
	buffer := make([]byte, batchLength*x.recordStride)
	for start := 0; start < x.rowCount; start += batchLength {
		recordCount := min(batchLength, x.rowCount-start)
		x.copyRecords(buffer[:recordCount*x.recordStride], start)
		for index := range recordCount {
			visit(start+index, buffer[index*x.recordStride:][:x.getRecordSize()])
		}
	}
}

func (x *Index) computeListRadii() {
	x.listRadii = make([]float64, x.listCount)
	listIndex, normPerScale := 0, maxNibbleMagnitude*math.Sqrt(float64(x.paddedDimension))+maxNibbleRoundingError
	x.visitRecords(func(position int, record []byte) {
		for position >= int(x.listEnds[listIndex]) {
			listIndex++
		}
		factors := record[len(record)-recordFactorBytes:]
		x.listRadii[listIndex] = max(x.listRadii[listIndex], minResidualNorm, readFloat(factors)*normPerScale)
		if math.IsInf(readFloat(factors[4:]), -1) {
			x.listRadii[listIndex] = infinity
		}
	})
}
