package vector

import "golang.org/x/sys/cpu"

// detectInstructionSet honours GODEBUG=cpu.avx512f=off and GODEBUG=cpu.avx2=off.
func detectInstructionSet() instructionSet {
	features := &cpu.X86
	switch {
	case !features.HasAVX2 || !features.HasFMA:
		return portable
	case features.HasAVX512F && features.HasAVX512BW && features.HasAVX512DQ && features.HasAVX512VL &&
		features.HasAVX512VBMI && features.HasAVX512VBMI2 && features.HasAVX512VNNI:
		return avx512
	default:
		return avx2
	}
}
