package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const laneBytes = 16

// transposedTest holds the registers of the kernel of vector.SignScan.TestSecondBits. A group has one row per byte of a
// register. The kernel transposes the group's records into the lines of a sign block, and looks those up in the sign tables.
type transposedTest struct {
	instructionSet
	parameters, rowIndex, passedCount, tables Register
	// These are on the stack. offsets and sumIndexes have 32 bits per row, and sums 16.
	offsets, sumIndexes, sums, secondChunk, products Mem
	masks                                            []VecVirtual
}

func generateTransposedTest(set instructionSet) {
	declareFunction("testTransposedBits"+set.name, "func(passed, parameters, tables *byte, bitBytes int, signSums *uint16, "+
		"records *byte, stride int, rows *uint32, rowCount int) (passedCount int)")
	Attributes(0) // The frame is too large for NOSPLIT.
	size, stack := set.registerBytes, GP64()
	LEAQ(AllocLocal(20*size).Offset(size-1), stack)
	ANDQ(I8(-size), stack)
	t := &transposedTest{
		instructionSet: set, parameters: loadParameter("parameters"), rowIndex: GP64(), passedCount: GP64(), tables: GP64(),
		offsets: formAddress(stack, 0), sumIndexes: formAddress(stack, 4*size), sums: formAddress(stack, 8*size),
		secondChunk: formAddress(stack, 10*size), products: formAddress(stack, 18*size),
	}
	if size == 64 {
		t.masks = newSelectMasks()
	}
	XORQ(t.rowIndex, t.rowIndex)
	XORQ(t.passedCount, t.passedCount)
	Label("group")
	t.locateRows()
	t.sumTables()
	t.testRows()
	JMP(LabelRef("group"))
	Label("done")
	Store(t.passedCount, ReturnIndex(0))
	emitReturn()
}

// locateRows fills offsets and sumIndexes. The rows beyond rowCount become 0, whose record is in the CPU cache.
func (t *transposedTest) locateRows() {
	rows, remaining, remainingCounts, maxRow, stride := loadParameter("rows"), loadParameter("rowCount"), YMM(), YMM(), YMM()
	SUBQ(t.rowIndex, remaining)
	scalar := XMM()
	VMOVQ(remaining, scalar)
	VPBROADCASTD(scalar, remainingCounts)
	VPSUBD(laneIndexes, remainingCounts, remainingCounts)
	VPBROADCASTD(formAddress(t.parameters, maxRowField), maxRow)
	VMOVQ(loadParameter("stride"), scalar)
	VPBROADCASTD(scalar, stride)
	zero := avx2.newZeroRegisters(1)[0]
	for start := 0; start < t.registerBytes; start += 8 {
		values := YMM()
		VPCMPGTD(zero, remainingCounts, values)
		VPSUBD(laneCount, remainingCounts, remainingCounts)
		VPAND(Mem{Base: rows, Index: t.rowIndex, Scale: 4, Disp: 4 * start}, values, values)
		VPMINUD(maxRow, values, values)
		VMOVDQU(computeSumIndexes(values, YMM), t.sumIndexes.Offset(4*start))
		VPMULLD(stride, values, values)
		VMOVDQU(values, t.offsets.Offset(4*start))
	}
}

// sumTables fills sums, two chunks of 64 components at a time. A record's factors follow its bits, so each load is within it.
func (t *transposedTest) sumTables() {
	records, remaining, sums := loadParameter("records"), loadParameter("bitBytes"), t.newZeroRegisters(2)
	MOVQ(resolveAddress(Param("tables")), t.tables)
	Label("chunk_pair")
	pairs := make([]VecVirtual, 8)
	for index := range pairs {
		even, odd, high := t.loadLanes(records, index), t.loadLanes(records, t.registerBytes/2+index), t.newRegister()
		VPUNPCKHBW(odd, even, high)
		VMOVUPS(high, t.secondChunk.Offset(index*t.registerBytes))
		VPUNPCKLBW(odd, even, even)
		pairs[index] = even
	}
	t.sumChunk(pairs, sums)
	SUBQ(U8(laneBytes), remaining)
	JL(LabelRef("chunks_end"))
	for index := range pairs {
		pairs[index] = t.newRegister()
		VMOVUPS(t.secondChunk.Offset(index*t.registerBytes), pairs[index])
	}
	t.sumChunk(pairs, sums)
	advancePointers(laneBytes, records)
	TESTQ(remaining, remaining)
	JG(LabelRef("chunk_pair"))
	Label("chunks_end")
	// The even columns hold the first half of the rows.
	carried := t.newRegister()
	VPSLLW(U8(8), sums[1], carried)
	VPSUBW(carried, sums[0], sums[0])
	VMOVUPS(sums[0], t.sums)
	VMOVUPS(sums[1], t.sums.Offset(t.registerBytes))
}

