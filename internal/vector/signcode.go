package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// BlockRowCount is the number of rows in a sign block. For a padded dimension D, a block holds:
//
//	D/8 lines of 64 bytes: byte 4*(row%16) + row/16 of line i holds the sign bits (1 is negative) of
//	                       components 8i to 8i+7 of row
//	64 factor pairs:       bfloat16 scale, bfloat16 bias, in row order
//
// The column order makes the sums of consecutive rows end in consecutive 32-bit lanes.
const BlockRowCount = 64

// GetSignBlockSize returns the size in bytes of a sign block.
func GetSignBlockSize(paddedDimension int) int { return BlockRowCount * (paddedDimension/8 + 4) }

func getSignColumn(blockRow int) int { return blockRow%16*4 + blockRow/16%4 }

// RoundUpToBfloat16 returns the smallest bfloat16 value that is at least value.
func RoundUpToBfloat16(value float32) float32 {
	word := math.Float32bits(value)
	if value > 0 {
		word += 0xffff
	}
	return math.Float32frombits(word &^ 0xffff)
}

// SetSignFactors stores the factors of a row. scale is a bfloat16 value. bias is rounded down, so that
// rounding never excludes a row from a scan.
func SetSignFactors(block []byte, blockRow int, scale, bias float32) {
	factors := block[len(block)-4*BlockRowCount:]
	binary.LittleEndian.PutUint32(factors[4*blockRow:], math.Float32bits(-RoundUpToBfloat16(-bias))|math.Float32bits(scale)>>16)
}

// SignTables holds, for each 4 components of a query, the quantized dot products with all 16 sign patterns.
type SignTables struct {
	entries []byte
	// The dot product of the query and a sign code is about offset + step*(sum of entries).
	step, offset float32
}

// Build fills the tables for query, reusing their memory.
func (t *SignTables) Build(query []float32) {
	checkLength(len(query), PadDimension(len(query)))
	tableCount := len(query) / 4
	if cap(t.entries) < 16*tableCount {
		t.entries = make([]byte, 16*tableCount)
	}
	t.entries = t.entries[:16*tableCount]
	var maxRange, rangeSum float32
	for start := 0; start < len(query); start += 4 {
		halfRange := sumMagnitudes((*[4]float32)(query[start:]))
		rangeSum += halfRange
		if halfRange > maxRange {
			maxRange = halfRange
		}
	}
	// The kernels add 4 entries in 8 bits and all entries in 16 bits.
	maxEntry := min(63, math.MaxUint16/tableCount)
	t.step, t.offset = 2*max(maxRange, minQuantizedMagnitude)/float32(maxEntry), -rangeSum
	inverseStep := 1 / t.step
	for table := range tableCount {
		components, entries := (*[4]float32)(query[4*table:]), (*[16]byte)(t.entries[16*table:])
		sum, difference := (components[0]+components[1])*inverseStep, (components[0]-components[1])*inverseStep
		highSum, highDifference := (components[2]+components[3])*inverseStep, (components[2]-components[3])*inverseStep
		midpoint := sumMagnitudes(components)*inverseStep + 0.5
		for index, high := range [4]float32{highSum, -highDifference, highDifference, -highSum} {
			high += midpoint
			entries[4*index], entries[4*index+1] = byte(high+sum), byte(high-difference)
			entries[4*index+2], entries[4*index+3] = byte(high+difference), byte(high-sum)
		}
	}
}

func sumMagnitudes(values *[4]float32) (sum float32) {
	for _, value := range values {
		sum += math.Float32frombits(math.Float32bits(value) &^ (1 << 31))
	}
	return sum
}

// GetErrorDeviation returns the standard deviation of the error that table quantization adds to a product.
func (t *SignTables) GetErrorDeviation() float64 {
	return float64(t.step) * math.Sqrt(float64(len(t.entries)/16)/12)
}

// ScanBlocks clears bit i of masks[j] if row i of block j has bias - scale*(product+margin) > limit,
// where product is the dot product of the query and the row's signs. The contents of rows whose bit
// is already clear do not affect the result, so they may be written concurrently.
func (t *SignTables) ScanBlocks(masks []uint64, blocks []byte, margin, limit float32) {
	dimension := len(t.entries) / 4
	blockSize := GetSignBlockSize(dimension)
	checkLength(len(blocks), len(masks)*blockSize)
	if len(masks) == 0 {
		return
	}
	offset := t.offset + margin
	switch activeInstructionSet {
	case avx512:
		scanSignBlocksAVX512(&blocks[0], &t.entries[0], dimension, &masks[0], len(masks), t.step, offset, limit)
	case avx2:
		scanSignBlocksAVX2(&blocks[0], &t.entries[0], dimension, &masks[0], len(masks), t.step, offset, limit)
	case portable:
		for blockIndex, mask := range masks {
			for ; mask != 0; mask &= mask - 1 {
				if row := bits.TrailingZeros64(mask); t.scoreRow(blocks[blockIndex*blockSize:], row, offset) > limit {
					masks[blockIndex] &^= 1 << row
				}
			}
		}
	}
}

func (t *SignTables) scoreRow(block []byte, blockRow int, offset float32) float32 {
	lineCount, column, sum := len(t.entries)/32, getSignColumn(blockRow), 0
	for line := range lineCount {
		signs, entries := block[line*BlockRowCount+column], (*[32]byte)(t.entries[32*line:])
		sum += int(entries[signs&15]) + int(entries[16+signs>>4])
	}
	factors := binary.LittleEndian.Uint32(block[lineCount*BlockRowCount+4*blockRow:])
	return math.Float32frombits(factors&^0xffff) - math.Float32frombits(factors<<16)*(float32(sum)*t.step+offset)
}
