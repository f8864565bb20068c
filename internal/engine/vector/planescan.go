package vector

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	lineWordCount = cacheLineBytes / 8
	// planePrefetchLineCount lines of each plane of a group cover the DRAM latency at the bandwidth of one core.
	planePrefetchLineCount = 8
	// minLevelCount leaves the groups of weight 2 the five counter bits that the kernel needs.
	minLevelCount = 6
)

// PlaneScanner holds the buffers of a scan of sign planes. The zero value is ready for use.
//
// Each row has a counter that overflows when its mismatch count exceeds the limit. The counters are bit-sliced: those of
// PlaneLineRowCount rows take one cache line per bit, called a level.
type PlaneScanner struct {
	// counters starts with the initial value for all lines.
	counters []uint64
}

// ScanPlanes clears the bits of masks whose rows have a mismatch count above limit >= 0. Bit 0 is firstRow. That row and the
// number of bits are multiples of PlaneLineRowCount.
func (s *PlaneScanner) ScanPlanes(masks []uint64, query *PlaneQuery, planes []byte, firstRow, limit int) {
	lineCount, levelCount := len(masks)/lineWordCount, max(bits.Len(uint(limit)), minLevelCount)
	checkLength(len(masks), lineCount*lineWordCount)
	checkLength(len(planes), query.dimension*query.planeSize)
	planes = planes[firstRow/8 : len(planes)-query.planeSize+firstRow/8+lineCount*cacheLineBytes : len(planes)]
	stride := levelCount * lineWordCount
	if wordCount := (1 + lineCount) * stride; len(s.counters) < wordCount {
		// The Go allocator aligns a power of two to a cache line.
		s.counters = make([]uint64, 1<<bits.Len(uint(wordCount-1)))
	}
	for index := range stride {
		s.counters[index] = uint64(limit>>(index/lineWordCount)&1) - 1
	}
	// Groups of weight 1 come first. The lowest level does not change after them.
	for group := range slices.Backward(query.groupMagnitudes) {
		shift := query.getWeightShift(group)
		addition := planeAddition{
			masks: masks, counters: s.counters[stride+shift*lineWordCount:], counterStride: stride, levelCount: levelCount - shift,
			planes: planes, terms: query.terms[group*PlaneGroupSize:][:PlaneGroupSize],
		}
		if addition.source, addition.sourceStride = addition.counters, stride; group == len(query.groupMagnitudes)-1 {
			addition.source, addition.sourceStride = s.counters[shift*lineWordCount:], 0
		}
		// The last lines of a group prefetch the first ones of the next group.
		splitLine := max(lineCount-planePrefetchLineCount, 0)
		addition.addLines(0, splitLine, planePrefetchLineCount, &addition.terms[0])
		addition.addLines(splitLine, lineCount, 0, &query.terms[max(group-1, 0)*PlaneGroupSize])
	}
}

// planeAddition adds the mismatches in one group of planes to source, writes the sums to counters, and clears the bits of
// masks whose counters overflow. Strides are in words per line.
type planeAddition struct {
	masks, counters, source                 []uint64
	counterStride, sourceStride, levelCount int
	planes                                  []byte
	terms                                   []planeTerm
}

// addLines adds the lines [startLine, endLine). It prefetches as many from prefetchedLine on, in the group that starts at prefetchedTerms.
func (a *planeAddition) addLines(startLine, endLine, prefetchedLine int, prefetchedTerms *planeTerm) {
	if activeInstructionSet == portable || startLine == endLine {
		for wordIndex := startLine * lineWordCount; wordIndex < endLine*lineWordCount; wordIndex++ {
			a.addWord(wordIndex)
		}
		return
	}
	addPlaneGroup := addPlaneGroupAVX2
	if activeInstructionSet == avx512 {
		addPlaneGroup = addPlaneGroupAVX512
	}
	addPlaneGroup(&a.masks[startLine*lineWordCount], &a.counters[startLine*a.counterStride], &a.source[startLine*a.sourceStride],
		8*a.counterStride, 8*a.sourceStride, a.levelCount, endLine-startLine, &a.planes[startLine*cacheLineBytes], (*byte)(unsafe.Pointer(&a.terms[0])),
		uintptr(unsafe.Pointer(&a.planes[0]))+uintptr(prefetchedLine*cacheLineBytes), (*byte)(unsafe.Pointer(prefetchedTerms)))
}

func (a *planeAddition) addWord(wordIndex int) {
	line, column := wordIndex/lineWordCount, wordIndex%lineWordCount
	var addends [PlaneGroupSize]uint64
	for index, term := range a.terms {
		addends[index] = binary.LittleEndian.Uint64(a.planes[term.offset+8*wordIndex:]) ^ term.inversion
	}
	// Each level replaces pairs of addends with their carries.
	for level := range a.levelCount {
		sum := a.source[line*a.sourceStride+level*lineWordCount+column]
		for pair := range max(PlaneGroupSize/2>>level, 1) {
			first, second := addends[2*pair], addends[2*pair+1]
			addends[2*pair+1], addends[pair], sum = 0, first&second|(first^second)&sum, first^second^sum
		}
		a.counters[line*a.counterStride+level*lineWordCount+column] = sum
	}
	a.masks[wordIndex] &^= addends[0]
}
