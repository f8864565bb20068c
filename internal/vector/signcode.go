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

const (
	// A table has 16 entries and is stored four times: a broadcast load would compete with the lookups
	// for the CPU's shuffle units.
	tableBytes = 64
	// maxTableEntry lets four entries be added in a byte. The four such sums of 64 components are then
	// averaged pairwise, rounding up, and the averages are added in 16 bits.
	maxTableEntry = 63
	// The mean and the variance of the rounding error of 64 components, in table steps: 16 entries
	// (variance 1/12 each), two averages of weight 2 and one of weight 4 (mean 1/4, variance 1/16).
	roundingBias, roundingVariance = 2, 16.0/12 + 1.5
)

// SignTables holds, for each 4 components of a query, the quantized dot products with all 16 sign patterns.
type SignTables struct {
	entries   []byte
	dimension int
	// The dot product of the query and a sign code is about offset + step*(sum of averages).
	step, offset float32
}

// Build fills the tables for query, reusing their memory.
func (t *SignTables) Build(query []float32) {
	checkLength(len(query), PadDimension(len(query)))
	tableCount := len(query) / 4
	if cap(t.entries) < tableBytes*tableCount {
		t.entries = make([]byte, tableBytes*tableCount)
	}
	t.entries, t.dimension = t.entries[:tableBytes*tableCount], len(query)
	var maxProduct float32 = minQuantizedMagnitude
	for start := 0; start < len(query); start += 4 {
		if product := sumMagnitudes((*[4]float32)(query[start:])); product > maxProduct {
			maxProduct = product
		}
	}
	maxEntry := float32(min(maxTableEntry, 4*math.MaxUint16/tableCount))
	entryStep := 2 * maxProduct / maxEntry
	t.step, t.offset = 4*entryStep, -maxProduct*float32(tableCount)-roundingBias*entryStep*float32(len(query)/64)
	inverseStep, midpoint := 1/entryStep, maxEntry/2+0.5
	if activeInstructionSet != portable {
		fillSignTablesAVX2(&t.entries[0], &query[0], len(query), inverseStep, midpoint)
		return
	}
	for table := range tableCount {
		for signs := range 16 { // the portable scan reads only the first copy
			entry := midpoint
			for bit, value := range query[4*table:][:4] {
				entry += value * inverseStep * float32(1-2*(signs>>bit&1))
			}
			t.entries[tableBytes*table+signs] = byte(entry)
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
	return float64(t.step) / 4 * math.Sqrt(roundingVariance*float64(t.dimension/64))
}

// ScanBlocks lists, in ascending order, the position 64*j+i of each row i of block j whose bit is set in
// masks[j] and that has bias - scale*(product+margin) <= limit, where product is the dot product of
// the query and the row's signs. The result aliases buffer, which has room for every row. Rows whose
// bit is clear do not affect the result, so they may be written concurrently.
//
// It also prefetches the stride bytes at records[position*stride] for each listed position, which
// overlaps their memory latency with the scan.
func (t *SignTables) ScanBlocks(buffer []uint32, masks []uint64, blocks, records []byte, stride int, margin, limit float32) []uint32 {
	blockSize, offset := GetSignBlockSize(t.dimension), t.offset+margin
	checkLength(len(blocks), len(masks)*blockSize)
	buffer = buffer[:len(masks)*BlockRowCount]
	switch {
	case len(masks) == 0:
	case activeInstructionSet == avx512:
		return buffer[:scanSignBlocksAVX512(&buffer[0], &blocks[0], &t.entries[0], t.dimension, &masks[0], len(masks), &records[0], stride, t.step, offset, limit)]
	case activeInstructionSet == avx2:
		return buffer[:scanSignBlocksAVX2(&buffer[0], &blocks[0], &t.entries[0], t.dimension, &masks[0], len(masks), &records[0], stride, t.step, offset, limit)]
	}
	positions := buffer[:0]
	for blockIndex, mask := range masks {
		for ; mask != 0; mask &= mask - 1 {
			if row := bits.TrailingZeros64(mask); t.scoreRow(blocks[blockIndex*blockSize:], row, offset) <= limit {
				positions = append(positions, uint32(blockIndex*BlockRowCount+row))
			}
		}
	}
	return positions
}

func (t *SignTables) scoreRow(block []byte, blockRow int, offset float32) float32 {
	lineCount, column, sum := t.dimension/8, getSignColumn(blockRow), 0
	average := func(a, b int) int { return (a + b + 1) / 2 }
	for firstLine := 0; firstLine < lineCount; firstLine += 8 {
		var sums [4]int
		for line := range 8 {
			signs, tables := block[(firstLine+line)*BlockRowCount+column], (*[2 * tableBytes]byte)(t.entries[(firstLine+line)*2*tableBytes:])
			sums[line/2] += int(tables[signs&15]) + int(tables[tableBytes+signs>>4])
		}
		sum += average(average(sums[0], sums[1]), average(sums[2], sums[3]))
	}
	factors := binary.LittleEndian.Uint32(block[lineCount*BlockRowCount+4*blockRow:])
	return math.Float32frombits(factors&^0xffff) - math.Float32frombits(factors<<16)*(float32(sum)*t.step+offset)
}
