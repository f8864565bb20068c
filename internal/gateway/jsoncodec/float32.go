package jsoncodec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// AppendFloat32 converts magnitudes from 2^-19 to below 8 in exact 64-bit arithmetic. They are c / 2^shift,
// for a 24-bit significand c and a shift in this range.
const (
	minFloatShift = 21
	maxFloatShift = 42
	// maxFloatTextBytes covers a sign, a digit, the point and 16 fraction digits.
	maxFloatTextBytes = 19
)

// decimalScale has the fewest fraction digits, k, at which adjacent float32 values differ by at least one unit.
type decimalScale struct {
	// powerOfFive is 5^k, and paddingFactor is 10^(16-k).
	powerOfFive, paddingFactor uint64
	// binaryShift makes 2c * powerOfFive >> binaryShift the value in units of 10^-k.
	binaryShift uint
}

var decimalScales = func() (scales [maxFloatShift - minFloatShift + 1]decimalScale) {
	for index := range scales {
		shift := uint(minFloatShift + index)
		scale := decimalScale{powerOfFive: 1, paddingFactor: 1e16, binaryShift: shift + 1}
		for powerOfTen := uint64(1); powerOfTen < 1<<shift; powerOfTen *= 10 {
			scale = decimalScale{scale.powerOfFive * 5, scale.paddingFactor / 10, scale.binaryShift - 1}
		}
		scales[index] = scale
	}
	return scales
}()

// AppendFloat32 appends the same text as AppendFloat at bitSize 32.
//
// The numbers that round to value form an interval of 1 to 10 units, whose ends are not whole units. If it
// contains a multiple of 10, that is the only shorter text. Otherwise the nearest unit is the answer.
func AppendFloat32(destination []byte, value float32) []byte {
	valueBits := math.Float32bits(value)
	scaleIndex, fraction := 150-minFloatShift-valueBits>>23&0xff, uint64(valueBits&(1<<23-1))
	// The interval of a power of two is asymmetric.
	if scaleIndex >= uint32(len(decimalScales)) || fraction == 0 {
		return AppendFloat(destination, float64(value), 32)
	}
	scale := &decimalScales[scaleIndex]
	center, shift := 2*(1<<23|fraction)*scale.powerOfFive, scale.binaryShift&63
	units := (center + 1<<shift>>1 - 1 + center>>shift&1) >> shift // Ties round to even.
	shortened := (center + scale.powerOfFive) >> shift / 10 * 10
	units ^= (units ^ shortened) & -uint64(convertBool(shortened > (center-scale.powerOfFive)>>shift))
	units *= scale.paddingFactor

	destination = slices.Grow(destination, maxFloatTextBytes)
	startIndex, signLength := len(destination), int(valueBits>>31)
	text := destination[startIndex : startIndex+maxFloatTextBytes]
	text[0] = '-'
	text = text[signLength:]
	text[0], text[1] = '0'+byte(units/1e16), '.'
	firstWord, secondWord := splitDigits(units/1e8%1e8), splitDigits(units%1e8)
	binary.LittleEndian.PutUint64(text[2:], firstWord|'0'*everyByte)
	binary.LittleEndian.PutUint64(text[10:], secondWord|'0'*everyByte)
	zeroCount := bits.LeadingZeros64(secondWord) >> 3
	zeroCount += bits.LeadingZeros64(firstWord|1) >> 3 & -(zeroCount >> 3)
	return destination[:startIndex+signLength+18-zeroCount]
}

// splitDigits returns the eight decimal digits of number, one per byte, with the first in the lowest byte.
func splitDigits(number uint64) uint64 {
	word := number/10000 | number%10000<<32
	quotients := word * 10486 >> 20 & 0x0000007f0000007f
	word = quotients | (word-100*quotients)<<16
	quotients = word * 103 >> 10 & 0x000f000f000f000f
	return quotients | (word-10*quotients)<<8
}
