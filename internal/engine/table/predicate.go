package table

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// maxDirectMatchRowCount is the number of candidates up to which postings are not consulted.
	maxDirectMatchRowCount = 32
	// postingsPerRowMatch is the number of postings that cost as much as matching one row's metadata.
	postingsPerRowMatch = 128
	// maxPostingsPerRow bounds the postings that a disjunction unites in one step.
	maxPostingsPerRow = 4
	// columnFetchRatio is the number of rows per candidate below which a whole column is fetched.
	columnFetchRatio = 16
	// These estimate an indexed leaf: the lookup of each operand, and a pass over the postings or cells of the part.
	operandCost       = 300 * time.Nanosecond
	rowsPerNanosecond = 4
)

// applyFilter removes from selection the rows that do not match node.
func (p *part) applyFilter(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	if selection.list != nil && len(selection.list) <= maxDirectMatchRowCount {
		return p.matchRows(ctx, s, selection, node)
	}
	if node.Kind == filter.KindAnd {
		return p.applyConjunction(ctx, s, selection, node.Children)
	}
	if err := overload.GetMeter(ctx).Charge(time.Duration(selection.rowCount / rowsPerNanosecond)); err != nil {
		return err
	}
	if isApplied, err := p.applyIndexedFilter(ctx, s, selection, node); isApplied || err != nil {
		return err
	}
	if node.Kind == filter.KindOr && selection.list == nil {
		return p.applyDisjunction(ctx, s, selection, node.Children)
	}
	return p.matchRows(ctx, s, selection, node)
}

// applyIndexedFilter applies node through key columns or postings, if they cover it and are cheaper than matchRows.
func (p *part) applyIndexedFilter(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) (isApplied bool, err error) {
	isMetadataLeaf := node.Kind != filter.KindOr && !node.NeedsDocument()
	if p.memtable != nil {
		if err := chargeOperands(ctx, node); err != nil {
			return false, err
		}
		return isMetadataLeaf && p.applyKeyColumns(s, &p.memtable.keyColumns, selection, node), nil
	}
	s.postings = resetSlice(s.postings)
	isIndexed, err := p.collectPostings(ctx, s, node)
	if !isIndexed && err == nil && isMetadataLeaf {
		columns := p.segment.getKeyColumns()
		return columns != nil && p.applyKeyColumns(s, columns, selection, node), nil
	}
	// The postings of overlapping ranges are left to applyDisjunction, which can yield between them.
	postingCount := countPostings(s.postings)
	if !isIndexed || (selection.list != nil && len(selection.list)*postingsPerRowMatch < postingCount) ||
		(node.Kind == filter.KindOr && postingCount > maxPostingsPerRow*selection.rowCount) {
		return false, err
	}
	if err := overload.GetMeter(ctx).Charge(time.Duration(postingCount)); err != nil {
		return false, err
	}
	selection.intersectPostings(s, s.postings, node.IsNegated)
	return true, nil
}

func chargeOperands(ctx context.Context, leaf *filter.Filter) error {
	return overload.GetMeter(ctx).Charge(time.Duration(len(leaf.Values)) * operandCost)
}

func (p *part) applyKeyColumns(s *scratch, columns *keyColumns, selection *rowSet, leaf *filter.Filter) (isApplied bool) {
	matches := p.matchColumn(s, columns, leaf, selection.rowCount)
	if matches != nil {
		selection.intersectBitmap(s, matches, leaf.IsNegated)
	}
	return matches != nil
}

// rankPredicate orders the terms of a conjunction: equality is usually selective, and text is expensive.
func rankPredicate(node *filter.Filter) int {
	switch {
	case node.NeedsDocument():
		return 2
	case !node.IsNegated && (node.Kind == filter.KindEquals || node.Kind == filter.KindArrayContains):
		return 0
	default:
		return 1
	}
}

