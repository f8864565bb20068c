package filter

import "slices"

// CollectKeys adds the metadata keys that the filter reads to keys.
func (f *Filter) CollectKeys(keys map[string]bool) {
	if f.Values != nil {
		keys[string(f.Key)] = true
	}
	for _, child := range f.Children {
		child.CollectKeys(keys)
	}
}

// VisitImpliedEqualities passes each KindEquals leaf that every match of f satisfies to visit, until that returns false.
// It reports whether it has passed them all.
func (f *Filter) VisitImpliedEqualities(visit func(leaf *Filter) bool) bool {
	if f != nil && f.Kind == KindAnd {
		return !slices.ContainsFunc(f.Children, func(child *Filter) bool { return !child.VisitImpliedEqualities(visit) })
	}
	return f == nil || f.Kind != KindEquals || f.IsNegated || visit(f)
}
