//go:build !arm64

package vector

// These let the dispatch code compile on other architectures, where it never calls them. Unlike variables, they keep their
// arguments off the heap.

func scanSignBlockNEON(_ *uint16, _, _ *byte, _ int, _, _, _ float32) uint64 { panic(errNoNEON) }
func sumMaskedBytesNEON(_ *int8, _ *byte, _ int) int32                       { panic(errNoNEON) }
func computeNibbleProductNEON(_ *int8, _ *byte, _ int) int32                 { panic(errNoNEON) }
func computeByteProductNEON(_ *int16, _ *byte, _ int) int32                  { panic(errNoNEON) }
func computeDotProductNEON(_, _ *float32, _ int) float32                     { panic(errNoNEON) }
func computeSquaredDistanceNEON(_, _ *float32, _ int) float32                { panic(errNoNEON) }
func scorePanelNEON(_, _, _ *float32, _ int)                                 { panic(errNoNEON) }
func prefetchMemoryNEON(_ *byte, _ int)                                      { panic(errNoNEON) }

const errNoNEON = "vector: call of a NEON kernel on another architecture"
