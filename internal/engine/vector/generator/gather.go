package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// gatherPrefetchRowCount is how many records ahead a gather kernel prefetches.
const gatherPrefetchRowCount = 32

// generateGather generates a kernel that stores computeProduct of the query and the record of each
// listed row, prefetching the records of later rows.
func generateGather(name string, computeProduct func(query, record, dimension Register) Register) {
	declareFunction(name, "func(products *float32, query *int8, dimension int, records *byte, stride int, rows *uint32, rowCount int)")
	products, query, dimension := loadParameter("products"), loadParameter("query"), loadParameter("dimension")
	records, stride, rows, rowCount := loadParameter("records"), loadParameter("stride"), loadParameter("rows"), loadParameter("rowCount")
	ahead, end := copyRegister(rows), GP64()
	LEAQ(Mem{Base: rows, Index: rowCount, Scale: 4}, end)
	remaining := GP64()
	MOVQ(U32(gatherPrefetchRowCount), remaining)
	emitLoop("first_rows", remaining, 1, func() { prefetchNextRecord("first", records, stride, ahead, end, "first_rows_end") })
	emitLoop("row", rowCount, 1, func() {
		prefetchNextRecord("later", records, stride, ahead, end, "compute")
		Label("compute")
		product := computeProduct(copyRegister(query), locateRecord(records, stride, rows), copyRegister(dimension))
		VMOVSS(product, formAddress(products, 0))
		advancePointers(4, products, rows)
	})
	emitReturn()
}

// locateRecord returns the address of the record of the row at the pointer rows.
func locateRecord(records, stride Op, rows Register) Register {
	record := GP64()
	MOVL(formAddress(rows, 0), record.As32())
	IMULQ(stride, record)
	ADDQ(records, record)
	return record
}

// prefetchNextRecord prefetches the record of the row at the pointer rows and advances it, or jumps to endLabel if
// it has reached end. The number of iterations does not depend on the alignment, so their branch is predicted.
func prefetchNextRecord(label string, records, stride Op, rows Register, end Op, endLabel string) {
	CMPQ(rows, end)
	JAE(LabelRef(endLabel))
	record, offset := locateRecord(records, stride, rows), GP64()
	PREFETCHT0(formAddress(record, 0))
	MOVQ(stride, offset)
	Label(label + "_line")
	PREFETCHT0(Mem{Base: record, Index: offset, Scale: 1, Disp: -1})
	SUBQ(U8(cacheLineBytes), offset)
	JG(LabelRef(label + "_line"))
	advancePointers(4, rows)
}

func generateNibbleProducts() {
	generateGather("computeNibbleProductsAVX2", func(query, record, dimension Register) Register {
		nibbleMask, ones, sums := avx2.broadcastWord(0x0f0f0f0f), avx2.broadcastWord(0x00010001), avx2.newZeroRegisters(1)
		emitLoop("dimensions", dimension, 64, func() {
			addNibbleProducts(sums[0], formAddress(record, 0), [2]Mem{formAddress(query, 0), formAddress(query, 32)}, nibbleMask, ones)
			advancePointers(32, record)
			advancePointers(64, query)
		})
		total := avx2.reduceLanes(VPADDD, sums...)
		VCVTDQ2PS(total, total)
		return total
	})
}

// addNibbleProducts adds the products of the low and the high nibbles of 32 bytes of codes with their weights to sum.
func addNibbleProducts(sum VecVirtual, codes Mem, weights [2]Mem, nibbleMask, ones VecVirtual) {
	low, high := YMM(), YMM()
	VMOVDQU(codes, low)
	VPSRLW(U8(4), low, high)
	for index, nibbles := range []VecVirtual{low, high} {
		VPAND(nibbleMask, nibbles, nibbles)
		VPMADDUBSW(weights[index], nibbles, nibbles)
	}
	VPADDW(high, low, low)
	VPMADDWD(ones, low, low)
	VPADDD(low, sum, sum)
}
