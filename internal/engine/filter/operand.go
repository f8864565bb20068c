package filter

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
)

// CountTerms returns the number of leaves.
func (f *Filter) CountTerms() (termCount int) {
	for _, child := range f.Children {
		termCount += child.CountTerms()
	}
	return max(1, termCount)
}

// CollectKeys adds the metadata keys that the filter reads to keys.
func (f *Filter) CollectKeys(keys map[string]bool) {
	if f.Values != nil {
		keys[string(f.Key)] = true
	}
	for _, child := range f.Children {
		child.CollectKeys(keys)
	}
}

// CanMatchAfterMerge returns false only if no record matches once metadata and document are merged into it.
func (f *Filter) CanMatchAfterMerge(metadata record.Metadata, document []byte) bool {
	switch f.Kind {
	case KindAnd, KindOr:
		isOr := f.Kind == KindOr
		return slices.ContainsFunc(f.Children, func(child *Filter) bool { return child.CanMatchAfterMerge(metadata, document) == isOr }) == isOr
	case KindDocumentContains, KindDocumentRegex:
		return document == nil || f.MatchRecord(nil, document)
	default:
		value := metadata.FindValue(f.Key)
		return value.GetType() == record.TypeNull || f.MatchValue(value)
	}
}
