package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// generateByteBounds generates the kernel of ByteQuery.ComputeBounds. It prefetches one line of a later record
// per line that it reads, so that the arithmetic overlaps the cache misses.
func generateByteBounds(set instructionSet) {
	declareFunction("computeByteBounds"+set.name, "func(bounds *float32, query *int16, weights *float32, dimension int, records *byte, stride int, rows *uint32, rowCount int)")
	bounds, query, weights, dimension := loadParameter("bounds"), loadParameter("query"), loadParameter("weights"), loadParameter("dimension")
	records, stride, rows, end := loadParameter("records"), loadParameter("stride"), loadParameter("rows"), loadParameter("rowCount")
	ahead, remaining := copyRegister(rows), GP64()
	LEAQ(Mem{Base: rows, Index: end, Scale: 4}, end)
	MOVQ(U32(gatherPrefetchRowCount), remaining)
	emitLoop("first_rows", remaining, 1, func() { prefetchNextRecord("first", records, stride, ahead, end, "first_rows_end") })

	Label("row")
	LEAQ(formAddress(rows, 4*gatherPrefetchRowCount), ahead)
	CMPQ(ahead, end)
	CMOVQCC(rows, ahead)
	record, prefetched, position := locateRecord(records, stride, rows), locateRecord(records, stride, ahead), GP64()
	XORQ(position, position)
	sums := set.newZeroRegisters(2)
	Label("line")
	PREFETCHT0(Mem{Base: prefetched, Index: position, Scale: 1})
	for index := range 2 * cacheLineBytes / set.registerBytes {
		codes := set.newRegister()
		VPMOVSXBW(Mem{Base: record, Index: position, Scale: 1, Disp: index * set.registerBytes / 2}, codes)
		VPMADDWD(Mem{Base: query, Index: position, Scale: 2, Disp: index * set.registerBytes}, codes, codes)
		VPADDD(codes, sums[index%2], sums[index%2])
	}
	advancePointers(cacheLineBytes, position)
	CMPQ(position, dimension)
	JL(LabelRef("line"))
	PREFETCHT0(Mem{Base: prefetched, Index: position, Scale: 1})
	PREFETCHT0(Mem{Base: prefetched, Index: stride, Scale: 1, Disp: -1})

	getFactor := func(index int) Mem { return Mem{Base: record, Index: position, Scale: 1, Disp: 4 * index} }
	getWeight := func(index int) Mem { return formAddress(weights, 4*index) }
	estimate, margin, norm, bound := set.reduceLanes(VPADDD, sums...), XMM(), XMM(), XMM()
	VCVTDQ2PS(estimate, estimate)
	VMULSS(getFactor(0), estimate, estimate)
	VMULSS(getWeight(0), estimate, estimate)
	VMOVSS(getFactor(1), margin)
	VMULSS(getWeight(2), margin, margin)
	VMOVSS(getFactor(2), norm)
	VFMADD231SS(getWeight(3), norm, margin)
	VMULSS(norm, norm, norm)
	VFMADD231SS(getWeight(1), norm, estimate)
	VFMADD231SS(getWeight(4), norm, margin)
	VSUBSS(margin, estimate, bound)
	VMOVSS(bound, formAddress(bounds, 0))
	VADDSS(margin, estimate, bound)
	VMOVSS(bound, formAddress(bounds, 4))
	advancePointers(8, bounds)
	advancePointers(4, rows)
	CMPQ(rows, end)
	JB(LabelRef("row"))
	emitReturn()
}
