package record

import (
	"bytes"
	"fmt"
	"math"

	"github.com/nerola/logvec/internal/platform/wire"
)

// AppendSums appends each key of increments, whose values are numbers, with the sum of its values there and in current.
// A missing key counts as 0. Two integers give an integer, and other numbers a float.
func AppendSums(destination []byte, current, increments Metadata) (Metadata, error) {
	reader := wire.NewReader(current)
	stored, hasStored := readField(&reader)
	for key, increment := range increments.IterateFields() {
		for hasStored && bytes.Compare(stored.Key, key) < 0 {
			stored, hasStored = readField(&reader)
		}
		sum := increment
		if hasStored && bytes.Equal(stored.Key, key) {
			if !stored.Value.IsNumber() {
				return nil, fmt.Errorf("the value of key %.60q is not a number", key)
			}
			if sum = addNumbers(stored.Value, increment); sum == nil {
				return nil, fmt.Errorf("the value of key %.60q would overflow", key)
			}
		}
		destination = appendField(destination, Field{key, sum})
	}
	return destination, nil
}

// addNumbers returns nil after an overflow.
func addNumbers(left, right Value) Value {
	if left.GetType() == TypeInt && right.GetType() == TypeInt {
		if sum := left.GetInt() + right.GetInt(); (sum > left.GetInt()) == (right.GetInt() > 0) {
			return AppendIntValue(nil, sum)
		}
	} else if sum := left.GetNumber() + right.GetNumber(); !math.IsInf(sum, 0) {
		return AppendFloatValue(nil, sum)
	}
	return nil
}

// IsNumber reports whether the value is a TypeInt or a TypeFloat.
func (v Value) IsNumber() bool { return v.GetType() == TypeInt || v.GetType() == TypeFloat }

// GetNumber returns the nearest float64 of a value that IsNumber.
func (v Value) GetNumber() float64 {
	if v.GetType() == TypeInt {
		return float64(v.GetInt())
	}
	return v.GetFloat()
}

// CombineMetadata appends the operand whose merge equals merging first and then second. It returns nil if that is empty.
func CombineMetadata(destination []byte, first, second Metadata) Metadata {
	return mergeMetadata(destination, first, second, true)
}