// loadLanes returns 16 bytes of the records of every eighth row from firstRow on.
func (t *transposedTest) loadLanes(records Register, firstRow int) VecVirtual {
	register := t.newRegister()
	for lane := range t.registerBytes / laneBytes {
		offset := GP64()
		MOVL(t.offsets.Offset(4*(firstRow+8*lane)), offset.As32())
		switch source := (Mem{Base: records, Index: offset, Scale: 1}); {
		case lane == 0 && t.registerBytes == 32: // The register allocator needs a write of the whole register.
			VBROADCASTI128(source, register)
		case lane == 0:
			VBROADCASTI32X4(source, register)
		case t.registerBytes == 32:
			VINSERTI128(U8(lane), source, register, register)
		default:
			VINSERTI32X4(U8(lane), source, register, register)
		}
	}
	return register
}

// interleavePairs returns the low and the high interleaving of each two registers, which it overwrites.
func (t *transposedTest) interleavePairs(interleaveLow, interleaveHigh func(...Op), registers []VecVirtual) (halves [2][]VecVirtual) {
	for index := 0; index < len(registers); index += 2 {
		high := t.newRegister()
		interleaveHigh(registers[index+1], registers[index], high)
		interleaveLow(registers[index+1], registers[index], registers[index])
		halves[0], halves[1] = append(halves[0], registers[index]), append(halves[1], high)
	}
	return halves
}

// sumChunk adds the table entries of one chunk to sums. Each lane of pairs holds the interleaved 8 bytes of two rows.
func (t *transposedTest) sumChunk(pairs, sums []VecVirtual) {
	quads := t.interleavePairs(VPUNPCKLWD, VPUNPCKHWD, pairs)
	var octets, lines [2][]VecVirtual
	// getLine takes the lines in order, and transposes as late as possible, because AVX2 has no spare register.
	getLine := func(line int) VecVirtual {
		if line%4 == 0 {
			octets = t.interleavePairs(VPUNPCKLDQ, VPUNPCKHDQ, quads[line/4])
		}
		if line%2 == 0 {
			lines = t.interleavePairs(VPUNPCKLQDQ, VPUNPCKHQDQ, octets[line/2%2])
		}
		return lines[line%2][0]
	}
	if t.registerBytes == 64 {
		sumWideChunk(getLine, t.masks, []Register{t.tables}, [][]VecVirtual{sums})
		return
	}
	var byteSums [2]VecVirtual
	for line := range 8 {
		nibbles := [2]VecVirtual{getLine(line), YMM()}
		VPSRLW(U8(4), nibbles[0], nibbles[1])
		for index, register := range nibbles {
			table := YMM()
			VPAND(nibbleMaskWord, register, register)
			VMOVDQU(formAddress(t.tables, (2*line+index)*narrowTableBytes), table)
			if VPSHUFB(register, table, register); byteSums[line/4] == nil {
				byteSums[line/4] = register
			} else {
				VPADDB(register, byteSums[line/4], byteSums[line/4])
			}
		}
	}
	addAverage(byteSums[0], byteSums[1], sums)
	advancePointers(16*narrowTableBytes, t.tables)
}

// testRows tests the group's rows, four at a time, and jumps to "done" after the last one.
func (t *transposedTest) testRows() {
	index, records := GP64(), loadParameter("records")
	XORQ(index, index)
	Label("quad")
	addresses, product := make([]Register, secondBitGroupLength), XMM()
	for lane := range addresses {
		address := GP64()
		MOVL(t.offsets.Idx(index, 4).Offset(4*lane), address.As32())
		ADDQ(records, address)
		addresses[lane] = address
	}
	VPMOVZXWD(t.sums.Idx(index, 2), product)
	VCVTDQ2PS(product, product)
	testQuad(t.parameters, product, t.sumIndexes.Idx(index, 4), t.products, addresses, t.rowIndex, t.passedCount)
	JGE(LabelRef("done"))
	ADDQ(U8(secondBitGroupLength), index)
	CMPQ(index, U8(t.registerBytes))
	JL(LabelRef("quad"))
}

var (
	laneIndexes = declareConstant("laneIndexes", U32(0), U32(1), U32(2), U32(3), U32(4), U32(5), U32(6), U32(7))
	laneCount   = declareConstant("laneCount", U32(8))
)
