package table

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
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
	if p.hasDeferredMetadata() && node.NeedsMetadata() && countLeaves(node) > maxDeferredLeafCount {
		return p.applyFilterWithDeferredRows(ctx, s, selection, node)
	}
	return p.planAndApplyFilter(ctx, s, selection, node)
}

func (p *part) hasDeferredMetadata() bool {
	return p.memtable != nil && p.memtable.deferredColumns.HasColumn(segment.ColumnMetadata)
}

func (p *part) planAndApplyFilter(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	defer s.releasePlan()
	term, err := p.planFilter(ctx, s, node)
	// A compaction has no Meter, and would use a string order only once.
	if err == nil && s.meter != nil && node.HasStringRange() && p.shouldBuildStringOrder(min(term.order, selection.countRows())) {
		if err = p.buildStringOrders(ctx, node); err == nil {
			term, err = p.planFilter(ctx, s, node)
		}
	}
	if err != nil {
		return err
	}
	return p.applyTerm(ctx, s, selection, &term)
}

// shouldBuildStringOrder reports whether a string order takes only a few times as long as a scan of scannedCount rows.
func (p *part) shouldBuildStringOrder(scannedCount int) bool {
	const maxRowsPerScannedRow = 8
	return p.segment != nil && scannedCount*maxRowsPerScannedRow > p.rowCount
}

func (p *part) buildStringOrders(ctx context.Context, node *filter.Filter) (err error) {
	if node.IsStringRange() {
		return p.segment.BuildStringOrder(ctx, node.Key)
	}
	for index := 0; index < len(node.Children) && err == nil; index++ {
		err = p.buildStringOrders(ctx, node.Children[index])
	}
	return err
}

func (p *part) applyTerm(ctx context.Context, s *scratch, selection *rowSet, term *filterTerm) error {
	switch {
	case term.order == 0:
		selection.list, selection.bitmap = s.rows.allocateSlice(0), nil
		return nil
	case term.hasPostings:
		return p.applyPostings(ctx, s, selection, term)
	case term.readsValues && term.children == nil:
		return p.matchRows(ctx, s, selection, term.node)
	case term.node.Kind == filter.KindAnd:
		return p.applyConjunction(ctx, s, selection, term.children)
	case term.node.Kind == filter.KindOr:
		return p.applyDisjunction(ctx, s, selection, term.children)
	case term.node.Kind == filter.KindID:
		return p.applyIDs(s, selection, term.node)
	case p.hasDeferredMetadata() && term.node.NeedsMetadata():
		return p.applyLeafWithDeferredRows(ctx, s, selection, term.node)
	default:
		return p.applyLeaf(ctx, s, selection, term.node)
	}
}

// applyIDs is applyTerm for a filter.KindID leaf. It may keep dead rows of an excluded ID.
func (p *part) applyIDs(s *scratch, selection *rowSet, leaf *filter.Filter) error {
	matches := makeBitmap(s, selection.rowCount)
	for _, value := range leaf.Values {
		if row, isFound := p.findRow(collection.HashRecordID(value.GetString()), value.GetString(), selection.rowCount); isFound {
			matches[row/64] |= 1 << (row % 64)
		}
		if err := s.meter.Charge(operandCost); err != nil {
			return err
		}
	}
	selection.intersectBitmap(s, matches, leaf.IsNegated)
	return s.meter.Charge(time.Duration(len(matches)) * stepCost)
}

// applyLeaf is applyTerm for a metadata leaf without postings. No row of selection may have deferred metadata.
func (p *part) applyLeaf(ctx context.Context, s *scratch, selection *rowSet, leaf *filter.Filter) error {
	columns, err := p.getKeyColumns(ctx, &s.reader)
	if err != nil {
		return err
	}
	if columns != nil && p.applyKeyColumn(s, columns, selection, leaf) {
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
	if node.NeedsID() {
		columns |= segment.ColumnID.GetMask()
	}
	return columns
}

// matchRows evaluates node on the stored values of each selected row.
func (p *part) matchRows(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	columns, reader := getFilterColumns(node), &s.reader
	if p.shouldUseSignatures(selection.countRows(), node) {
		selection.convertToBitmap(s)
		if err := p.applySignatures(ctx, s, selection.bitmap, node); err != nil {
			return err
		}
	}
	if err := p.fetchColumnsForScan(ctx, selection.countRows(), columns); err != nil {
		return err
	}
	if selection.isFull() {
		selection.convertToBitmap(s)
	}
	matchingRows := selection.list[:0]
	matchBatch := func() error {
		if err := reader.locateRows(ctx, columns); err != nil {
			return err
		}
		for _, candidate := range reader.rows {
			stored, err := reader.readNextRow(ctx)
			if err != nil || s.meter.GetError() != nil {
				return cmp.Or(err, s.meter.GetError())
			}
			isMatch := matchRecord(s.meter, node, stored.values[segment.ColumnID], stored.getMetadata(), stored.values[segment.ColumnDocument])
			if isMatch && selection.list != nil {
				matchingRows = append(matchingRows, candidate.row)
			} else if !isMatch && selection.list == nil {
				selection.bitmap[candidate.row/64] &^= 1 << (candidate.row % 64)
			}
		}
		reader.rows = resetSlice(reader.rows)
		return s.meter.GetError()
	}
	reader.rows = resetSlice(reader.rows)
	for row := range selection.iterateRows() {
		reader.rows = append(reader.rows, partRow{p, row})
		if len(reader.rows) == readBatchRowCount {
			if err := matchBatch(); err != nil {
				return err
			}
		}
	}
	err := matchBatch()
	selection.list = matchingRows
	return err
}

// matchRecord is filter.Filter.MatchRow. Of large patched metadata it copies only the fields that node reads.
func matchRecord(meter *overload.Meter, node *filter.Filter, id []byte, metadata record.PatchedMetadata, document []byte) bool {
	if metadata.Patches == nil {
		return node.MatchRow(meter, id, metadata.Base, document)
	}
	var keys map[string]bool
	if sizeBytes := len(metadata.Base) + sumPatchBytes(metadata.Patches); sizeBytes > overload.SmallAllocationBytes {
		_ = meter.Charge(time.Duration(sizeBytes)) // The caller checks the Meter's error.
		keys = map[string]bool{}
		node.CollectKeys(keys)
	}
	return node.MatchRow(meter, id, metadata.EncodeFields(keys), document)
}
