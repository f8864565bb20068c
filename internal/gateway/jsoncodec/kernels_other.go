//go:build !amd64

package jsoncodec

func appendDecimals(destination []float32, data []byte, position, maxLength int) ([]float32, int) {
	return appendDecimalsPortably(destination, data, position, maxLength)
}

func skipPlainBlocks([]byte) int { return 0 }

func appendFloatQuads(destination []byte, values []float32) ([]byte, []float32) {
	return destination, values
}
