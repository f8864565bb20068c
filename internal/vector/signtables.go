package vector

import (
	"math"
	"math/bits"
)

// Narrow tables, for AVX2 and the portable scan, cover 4 components each.
const (
	// A narrow table has 16 entries and is stored twice: a broadcast load would compete with the lookups
	// for the CPU's shuffle units.
	narrowTableBytes = 32
	// maxNarrowEntry lets four entries be added in a byte. The four such sums of 64 components are then
	// averaged pairwise, rounding up, and the averages are added in 16 bits.
	maxNarrowEntry = 63
	// The mean and the variance of the rounding error of 64 components, in table steps: 16 entries
	// (variance 1/12 each), two averages of weight 2 and one of weight 4 (mean 1/4, variance 1/16).
	narrowRoundingBias, narrowRoundingVariance = 2, 16.0/12 + 1.5
)

// Wide tables, for AVX-512, cover 6 components each. Of the 11 tables of 64 components, the entries of the
// first wideGroupTableCount are added in one byte and the others in a second. The average of the two,
// rounded up, is added in 16 bits.
const (
	wideTableBytes      = 64
	wideTableCount      = len(wideTableComponents)
	wideGroupTableCount = 5
	// wideTermCount values define a table: its components, and the sum of their magnitudes.
	wideTermCount = 7
	// maxGroupRounding bounds what rounding adds to the sum of a group.
	maxGroupRounding = 3
	// 11 entries and one average of weight 2.
	wideRoundingBias, wideRoundingVariance = 0.5, 11.0/12 + 0.25
)

// wideTableComponents lists, for each table, the component of each index bit.
var wideTableComponents = [...][]uint8{
	{0, 1, 2, 3, 4, 5}, {8, 9, 10, 11, 12, 13}, {16, 17, 18, 19, 20, 21}, {6, 7, 14, 15, 22, 23},
	{24, 25, 26, 27, 28, 29}, {32, 33, 34, 35, 36, 37}, {40, 41, 42, 43, 44, 45}, {30, 31, 38, 39, 46, 47},
	{48, 49, 50, 51, 52, 53}, {56, 57, 58, 59, 60, 61}, {54, 55, 62, 63},
}

// SignTables holds, for each few components of a query, the quantized dot products with all their sign patterns.
type SignTables struct {
	entries   []byte
	terms     []float32
	dimension int
	// The dot product of the query and a sign code is about offset + step*(sum of averages).
	step, offset   float32
	errorDeviation float64
}

// Build fills the tables for query, reusing their memory.
func (t *SignTables) Build(query []float32) {
	checkLength(len(query), PadDimension(len(query)))
	t.dimension = len(query)
	if activeInstructionSet == avx512 {
		t.buildWideTables(query)
	} else {
		t.buildNarrowTables(query)
	}
}

// GetErrorDeviation returns the standard deviation of the error that table quantization adds to a product.
func (t *SignTables) GetErrorDeviation() float64 { return t.errorDeviation }

// resizeEntries allocates a power of two, which the Go allocator aligns to a cache line.
func (t *SignTables) resizeEntries(length int) {
	if cap(t.entries) < length {
		t.entries = make([]byte, 1<<bits.Len(uint(length-1)))
	}
	t.entries = t.entries[:length]
}

func getMagnitude(value float32) float32 {
	return math.Float32frombits(math.Float32bits(value) &^ (1 << 31))
}

func (t *SignTables) buildWideTables(query []float32) {
	chunkCount := len(query) / 64
	t.resizeEntries(chunkCount * wideTableCount * wideTableBytes)
	if len(t.terms) != chunkCount*wideTableCount*wideTermCount {
		t.terms = make([]float32, chunkCount*wideTableCount*wideTermCount)
	}
	var totalMagnitude float64
	var maxGroupMagnitude float32 = minQuantizedMagnitude
	for chunk := range chunkCount {
		values := (*[64]float32)(query[64*chunk:])
		var groupMagnitudes [2]float32
		for table, components := range &wideTableComponents {
			terms := (*[wideTermCount]float32)(t.terms[(chunk*wideTableCount+table)*wideTermCount:])
			var magnitude float32
			for bit, component := range components {
				terms[bit] = values[component%64]
				magnitude += getMagnitude(values[component%64])
			}
			terms[wideTermCount-1] = magnitude
			groupMagnitudes[min(table/wideGroupTableCount, 1)] += magnitude
		}
		totalMagnitude += float64(groupMagnitudes[0] + groupMagnitudes[1])
		maxGroupMagnitude = max(maxGroupMagnitude, groupMagnitudes[0], groupMagnitudes[1])
	}
	entryStep := 2 * maxGroupMagnitude / float32(min(math.MaxUint8, math.MaxUint16/chunkCount)-maxGroupRounding)
	t.step, t.offset = 2*entryStep, -float32(totalMagnitude)-wideRoundingBias*entryStep*float32(chunkCount)
	t.errorDeviation = float64(entryStep) * math.Sqrt(wideRoundingVariance*float64(chunkCount))
	fillSignTablesAVX512(&t.entries[0], &t.terms[0], chunkCount*wideTableCount, 1/entryStep)
}

func (t *SignTables) buildNarrowTables(query []float32) {
	tableCount, chunkCount := len(query)/4, len(query)/64
	t.resizeEntries(narrowTableBytes * tableCount)
	var maxProduct float32 = minQuantizedMagnitude
	for start := 0; start < len(query); start += 4 {
		values := (*[4]float32)(query[start:])
		if product := getMagnitude(values[0]) + getMagnitude(values[1]) + getMagnitude(values[2]) + getMagnitude(values[3]); product > maxProduct {
			maxProduct = product
		}
	}
	maxEntry := float32(min(maxNarrowEntry, 4*math.MaxUint16/tableCount))
	entryStep := 2 * maxProduct / maxEntry
	t.step, t.offset = 4*entryStep, -maxProduct*float32(tableCount)-narrowRoundingBias*entryStep*float32(chunkCount)
	t.errorDeviation = float64(entryStep) * math.Sqrt(narrowRoundingVariance*float64(chunkCount))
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
			t.entries[narrowTableBytes*table+signs] = byte(entry)
		}
	}
}
