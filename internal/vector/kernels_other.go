//go:build !amd64

package vector

func detectInstructionSet() instructionSet { return portable }

// The declarations below let the dispatch code compile on other architectures, where it never calls them.
var (
	computeDotProductAVX2        func(a *float32, b *float32, count int) (product float32)
	computeSquaredDistanceAVX2   func(a *float32, b *float32, count int) (distance float32)
	computeCosineTermsAVX2       func(a *float32, b *float32, count int) (ab float32, aa float32, bb float32)
	computeDotProductAVX512      func(a *float32, b *float32, count int) (product float32)
	computeSquaredDistanceAVX512 func(a *float32, b *float32, count int) (distance float32)
	computeCosineTermsAVX512     func(a *float32, b *float32, count int) (ab float32, aa float32, bb float32)
	prefetchMemory               func(data *byte, length int)
)
