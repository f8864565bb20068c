package vector

import (
	"math"
	"math/bits"
)

// The tables of each 64 components form two groups. The entries of a group are added in one byte, and the average
// of the two sums, rounded up, is added in 16 bits.
const (
	// A narrow table has 16 entries and is stored twice: a broadcast load would compete with the lookups
	// for the CPU's shuffle units.
	narrowTableBytes = 32
	wideTableBytes   = 64
	// termCount values define a table: up to 6 components, and the sum of their magnitudes.
	termCount = 7
	// maxGroupRounding bounds what rounding adds to the sum of a group.
	maxGroupRounding = 4
	// The mean and the variance of the error of an average, and the variance of that of an entry, in table steps.
	averageBias, averageVariance, entryVariance = 0.5, 0.25, 1.0 / 12
)

// tableLayout describes the tables of 64 components.
type tableLayout struct {
	tableBytes, firstGroupTableCount int
	// components lists, for each table, the component of each index bit.
	components [][]uint8
}

var (
	// narrowLayout, for AVX2 and the portable scan, has one table per nibble of the signs.
	narrowLayout = tableLayout{narrowTableBytes, 8, func() (components [][]uint8) {
		for first := uint8(0); first < 64; first += 4 {
			components = append(components, []uint8{first, first + 1, first + 2, first + 3})
		}
		return components
	}()}
	// wideLayout, for AVX-512, has one table for the low six bits of each byte, and one for the high two of three bytes.
	wideLayout = tableLayout{wideTableBytes, 5, [][]uint8{
		{0, 1, 2, 3, 4, 5}, {8, 9, 10, 11, 12, 13}, {16, 17, 18, 19, 20, 21}, {6, 7, 14, 15, 22, 23},
		{24, 25, 26, 27, 28, 29}, {32, 33, 34, 35, 36, 37}, {40, 41, 42, 43, 44, 45}, {30, 31, 38, 39, 46, 47},
		{48, 49, 50, 51, 52, 53}, {56, 57, 58, 59, 60, 61}, {54, 55, 62, 63},
	}}
)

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
	layout, chunkCount := &narrowLayout, len(query)/64
	if activeInstructionSet == avx512 {
		layout = &wideLayout
	}
	tableCount := chunkCount * len(layout.components)
	if t.dimension = len(query); len(t.terms) != tableCount*termCount || len(t.entries) != tableCount*layout.tableBytes {
		// The Go allocator aligns a power of two to a cache line.
		t.terms, t.entries = make([]float32, tableCount*termCount), make([]byte, tableCount*layout.tableBytes, 1<<bits.Len(uint(tableCount*layout.tableBytes-1)))
	}
	totalMagnitude, maxGroupMagnitude := t.fillTerms(query, layout)
	entryStep := 2 * maxGroupMagnitude / float32(min(math.MaxUint8, math.MaxUint16/chunkCount)-maxGroupRounding)
	t.step, t.offset = 2*entryStep, -float32(totalMagnitude)-averageBias*entryStep*float32(chunkCount)
	t.errorDeviation = float64(entryStep) * math.Sqrt(entryVariance*float64(tableCount)+averageVariance*float64(chunkCount))
	switch activeInstructionSet {
	case avx512:
		fillSignTablesAVX512(&t.entries[0], &t.terms[0], tableCount, 1/entryStep)
	case avx2:
		fillSignTablesAVX2(&t.entries[0], &t.terms[0], tableCount, 1/entryStep)
	case portable, neon:
		for table := range tableCount {
			terms := t.terms[table*termCount:][:termCount]
			for signs := range 16 { // the portable scan reads only the first copy
				entry := terms[termCount-1]
				for bit, value := range terms[:4] {
					entry += value * float32(1-2*(signs>>bit&1))
				}
				t.entries[narrowTableBytes*table+signs] = byte(entry/entryStep + 0.5)
			}
		}
	}
}

// fillTerms returns the sum of the magnitudes of all components, and the largest such sum of a group.
func (t *SignTables) fillTerms(query []float32, layout *tableLayout) (totalMagnitude float64, maxGroupMagnitude float32) {
	maxGroupMagnitude, terms := minQuantizedMagnitude, t.terms
	for ; len(query) > 0; query = query[64:] {
		values := (*[64]float32)(query)
		var groupMagnitudes [2]float32
		for table, components := range layout.components {
			var magnitude float32
			for bit, component := range components {
				terms[bit] = values[component%64]
				magnitude += math.Float32frombits(math.Float32bits(values[component%64]) &^ (1 << 31))
			}
			terms[termCount-1], terms = magnitude, terms[termCount:]
			if table < layout.firstGroupTableCount {
				groupMagnitudes[0] += magnitude
			} else {
				groupMagnitudes[1] += magnitude
			}
		}
		totalMagnitude += float64(groupMagnitudes[0] + groupMagnitudes[1])
		maxGroupMagnitude = max(maxGroupMagnitude, groupMagnitudes[0], groupMagnitudes[1])
	}
	return totalMagnitude, maxGroupMagnitude
}

// GetErrorDeviation returns the standard deviation of the error that table quantization adds to a product.
func (t *SignTables) GetErrorDeviation() float64 { return t.errorDeviation }
