// Command generator writes the amd64 kernels of package vector. It is a separate module so that avo
// is not a dependency of the server. Run it with `go generate ./internal/engine/vector`.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/gotypes"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const cacheLineBytes = 64

// instructionSet selects the register width of a kernel that is generated for both AVX2 and AVX-512.
type instructionSet struct {
	name          string
	registerBytes int
	newRegister   func() VecVirtual
}

var (
	avx2   = instructionSet{"AVX2", 32, YMM}
	avx512 = instructionSet{"AVX512", 64, ZMM}
)

func main() {
	for _, set := range []instructionSet{avx2, avx512} {
		generateDistanceKernels(set)
		generateRankingKernels(set)
		generateByteBounds(set)
		generatePanelSearch(set)
		generateTransposedTest(set)
	}
	generateNarrowTables()
	for scanCount := 1; scanCount <= maxScanCount; scanCount++ {
		generateNarrowScan(scanCount)
		generateWideScan(scanCount)
	}
	generateWideTables()
	generatePositionList()
	generateScalarPositionList()
	// These kernels are bound by memory latency or are a small share of their caller, so AVX-512 CPUs
	// run the AVX2 version too.
	generateScaleAndSubtract()
	generateRotationRound()
	generateMaxMagnitude()
	generateByteQuantizer()
	generateResidualEncoder()
	generateNibbleProducts()
	generateSecondBitTests()
	generateIntervalMarker(16)
	generateIntervalMarker(64)
	generatePrefetch()
	Generate()
}

func declareFunction(name, signature string) {
	TEXT(name, NOSPLIT, signature)
	Pragma("noescape")
}

func loadParameter(name string) Register { return Load(Param(name), GP64()) }

func resolveAddress(component gotypes.Component) Mem {
	resolved, err := component.Resolve()
	if err != nil {
		panic(err)
	}
	return resolved.Addr
}

// storeResult replaces avo's Store, whose SSE encoding stalls Intel CPUs between AVX instructions.
func storeResult(value Register, resultIndex int) {
	VMOVSS(value, resolveAddress(ReturnIndex(resultIndex)))
}

func copyRegister(source Register) Register {
	destination := GP64()
	MOVQ(source, destination)
	return destination
}

func formAddress(base Register, displacement int) Mem { return Mem{Base: base, Disp: displacement} }

func emitReturn() {
	VZEROUPPER()
	RET()
}

// emitLoop repeats body while counter >= step, and subtracts step after each iteration.
func emitLoop(label string, counter Register, step int, body func()) {
	CMPQ(counter, U32(step))
	JL(LabelRef(label + "_end"))
	Label(label)
	body()
	SUBQ(U32(step), counter)
	CMPQ(counter, U32(step))
	JGE(LabelRef(label))
	Label(label + "_end")
}

func advancePointers(byteCount int, pointers ...Register) {
	for _, pointer := range pointers {
		ADDQ(U32(byteCount), pointer)
	}
}

func (set instructionSet) newZeroRegisters(count int) []VecVirtual {
	registers := make([]VecVirtual, count)
	for index := range registers {
		registers[index] = set.newRegister()
		VXORPS(registers[index], registers[index], registers[index])
	}
	return registers
}

// reduceLanes combines all 32-bit lanes of registers with the commutative operation, into lane 0 of the result.
func (set instructionSet) reduceLanes(operation func(...Op), registers ...VecVirtual) Register {
	total, upper := registers[0], set.newRegister()
	for _, register := range registers[1:] {
		operation(register, total, total)
	}
	if set.registerBytes == 64 {
		VEXTRACTF64X4(U8(1), total, upper.AsY())
		operation(upper.AsY(), total.AsY(), total.AsY())
		VEXTRACTF32X4(U8(1), total.AsY(), upper.AsX())
	} else {
		VEXTRACTF128(U8(1), total, upper.AsX())
	}
	operation(upper.AsX(), total.AsX(), total.AsX())
	for _, permutation := range []uint8{0x4e, 0xb1} {
		VPERMILPS(U8(permutation), total.AsX(), upper.AsX())
		operation(upper.AsX(), total.AsX(), total.AsX())
	}
	return total.AsX()
}

// declareConstant declares a 32-byte constant that repeats the pattern of 32-bit values.
func declareConstant(name string, pattern ...Constant) Mem {
	address := GLOBL(name, RODATA|NOPTR)
	for index := range 8 {
		DATA(4*index, pattern[index%len(pattern)])
	}
	return address
}

// broadcastParameter returns a register with the float32 parameter in every lane.
func (set instructionSet) broadcastParameter(name string) VecVirtual {
	register := set.newRegister()
	VBROADCASTSS(resolveAddress(Param(name)), register)
	return register
}

// broadcastWord returns a register with word in every 32-bit lane.
func (set instructionSet) broadcastWord(word uint32) VecVirtual {
	scalar, register := GP32(), set.newRegister()
	MOVL(U32(word), scalar)
	VMOVD(scalar, register.AsX())
	VPBROADCASTD(register.AsX(), register)
	return register
}

func generatePrefetch() {
	declareFunction("prefetchMemory", "func(data *byte, length int)")
	data, end := loadParameter("data"), loadParameter("length")
	ADDQ(data, end)
	ANDQ(I8(-cacheLineBytes), data)
	Label("line")
	PREFETCHT0(formAddress(data, 0))
	advancePointers(cacheLineBytes, data)
	CMPQ(data, end)
	JB(LabelRef("line"))
	RET()
}
