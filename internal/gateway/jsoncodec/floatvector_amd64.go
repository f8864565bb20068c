package jsoncodec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// floatQuad holds the parts of the texts of four values. A text is its prefix up to digitOffset, and then its digits without
// their trailing zeros.
type floatQuad struct {
	prefixes [4]uint64
	// digits holds the last eight fraction digits as splitDigits does. It is 0 for a value that needs AppendFloat32.
	digits, digitOffsets [4]uint64
}

// convertFloatsAVX2 does the arithmetic of AppendFloat32 for the 4*len(quads) values, with magnitudes from 2^-19 to below 4.
//
//go:noescape
func convertFloatsAVX2(quads []floatQuad, values *float32)

// appendFloatQuads appends a prefix of values, each with a comma, and returns the others.
func appendFloatQuads(destination []byte, values []float32) ([]byte, []float32) {
	// The words of a text end within textSlotBytes, and so does any text of AppendFloat32, with its comma.
	const textSlotBytes = 32
	var buffer [16]floatQuad
	for hasKernels && len(values) >= 4 {
		quads := buffer[:min(len(buffer), len(values)/4)]
		convertFloatsAVX2(quads, &values[0])
		for quadIndex := range quads {
			quad, length := &quads[quadIndex], len(destination)
			destination = slices.Grow(destination, 4*textSlotBytes)
			for lane := range 4 {
				digits := quad.digits[lane]
				if digits == 0 {
					length = len(append(AppendFloat32(destination[:length], values[4*quadIndex+lane]), ','))
					continue
				}
				text, offset := (*[textSlotBytes]byte)(destination[length:length+textSlotBytes]), int(quad.digitOffsets[lane]&15)
				binary.LittleEndian.PutUint64(text[:], quad.prefixes[lane])
				binary.LittleEndian.PutUint64(text[offset:], digits|'0'*everyByte)
				end := offset + (bits.Len64(digits)+7)>>3
				text[end%textSlotBytes], length = ',', length+end+1
			}
			destination = destination[:length]
		}
		values = values[4*len(quads):]
	}
	return destination, values
}
