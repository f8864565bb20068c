//go:build !amd64 && !arm64

package vector

func detectInstructionSet() instructionSet { return portable }
