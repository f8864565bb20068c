package filter

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/nerola/logvec/internal/engine/record"
)

// The first byte of a sort key, in ascending order. Cursors contain these values.
const (
	tagMissing byte = iota
	tagFalse
	tagTrue
	TagNumber
	TagString
	tagArray
)

// AppendSortKey appends bytes that compare as the values do: missing, false, true, numbers (exactly, with 1 equal to
// 1.0), strings by their bytes, arrays by element. Any other type counts as missing. No key is a prefix of another, so
// keys can be concatenated, and inverting their bits reverses the order.
func AppendSortKey(destination []byte, value record.Value) []byte {
	switch value.GetType() {
	case record.TypeBool:
		if value.GetBool() {
			return append(destination, tagTrue)
		}
		return append(destination, tagFalse)
	case record.TypeInt:
		integer := value.GetInt()
		roundingError := integer - math.MaxInt64 - 1
		if float64(integer) < int64Limit {
			roundingError = integer - int64(float64(integer))
		}
		return AppendNumberSortKey(destination, ComputeOrderedBits(float64(integer)), roundingError)
	case record.TypeFloat:
		return AppendNumberSortKey(destination, ComputeOrderedBits(value.GetFloat()), 0)
	case record.TypeString:
		return AppendStringSortKey(destination, value.GetString())
	case record.TypeArray:
		destination = append(destination, tagArray)
		for element := range value.IterateElements() {
			destination = AppendSortKey(destination, element)
		}
	}
	return append(destination, tagMissing)
}

// ComputeOrderedBits maps a number to an integer of the same order. Both zeros have one result.
func ComputeOrderedBits(number float64) uint64 {
	if number < 0 {
		return ^math.Float64bits(number)
	}
	return math.Float64bits(number) | 1<<63
}

// AppendNumberSortKey appends TagNumber, the big-endian orderedBits of a number's nearest float64, and the number's
// difference from that float64.
func AppendNumberSortKey(destination []byte, orderedBits uint64, roundingError int64) []byte {
	destination = binary.BigEndian.AppendUint64(append(destination, TagNumber), orderedBits)
	return binary.BigEndian.AppendUint16(destination, uint16(roundingError+1<<15))
}

// AppendStringSortKey appends the sort key of the string text.
func AppendStringSortKey(destination, text []byte) []byte {
	destination = append(destination, TagString)
	for {
		before, after, hasZero := bytes.Cut(text, []byte{0})
		if destination = append(destination, before...); !hasZero {
			return append(destination, 0, 0)
		}
		destination, text = append(destination, 0, 1), after
	}
}
