package vector

// detectInstructionSet needs no test, because Go requires NEON on arm64.
func detectInstructionSet() instructionSet { return neon }

// A dimension is positive. That of codes is a multiple of DimensionMultiple, and a count is a multiple of laneCount.

//go:noescape
func scanSignBlockNEON(sums *uint16, tables, block *byte, dimension int, step, offset, limit float32) (failedRows uint64)

//go:noescape
func sumMaskedBytesNEON(query *int8, bits *byte, dimension int) int32

//go:noescape
func computeNibbleProductNEON(query *int8, nibbles *byte, dimension int) int32

//go:noescape
func computeByteProductNEON(query *int16, codes *byte, dimension int) int32

//go:noescape
func computeDotProductNEON(a, b *float32, count int) float32

//go:noescape
func computeSquaredDistanceNEON(a, b *float32, count int) float32

//go:noescape
func scorePanelNEON(scores, row, panel *float32, dimension int)

//go:noescape
func prefetchMemoryNEON(data *byte, length int)
