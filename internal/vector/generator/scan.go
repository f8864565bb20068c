package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	blockRowCount = 64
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
		"func(blocks, tables *byte, dimension int, masks *uint64, blockCount int, step, offset, limit float32)")
	blocks, tables, dimension, masks := loadParameter("blocks"), loadParameter("tables"), loadParameter("dimension"), loadParameter("masks")
	step, offset, limit := set.broadcastParameter("step"), set.broadcastParameter("offset"), set.broadcastParameter("limit")
	lowHalfMask, nibbleMask := set.broadcastWord(0xffff), set.broadcastWord(0x0f0f0f0f)

	lookUp := func(table Mem, indexes VecVirtual) VecVirtual {
		entries := set.newRegister()
		if set.registerBytes == 64 {
			VBROADCASTI32X4(table, entries)
			VPERMB(entries, indexes, entries)
		} else {
			VBROADCASTI128(table, entries)
			VPAND(nibbleMask, indexes, indexes)
			VPSHUFB(indexes, entries, entries)
		}
		return entries
	}
	// sumTableEntries returns the 16-bit sums of the even and the odd bytes.
	sumTableEntries := func(half int) []VecVirtual {
		codes, table, sums := copyRegister(blocks), copyRegister(tables), set.newZeroRegisters(2)
		emitLoop(fmt.Sprint("dimensions", half), copyRegister(dimension), 64, func() {
			for pair := range 4 {
				var entries []VecVirtual
				for line := 2 * pair; line < 2*pair+2; line++ {
					low, high := set.newRegister(), set.newRegister()
					if half == 0 {
						PREFETCHT0(formAddress(codes, scanPrefetchBytes+blockRowCount*line))
					}
					VMOVUPS(formAddress(codes, blockRowCount*line+32*half), low)
					VPSRLW(U8(4), low, high)
					entries = append(entries, lookUp(formAddress(table, 32*line), low), lookUp(formAddress(table, 32*line+16), high))
				}
				// Four 6-bit entries fit in a byte.
				VPADDB(entries[1], entries[0], entries[0])
				VPADDB(entries[3], entries[2], entries[2])
				VPADDB(entries[2], entries[0], entries[0])
				VPADDW(entries[0], sums[0], sums[0])
				VPSRLW(U8(8), entries[0], entries[0])
				VPADDW(entries[0], sums[1], sums[1])
			}
			advancePointers(8*blockRowCount, codes)
			advancePointers(8*32, table)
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

	emitLoop("block", loadParameter("blockCount"), 1, func() {
		factors, passed := GP64(), GP64()
		LEAQ(Mem{Base: blocks, Index: dimension, Scale: 8}, factors)
		CMPQ(formAddress(masks, 0), U8(0))
		JE(LabelRef("next_block"))
		XORQ(passed, passed)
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
		ANDQ(passed, formAddress(masks, 0))
		Label("next_block")
		LEAQ(formAddress(factors, 4*blockRowCount), blocks)
		advancePointers(8, masks)
	})
	emitReturn()
}

// generateGather generates a kernel that stores computeProduct of the query and the record of each
// listed row, prefetching the records of later rows.
func generateGather(name, queryType string, computeProduct func(query, record, dimension Register) Register) {
	declareFunction(name, "func(products *float32, query *"+queryType+", dimension int, records *byte, stride int, rows *uint32, rowCount int)")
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
	generateGather("computeByteProducts"+set.name, "float32", func(query, record, dimension Register) Register {
		laneCount, sums := set.registerBytes/4, set.newZeroRegisters(4)
		for _, registerCount := range []int{len(sums), 1} {
			emitLoop(fmt.Sprint("registers", registerCount), dimension, registerCount*laneCount, func() {
				for index := range registerCount {
					values := set.newRegister()
					VPMOVSXBD(formAddress(record, index*laneCount), values)
					VCVTDQ2PS(values, values)
					VFMADD231PS(formAddress(query, index*set.registerBytes), values, sums[index])
				}
				advancePointers(registerCount*laneCount, record)
				advancePointers(registerCount*set.registerBytes, query)
			})
		}
		return set.reduceLanes(VADDPS, sums...)
	})
}

func generateNibbleProducts() {
	generateGather("computeNibbleProductsAVX2", "int8", func(query, record, dimension Register) Register {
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
