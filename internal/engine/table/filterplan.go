package table

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

const (
	// maxMergeDistance is how many earlier terms of a conjunction a range is compared with, to find its other bound.
	maxMergeDistance = 16
	// operandCost estimates the lookup of one operand in one part.
	operandCost = 200 * time.Nanosecond
)

// These follow all row counts as the order of a term without postings: equality is usually selective, and text is expensive.
const (
	equalityOrder = 1<<40 + iota
	metadataOrder
	documentOrder
)

// filterTerm is a node of a filter, planned for one part. It lives in scratch memory.
type filterTerm struct {
	node *filter.Filter
	// hasPostings is set if the union of postings is the term's rows, disregarding node.IsNegated. They may be
	// fewer than those of node, if isMerged is set: the term then stands for other terms of its conjunction too.
	hasPostings, isMerged bool
	postings              []segment.PostingRange
	// readsValues is set if every leaf of node reads the stored values of the selected rows. Without children, the term
	// is evaluated in one pass over them.
	readsValues bool
	// children belong to a conjunction, by ascending order, or to a disjunction.
	children []filterTerm
	// order estimates the number of matching rows. It is 0 only if there are none.
	order int
}

// planFilter looks up the postings of node's leaves. It reads none of their rows.
func (p *part) planFilter(ctx context.Context, s *scratch, node *filter.Filter) (term filterTerm, err error) {
	term = filterTerm{node: node, order: metadataOrder}
	switch {
	case node.Kind == filter.KindAnd:
		term.children = s.terms.allocateSlice(countConjuncts(node))[:0]
		if err = p.appendConjuncts(ctx, s, &term, node); err != nil || term.order == 0 {
			return term, err
		}
		term.combineValueTerms(filter.NewAnd)
		slices.SortFunc(term.children, func(left, right filterTerm) int { return cmp.Compare(left.order, right.order) })
		term.order = term.children[0].order
	case node.Kind == filter.KindOr:
		err = p.planDisjunction(ctx, s, &term)
		term.combineValueTerms(filter.NewOr)
	case node.Kind == filter.KindID:
		if !node.IsNegated {
			term.order = len(node.Values)
		}
	case !node.NeedsDocument():
		err = p.planLeaf(ctx, s, &term)
		term.readsValues = !term.hasPostings && (node.IsStringRange() || p.segment != nil && !p.segment.canHaveKeyColumns())
	default:
		term.readsValues = true
	}
	if node.NeedsDocument() && term.order > 0 {
		term.order = documentOrder
	}
	return term, err
}

// combineValueTerms replaces the children that read stored metadata with one term, and those that read documents with
// another, because each pass over a file copies and verifies its values.
func (t *filterTerm) combineValueTerms(combine func(...*filter.Filter) *filter.Filter) {
	for _, needsDocument := range [...]bool{false, true} {
		isCombined := func(child filterTerm) bool {
			return child.readsValues && child.node.NeedsDocument() == needsDocument
		}
		first := slices.IndexFunc(t.children, isCombined)
		if first < 0 || !slices.ContainsFunc(t.children[first+1:], isCombined) {
			continue
		}
		var nodes []*filter.Filter
		for _, child := range t.children[first:] {
			if isCombined(child) {
				nodes = append(nodes, child.node)
			}
		}
		t.children[first] = filterTerm{node: combine(nodes...), readsValues: true, order: t.children[first].order}
		t.children = t.children[:first+1+len(slices.DeleteFunc(t.children[first+1:], isCombined))]
	}
	usesIndex := func(child filterTerm) bool { return !child.readsValues }
	t.readsValues = len(t.children) > 0 && !slices.ContainsFunc(t.children, usesIndex)
}

func (p *part) planLeaf(ctx context.Context, s *scratch, term *filterTerm) error {
	leaf := term.node
	if !leaf.IsNegated && leaf.Kind != filter.KindRange {
		term.order = equalityOrder
	}
	if err := s.meter.Charge(time.Duration(len(leaf.Values)) * operandCost); err != nil || p.segment == nil {
		return err
	}
	ranges, isIndexed, err := p.segment.AppendPostings(ctx, s.postings, leaf, s.allowsSuperset && !leaf.IsNegated)
	if isIndexed {
		term.hasPostings, term.postings, s.postings = true, ranges[len(s.postings):], ranges
		if term.order = countPostings(term.postings); leaf.IsNegated {
			term.order = max(1, p.rowCount-term.order)
		}
	}
	return err
}

func countPostings(ranges []segment.PostingRange) (postingCount int) {
	for _, postings := range ranges {
		postingCount += postings.GetRowCount()
	}
	return postingCount
}

func countConjuncts(node *filter.Filter) (count int) {
	if node.Kind != filter.KindAnd {
		return 1
	}
	for _, child := range node.Children {
		count += countConjuncts(child)
	}
	return count
}

// appendConjuncts adds node, or the terms of its nested conjunctions, to conjunction. It stops at a term without rows.
func (p *part) appendConjuncts(ctx context.Context, s *scratch, conjunction *filterTerm, node *filter.Filter) error {
	if node.Kind == filter.KindAnd {
		for _, child := range node.Children {
			if err := p.appendConjuncts(ctx, s, conjunction, child); err != nil || conjunction.order == 0 {
				return err
			}
		}
		return nil
	}
	term, err := p.planFilter(ctx, s, node)
	if term.order == 0 {
		conjunction.order = 0
	}
	for index := max(0, len(conjunction.children)-maxMergeDistance); term.isOneRange() && index < len(conjunction.children); index++ {
		if other := &conjunction.children[index]; other.isOneRange() && other.postings[0].IntersectRange(term.postings[0]) {
			other.isMerged, other.order = true, countPostings(other.postings)
			return err
		}
	}
	conjunction.children = append(conjunction.children, term)
	return err
}

func (t *filterTerm) isOneRange() bool {
	return t.hasPostings && len(t.postings) == 1 && !t.node.IsNegated
}

// planDisjunction unites the postings of the children if all of them have some.
func (p *part) planDisjunction(ctx context.Context, s *scratch, term *filterTerm) error {
	firstIndex, isUnion := len(s.postings), true
	term.children, term.order = s.terms.allocateSlice(len(term.node.Children))[:0], 0
	for _, node := range term.node.Children {
		child, err := p.planFilter(ctx, s, node)
		if err != nil {
			return err
		}
		isUnion = isUnion && child.hasPostings && !node.IsNegated
		term.children, term.order = append(term.children, child), min(term.order+child.order, metadataOrder)
	}
	term.hasPostings, term.postings = isUnion, s.postings[firstIndex:]
	return nil
}

// fetchPostings fetches the postings of node from all segments at once, unless at most one lacks them.
func (v *version) fetchPostings(ctx context.Context, node *filter.Filter) error {
	var lacking []*part
	for partIndex := range v.segmentCount {
		if p := &v.parts[partIndex]; v.segmentCount > 1 && !p.segment.HasFetchedPostings(node) {
			lacking = append(lacking, p)
		}
	}
	if len(lacking) < 2 {
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLoads)
	for _, p := range lacking {
		group.Go(func() (err error) {
			defer pagefault.Recover(pagefault.Enable(), &err)
			return p.segment.FetchPostings(groupContext, node)
		})
	}
	return group.Wait()
}
