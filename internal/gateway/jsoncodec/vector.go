package jsoncodec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"

	"github.com/nerola/logvec/internal/platform/wire"
)

// decimalWindowBytes covers a digit, the point, 24 fraction digits and the byte after them.
const decimalWindowBytes = 27

// These widen an interval by more than the three float64 roundings in each of its bounds.
const lowerScale, upperScale = 1e-16 * (1 - 1e-15), 1e-16 * (1 + 1e-15)

// ReadNumberVector appends an array of 1 to maxDimension numbers, each correctly rounded to a finite float32.
func (d *Decoder) ReadNumberVector(destination []float32, maxDimension int) []float32 {
	startIndex := len(destination)
	for hasElement := d.enterContainer('[', ']', "an array of numbers"); hasElement; hasElement = d.continueContainer(']') {
		if len(destination)-startIndex > maxDimension {
			break
		}
		d.skipWhitespace()
		destination, d.position = appendDecimals(destination, d.data, d.position, startIndex+maxDimension)
		text, _ := d.ReadNumber()
		value, err := strconv.ParseFloat(string(text), 32)
		if err != nil {
			d.Failf("%.*s is outside the range of float32", maxExcerptBytes, text)
			d.prependIndex(len(destination) - startIndex)
			return destination
		}
		destination = append(destination, float32(value))
	}
	d.checkDimension(len(destination)-startIndex, maxDimension)
	return destination
}

func (d *Decoder) checkDimension(dimension, maxDimension int) {
	if dimension == 0 {
		d.Failf("the embedding is empty")
	} else if dimension > maxDimension {
		d.Failf("the dimension exceeds the limit of %d", maxDimension)
	}
}

// appendDecimalsPortably converts consecutive elements of the form -d.ddd, (the sign is optional), which is
// how embeddings are written, and returns the position of the first element that it did not convert.
//
// The first 16 fraction digits bound the number within an interval. Rounding is monotonic, so if both
// ends round to the same float32, that is the result. The loop has no branch on the sign or the digit
// count, because neither is predictable.
func appendDecimalsPortably(destination []float32, data []byte, position, maxLength int) ([]float32, int) {
	for position+1+decimalWindowBytes < len(data) && len(destination) < maxLength {
		signLength := convertBool(data[position] == '-')
		window := (*[decimalWindowBytes]byte)(data[position+signLength:])
		firstWord := binary.LittleEndian.Uint64(window[2:]) ^ '0'*everyByte
		secondWord := binary.LittleEndian.Uint64(window[10:]) ^ '0'*everyByte
		thirdWord := binary.LittleEndian.Uint64(window[18:]) ^ '0'*everyByte
		firstCount := countDigits(firstWord)
		secondCount := countDigits(secondWord) & -(firstCount >> 3)
		thirdCount := countDigits(thirdWord) & -(secondCount >> 3)
		length := 2 + firstCount + secondCount + thirdCount
		if !isDigit(window[0]) || window[1] != '.' || firstCount == 0 || window[length] != ',' {
			break
		}
		scaled := int64(window[0]-'0')*1e16 + convertDigits(firstWord, firstCount)*1e8 + convertDigits(secondWord, secondCount)
		lowerBound := float32(float64(scaled) * lowerScale)
		upperBound := float32(float64(scaled+int64(convertBool(thirdCount > 0))) * upperScale)
		if lowerBound != upperBound {
			break
		}
		destination = append(destination, math.Float32frombits(math.Float32bits(lowerBound)|uint32(signLength)<<31))
		if position += signLength + length + 1; data[position] == ' ' {
			position++
		}
	}
	return destination, position
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// countDigits returns the number of leading bytes of word, from 0 to 8, whose value is at most 9.
func countDigits(word uint64) int {
	return bits.TrailingZeros64(((word+(0x80-10)*everyByte)|word)&highBits) >> 3
}

// convertDigits returns the first digitCount digits of word, padded with zeros to eight digits.
func convertDigits(word uint64, digitCount int) int64 {
	word &= 1<<(uint(digitCount)*8) - 1
	word = (word * (10<<8 + 1) >> 8) & 0x00ff00ff00ff00ff
	word = (word * (100<<16 + 1) >> 16) & 0x0000ffff0000ffff
	return int64(word * (10000<<32 + 1) >> 32)
}

// ReadBase64Vector appends a string that holds 1 to maxDimension finite little-endian float32 values
// in padded standard base64.
func (d *Decoder) ReadBase64Vector(destination []float32, maxDimension int) []float32 {
	startIndex := len(destination)
	isValid := false
	if d.skipWhitespace() == '"' {
		// Base64 has no backslash, so text that decodes needs no scan for escape sequences.
		if text, _, isTerminated := bytes.Cut(d.data[d.position+1:], []byte{'"'}); isTerminated {
			if destination, isValid = appendBase64(destination, text); isValid {
				d.position += len(text) + 2
			}
		}
	}
	if !isValid {
		text := d.ReadString()
		if destination, isValid = appendBase64(destination, text); !isValid {
			d.Failf("%.*q is not padded base64 of float32 values", maxExcerptBytes, text)
		}
	}
	vector := destination[startIndex:]
	d.checkDimension(len(vector), maxDimension)
	if index := FindNonFinite(vector); index >= 0 && d.failure == nil {
		d.Failf("%v is not a finite number", vector[index])
		d.prependIndex(index)
	}
	return destination
}

func appendBase64(destination []float32, text []byte) ([]float32, bool) {
	maxCount := base64.StdEncoding.DecodedLen(len(text))/4 + 1
	destination = slices.Grow(destination, maxCount)
	byteCount, err := base64.StdEncoding.Decode(wire.CastToBytes(destination[len(destination):len(destination)+maxCount]), text)
	// The library skips line breaks, which the length comparison detects.
	if err != nil || byteCount%4 != 0 || base64.StdEncoding.EncodedLen(byteCount) != len(text) {
		return destination, false
	}
	return destination[:len(destination)+byteCount/4], true
}

// FindNonFinite returns the index of the first NaN or infinity, or -1.
func FindNonFinite(vector []float32) int {
	const exponentBits = 0x7f800000
	for index, word := range wire.CastFromBytes[uint32](wire.CastToBytes(vector)) {
		if word&exponentBits == exponentBits {
			return index
		}
	}
	return -1
}

// AppendVector appends an array of finite float32 values.
func AppendVector(destination []byte, vector []float32) []byte {
	if len(vector) == 0 {
		return append(destination, "[]"...)
	}
	destination, vector = appendFloatQuads(append(destination, '['), vector)
	for _, value := range vector {
		destination = append(AppendFloat32(destination, value), ',')
	}
	destination[len(destination)-1] = ']'
	return destination
}

// AppendBase64Vector appends the string that ReadBase64Vector reads.
func AppendBase64Vector(destination []byte, vector []float32) []byte {
	start, length := len(destination)+1, base64.StdEncoding.EncodedLen(4*len(vector))
	destination = slices.Grow(append(destination, '"'), length+1)[:start+length]
	base64.StdEncoding.Encode(destination[start:], wire.CastToBytes(vector))
	return append(destination, '"')
}
