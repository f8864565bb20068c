package table

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
)

const (
	// maxDirectMatchRowCount is the number of selected IDs up to which postings are not consulted.
	maxDirectMatchRowCount = 32
	// These are the numbers of postings that cost as much as probing one row in one range, and as matching its metadata.
	postingsPerProbe, postingsPerRowMatch = 4, 128
	// columnFetchRatio is the number of rows per candidate below which a whole column is fetched.
	columnFetchRatio = 16
	// stepCost estimates the work for one posting, or for one word of a bitmap.
	stepCost = time.Nanosecond
)

// applyFilter removes from selection the rows that do not match node. Its cost follows the most selective term
// of a conjunction, and its bitmaps follow the depth of node, not the number of terms.
func (p *part) applyFilter(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	if selection.list != nil && len(selection.list) <= maxDirectMatchRowCount {
		return p.matchRows(ctx, s, selection, node)
	}
	defer s.releasePlan()
	term, err := p.planFilter(ctx, s, node)
	if err != nil {
		return err
	}
	return p.applyTerm(ctx, s, selection, &term)
}

func (p *part) applyTerm(ctx context.Context, s *scratch, selection *rowSet, term *filterTerm) error {
	switch {
	case term.order == 0:
		selection.list, selection.bitmap = s.rows.allocateSlice(0), nil
		return nil
	case term.hasPostings:
		return p.applyPostings(ctx, s, selection, term)
	case term.node.Kind == filter.KindAnd:
		return p.applyConjunction(ctx, s, selection, term.children)
	case term.node.Kind == filter.KindOr:
		return p.applyDisjunction(ctx, s, selection, term.children)
	case p.memtable != nil && p.memtable.deferredColumns.HasColumn(segment.ColumnMetadata) && term.node.NeedsMetadata():
		return p.applyLeafWithDeferredRows(ctx, s, selection, term.node)
	default:
		return p.applyLeaf(ctx, s, selection, term.node)
	}
}

// applyLeaf is applyTerm without postings. If leaf reads metadata, no row of selection may have deferred metadata.
func (p *part) applyLeaf(ctx context.Context, s *scratch, selection *rowSet, leaf *filter.Filter) error {
	if !leaf.NeedsDocument() && p.applyKeyColumn(s, selection, leaf) {
		return s.meter.Charge(time.Duration(selection.rowCount/cellsPerStep) * stepCost)
	}
	return p.matchRows(ctx, s, selection, leaf)
}

func (p *part) applyPostings(ctx context.Context, s *scratch, selection *rowSet, term *filterTerm) error {
	postingCount, isNegated := countPostings(term.postings), term.node.IsNegated
	bitmapSteps := postingCount + selection.rowCount/64
	if probeSteps := postingsPerProbe * len(selection.list) * len(term.postings); selection.list != nil && probeSteps < bitmapSteps &&
		selection.probePostings(s, term.postings, isNegated) {
		return s.meter.Charge(time.Duration(probeSteps) * stepCost)
	}
	if selection.list != nil && postingsPerRowMatch*len(selection.list) < bitmapSteps && !term.isMerged {
		return p.matchRows(ctx, s, selection, term.node)
	}
	if selection.list == nil && !isNegated && postingCount*sparseRatio <= selection.rowCount {
		selection.listPostings(s, term.postings)
		return s.meter.Charge(time.Duration(postingCount*postingsPerProbe) * stepCost)
	}
	matches := makeBitmap(s, selection.rowCount)
	for _, postings := range term.postings {
		if err := s.meter.Charge(time.Duration(postings.GetRowCount()) * stepCost); err != nil {
			return err
		}
		postings.MarkRows(matches)
	}
	selection.intersectBitmap(s, matches, isNegated)
	return s.meter.Charge(time.Duration(len(matches)) * stepCost)
}

func (p *part) applyConjunction(ctx context.Context, s *scratch, selection *rowSet, terms []filterTerm) error {
	for index := range terms {
		wasFull, wasList, mark := selection.isFull(), selection.list != nil, s.markAllocations()
		if err := p.applyTerm(ctx, s, selection, &terms[index]); err != nil || selection.isEmpty() {
			return err
		}
		// A selection that keeps its form is changed in place.
		if !wasFull && wasList == (selection.list != nil) {
			s.freeAllocations(mark)
		}
		if !terms[index].node.IsNegated && selection.countRows()*sparseRatio <= selection.rowCount {
			selection.convertToList(s)
		}
	}
	return nil
}

func (p *part) applyDisjunction(ctx context.Context, s *scratch, selection *rowSet, terms []filterTerm) error {
	matches := makeBitmap(s, selection.rowCount)
	for index := range terms {
		term, mark := &terms[index], s.markAllocations()
		candidates := selection.cloneRows(s)
		if term.order == documentOrder {
			candidates.intersectBitmap(s, matches, true)
		}
		if err := p.applyTerm(ctx, s, &candidates, term); err != nil {
			return err
		}
		candidates.markRows(s, matches)
		s.freeAllocations(mark)
		if err := s.meter.Charge(time.Duration(len(selection.list)+len(selection.bitmap)) * stepCost); err != nil {
			return err
		}
	}
	selection.intersectBitmap(s, matches, false)
	return ctx.Err()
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
	isBypassing, err := segment.FetchOrBypass(ctx, func() error { return p.fetchSelection(ctx, s, selection, columns) })
	if err != nil {
		return err
	}
	if isBypassing && p.hasUnfetchedValues(columns) {
		return p.matchUnfetchedRows(ctx, s, selection, node)
	}
	meter := s.meter
	selection.removeRows(s, func(row uint32) bool {
		if meter.GetError() != nil {
			return true
		}
		var document []byte
		if columns.HasColumn(segment.ColumnDocument) {
			document = p.getValue(row, segment.ColumnDocument)
		}
		return !node.MatchMetered(meter, p.getFilteredMetadata(meter, row, node), document)
	})
	return meter.GetError()
}

func (p *part) hasUnfetchedValues(columns segment.Columns) bool {
	if p.memtable != nil {
		return p.memtable.deferredColumns&columns != 0
	}
	return p.segment.GetMissingColumns(columns) != 0
}

func (p *part) fetchSelection(ctx context.Context, s *scratch, selection *rowSet, columns segment.Columns) error {
	switch {
	case !p.hasUnfetchedValues(columns):
		return nil
	case p.memtable == nil && selection.countRows()*columnFetchRatio > selection.rowCount:
		return p.segment.FetchColumns(ctx, columns)
	}
	for row := range selection.iterateRows() {
		s.requests = p.appendRowRequest(s.requests, row, columns)
	}
	return s.fetchRequests(ctx)
}
