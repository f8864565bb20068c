package record

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/nerola/logvec/internal/platform/wire"
)

// The payload of a TypeSparseVector value is the length-prefixed elements, each a uint32 index and a float32, and a bool
// that says whether a length-prefixed token per element follows.
const sparseElementBytes = 8

// SparseVector is the decoded form of a TypeSparseVector value.
type SparseVector struct {
	// Indices is strictly ascending.
	Indices []uint32
	Values  []float32
	// Tokens is nil, or parallel to Indices.
	Tokens [][]byte
}

// AppendSparseValue appends a sparse vector Value.
func AppendSparseValue(destination []byte, vector *SparseVector) Value {
	destination = wire.AppendUvarint(append(destination, byte(TypeSparseVector)), uint64(sparseElementBytes*len(vector.Indices)))
	for position, index := range vector.Indices {
		destination = wire.AppendUint32(wire.AppendUint32(destination, index), math.Float32bits(vector.Values[position]))
	}
	destination = wire.AppendBool(destination, vector.Tokens != nil)
	for _, token := range vector.Tokens {
		destination = wire.AppendBytes(destination, token)
	}
	return destination
}

// IterateSparseElements yields the indices and values of a TypeSparseVector value, and nothing for another type.
func (v Value) IterateSparseElements() iter.Seq2[uint32, float32] {
	return func(yield func(uint32, float32) bool) {
		if v.GetType() != TypeSparseVector {
			return
		}
		reader := wire.NewReader(v[1:])
		for elements := reader.ReadBytes(); len(elements) >= sparseElementBytes; elements = elements[sparseElementBytes:] {
			if !yield(binary.LittleEndian.Uint32(elements), math.Float32frombits(binary.LittleEndian.Uint32(elements[4:]))) {
				return
			}
		}
	}
}

// GetSparseTokens returns SparseVector.Tokens of a TypeSparseVector value.
func (v Value) GetSparseTokens() [][]byte {
	reader := wire.NewReader(v[1:])
	if reader.ReadBytes(); !reader.ReadBool() {
		return nil
	}
	tokens := [][]byte{}
	for reader.Len() > 0 {
		tokens = append(tokens, reader.ReadBytes())
	}
	return tokens
}
