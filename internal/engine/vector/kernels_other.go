//go:build !amd64

package vector

func detectInstructionSet() instructionSet { return portable }

// The declarations below let the dispatch code compile on other architectures, where it never calls them.
var (
	computeDotProductAVX2        func(a *float32, b *float32, count int) (product float32)
	computeSquaredDistanceAVX2   func(a *float32, b *float32, count int) (distance float32)
	sumProductsAVX2              func(a *float32, b *float32, count int) (sum float64)
	sumSquaredDifferencesAVX2    func(a *float32, b *float32, count int) (sum float64)
	sumCosineTermsAVX2           func(a *float32, b *float32, count int) (ab float64, bb float64)
	computeByteBoundsAVX2        func(bounds *float32, query *int16, weights *float32, dimension int, records *byte, stride int, rows *uint32, rowCount int)
	searchPanelAVX2              func(bestScores *float32, bestPanels *float32, rows *float32, panel *float32, dimension int, panelIndex float32)
	computeDotProductAVX512      func(a *float32, b *float32, count int) (product float32)
	computeSquaredDistanceAVX512 func(a *float32, b *float32, count int) (distance float32)
	sumProductsAVX512            func(a *float32, b *float32, count int) (sum float64)
	sumSquaredDifferencesAVX512  func(a *float32, b *float32, count int) (sum float64)
	sumCosineTermsAVX512         func(a *float32, b *float32, count int) (ab float64, bb float64)
	computeByteBoundsAVX512      func(bounds *float32, query *int16, weights *float32, dimension int, records *byte, stride int, rows *uint32, rowCount int)
	searchPanelAVX512            func(bestScores *float32, bestPanels *float32, rows *float32, panel *float32, dimension int, panelIndex float32)
	testSecondBitsAVX2           func(passed *byte, parameters *byte, query *int8, bitBytes int, signSums *uint16, records *byte, stride int, rows *uint32, rowCount int) (passedCount int)
	testSecondBitsAVX512         func(passed *byte, parameters *byte, query *int8, bitBytes int, signSums *uint16, records *byte, stride int, rows *uint32, rowCount int) (passedCount int)
	fillSignTablesAVX2           func(tables *byte, terms *float32, tableCount int, inverseStep float32)
	scanSignBlocksAVX2x1         func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX512x1       func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX2x2         func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX512x2       func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX2x3         func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX512x3       func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX2x4         func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	scanSignBlocksAVX512x4       func(parameters *byte, blocks *byte, blockCount int, dimension int, prefetched uintptr, prefetchStep int, records *byte, stride int, rows *uint32, rowCount int, rowsPerBlock int)
	fillSignTablesAVX512         func(tables *byte, terms *float32, tableCount int, inverseStep float32)
	listPositionsAVX2            func(positions *uint32, masks *uint64, wordCount int) (positionCount int)
	listPositionsAVX512          func(positions *uint32, masks *uint64, wordCount int) (positionCount int)
	scaleAndSubtractAVX2         func(destination *float32, values *float32, offsets *float32, count int, scale float32)
	applyRotationRoundAVX2       func(destination *float32, values *float32, signs *float32, count int)
	findMaxMagnitudeAVX2         func(values *float32, count int) float32
	quantizeToBytesAVX2          func(codes *int8, values *float32, count int, inverseStep float32) (squaredError float32)
	encodeResidualAVX2           func(signs *byte, nibbles *byte, residual *float32, centroid *float32, count int, inverseStep float32) (signResidual float32, signCentroid float32, nibbleResidual float32, nibbleCentroid float32)
	computeNibbleProductsAVX2    func(products *float32, query *int8, dimension int, records *byte, stride int, rows *uint32, rowCount int)
	markInterval16AVX2           func(bitmap *uint64, values *uint16, wordCount int, offset uint64, limit uint64)
	markInterval64AVX2           func(bitmap *uint64, values *uint64, wordCount int, offset uint64, limit uint64)
	prefetchMemory               func(data *byte, length int)
)
