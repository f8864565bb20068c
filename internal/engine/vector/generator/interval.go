package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// generateIntervalMarker generates the kernel that sets the bit of each value for which value+offset < limit as
// signed integers. offset and limit fill 64 bits with copies.
func generateIntervalMarker(valueBits int) {
	declareFunction(fmt.Sprintf("markInterval%dAVX2", valueBits),
		fmt.Sprintf("func(bitmap *uint64, values *uint%d, wordCount int, offset, limit uint64)", valueBits))
	bitmap, values, offset, limit := loadParameter("bitmap"), loadParameter("values"), YMM(), YMM()
	VPBROADCASTQ(resolveAddress(Param("offset")), offset)
	VPBROADCASTQ(resolveAddress(Param("limit")), limit)
	compareValues := func(firstIndex int, add, compare func(...Op)) VecVirtual {
		result := YMM()
		add(formAddress(values, firstIndex*valueBits/8), offset, result)
		compare(result, limit, result)
		return result
	}
	emitLoop("word", loadParameter("wordCount"), 1, func() {
		word := GP64()
		MOVQ(formAddress(bitmap, 0), word)
		for index := 0; index < 64; {
			bits, shift := GP64(), U8(index)
			if valueBits == 16 {
				packed := compareValues(index, VPADDW, VPCMPGTW)
				VPACKSSWB(compareValues(index+16, VPADDW, VPCMPGTW), packed, packed)
				VPERMQ(U8(0xd8), packed, packed)
				VPMOVMSKB(packed, bits.As32())
				index += 32
			} else {
				VMOVMSKPD(compareValues(index, VPADDQ, VPCMPGTQ), bits.As32())
				index += 4
			}
			SHLQ(shift, bits)
			ORQ(bits, word)
		}
		MOVQ(word, formAddress(bitmap, 0))
		advancePointers(8, bitmap)
		advancePointers(8*valueBits, values)
	})
	emitReturn()
}
