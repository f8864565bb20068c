// Command generator writes the amd64 kernels of package vector. It is a separate module so that avo
// is not a dependency of the server. Run it with `go generate ./internal/vector`.
package main

import (
	. "github.com/mmcloughlin/avo/build"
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
	}
	generatePrefetch()
	Generate()
}

func declareFunction(name, signature string) {
	TEXT(name, NOSPLIT, signature)
	Pragma("noescape")
}

func loadParameter(name string) Register { return Load(Param(name), GP64()) }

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
