// Package filter defines the where and where_document predicates as one tree that a planner can
// inspect, evaluate on a record, and store in the log.
//
// Invariants: a Filter is immutable and safe for concurrent use. Evaluation cannot fail and does not
// allocate. A negated leaf is the exact complement of the positive leaf, so it matches a record
// that lacks the key or the document.
package filter

import (
	"bytes"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Kind is the type of a node. The values are stored.
type Kind uint8

const (
	// KindAnd matches if all Children match.
	KindAnd Kind = iota + 1
	// KindOr matches if any of Children matches.
	KindOr
	// KindEquals matches if the scalar value of Key equals one of Values ($eq, $in). It never matches an array.
	KindEquals
	// KindRange matches if the value of Key satisfies Comparison with Values[0], and both are numbers or both are strings.
	KindRange
	// KindArrayContains matches if the array value of Key has an element equal to Values[0].
	KindArrayContains
	// KindDocumentContains matches if the document has the substring Text.
	KindDocumentContains
	// KindDocumentRegex matches if the pattern Text, in the form that rewritePattern returns, occurs in the document.
	KindDocumentRegex
	// KindID matches if the ID is one of the strings in Values. Only a search has it, so it is never logged.
	KindID
)

// Comparison relates a stored value, on the left, to the bound of a range. The values are stored.
type Comparison uint8

// The comparisons are $lt, $lte, $gt and $gte.
const (
	Less Comparison = iota + 1
	LessOrEqual
	Greater
	GreaterOrEqual
)

// maxLinearSearchCount is the largest number of Values that is searched without a hash set.
const maxLinearSearchCount = 8

// Filter is a node of the tree. A nil *Filter matches every record. Only the constructors and Decode
// produce a valid Filter.
type Filter struct {
	Kind Kind
	// IsNegated is false for KindAnd, KindOr and KindRange.
	IsNegated  bool
	Comparison Comparison
	// Children has at least two elements for KindAnd and KindOr.
	Children []*Filter
	Key      []byte
	// Values are canonical (see AppendCanonicalValue), distinct and sorted by their bytes.
	Values []record.Value
	Text   []byte

	needsDocument, needsMetadata, needsID bool
	valueSet                              map[string]struct{}
	regex                                 *documentRegex
}

// NewAnd returns the conjunction of the non-nil children: nil for none, and the child itself for one.
func NewAnd(children ...*Filter) *Filter { return newCombination(KindAnd, children) }

// NewOr returns the disjunction of children, of which at least one is non-nil.
func NewOr(children ...*Filter) *Filter { return newCombination(KindOr, children) }

func newCombination(kind Kind, children []*Filter) *Filter {
	var lastChild *Filter
	childCount := 0
	for _, child := range children {
		if child != nil {
			lastChild = child
			childCount++
		}
	}
	if childCount < 2 {
		return lastChild
	}
	combination := &Filter{Kind: kind, Children: make([]*Filter, 0, childCount)}
	for _, child := range children {
		if child != nil {
			combination.Children = append(combination.Children, child)
			combination.needsDocument = combination.needsDocument || child.needsDocument
			combination.needsMetadata = combination.needsMetadata || child.needsMetadata
			combination.needsID = combination.needsID || child.needsID
		}
	}
	return combination
}

// NewEquals returns a KindEquals leaf for one or more scalar values. It copies its arguments.
func NewEquals(key []byte, values ...record.Value) *Filter {
	leaf := newMetadataLeaf(KindEquals, key, values)
	if len(leaf.Values) > maxLinearSearchCount {
		leaf.valueSet = make(map[string]struct{}, len(leaf.Values))
		for _, value := range leaf.Values {
			leaf.valueSet[string(value)] = struct{}{}
		}
	}
	return leaf
}

// NewIDEquals returns a KindID leaf for one or more string values. It copies them.
func NewIDEquals(values ...record.Value) *Filter {
	leaf := newMetadataLeaf(KindID, nil, values)
	leaf.needsMetadata, leaf.needsID = false, true
	return leaf
}

// NewRange returns a KindRange leaf. bound is a number or a string. It copies its arguments.
func NewRange(key []byte, comparison Comparison, bound record.Value) *Filter {
	leaf := newMetadataLeaf(KindRange, key, []record.Value{bound})
	leaf.Comparison = comparison
	return leaf
}

// IsStringRange reports whether f is a KindRange leaf with a string bound.
func (f *Filter) IsStringRange() bool {
	return f.Kind == KindRange && f.Values[0].GetType() == record.TypeString
}

// HasStringRange reports whether IsStringRange is true for a leaf of f.
func (f *Filter) HasStringRange() bool {
	return f.IsStringRange() || slices.ContainsFunc(f.Children, (*Filter).HasStringRange)
}

// NewArrayContains returns a KindArrayContains leaf for a scalar element. It copies its arguments.
func NewArrayContains(key []byte, element record.Value) *Filter {
	return newMetadataLeaf(KindArrayContains, key, []record.Value{element})
}

func newMetadataLeaf(kind Kind, key []byte, values []record.Value) *Filter {
	sizeBytes := len(key)
	for _, value := range values {
		sizeBytes += len(value)
	}
	// A leaf with one short value takes one allocation.
	inline := new(struct {
		leaf    Filter
		values  [1]record.Value
		storage [64]byte
	})
	storage, leaf := append(slices.Grow(inline.storage[:0], sizeBytes), key...), &inline.leaf
	leaf.Kind, leaf.Key, leaf.needsMetadata = kind, slices.Clip(storage), true
	leaf.Values = slices.Grow(inline.values[:0], len(values))[:len(values)]
	for index, value := range values {
		startIndex := len(storage)
		storage = AppendCanonicalValue(storage, value)
		leaf.Values[index] = slices.Clip(storage[startIndex:])
	}
	slices.SortFunc(leaf.Values, func(left, right record.Value) int { return bytes.Compare(left, right) })
	leaf.Values = slices.CompactFunc(leaf.Values, func(left, right record.Value) bool { return bytes.Equal(left, right) })
	return leaf
}

// NewDocumentContains returns a KindDocumentContains leaf. It copies text.
func NewDocumentContains(text []byte) *Filter {
	return &Filter{Kind: KindDocumentContains, Text: bytes.Clone(text), needsDocument: true}
}

// NewDocumentRegex returns a KindDocumentRegex leaf for a pattern in the syntax of Rust's regex
// crate, or an InvalidArgument error. It copies pattern.
func NewDocumentRegex(pattern []byte) (*Filter, error) {
	stored, err := rewritePattern(string(pattern))
	if err != nil {
		return nil, newPatternError(string(pattern), err)
	}
	return newStoredRegex(stored)
}

func newStoredRegex(pattern string) (*Filter, error) {
	regex, err := compileRegex(pattern)
	if err != nil {
		return nil, err
	}
	return &Filter{Kind: KindDocumentRegex, Text: []byte(pattern), needsDocument: true, regex: regex}, nil
}

// GetInstructionCount returns an upper bound on the length of the program of a KindDocumentRegex leaf, before ReleaseProgram.
func (f *Filter) GetInstructionCount() int { return f.regex.instructionCount }

// CompileLargePrograms compiles the programs that Decode has omitted, and charges their memory and time to meter.
// Without this call, the first evaluation compiles them unmetered.
func (f *Filter) CompileLargePrograms(meter *overload.Meter) error {
	const instructionCost = 100 * time.Nanosecond
	regexes, totalCount := f.appendLargeRegexes(nil), 0
	for _, regex := range regexes {
		totalCount += regex.instructionCount
	}
	if err := meter.ReserveMemory(totalCount * bytesPerInstruction); err != nil {
		return err
	}
	for _, regex := range regexes {
		if err := meter.Charge(time.Duration(regex.instructionCount) * instructionCost); err != nil {
			return err
		}
		regex.ensureCompiled()
	}
	return nil
}

func (f *Filter) appendLargeRegexes(regexes []*documentRegex) []*documentRegex {
	if !f.NeedsDocument() {
		return regexes
	}
	if f.regex != nil && f.regex.instructionCount > maxSmallInstructionCount {
		regexes = append(regexes, f.regex)
	}
	for _, child := range f.Children {
		regexes = child.appendLargeRegexes(regexes)
	}
	return regexes
}

// ReleaseProgram frees the compiled pattern of a leaf that is not yet shared. The leaf can then be encoded, but not evaluated.
func (f *Filter) ReleaseProgram() { f.regex = nil }

// Negate returns the complement of leaf. It panics for KindAnd, KindOr and KindRange.
func Negate(leaf *Filter) *Filter {
	if !leaf.Kind.isNegatable() {
		panic("negate filter: kind is KindAnd, KindOr or KindRange")
	}
	complement := *leaf
	complement.IsNegated = !leaf.IsNegated
	return &complement
}

func (k Kind) isNegatable() bool { return k != KindAnd && k != KindOr && k != KindRange }

// NeedsDocument reports whether MatchRecord reads its document argument.
func (f *Filter) NeedsDocument() bool { return f != nil && f.needsDocument }

// NeedsMetadata reports whether MatchRecord reads its metadata argument.
func (f *Filter) NeedsMetadata() bool { return f != nil && f.needsMetadata }

// NeedsID reports whether MatchRow reads its id argument.
func (f *Filter) NeedsID() bool { return f != nil && f.needsID }
