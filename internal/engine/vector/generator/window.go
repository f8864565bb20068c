package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	windowStepBytes = 8
	// windowPrefetchRowCount is how many windows ahead the filter prefetches.
	windowPrefetchRowCount = 48
)

// generateWindowFilter generates the assembly form of vector.WindowQuery.FilterRows.
func generateWindowFilter() {
	declareFunction("filterWindowsAVX2",
		"func(rows *uint32, rowCount int, records *byte, stride int, lowWeights, highWeights *int8, windowBytes int, limits *int64) (keptCount int)")
	rows, records, kept := loadParameter("rows"), loadParameter("records"), loadParameter("rows")
	lowWeights, highWeights, ahead, end := loadParameter("lowWeights"), loadParameter("highWeights"), copyRegister(rows), GP64()
	LEAQ(Mem{Base: rows, Index: loadParameter("rowCount"), Scale: 4}, end)
	// emitLines repeats body for each cache line of the window of the row at the pointer row, and returns the start of the window.
	emitLines := func(label string, row Register, body func(record, offset Register)) Register {
		record, offset := locateRecord(records, resolveAddress(Param("stride")), row), loadParameter("windowBytes")
		start := copyRegister(record)
		NEGQ(start)
		ANDQ(U8(cacheLineBytes-windowStepBytes), start)
		ADDQ(start, offset)
		Label(label)
		SUBQ(U8(cacheLineBytes), offset)
		body(record, offset)
		CMPQ(offset, start)
		JA(LabelRef(label))
		return start
	}
	prefetchWindow := func(label, endLabel string) {
		CMPQ(ahead, end)
		JAE(LabelRef(endLabel))
		emitLines(label, ahead, func(record, offset Register) { PREFETCHT0(Mem{Base: record, Index: offset, Scale: 1}) })
		advancePointers(4, ahead)
	}
	remaining := GP64()
	MOVQ(U32(windowPrefetchRowCount), remaining)
	emitLoop("first_rows", remaining, 1, func() { prefetchWindow("first_line", "first_rows_end") })
	nibbleMask, ones := avx2.broadcastWord(0x0f0f0f0f), avx2.broadcastWord(0x00010001)
	emitLoop("row", loadParameter("rowCount"), 1, func() {
		prefetchWindow("later_line", "compute")
		Label("compute")
		sums := avx2.newZeroRegisters(1)
		start := emitLines("line", rows, func(record, offset Register) {
			for half := range 2 {
				locate := func(base Register) Mem { return Mem{Base: base, Index: offset, Scale: 1, Disp: 32 * half} }
				addNibbleProducts(sums[0], locate(record), [2]Mem{locate(lowWeights), locate(highWeights)}, nibbleMask, ones)
			}
		})
		product, row, next := GP64(), GP32(), GP64()
		VMOVD(avx2.reduceLanes(VPADDD, sums...), product.As32())
		MOVLQSX(product.As32(), product)
		MOVL(formAddress(rows, 0), row)
		MOVL(row, formAddress(kept, 0))
		LEAQ(formAddress(kept, 4), next)
		ADDQ(resolveAddress(Param("limits")), start)
		CMPQ(product, formAddress(start, 0))
		CMOVQGE(next, kept)
		advancePointers(4, rows)
	})
	SUBQ(resolveAddress(Param("rows")), kept)
	SHRQ(U8(2), kept)
	Store(kept, ReturnIndex(0))
	emitReturn()
}
