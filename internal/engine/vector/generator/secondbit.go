package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// generateMaskedSums generates the kernels that add the query bytes whose bits are set in a record.
func generateMaskedSums() {
	reduceSum := func(set instructionSet, sum VecVirtual) Register {
		total := set.reduceLanes(VPADDD, sum)
		VCVTDQ2PS(total, total)
		return total
	}
	generateGather("sumMaskedBytesAVX512", func(query, record, dimension Register) Register {
		ones, sum := avx512.broadcastWord(0x01010101), avx512.newZeroRegisters(1)[0]
		emitLoop("dimensions", dimension, 64, func() {
			mask, selected := K(), ZMM()
			KMOVQ(formAddress(record, 0), mask)
			VMOVDQU8_Z(ones, mask, selected)
			VPDPBUSD(formAddress(query, 0), selected, sum)
			advancePointers(8, record)
			advancePointers(64, query)
		})
		return reduceSum(avx512, sum)
	})
	// Each 64-bit lane extracts one bit of all 8 bytes, so this kernel takes a transposed query.
	shifts := []Mem{
		declareConstant("lowBitShifts", U32(0), U32(0), U32(1), U32(1), U32(2), U32(2), U32(3), U32(3)),
		declareConstant("highBitShifts", U32(4), U32(4), U32(5), U32(5), U32(6), U32(6), U32(7), U32(7)),
	}
	byteOnes, wordOnes := declareConstant("byteOnes", U32(0x01010101)), declareConstant("wordOnes", U32(0x00010001))
	generateGather("sumMaskedBytesAVX2", func(query, record, dimension Register) Register {
		sum := avx2.newZeroRegisters(1)[0]
		emitLoop("dimensions", dimension, 64, func() {
			word, halves := YMM(), []VecVirtual{YMM(), YMM()}
			VPBROADCASTQ(formAddress(record, 0), word)
			for index, half := range halves {
				VPSRLVD(shifts[index], word, half)
				VPAND(byteOnes, half, half)
				VPMADDUBSW(formAddress(query, 32*index), half, half)
			}
			VPADDW(halves[1], halves[0], halves[0])
			VPMADDWD(wordOnes, halves[0], halves[0])
			VPADDD(halves[0], sum, sum)
			advancePointers(8, record)
			advancePointers(64, query)
		})
		return reduceSum(avx2, sum)
	})
}
