package deletion

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// The IDs of tens of millions of records cannot be logged within a request's deadline. A delete of more than
// maxListedMatchCount records therefore logs its filter, if that has at most maxLoggedTermCount terms and no regular
// expression. Its fold is then a bounded number of linear scans, which the removal of so many records amortizes.
const (
	maxListedMatchCount = 1 << 16
	maxLoggedTermCount  = 16
)

const noBound = collection.Offset(math.MaxUint64)

type match struct {
	id              []byte
	insertionOffset collection.Offset
}

// pendingDelete is one request between its first read and its commit.
//
// Invariant: a record that no operation at or after validOffset names is in matches if and only if it matches selector
// and was inserted at or before maxInsertionOffset. Reads may see any later state, so a read needs to report no offset.
type pendingDelete struct {
	ctx       context.Context
	reader    Reader
	reference collection.Reference
	selector  Selector
	limit     int

	validOffset collection.Offset
	// matches is in insertion order.
	matches            []match
	maxInsertionOffset collection.Offset
	// isFilterLogged replaces matches with removedCount.
	isFilterLogged, isEvaluated bool

	// removedCount and err are final when isDone is closed. A delete with an error is left out of its group's batch.
	removedCount int
	err          error
	isDone       chan struct{}
}

// countTerms counts a regular expression as more than maxLoggedTermCount, because its cost per byte has no small bound.
func countTerms(node *filter.Filter) (termCount int) {
	if node.Kind == filter.KindDocumentRegex {
		return maxLoggedTermCount + 1
	}
	for _, child := range node.Children {
		termCount += countTerms(child)
	}
	return max(1, termCount)
}

// canLogFilter is false after the first read, because the delete may have joined a group since.
func (p *pendingDelete) canLogFilter() bool {
	if p.isEvaluated || p.limit != table.NoLimit || p.selector.IDs != nil {
		return false
	}
	root, err := filter.Decode(p.selector.Filter)
	return err == nil && countTerms(root) <= maxLoggedTermCount
}

// evaluateAll replaces matches. With a limit, it reads extraCount more.
func (p *pendingDelete) evaluateAll(extraCount int) {
	limit, canLogFilter := p.limit, p.canLogFilter()
	if canLogFilter {
		limit = maxListedMatchCount + 1
	} else if limit != table.NoLimit {
		limit += extraCount
	}
	p.matches, p.maxInsertionOffset, p.isEvaluated = nil, noBound, true
	if p.readMatches(p.selector, limit); len(p.matches) != limit || limit == 0 {
		return
	}
	if canLogFilter {
		p.matches, p.isFilterLogged = nil, true
		p.removedCount, p.err = p.reader.CountMatches(p.ctx, p.reference, p.selector)
	} else {
		p.maxInsertionOffset = p.matches[limit-1].insertionOffset
	}
}

// readMatches appends to matches those of selector that were inserted at or before maxInsertionOffset.
func (p *pendingDelete) readMatches(selector Selector, limit int) {
	var rows table.Rows
	if rows, p.err = p.reader.ListMatches(p.ctx, p.reference, selector, limit); errcode.GetCode(p.err) == errcode.TooLarge {
		p.err = errcode.Errorf(errcode.TooLarge, "the IDs of the matching records are too large for one delete; repeat it with a lower limit: %v", p.err)
	}
	for row := range rows.IterateRows() {
		if row.InsertionOffset <= p.maxInsertionOffset {
			p.matches = append(p.matches, match{row.ID, row.InsertionOffset})
		}
	}
}

// evaluateChanges advances validOffset to headOffset. changes covers the offsets between them, or is nil.
func (p *pendingDelete) evaluateChanges(changes changeSet, headOffset collection.Offset) {
	p.validOffset = headOffset
	switch {
	case p.isFilterLogged:
		p.removedCount, p.err = p.reader.CountMatches(p.ctx, p.reference, p.selector)
	case changes == nil:
		p.evaluateAll(0)
	default:
		p.matches = slices.DeleteFunc(p.matches, func(row match) bool { return changes.containsID(row.id) })
		if ids := changes.listWrittenIDs(p.selector.IDs); len(ids) > 0 {
			p.readMatches(Selector{IDs: ids, Filter: p.selector.Filter}, table.NoLimit)
			slices.SortFunc(p.matches, func(left, right match) int { return cmp.Compare(left.insertionOffset, right.insertionOffset) })
		}
	}
}

// selectMatches returns the records that the delete removes after earlier members of its group have removed removedIDs.
func (p *pendingDelete) selectMatches(removedIDs map[string]struct{}) []match {
	for p.err == nil {
		var selected []match
		for _, row := range p.matches {
			if _, isRemoved := removedIDs[string(row.id)]; !isRemoved && len(selected) != p.limit {
				selected = append(selected, row)
			}
		}
		if len(selected) == p.limit || p.maxInsertionOffset == noBound {
			return selected
		}
		p.evaluateAll(len(removedIDs))
	}
	return nil
}

func (p *pendingDelete) sumIDBytes() (byteCount int) {
	for _, row := range p.matches {
		byteCount += len(row.id)
	}
	return byteCount
}
