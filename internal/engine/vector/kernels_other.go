//go:build !amd64

package vector

const errNoAVX = "vector: call of an AVX kernel on another architecture"

// These let the dispatch code compile on other architectures, where it never calls them. Unlike variables, they keep their
// arguments off the heap.

func computeDotProductAVX2(*float32, *float32, int) float32         { panic(errNoAVX) }
func computeSquaredDistanceAVX2(*float32, *float32, int) float32    { panic(errNoAVX) }
func sumProductsAVX2(*float32, *float32, int) float64               { panic(errNoAVX) }
func sumSquaredDifferencesAVX2(*float32, *float32, int) float64     { panic(errNoAVX) }
func sumCosineTermsAVX2(*float32, *float32, int) (float64, float64) { panic(errNoAVX) }
func computeByteBoundsAVX2(*float32, *int16, *float32, int, *byte, int, *uint32, int) {
	panic(errNoAVX)
}
func searchPanelAVX2(*float32, *float32, *float32, *float32, int, float32) { panic(errNoAVX) }
func computeDotProductAVX512(*float32, *float32, int) float32              { panic(errNoAVX) }
func computeSquaredDistanceAVX512(*float32, *float32, int) float32         { panic(errNoAVX) }
func sumProductsAVX512(*float32, *float32, int) float64                    { panic(errNoAVX) }
func sumSquaredDifferencesAVX512(*float32, *float32, int) float64          { panic(errNoAVX) }
func sumCosineTermsAVX512(*float32, *float32, int) (float64, float64)      { panic(errNoAVX) }
func computeByteBoundsAVX512(*float32, *int16, *float32, int, *byte, int, *uint32, int) {
	panic(errNoAVX)
}
func searchPanelAVX512(*float32, *float32, *float32, *float32, int, float32) { panic(errNoAVX) }
func fillSignTablesAVX2(*byte, *float32, int, float32)                       { panic(errNoAVX) }
func scanSignBlocksAVX2x1(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX512x1(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX2x2(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX512x2(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX2x3(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX512x3(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX2x4(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX512x4(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX2x5(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX512x5(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX2x6(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func scanSignBlocksAVX512x6(*byte, *byte, int, int, uintptr, int, *byte, int, *uint32, int, int) {
	panic(errNoAVX)
}
func fillSignTablesAVX512(*byte, *float32, int, float32)              { panic(errNoAVX) }
func listPositionsAVX512(*uint32, *uint64, int) int                   { panic(errNoAVX) }
func listPositionsAVX2(*uint32, *uint64, int) int                     { panic(errNoAVX) }
func scaleAndSubtractAVX2(*float32, *float32, *float32, int, float32) { panic(errNoAVX) }
func applyRotationRoundAVX2(*float32, *float32, *float32, int)        { panic(errNoAVX) }
func findMaxMagnitudeAVX2(*float32, int) float32                      { panic(errNoAVX) }
func quantizeToBytesAVX2(*int8, *float32, int, float32) float32       { panic(errNoAVX) }
func encodeResidualAVX2(*byte, *byte, *float32, *float32, int, float32) (float32, float32, float32, float32) {
	panic(errNoAVX)
}
func computeNibbleProductsAVX2(*float32, *int8, int, *byte, int, *uint32, int) { panic(errNoAVX) }
func testSecondBitsAVX512(*byte, *byte, *int8, int, *uint16, *byte, int, *uint32, int) int {
	panic(errNoAVX)
}
func testSecondBitsAVX2(*byte, *byte, *int8, int, *uint16, *byte, int, *uint32, int) int {
	panic(errNoAVX)
}
func testTransposedBitsAVX512(*byte, *byte, *byte, int, *uint16, *byte, int, *uint32, int) int {
	panic(errNoAVX)
}
func testTransposedBitsAVX2(*byte, *byte, *byte, int, *uint16, *byte, int, *uint32, int) int {
	panic(errNoAVX)
}
func markInterval16AVX2(*uint64, *uint16, int, uint64, uint64) { panic(errNoAVX) }
func markInterval64AVX2(*uint64, *uint64, int, uint64, uint64) { panic(errNoAVX) }
func prefetchMemory(*byte, int)                                { panic(errNoAVX) }
