package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/reg"
)

func generateDistanceKernels(set instructionSet) {
	generateReduction(set, "computeDotProduct", []string{"product"}, func(a, b VecVirtual, sums []VecVirtual) {
		VFMADD231PS(a, b, sums[0])
	})
	generateReduction(set, "computeSquaredDistance", []string{"distance"}, func(a, b VecVirtual, sums []VecVirtual) {
		VSUBPS(b, a, a)
		VFMADD231PS(a, a, sums[0])
	})
	generateReduction(set, "computeCosineTerms", []string{"ab", "aa", "bb"}, func(a, b VecVirtual, sums []VecVirtual) {
		VFMADD231PS(a, b, sums[0])
		VFMADD231PS(a, a, sums[1])
		VFMADD231PS(b, b, sums[2])
	})
}

// generateReduction generates a kernel that returns one sum per result name over two arrays of count
// elements. count is a multiple of 16.
func generateReduction(set instructionSet, name string, results []string, accumulate func(a, b VecVirtual, sums []VecVirtual)) {
	const unrollCount = 4
	signature := "func(a, b *float32, count int) ("
	for _, result := range results {
		signature += result + " float32,"
	}
	declareFunction(name+set.name, signature+")")
	a, b, count := loadParameter("a"), loadParameter("b"), loadParameter("count")
	var sums [unrollCount][]VecVirtual
	for index := range sums {
		sums[index] = set.newZeroRegisters(len(results))
	}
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
	for index := range results {
		storeResult(set.reduceLanes(VADDPS, sums[0][index], sums[1][index], sums[2][index], sums[3][index]), index)
	}
	emitReturn()
}
