package filter

import (
	"iter"
	"math"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// An encoded filter is a uint8 format version and the root node. The enclosing format carries the checksum.
//
//	uint8 Kind
//	uint8 Comparison for KindRange; otherwise 1 if negated, else 0
//	KindAnd, KindOr:                          uvarint child count, the child nodes
//	KindEquals, KindRange, KindArrayContains: bytes key, uvarint value count, bytes for each record.Value
//	KindID:                                   the same, with an empty key
//	KindDocumentContains, KindDocumentRegex:  bytes text
const formatVersion = 1

// MaxDepth is the greatest number of nodes on a path from the root that Decode accepts.
const MaxDepth = 256

// AppendFilter appends the encoding of filter, which is empty for nil.
func AppendFilter(destination []byte, filter *Filter) []byte {
	if filter == nil {
		return destination
	}
	return appendNode(append(destination, formatVersion), filter)
}

func appendNode(destination []byte, node *Filter) []byte {
	destination = append(destination, byte(node.Kind))
	if node.Kind == KindRange {
		destination = append(destination, byte(node.Comparison))
	} else {
		destination = wire.AppendBool(destination, node.IsNegated)
	}
	switch node.Kind {
	case KindAnd, KindOr:
		destination = wire.AppendUvarint(destination, uint64(len(node.Children)))
		for _, child := range node.Children {
			destination = appendNode(destination, child)
		}
	case KindDocumentContains, KindDocumentRegex:
		destination = wire.AppendBytes(destination, node.Text)
	default:
		destination = wire.AppendUvarint(wire.AppendBytes(destination, node.Key), uint64(len(node.Values)))
		for _, value := range node.Values {
			destination = wire.AppendBytes(destination, value)
		}
	}
	return destination
}

// Decode returns the filter that AppendFilter encoded, or a Corruption or NewerFormat error.
// The result does not alias data.
func Decode(data []byte) (*Filter, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if err := version.CheckFormat("a filter", data[0], formatVersion); err != nil {
		return nil, err
	}
	reader := wire.NewReader(data[1:])
	root := readNode(&reader, 1)
	if root != nil && reader.Err() == nil && reader.Len() == 0 {
		return root, nil
	}
	return nil, errcode.Errorf(errcode.Corruption, "malformed filter: version=%d, length=%d", data[0], len(data))
}

// InspectEncoding describes an encoded filter without the cost of Decode, which sorts values and compiles patterns.
func InspectEncoding(data []byte) (termCount int, hasRegex bool) {
	for kind := range iterateEncodedLeaves(data) {
		termCount, hasRegex = termCount+1, hasRegex || kind == KindDocumentRegex
	}
	return termCount, hasRegex
}

// EstimateRegexBytes returns the most memory that the patterns of an encoded filter take once they are decoded and used,
// apart from what CompileLargePrograms reserves.
func EstimateRegexBytes(data []byte) (sizeBytes int) {
	for kind, text := range iterateEncodedLeaves(data) {
		if kind == KindDocumentRegex {
			sizeBytes += regexMemoryBytes + classBytesPerPatternByte*len(text)
		}
	}
	return sizeBytes
}

// DependsOnUnicodeTables reports whether an encoded filter may match other records in a program that another Go release built.
func DependsOnUnicodeTables(data []byte) bool {
	for kind, text := range iterateEncodedLeaves(data) {
		if kind == KindDocumentRegex && unicodeDependencyPattern.Match(text) {
			return true
		}
	}
	return false
}

// HasLargeProgram reports whether an encoded filter has a pattern that earlier releases cannot decode.
func HasLargeProgram(data []byte) bool {
	for kind, text := range iterateEncodedLeaves(data) {
		if kind != KindDocumentRegex {
			continue
		}
		if regex, err := buildRegex(string(text)); err != nil || !regex.hasSmallProgram() {
			return true
		}
	}
	return false
}

// iterateEncodedLeaves yields the kind of each leaf, and its key or text.
func iterateEncodedLeaves(data []byte) iter.Seq2[Kind, []byte] {
	return func(yield func(Kind, []byte) bool) {
		reader := wire.NewReader(data)
		for reader.ReadUint8(); reader.Len() > 0; {
			kind, _ := Kind(reader.ReadUint8()), reader.ReadUint8()
			if kind == KindAnd || kind == KindOr {
				reader.ReadUvarint()
				continue
			}
			if !yield(kind, reader.ReadBytes()) {
				return
			}
			if kind != KindDocumentContains && kind != KindDocumentRegex {
				for range reader.ReadCount() {
					reader.ReadBytes()
				}
			}
		}
	}
}

// readNode returns nil for a malformed node.
func readNode(reader *wire.Reader, depth int) *Filter {
	kind, modifier := Kind(reader.ReadUint8()), reader.ReadUint8()
	var node *Filter
	switch kind {
	case KindAnd, KindOr:
		var children []*Filter
		for range reader.ReadCount() {
			if depth == MaxDepth {
				return nil
			}
			child := readNode(reader, depth+1)
			if child == nil {
				return nil
			}
			children = append(children, child)
		}
		node = newCombination(kind, children)
	case KindEquals, KindRange, KindArrayContains, KindID:
		node = readMetadataLeaf(reader, kind, Comparison(modifier))
	case KindDocumentContains:
		node = NewDocumentContains(reader.ReadBytes())
	case KindDocumentRegex:
		node, _ = newStoredRegex(string(reader.ReadBytes()))
	}
	if node != nil && kind.isNegatable() {
		node.IsNegated = modifier != 0
	}
	return node
}

func readMetadataLeaf(reader *wire.Reader, kind Kind, comparison Comparison) *Filter {
	key := reader.ReadBytes()
	values := make([]record.Value, 0, maxLinearSearchCount)
	for range reader.ReadCount() {
		value := reader.ReadBytes()
		if !isValidScalar(value) {
			return nil
		}
		values = append(values, value)
	}
	switch {
	case kind == KindEquals && len(values) > 0:
		return NewEquals(key, values...)
	case kind == KindID && len(values) > 0:
		return NewIDEquals(values...)
	case kind == KindArrayContains && len(values) == 1:
		return NewArrayContains(key, values[0])
	case kind == KindRange && len(values) == 1 && values[0].GetType() != record.TypeBool && comparison >= Less && comparison <= GreaterOrEqual:
		return NewRange(key, comparison, values[0])
	default:
		return nil
	}
}

func isValidScalar(value record.Value) bool {
	switch value.GetType() {
	case record.TypeBool:
		return len(value) == 2 && value[1] <= 1
	case record.TypeInt:
		return len(value) == numberValueSize
	case record.TypeFloat:
		return len(value) == numberValueSize && !math.IsNaN(value.GetFloat())
	default:
		return value.GetType() == record.TypeString
	}
}