func (p *part) applyConjunction(ctx context.Context, s *scratch, selection *rowSet, children []*filter.Filter) error {
	for rank := range 3 {
		for _, child := range children {
			if rankPredicate(child) != rank {
				continue
			}
			previous, usedWordCount := *selection, s.words.usedCount
			if err := p.applyFilter(ctx, s, selection, child); err != nil {
				return err
			}
			// Only a selection of all rows adopts a term's bitmap. Freeing the others keeps memory independent of the terms.
			if !previous.isFull() {
				s.words.usedCount = usedWordCount
			}
		}
	}
	return nil
}

func (p *part) applyDisjunction(ctx context.Context, s *scratch, selection *rowSet, children []*filter.Filter) error {
	selection.convertToBitmap(s)
	unmatched := s.words.allocateSlice(len(selection.bitmap))
	copy(unmatched, selection.bitmap)
	// Each child has its own scratch, so that memory does not grow with the number of children.
	for _, child := range children {
		childScratch := acquireScratch()
		matches := rowSet{rowCount: selection.rowCount, bitmap: childScratch.words.allocateSlice(len(unmatched))}
		copy(matches.bitmap, unmatched)
		if err := p.applyFilter(ctx, childScratch, &matches, child); err != nil {
			return err
		}
		matches.convertToBitmap(childScratch)
		for wordIndex, word := range matches.bitmap {
			unmatched[wordIndex] &^= word
		}
		childScratch.releaseScratch()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	for wordIndex, word := range unmatched {
		selection.bitmap[wordIndex] &^= word
	}
	return nil
}

// collectPostings appends to s.postings the rows of a segment that match node, disregarding its own
// IsNegated. It reports false if node is not a union of indexed predicates.
func (p *part) collectPostings(ctx context.Context, s *scratch, node *filter.Filter) (isIndexed bool, err error) {
	if node.NeedsDocument() || node.Kind == filter.KindAnd {
		return false, nil
	}
	if node.Kind == filter.KindOr {
		for _, child := range node.Children {
			if child.IsNegated {
				return false, nil
			}
			if isIndexed, err = p.collectPostings(ctx, s, child); !isIndexed {
				return false, err
			}
		}
		return true, nil
	}
	if err := chargeOperands(ctx, node); err != nil {
		return false, err
	}
	lists, isIndexed, err := p.segment.AppendPostings(ctx, s.postings, node, s.allowsSuperset && !node.IsNegated)
	if isIndexed {
		s.postings = lists
	}
	return isIndexed, err
}

// getFilterColumns returns the columns that node reads.
func getFilterColumns(node *filter.Filter) (columns segment.Columns) {
	if node.NeedsMetadata() {
		columns |= segment.ColumnMetadata.GetMask()
	}
	if node.NeedsDocument() {
		columns |= segment.ColumnDocument.GetMask()
	}
	return columns
}

// matchRows evaluates node on the stored values of each selected row.
func (p *part) matchRows(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	columns := getFilterColumns(node)
	if err := p.fetchSelection(ctx, s, selection, columns); err != nil {
		return err
	}
	meter := overload.GetMeter(ctx)
	selection.removeRows(s, func(row uint32) bool {
		if meter.GetError() != nil {
			return true
		}
		var metadata, document []byte
		if columns.HasColumn(segment.ColumnMetadata) {
			metadata = p.getValue(row, segment.ColumnMetadata)
		}
		if columns.HasColumn(segment.ColumnDocument) {
			document = p.getValue(row, segment.ColumnDocument)
		}
		return !node.MatchMetered(meter, metadata, document)
	})
	return meter.GetError()
}

func (p *part) fetchSelection(ctx context.Context, s *scratch, selection *rowSet, columns segment.Columns) error {
	if p.segment == nil || p.segment.GetMissingColumns(columns) == 0 {
		return nil
	}
	if selection.countRows()*columnFetchRatio > selection.rowCount {
		return p.segment.FetchColumns(ctx, columns)
	}
	for row := range selection.iterateRows() {
		s.requests = p.appendRowRequest(s.requests, row, columns)
	}
	return s.fetchRequests(ctx)
}
