package plan

import (
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
)

// Search is one search of Chroma's Search API. It has no part-level step: package fusion runs it as several plans.
type Search struct {
	Filter     []byte      `cbor:"1,keyasint,omitempty"`
	Retrievers []Retriever `cbor:"2,keyasint,omitempty"`
	// Expression computes a candidate's score, in postfix order. Without one, the result is in insertion order.
	Expression []Instruction `cbor:"3,keyasint,omitempty"`
	Grouping   *Grouping     `cbor:"4,keyasint,omitempty"`
	SkipCount  int           `cbor:"5,keyasint,omitempty"`
	// Limit may be table.NoLimit.
	Limit   int           `cbor:"6,keyasint,omitempty"`
	Include table.Include `cbor:"7,keyasint,omitempty"`
	// MetadataKeys, if not empty, are the only ones that the result has.
	MetadataKeys []string `cbor:"8,keyasint,omitempty"`
}

// Retriever selects the Limit best rows for either Vector or Terms.
type Retriever struct {
	// Vector holds little-endian float32 values.
	Vector []byte      `cbor:"1,keyasint,omitempty"`
	Terms  *text.Query `cbor:"2,keyasint,omitempty"`
	// UsesStatistics applies those of the whole collection to Terms.
	UsesStatistics bool `cbor:"3,keyasint,omitempty"`
	Limit          int  `cbor:"4,keyasint,omitempty"`
	// Default is the value of a row that the retriever has not selected. If it is nil, such a row is no candidate.
	Default *float64 `cbor:"5,keyasint,omitzero"`
	// ReturnsRank makes a row's value its index in the retriever's list, instead of its score.
	ReturnsRank bool `cbor:"6,keyasint,omitempty"`
}

// Operator is the type of an Instruction. The values are transmitted.
type Operator uint8

// The operators have no operand, one from OperatorAbs on, and two from OperatorAdd on.
const (
	OperatorConstant Operator = iota
	// OperatorRetriever takes the value of the next element of Search.Retrievers.
	OperatorRetriever
	OperatorMetadata
	OperatorAbs
	OperatorExp
	OperatorLog
	OperatorAdd
	OperatorSubtract
	OperatorMultiply
	OperatorDivide
	OperatorMin
	OperatorMax
)

// Instruction is one node of a rank expression.
type Instruction struct {
	Operator Operator `cbor:"1,keyasint,omitempty"`
	// Constant is also the value of OperatorMetadata for a row without a number under MetadataKey.
	Constant    float64 `cbor:"2,keyasint"`
	MetadataKey []byte  `cbor:"3,keyasint,omitempty"`
}

// ScoreKey stands for the score among Grouping.SortKeys.
const ScoreKey = "#score"

// Grouping keeps, of the candidates with equal values under GroupKeys, the first Limit by SortKeys.
type Grouping struct {
	GroupKeys    []string `cbor:"1,keyasint"`
	SortKeys     []string `cbor:"2,keyasint"`
	IsDescending bool     `cbor:"3,keyasint,omitempty"`
	Limit        int      `cbor:"4,keyasint"`
}
