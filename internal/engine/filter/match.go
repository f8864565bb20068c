package filter

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/overload"
)

// numberValueSize is the length of an encoded TypeInt or TypeFloat value.
const numberValueSize = 9

// int64Limit is 2^63, the smallest float64 above every int64.
const int64Limit = float64(1 << 63)

// MatchRecord reports whether a record matches. A nil document is absent, which differs from empty.
func (f *Filter) MatchRecord(metadata record.Metadata, document []byte) bool {
	return f.MatchMetered(nil, metadata, document)
}

// MatchMetered is MatchRecord that charges its work to meter. The result has no meaning once meter has an error.
func (f *Filter) MatchMetered(meter *overload.Meter, metadata record.Metadata, document []byte) bool {
	return f.MatchRow(meter, nil, metadata, document)
}

// MatchRow is MatchMetered for a filter that may have KindID leaves.
func (f *Filter) MatchRow(meter *overload.Meter, id []byte, metadata record.Metadata, document []byte) bool {
	if f == nil {
		return true
	}
	switch f.Kind {
	case KindAnd, KindOr:
		decidingResult := f.Kind == KindOr
		for _, child := range f.Children {
			if child.MatchRow(meter, id, metadata, document) == decidingResult {
				return decidingResult
			}
		}
		return !decidingResult
	case KindID:
		_, isFound := slices.BinarySearchFunc(f.Values, id, func(value record.Value, id []byte) int { return bytes.Compare(value.GetString(), id) })
		return chargeScan(meter, id) && isFound != f.IsNegated
	case KindDocumentContains:
		return (document != nil && chargeScan(meter, document) && containsText(meter, document, f.Text)) != f.IsNegated
	case KindDocumentRegex:
		return (document != nil && chargeScan(meter, document) && f.regex.matchDocument(meter, document)) != f.IsNegated
	default:
		return chargeScan(meter, metadata) && f.MatchValue(metadata.FindValue(f.Key))
	}
}

// chargeScan reports whether a leaf may read data.
func chargeScan(meter *overload.Meter, data []byte) bool {
	const leafCost, byteCost = 20 * time.Nanosecond, time.Nanosecond
	return meter.Charge(leafCost+time.Duration(len(data))*byteCost) == nil
}

// MatchValue evaluates a KindEquals, KindRange or KindArrayContains leaf, including IsNegated, on
// the value of its Key. value is nil for a missing key.
func (f *Filter) MatchValue(value record.Value) bool {
	switch f.Kind {
	case KindEquals:
		return f.containsValue(value) != f.IsNegated
	case KindRange:
		if f.IsStringRange() {
			return value.GetType() == record.TypeString && f.Comparison.acceptOrder(bytes.Compare(value, f.Values[0]))
		}
		return isNumber(value) && f.Comparison.acceptOrder(CompareNumbers(value, f.Values[0]))
	default:
		if value.GetType() == record.TypeArray {
			for element := range value.IterateElements() {
				if f.containsValue(element) {
					return !f.IsNegated
				}
			}
		}
		return f.IsNegated
	}
}

// containsValue reports whether value equals one of Values, all of which are scalars.
func (f *Filter) containsValue(value record.Value) bool {
	var buffer [numberValueSize]byte
	if value.GetType() == record.TypeFloat {
		value = AppendCanonicalValue(buffer[:0], value)
	}
	if f.valueSet != nil {
		_, isPresent := f.valueSet[string(value)]
		return isPresent
	}
	for _, candidate := range f.Values {
		if bytes.Equal(candidate, value) {
			return true
		}
	}
	return false
}

func (c Comparison) acceptOrder(order int) bool {
	switch c {
	case Less:
		return order < 0
	case LessOrEqual:
		return order <= 0
	case Greater:
		return order > 0
	default:
		return order >= 0
	}
}

func isNumber(value record.Value) bool {
	return value.GetType() == record.TypeInt || value.GetType() == record.TypeFloat
}

// AppendCanonicalValue appends the equality key of a scalar: two scalars are equal exactly if their
// keys are. The key is a record.Value, in which a float that holds an int64 exactly has become TypeInt.
func AppendCanonicalValue(destination []byte, value record.Value) record.Value {
	if value.GetType() == record.TypeFloat {
		if number := value.GetFloat(); number >= -int64Limit && number < int64Limit && number == math.Trunc(number) {
			return record.AppendIntValue(destination, int64(number))
		}
	}
	return append(destination, value...)
}

// CompareNumbers returns -1, 0 or +1 by the exact numeric order of two TypeInt or TypeFloat values.
func CompareNumbers(left, right record.Value) int {
	isLeftInt, isRightInt := left.GetType() == record.TypeInt, right.GetType() == record.TypeInt
	switch {
	case isLeftInt && isRightInt:
		return cmp.Compare(left.GetInt(), right.GetInt())
	case isLeftInt:
		return compareIntWithFloat(left.GetInt(), right.GetFloat())
	case isRightInt:
		return -compareIntWithFloat(right.GetInt(), left.GetFloat())
	default:
		return cmp.Compare(left.GetFloat(), right.GetFloat())
	}
}

// compareIntWithFloat avoids float64(left), which rounds above 2^53.
func compareIntWithFloat(left int64, right float64) int {
	if right >= int64Limit {
		return -1
	}
	if right < -int64Limit {
		return 1
	}
	integerPart := math.Trunc(right)
	return cmp.Or(cmp.Compare(left, int64(integerPart)), cmp.Compare(integerPart, right))
}

// CompareScalars defines the order false, true, numbers, strings by their bytes, and last the empty value.
func CompareScalars(left, right record.Value) int {
	switch {
	case len(left) == 0 || len(right) == 0:
		return cmp.Compare(len(right), len(left))
	case isNumber(left) && isNumber(right):
		return CompareNumbers(left, right)
	default:
		return bytes.Compare(left, right) // The first byte is the record.Type, whose constants are in this order.
	}
}
