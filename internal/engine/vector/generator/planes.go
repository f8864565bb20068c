package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	// A group has 2^adderLevelCount planes, each described by a vector.planeTerm.
	adderLevelCount                = 4
	planeTermBytes, inversionField = 16, 8

	ternaryParity = 0x96
	// ternaryCarry derives the carry of a full adder from two of its inputs and, as the middle operand, their sum with the third.
	ternaryCarry = 0xb2
)

// addCarrySave adds the bits of first and second to those of sum, and returns the carries.
func (set instructionSet) addCarrySave(sum, first, second VecVirtual) VecVirtual {
	if set.registerBytes == 64 {
		VPTERNLOGD(U8(ternaryParity), second, first, sum)
		VPTERNLOGD(U8(ternaryCarry), second, sum, first)
		return first
	}
	difference := set.newRegister()
	VPXOR(first, second, difference)
	VPAND(second, first, first)
	VPAND(difference, sum, second)
	VPXOR(difference, sum, sum)
	VPOR(second, first, first)
	return first
}

// generatePlaneAdder generates the assembly form of vector.planeAddition. For each cache line that it adds, it prefetches
// one of each plane of prefetchedTerms.
func generatePlaneAdder(set instructionSet) {
	declareFunction("addPlaneGroup"+set.name, "func(masks, counters, source *uint64, counterStride, sourceStride, levelCount, lineCount int, "+
		"planes, terms *byte, prefetched uintptr, prefetchedTerms *byte)")
	masks, counters, source := loadParameter("masks"), loadParameter("counters"), loadParameter("source")
	planes, terms := loadParameter("planes"), loadParameter("terms")
	prefetched, prefetchedTerms, levelsEnd := loadParameter("prefetched"), loadParameter("prefetchedTerms"), loadParameter("levelCount")
	SHLQ(U8(6), levelsEnd)
	locatePlane := func(base, terms Register, index, displacement int) Mem {
		offset := GP64()
		MOVQ(formAddress(terms, index*planeTermBytes), offset)
		return Mem{Base: base, Index: offset, Scale: 1, Disp: displacement}
	}
	emitLoop("line", loadParameter("lineCount"), 1, func() {
		for start := 0; start < cacheLineBytes; start += set.registerBytes {
			var sums [adderLevelCount]VecVirtual
			for level := range sums {
				sums[level] = set.newRegister()
				VMOVUPS(formAddress(source, level*cacheLineBytes+start), sums[level])
			}
			// addPlanes adds 2^level planes from firstIndex on, and returns the carries into level.
			var addPlanes func(firstIndex, level int) VecVirtual
			addPlanes = func(firstIndex, level int) VecVirtual {
				if level > 0 {
					return set.addCarrySave(sums[level-1], addPlanes(firstIndex, level-1), addPlanes(firstIndex+1<<(level-1), level-1))
				}
				if firstIndex*set.registerBytes%cacheLineBytes == start {
					PREFETCHT0(locatePlane(prefetched, prefetchedTerms, firstIndex, 0))
				}
				mismatches := set.newRegister()
				VBROADCASTSS(formAddress(terms, firstIndex*planeTermBytes+inversionField), mismatches)
				VXORPS(locatePlane(planes, terms, firstIndex, start), mismatches, mismatches)
				return mismatches
			}
			carries := addPlanes(0, adderLevelCount)
			for level, sum := range sums {
				VMOVUPS(sum, formAddress(counters, level*cacheLineBytes+start))
			}
			offset, label, previous, sum := GP64(), fmt.Sprint("level_", start), set.newRegister(), set.newRegister()
			MOVQ(U32(adderLevelCount*cacheLineBytes), offset)
			Label(label)
			VMOVUPS(Mem{Base: source, Index: offset, Scale: 1, Disp: start}, previous)
			VXORPS(previous, carries, sum)
			VANDPS(previous, carries, carries)
			VMOVUPS(sum, Mem{Base: counters, Index: offset, Scale: 1, Disp: start})
			advancePointers(cacheLineBytes, offset)
			CMPQ(offset, levelsEnd)
			JB(LabelRef(label))
			VANDNPS(formAddress(masks, start), carries, carries)
			VMOVUPS(carries, formAddress(masks, start))
		}
		advancePointers(cacheLineBytes, masks, planes, prefetched)
		ADDQ(resolveAddress(Param("counterStride")), counters)
		ADDQ(resolveAddress(Param("sourceStride")), source)
	})
	emitReturn()
}
