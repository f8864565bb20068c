package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// butterflySigns[bit] is -1 in the lanes whose index has that bit set, and 1 in the others.
var butterflySigns = []Mem{
	declareConstant("butterfly1", F32(1), F32(-1)),
	declareConstant("butterfly2", F32(1), F32(1), F32(-1), F32(-1)),
	declareConstant("butterfly4", F32(1), F32(1), F32(1), F32(1), F32(-1), F32(-1), F32(-1), F32(-1)),
}

func generateScaleAndSubtract() {
	declareFunction("scaleAndSubtractAVX2", "func(destination, values, offsets *float32, count int, scale float32)")
	destination, values, offsets := loadParameter("destination"), loadParameter("values"), loadParameter("offsets")
	scale := avx2.broadcastParameter("scale")
	emitLoop("register", loadParameter("count"), 8, func() {
		result := YMM()
		VMULPS(formAddress(values, 0), scale, result)
		VSUBPS(formAddress(offsets, 0), result, result)
		VMOVUPS(result, formAddress(destination, 0))
		advancePointers(32, destination, values, offsets)
	})
	emitReturn()
}

func generateRotationRound() {
	declareFunction("applyRotationRoundAVX2", "func(destination, values, signs *float32, count int)")
	destination, values, signs := loadParameter("destination"), loadParameter("values"), loadParameter("signs")
	count := loadParameter("count")
	groupStride := copyRegister(count)
	SHRQ(U8(1), groupStride) // count/8 elements of 4 bytes
	emitLoop("block", count, 64, func() {
		var groups [8]VecVirtual
		for index := range groups {
			group := YMM()
			VMOVUPS(formAddress(values, 32*index), group)
			VMULPS(formAddress(signs, 32*index), group, group)
			for stage, laneSign := range butterflySigns {
				partner := YMM()
				if stage < 2 {
					VPERMILPS(U8([]uint8{0xb1, 0x4e}[stage]), group, partner)
				} else {
					VPERM2F128(U8(1), group, group, partner)
				}
				VFMADD132PS(laneSign, partner, group)
			}
			groups[index] = group
		}
		for distance := 1; distance < 8; distance *= 2 {
			for index := range groups {
				if index&distance == 0 {
					difference := YMM()
					VSUBPS(groups[index+distance], groups[index], difference)
					VADDPS(groups[index+distance], groups[index], groups[index])
					groups[index+distance] = difference
				}
			}
		}
		output := copyRegister(destination)
		for _, group := range groups {
			VMOVUPS(group, formAddress(output, 0))
			ADDQ(groupStride, output)
		}
		advancePointers(256, values, signs)
		advancePointers(32, destination)
	})
	emitReturn()
}

func generateMaxMagnitude() {
	declareFunction("findMaxMagnitudeAVX2", "func(values *float32, count int) float32")
	values, magnitudeMask, maxima := loadParameter("values"), avx2.broadcastWord(0x7fffffff), avx2.newZeroRegisters(2)
	emitLoop("pair", loadParameter("count"), 16, func() {
		for index, maximum := range maxima {
			magnitude := YMM()
			VANDPS(formAddress(values, 32*index), magnitudeMask, magnitude)
			VMAXPS(magnitude, maximum, maximum)
		}
		advancePointers(64, values)
	})
	storeResult(avx2.reduceLanes(VMAXPS, maxima...), 0)
	emitReturn()
}

func generateByteQuantizer() {
	declareFunction("quantizeToBytesAVX2", "func(codes *int8, values *float32, count int, inverseStep float32) (squaredError float32)")
	codes, values := loadParameter("codes"), loadParameter("values")
	inverseStep, sums := avx2.broadcastParameter("inverseStep"), avx2.newZeroRegisters(2)
	emitLoop("pair", loadParameter("count"), 16, func() {
		integers := []VecVirtual{YMM(), YMM()}
		for index, integer := range integers {
			scaled, rounded := YMM(), YMM()
			VMULPS(formAddress(values, 32*index), inverseStep, scaled)
			VCVTPS2DQ(scaled, integer)
			VCVTDQ2PS(integer, rounded)
			VSUBPS(rounded, scaled, scaled)
			VFMADD231PS(scaled, scaled, sums[index])
		}
		packed, upper := YMM(), XMM()
		VPACKSSDW(integers[1], integers[0], packed)
		VPERMQ(U8(0xd8), packed, packed)
		VEXTRACTI128(U8(1), packed, upper)
		VPACKSSWB(upper, packed.AsX(), upper)
		VMOVDQU(upper, formAddress(codes, 0))
		advancePointers(64, values)
		advancePointers(16, codes)
	})
	storeResult(avx2.reduceLanes(VADDPS, sums...), 0)
	emitReturn()
}

func generateResidualEncoder() {
	declareFunction("encodeResidualAVX2", "func(signs, nibbles *byte, residual, centroid *float32, count int, inverseStep float32) "+
		"(signResidual, signCentroid, nibbleResidual, nibbleCentroid float32)")
	signMask, zero := declareConstant("signMask", U32(0x80000000)), declareConstant("zero", F32(0))
	eight, fifteen, midpoint := declareConstant("eight", F32(8)), declareConstant("fifteen", F32(15)), declareConstant("midpoint", F32(7.5))
	packOrder := declareConstant("packOrder", U32(0), U32(4), U32(1), U32(5), U32(2), U32(6), U32(3), U32(7))
	signs, nibbles := loadParameter("signs"), loadParameter("nibbles")
	residual, centroid := loadParameter("residual"), loadParameter("centroid")
	inverseStep, sums := avx2.broadcastParameter("inverseStep"), avx2.newZeroRegisters(4)
	encodeGroup := func(group int) VecVirtual {
		values, sign, term, code, signBits := YMM(), YMM(), YMM(), YMM(), GP32()
		VMOVUPS(formAddress(residual, 32*group), values)
		VMOVMSKPS(values, signBits)
		MOVB(signBits.As8(), formAddress(signs, blockRowCount*group))
		VANDPS(signMask, values, sign)
		VXORPS(values, sign, term)
		VADDPS(term, sums[0], sums[0])
		VXORPS(formAddress(centroid, 32*group), sign, term)
		VADDPS(term, sums[1], sums[1])
		VMULPS(inverseStep, values, term)
		VADDPS(eight, term, term)
		VMAXPS(zero, term, term)
		VMINPS(fifteen, term, term)
		VCVTTPS2DQ(term, code)
		VCVTDQ2PS(code, term)
		VSUBPS(midpoint, term, term)
		VFMADD231PS(values, term, sums[2])
		VFMADD231PS(formAddress(centroid, 32*group), term, sums[3])
		return code
	}
	emitLoop("block", loadParameter("count"), 64, func() {
		var packed [4]VecVirtual
		for group := range packed {
			packed[group] = encodeGroup(group)
			high := encodeGroup(group + 4)
			VPSLLD(U8(4), high, high)
			VPOR(high, packed[group], packed[group])
		}
		VPACKUSDW(packed[1], packed[0], packed[0])
		VPACKUSDW(packed[3], packed[2], packed[2])
		VPACKUSWB(packed[2], packed[0], packed[0])
		VMOVDQU(packOrder, packed[1])
		VPERMD(packed[0], packed[1], packed[0])
		VMOVDQU(packed[0], formAddress(nibbles, 0))
		advancePointers(256, residual, centroid)
		advancePointers(8*blockRowCount, signs)
		advancePointers(32, nibbles)
	})
	for index, sum := range sums {
		storeResult(avx2.reduceLanes(VADDPS, sum), index)
	}
	emitReturn()
}
