package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// maskedSumRowCount rows share the loads of the query, the loop and the reduction.
const maskedSumRowCount = 4

// generateMaskedSum generates a kernel that adds the query bytes whose bits are set in a record. prepare returns the
// step for 64 components.
func generateMaskedSum(set instructionSet, prepare func() func(sum VecVirtual, bits Mem, codes []VecVirtual)) {
	declareFunction("sumMaskedBytes"+set.name, "func(sums *float32, query *int8, dimension int, records *byte, stride int, rows *uint32, rowCount int)")
	output, query, rows, addWord := loadParameter("sums"), loadParameter("query"), loadParameter("rows"), prepare()
	records, stride, bitBytes := loadParameter("records"), loadParameter("stride"), loadParameter("dimension")
	SHRQ(U8(3), bitBytes)
	emitLoop("group", loadParameter("rowCount"), maskedSumRowCount, func() {
		sums, addresses, offset := set.newZeroRegisters(maskedSumRowCount), make([]Register, maskedSumRowCount), copyRegister(bitBytes)
		for index := range addresses {
			addresses[index] = locateRecord(records, stride, rows)
			advancePointers(4, rows)
		}
		Label("word")
		codes := make([]VecVirtual, 64/set.registerBytes)
		for index := range codes {
			codes[index] = set.newRegister()
			VMOVUPS(Mem{Base: query, Index: offset, Scale: 8, Disp: set.registerBytes*index - 64}, codes[index])
		}
		for index, address := range addresses {
			addWord(sums[index], Mem{Base: address, Index: offset, Scale: 1, Disp: -8}, codes)
		}
		SUBQ(U8(8), offset)
		JG(LabelRef("word"))
		upper := YMM()
		for index := 0; index < len(sums) && set.registerBytes == 64; index++ {
			VEXTRACTI64X4(U8(1), sums[index], upper)
			VPADDD(upper, sums[index].AsY(), sums[index].AsY())
		}
		total := YMM()
		VPHADDD(sums[1].AsY(), sums[0].AsY(), total)
		VPHADDD(sums[3].AsY(), sums[2].AsY(), upper)
		VPHADDD(upper, total, total)
		VEXTRACTI128(U8(1), total, upper.AsX())
		VPADDD(upper.AsX(), total.AsX(), total.AsX())
		VCVTDQ2PS(total.AsX(), total.AsX())
		VMOVUPS(total.AsX(), formAddress(output, 0))
		advancePointers(4*maskedSumRowCount, output)
	})
	emitReturn()
}

func generateMaskedSums() {
	generateMaskedSum(avx512, func() func(VecVirtual, Mem, []VecVirtual) {
		ones := avx512.broadcastWord(0x01010101)
		return func(sum VecVirtual, bits Mem, codes []VecVirtual) {
			mask, selected := K(), ZMM()
			KMOVQ(bits, mask)
			VMOVDQU8_Z(ones, mask, selected)
			VPDPBUSD(codes[0], selected, sum)
		}
	})
	shifts := []Mem{
		declareConstant("lowBitShifts", U32(0), U32(0), U32(1), U32(1), U32(2), U32(2), U32(3), U32(3)),
		declareConstant("highBitShifts", U32(4), U32(4), U32(5), U32(5), U32(6), U32(6), U32(7), U32(7)),
	}
	// Each 64-bit lane extracts one bit of all 8 bytes, so this kernel takes a transposed query.
	generateMaskedSum(avx2, func() func(VecVirtual, Mem, []VecVirtual) {
		byteOnes, wordOnes, shiftCounts := avx2.broadcastWord(0x01010101), avx2.broadcastWord(0x00010001), []VecVirtual{YMM(), YMM()}
		for index, register := range shiftCounts {
			VMOVDQU(shifts[index], register)
		}
		return func(sum VecVirtual, bits Mem, codes []VecVirtual) {
			word, halves := YMM(), []VecVirtual{YMM(), YMM()}
			VPBROADCASTQ(bits, word)
			for index, half := range halves {
				VPSRLVD(shiftCounts[index], word, half)
				VPAND(byteOnes, half, half)
				VPMADDUBSW(codes[index], half, half)
			}
			VPADDW(halves[1], halves[0], halves[0])
			VPMADDWD(wordOnes, halves[0], halves[0])
			VPADDD(halves[0], sum, sum)
		}
	})
}
