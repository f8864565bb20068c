package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	blockRowCount = 64
	tableBytes    = 64
	// scanPrefetchBytes covers the DRAM latency at the bandwidth of one core.
	scanPrefetchBytes = 8192
	// gatherPrefetchRowCount is how many records ahead a gather kernel prefetches.
	gatherPrefetchRowCount = 12

	compareLess       = 0x01
	compareNotGreater = 0x0a
)

// generateSignScan generates the 1-bit scan. AVX-512 processes a block at once, and needs no masking
// of the nibbles: VPERMB on a table repeated four times ignores the upper bits of an index. AVX2
// processes the two halves of a block in turn.
func generateSignScan(set instructionSet) {
	declareFunction("scanSignBlocks"+set.name,
		"func(positions *uint32, blocks, tables *byte, dimension int, masks *uint64, blockCount int, records *byte, stride int, "+
			"step, offset, limit float32) (positionCount int)")
	positions, blocks, masks := loadParameter("positions"), loadParameter("blocks"), loadParameter("masks")
	step, offset, limit := set.broadcastParameter("step"), set.broadcastParameter("offset"), set.broadcastParameter("limit")
	lowHalfMask, nibbleMask := set.broadcastWord(0xffff), set.broadcastWord(0x0f0f0f0f)

	lookUp := func(table Mem, indexes VecVirtual) VecVirtual {
		entries := set.newRegister()
		if set.registerBytes == 64 {
			VPERMB(table, indexes, entries)
		} else {
			VMOVDQU(table, entries)
			VPAND(nibbleMask, indexes, indexes)
			VPSHUFB(indexes, entries, entries)
		}
		return entries
	}
	// sumTableEntries returns the 16-bit sums of the even and the odd bytes.
	sumTableEntries := func(half int) []VecVirtual {
		codes, table, sums := copyRegister(blocks), loadParameter("tables"), set.newZeroRegisters(2)
		emitLoop(fmt.Sprint("dimensions", half), loadParameter("dimension"), 64, func() {
			var byteSums []VecVirtual
			for pair := range 4 {
				var entries []VecVirtual
				for line := 2 * pair; line < 2*pair+2; line++ {
					low, high := set.newRegister(), set.newRegister()
					if half == 0 {
						PREFETCHT0(formAddress(codes, scanPrefetchBytes+blockRowCount*line))
					}
					VMOVUPS(formAddress(codes, blockRowCount*line+32*half), low)
					VPSRLW(U8(4), low, high)
					entries = append(entries, lookUp(formAddress(table, 2*line*tableBytes), low), lookUp(formAddress(table, (2*line+1)*tableBytes), high))
				}
				// Four 6-bit entries fit in a byte.
				VPADDB(entries[1], entries[0], entries[0])
				VPADDB(entries[3], entries[2], entries[2])
				VPADDB(entries[2], entries[0], entries[0])
				byteSums = append(byteSums, entries[0])
			}
			VPAVGB(byteSums[1], byteSums[0], byteSums[0])
			VPAVGB(byteSums[3], byteSums[2], byteSums[2])
			VPAVGB(byteSums[2], byteSums[0], byteSums[0])
			VPADDW(byteSums[0], sums[0], sums[0])
			VPSRLW(U8(8), byteSums[0], byteSums[0])
			VPADDW(byteSums[0], sums[1], sums[1])
			advancePointers(8*blockRowCount, codes)
			advancePointers(16*tableBytes, table)
		})
		carried := set.newRegister()
		VPSLLW(U8(8), sums[1], carried)
		VPSUBW(carried, sums[0], sums[0])
		return sums
	}
	// testRows sets the bits of passed for the rows of one register of sums, which starts at firstRow.
	testRows := func(sums VecVirtual, firstRow int, factors, passed Register) {
		scale, bias, bits := set.newRegister(), set.newRegister(), GP64()
		VCVTDQ2PS(sums, sums)
		VFMADD213PS(offset, step, sums)
		VMOVUPS(formAddress(factors, 4*firstRow), scale)
		VANDNPS(scale, lowHalfMask, bias)
		VPSLLD(U8(16), scale, scale)
		VFNMADD231PS(sums, scale, bias)
		if set.registerBytes == 64 {
			mask := K()
			VCMPPS(U8(compareNotGreater), limit, bias, mask)
			KMOVW(mask, bits.As32())
		} else {
			VCMPPS(U8(compareNotGreater), limit, bias, bias)
			VMOVMSKPS(bias, bits.As32())
		}
		SHLQ(U8(firstRow), bits)
		ORQ(bits, passed)
	}

	// listRows stores the positions of the previous block's rows that passed, and prefetches their
	// records. Running one block late lets its mispredicted branches resolve while the vector units
	// still work on the current block.
	previousPassed, previousStart := GP64(), GP64()
	XORQ(previousPassed, previousPassed)
	MOVQ(I32(-blockRowCount), previousStart)
	listRows := func(label string) {
		TESTQ(previousPassed, previousPassed)
		JZ(LabelRef(label + "_end"))
		Label(label)
		position, remaining, stride := GP64(), GP64(), loadParameter("stride")
		TZCNTQ(previousPassed, position)
		ADDQ(previousStart, position)
		MOVL(position.As32(), formAddress(positions, 0))
		advancePointers(4, positions)
		IMULQ(stride, position)
		ADDQ(resolveAddress(Param("records")), position)
		emitPrefetch(label+"_prefetch", position, stride)
		LEAQ(formAddress(previousPassed, -1), remaining)
		ANDQ(remaining, previousPassed)
		JNZ(LabelRef(label))
		Label(label + "_end")
	}

	emitLoop("block", loadParameter("blockCount"), 1, func() {
		factors, passed := GP64(), GP64()
		LEAQ(Mem{Base: blocks, Index: loadParameter("dimension"), Scale: 8}, factors)
		XORQ(passed, passed)
		CMPQ(formAddress(masks, 0), U8(0))
		JE(LabelRef("next_block"))
		for line := range 4 {
			PREFETCHT0(formAddress(factors, scanPrefetchBytes+cacheLineBytes*line))
		}
		for half := range blockRowCount / set.registerBytes {
			for parity, sums := range sumTableEntries(half) {
				lower := set.newRegister()
				VANDPS(lowHalfMask, sums, lower)
				testRows(lower, 16*parity+8*half, factors, passed)
				VPSRLD(U8(16), sums, sums)
				testRows(sums, 16*(parity+2)+8*half, factors, passed)
			}
		}
		ANDQ(formAddress(masks, 0), passed)
		Label("next_block")
		listRows("row")
		MOVQ(passed, previousPassed)
		ADDQ(U8(blockRowCount), previousStart)
		LEAQ(formAddress(factors, 4*blockRowCount), blocks)
		advancePointers(8, masks)
	})
	listRows("last_row")
	SUBQ(resolveAddress(Param("positions")), positions)
	SHRQ(U8(2), positions)
	Store(positions, ReturnIndex(0))
	emitReturn()
}

