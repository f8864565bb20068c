package main

import (
	"fmt"
	"strings"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

func generateDistanceKernels(set instructionSet) {
	generateReduction(set, "computeDotProduct", "product", func(a, b, sum VecVirtual) { VFMADD231PS(a, b, sum) })
	generateReduction(set, "computeSquaredDistance", "distance", func(a, b, sum VecVirtual) {
		VSUBPS(b, a, a)
		VFMADD231PS(a, a, sum)
	})
}

// generateReduction generates a kernel that returns a float32 sum over two arrays of count elements.
// count is a multiple of 16.
func generateReduction(set instructionSet, name, resultName string, accumulate func(a, b, sum VecVirtual)) {
	const unrollCount = 4
	declareFunction(name+set.name, "func(a, b *float32, count int) ("+resultName+" float32)")
	a, b, count := loadParameter("a"), loadParameter("b"), loadParameter("count")
	sums := set.newZeroRegisters(unrollCount)
	for _, registerCount := range []int{unrollCount, 1} {
		emitLoop(fmt.Sprint("registers", registerCount), count, registerCount*set.registerBytes/4, func() {
			for index := range registerCount {
				aValues, bValues := set.newRegister(), set.newRegister()
				VMOVUPS(formAddress(a, index*set.registerBytes), aValues)
				VMOVUPS(formAddress(b, index*set.registerBytes), bValues)
				accumulate(aValues, bValues, sums[index])
			}
			advancePointers(registerCount*set.registerBytes, a, b)
		})
	}
	storeResult(set.reduceLanes(VADDPS, sums...), 0)
	emitReturn()
}

// generateRankingKernels generates the float64 sums. A product of two float32 values is exact in float64, so fusing
// it with the addition does not change the result. The square of a difference is not exact, and is not fused.
func generateRankingKernels(set instructionSet) {
	generateFloat64Reduction(set, "sumProducts", []string{"sum"}, func(a, b VecVirtual, sums []VecVirtual) {
		VFMADD231PD(a, b, sums[0])
	})
	generateFloat64Reduction(set, "sumSquaredDifferences", []string{"sum"}, func(a, b VecVirtual, sums []VecVirtual) {
		VSUBPD(b, a, a)
		VMULPD(a, a, a)
		VADDPD(a, sums[0], sums[0])
	})
	generateFloat64Reduction(set, "sumCosineTerms", []string{"ab", "bb"}, func(a, b VecVirtual, sums []VecVirtual) {
		VFMADD231PD(a, b, sums[0])
		VFMADD231PD(b, b, sums[1])
	})
}

// generateFloat64Reduction generates a kernel with one float64 sum per result name. It adds in the order of
// vector.laneSums. count is a multiple of 16.
func generateFloat64Reduction(
	set instructionSet, name string, resultNames []string, accumulate func(a, b VecVirtual, sums []VecVirtual),
) {
	const laneCount = 16
	declareFunction(name+set.name, "func(a, b *float32, count int) ("+strings.Join(resultNames, ",")+" float64)")
	a, b, count := loadParameter("a"), loadParameter("b"), loadParameter("count")
	sums := make([][]VecVirtual, 8*laneCount/set.registerBytes)
	for index := range sums {
		sums[index] = set.newZeroRegisters(len(resultNames))
	}
	emitLoop("lanes", count, laneCount, func() {
		for index := range sums {
			aValues, bValues := set.newRegister(), set.newRegister()
			VCVTPS2PD(formAddress(a, index*set.registerBytes/2), aValues)
			VCVTPS2PD(formAddress(b, index*set.registerBytes/2), bValues)
			accumulate(aValues, bValues, sums[index])
		}
		advancePointers(4*laneCount, a, b)
	})
	for resultIndex := range resultNames {
		for width := len(sums) / 2; width > 0; width /= 2 {
			for index := range width {
				VADDPD(sums[index+width][resultIndex], sums[index][resultIndex], sums[index][resultIndex])
			}
		}
		total, upper := sums[0][resultIndex], set.newRegister()
		if set.registerBytes == 64 {
			VEXTRACTF64X4(U8(1), total, upper.AsY())
			VADDPD(upper.AsY(), total.AsY(), total.AsY())
			VEXTRACTF32X4(U8(1), total.AsY(), upper.AsX())
		} else {
			VEXTRACTF128(U8(1), total, upper.AsX())
		}
		VADDPD(upper.AsX(), total.AsX(), total.AsX())
		VPERMILPD(U8(1), total.AsX(), upper.AsX())
		VADDSD(upper.AsX(), total.AsX(), total.AsX())
		VMOVSD(total.AsX(), resolveAddress(ReturnIndex(resultIndex)))
	}
	emitReturn()
}
