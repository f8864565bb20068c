package vector

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/platform/wire"
)

// ByteFactorBytes follow the padded codes of QuantizeToBytes in a byte record: float32 step, error norm and row norm.
const ByteFactorBytes = 12

// Bounds is an interval that contains an exact value.
type Bounds struct{ Lower, Upper float32 }

// ByteWeights define the Bounds of a byte record as estimate - margin and estimate + margin, in the kernel's order:
//
//	estimate = Product*step*(query codes . record codes) + Square*norm^2
//	margin   = ErrorMargin*errorNorm + NormMargin*norm + SquareMargin*norm^2
type ByteWeights struct{ Product, Square, ErrorMargin, NormMargin, SquareMargin float32 }

// ByteQuery scans byte records. Its codes have 16 bits, so that its own error hardly widens the bounds.
type ByteQuery struct {
	Weights ByteWeights
	codes   []int16
}

// SetValues is QuantizeToBytes for the query.
func (q *ByteQuery) SetValues(values []float32) (step, maxErrorNorm float64) {
	dimension := PadDimension(len(values))
	q.codes = slices.Grow(q.codes[:0], dimension)[:dimension]
	clear(q.codes[len(values):])
	// No dot product overflows an int32.
	maxCode := min(math.MaxInt16, math.MaxInt32/math.MaxInt8/dimension)
	step = float64(max(findMaxMagnitude(values), minQuantizedMagnitude)) / float64(maxCode)
	// Adding roundingOffset leaves the nearest integer in the low bits.
	const roundingOffset = 3 << 51
	codes, inverseStep := q.codes[:len(values)], 1/step
	for index, value := range values {
		codes[index] = int16(math.Float64bits(float64(value)*inverseStep + roundingOffset))
	}
	return step, step / 2 * math.Sqrt(float64(len(values)))
}

func (q *ByteQuery) getRecordSize() int { return len(q.codes) + ByteFactorBytes }

// ComputeBounds sets bounds[i] from record rows[i].
func (q *ByteQuery) ComputeBounds(bounds []Bounds, records []byte, rows []uint32) {
	if checkLength(len(bounds), len(rows)); len(rows) > 0 {
		_ = records[(int(slices.Max(rows))+1)*q.getRecordSize()-1]
		q.computeUncheckedBounds(bounds, records, rows)
	}
}

var consecutiveRows = func() (rows [512]uint32) {
	for row := range rows {
		rows[row] = uint32(row)
	}
	return rows
}()

// ComputeConsecutiveBounds sets bounds[i] from record i. A record that changes meanwhile gets arbitrary bounds.
func (q *ByteQuery) ComputeConsecutiveBounds(bounds []Bounds, records []byte) {
	for batch := range slices.Chunk(bounds, len(consecutiveRows)) {
		following := records[len(batch)*q.getRecordSize():]
		q.computeUncheckedBounds(batch, records, consecutiveRows[:len(batch)])
		records = following
	}
}

//go:norace
func (q *ByteQuery) computeUncheckedBounds(bounds []Bounds, records []byte, rows []uint32) {
	switch w := &q.Weights; activeInstructionSet {
	case avx512:
		computeByteBoundsAVX512(&bounds[0].Lower, &q.codes[0], &w.Product, len(q.codes), &records[0], q.getRecordSize(), &rows[0], len(rows))
	case avx2:
		computeByteBoundsAVX2(&bounds[0].Lower, &q.codes[0], &w.Product, len(q.codes), &records[0], q.getRecordSize(), &rows[0], len(rows))
	case portable, neon:
		for index, row := range rows {
			record := records[int(row)*q.getRecordSize():][:q.getRecordSize()]
			var product int32
			if usesNEON() {
				product = computeByteProductNEON(&q.codes[0], &record[0], len(q.codes))
			} else {
				for component, code := range q.codes {
					product += int32(code) * int32(int8(record[component]))
				}
			}
			factors := wire.CastFromBytes[float32](record[len(q.codes):])
			step, errorNorm, norm := factors[0], factors[1], factors[2]
			estimate := float32(product)*step*w.Product + w.Square*(norm*norm)
			margin := w.ErrorMargin*errorNorm + w.NormMargin*norm + w.SquareMargin*(norm*norm)
			bounds[index] = Bounds{estimate - margin, estimate + margin}
		}
	}
}