// generateGather generates a kernel that stores computeProduct of the query and the record of each
// listed row, prefetching the records of later rows.
func generateGather(name string, computeProduct func(query, record, dimension Register) Register) {
	declareFunction(name, "func(products *float32, query *int8, dimension int, records *byte, stride int, rows *uint32, rowCount int)")
	products, query, dimension := loadParameter("products"), loadParameter("query"), loadParameter("dimension")
	records, stride, rows, rowCount := loadParameter("records"), loadParameter("stride"), loadParameter("rows"), loadParameter("rowCount")
	locateRecord := func(index Register, indexOffset int) Register {
		record := GP64()
		MOVL(Mem{Base: rows, Index: index, Scale: 4, Disp: 4 * indexOffset}, record.As32())
		IMULQ(stride, record)
		ADDQ(records, record)
		return record
	}
	index := GP64()
	MOVQ(I32(-gatherPrefetchRowCount), index)
	Label("row")
	prefetchIndex := GP64()
	LEAQ(formAddress(index, gatherPrefetchRowCount), prefetchIndex)
	CMPQ(prefetchIndex, rowCount)
	JGE(LabelRef("compute"))
	emitPrefetch("prefetch", locateRecord(index, gatherPrefetchRowCount), stride)
	Label("compute")
	TESTQ(index, index)
	JS(LabelRef("next_row"))
	product := computeProduct(copyRegister(query), locateRecord(index, 0), copyRegister(dimension))
	VMOVSS(product, Mem{Base: products, Index: index, Scale: 4})
	Label("next_row")
	INCQ(index)
	CMPQ(index, rowCount)
	JL(LabelRef("row"))
	emitReturn()
}

