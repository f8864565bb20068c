package differential

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

type object = map[string]any

// floatValue is a metadata value that JSON encodes with a fraction or an exponent. The other types are int64,
// string, bool and []any.
type floatValue float64

func (f floatValue) MarshalJSON() ([]byte, error) {
	text := strconv.FormatFloat(float64(f), 'g', -1, 64)
	if !strings.ContainsAny(text, ".e") {
		text += ".0"
	}
	return []byte(text), nil
}

// row is a stored record, or an operand in which nil fields are absent.
type row struct {
	id            string
	vector        []float32
	document, uri *string
	metadata      object
}

type predicate func(*row) bool

// model is the expected state of one collection.
type model struct {
	rowsByID map[string]*row
	// rows is in insertion order.
	rows []*row
}

func (m *model) applyWrite(operation string, operands []row) {
	for _, operand := range operands {
		stored := m.rowsByID[operand.id]
		if (stored == nil && operation == "update") || (stored != nil && operation == "add") {
			continue
		}
		if stored == nil {
			stored = &row{id: operand.id, metadata: object{}}
			m.rowsByID[operand.id], m.rows = stored, append(m.rows, stored)
		}
		if operand.vector != nil {
			stored.vector = operand.vector
		}
		stored.document, stored.uri = cmp.Or(operand.document, stored.document), cmp.Or(operand.uri, stored.uri)
		maps.Copy(stored.metadata, operand.metadata)
		maps.DeleteFunc(stored.metadata, func(_ string, value any) bool { return value == nil })
	}
}

func (m *model) deleteRows(deleted []*row) {
	for _, stored := range deleted {
		delete(m.rowsByID, stored.id)
	}
	m.rows = slices.DeleteFunc(m.rows, func(stored *row) bool { return m.rowsByID[stored.id] == nil })
}

// selectRows returns the rows that satisfy every predicate.
func (m *model) selectRows(predicates ...predicate) []*row {
	return slices.DeleteFunc(slices.Clone(m.rows), func(stored *row) bool {
		return slices.ContainsFunc(predicates, func(matchRow predicate) bool { return !matchRow(stored) })
	})
}

func convertNumber(value any) *big.Float {
	switch number := value.(type) {
	case int64:
		return new(big.Float).SetInt64(number)
	case floatValue:
		return big.NewFloat(float64(number))
	}
	return nil
}

// compareNumbers is exact for every pair of integers and floats.
func compareNumbers(left, right any) (order int, areNumbers bool) {
	leftNumber, rightNumber := convertNumber(left), convertNumber(right)
	if leftNumber == nil || rightNumber == nil {
		return 0, false
	}
	return leftNumber.Cmp(rightNumber), true
}

func isEqualScalar(stored, operand any) bool {
	if order, areNumbers := compareNumbers(stored, operand); areNumbers {
		return order == 0
	}
	_, isList := stored.([]any)
	return !isList && stored == operand
}

func computeDistance(space string, leftVector, rightVector []float32) float64 {
	var product, leftNorm, rightNorm, squaredDistance float64
	for index := range leftVector {
		left, right := float64(leftVector[index]), float64(rightVector[index])
		product, leftNorm, rightNorm = product+left*right, leftNorm+left*left, rightNorm+right*right
		squaredDistance += (left - right) * (left - right)
	}
	switch {
	case space == "l2":
		return squaredDistance
	case space == "ip":
		return 1 - product
	case leftNorm == 0 || rightNorm == 0:
		return 1
	}
	return 1 - product/math.Sqrt(leftNorm*rightNorm)
}