func generateByteProducts(set instructionSet) {
	generateGather("computeByteProducts"+set.name, func(query, record, dimension Register) Register {
		// Both multiplications take one unsigned operand. AVX-512 adds 128 to the codes and subtracts the
		// product of 128 and the query; AVX2 moves the query's signs to the codes.
		constant := set.broadcastWord(map[int]uint32{64: 0x80808080, 32: 0x00010001}[set.registerBytes])
		sums := set.newZeroRegisters(2)
		emitLoop("dimensions", dimension, set.registerBytes, func() {
			codes, queryBytes := set.newRegister(), set.newRegister()
			VMOVUPS(formAddress(record, 0), codes)
			VMOVUPS(formAddress(query, 0), queryBytes)
			if set.registerBytes == 64 {
				VXORPS(constant, codes, codes)
				VPDPBUSD(queryBytes, codes, sums[0])
				VPDPBUSD(queryBytes, constant, sums[1])
			} else {
				VPSIGNB(queryBytes, codes, codes)
				VPABSB(queryBytes, queryBytes)
				VPMADDUBSW(codes, queryBytes, codes)
				VPMADDWD(constant, codes, codes)
				VPADDD(codes, sums[0], sums[0])
			}
			advancePointers(set.registerBytes, record, query)
		})
		VPSUBD(sums[1], sums[0], sums[0])
		total := set.reduceLanes(VPADDD, sums[0])
		VCVTDQ2PS(total, total)
		return total
	})
}

func generateSignTables() {
	declareFunction("fillSignTablesAVX2", "func(tables *byte, query *float32, count int, inverseStep, midpoint float32)")
	tables, query := loadParameter("tables"), loadParameter("query")
	midpoint, inverseStep := avx2.broadcastParameter("midpoint"), avx2.broadcastParameter("inverseStep")
	// weights[bit] holds inverseStep times the sign of component bit in entries 0 to 7.
	var weights []VecVirtual
	for _, signs := range butterflySigns {
		weight := YMM()
		VMULPS(signs, inverseStep, weight)
		weights = append(weights, weight)
	}
	emitLoop("table", loadParameter("count"), 4, func() {
		low, high, component := YMM(), YMM(), YMM()
		VMOVUPS(midpoint, low)
		for bit, weight := range weights {
			VBROADCASTSS(formAddress(query, 4*bit), component)
			VFMADD231PS(component, weight, low)
		}
		VBROADCASTSS(formAddress(query, 12), component)
		VMOVUPS(low, high)
		VFMADD231PS(component, inverseStep, low)
		VFNMADD231PS(component, inverseStep, high)
		VCVTTPS2DQ(low, low)
		VCVTTPS2DQ(high, high)
		VPACKUSDW(high, low, low)
		VPERMQ(U8(0xd8), low, low)
		VPACKUSWB(low, low, low)
		VPERMQ(U8(0x88), low, low)
		VMOVDQU(low, formAddress(tables, 0))
		VMOVDQU(low, formAddress(tables, 32))
		advancePointers(tableBytes, tables)
		advancePointers(16, query)
	})
	emitReturn()
}

func generateNibbleProducts() {
	generateGather("computeNibbleProductsAVX2", func(query, record, dimension Register) Register {
		nibbleMask, ones, sums := avx2.broadcastWord(0x0f0f0f0f), avx2.broadcastWord(0x00010001), avx2.newZeroRegisters(1)
		emitLoop("dimensions", dimension, 64, func() {
			low, high := YMM(), YMM()
			VMOVDQU(formAddress(record, 0), low)
			VPSRLW(U8(4), low, high)
			for index, nibbles := range []VecVirtual{low, high} {
				VPAND(nibbleMask, nibbles, nibbles)
				VPMADDUBSW(formAddress(query, 32*index), nibbles, nibbles)
			}
			VPADDW(high, low, low)
			VPMADDWD(ones, low, low)
			VPADDD(low, sums[0], sums[0])
			advancePointers(32, record)
			advancePointers(64, query)
		})
		total := avx2.reduceLanes(VPADDD, sums...)
		VCVTDQ2PS(total, total)
		return total
	})
}
