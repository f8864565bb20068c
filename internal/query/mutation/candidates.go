package mutation

import (
	"cmp"
	"context"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// maxCombinedFilterBytes bounds the disjunction of a group's filters to 1 MiB.
	maxCombinedFilterBytes = (1 << 20) / maxGroupLength
	// minSavedLookupCount ID lookups take about as long as one more read.
	minSavedLookupCount = 4096
	// A longer pattern is not relaxed, because its delete may then evaluate more records under the reservation.
	maxRelaxedInstructionCount = 128
)

// canCombineFilter reports whether selectCandidates accepts p. A delete with IDs looks up only those anyway.
func (p *pendingDelete) canCombineFilter() bool {
	return (p.isFilterCheap || p.relaxedFilter != nil) && p.selector.IDs == nil && len(p.selector.Filter) <= maxCombinedFilterBytes
}

// relaxFilter sets relaxedFilter if the filter is not cheap.
func (p *pendingDelete) relaxFilter() {
	if p.isFilterCheap || len(p.selector.Filter) > maxCombinedFilterBytes {
		return
	}
	if root, err := decodeFilter(p.ctx, p.selector.Filter); err == nil {
		p.relaxedFilter = filter.RelaxFilter(root, maxCheapTermCount, maxRelaxedInstructionCount)
	}
}

// decodeFilter meters the compilation of patterns.
func decodeFilter(ctx context.Context, encoded []byte) (root *filter.Filter, err error) {
	if _, hasRegex := filter.InspectEncoding(encoded); !hasRegex {
		return filter.Decode(encoded)
	}
	stepErr := overload.RunStep(ctx, filter.RegexCompilationCost, func() { root, err = filter.Decode(encoded) })
	return root, cmp.Or(stepErr, err)
}

// candidateSet has the written records that match the filter of some member of a group.
type candidateSet struct{ rows table.Rows }

// selectCandidates looks up all written IDs in one read, instead of one per member. It returns nil if that saves little, or fails.
func selectCandidates(ctx context.Context, members []*pendingDelete, changes changeSet) *candidateSet {
	if len(members) < 2 {
		return nil
	}
	ids := changes.listWrittenIDs(nil)
	if (len(members)-1)*len(ids) < minSavedLookupCount {
		return nil
	}
	var err error
	filters := make([]*filter.Filter, len(members))
	for index, member := range members {
		if filters[index] = member.relaxedFilter; filters[index] != nil {
			continue
		}
		if filters[index], err = filter.Decode(member.selector.Filter); err != nil {
			return nil
		}
	}
	var rows table.Rows
	selector := Selector{IDs: ids, Filter: filter.AppendFilter(nil, filter.NewOr(filters...))}
	overload.GetRequest(ctx).RunWithMemoryPriority(func() {
		rows, err = members[0].reader.ListMatches(ctx, members[0].reference, selector, table.NoLimit)
	})
	if err != nil {
		return nil
	}
	return &candidateSet{rows}
}

// listLookupIDs returns the IDs in changes that may belong in matches. candidates may be nil.
func (p *pendingDelete) listLookupIDs(changes changeSet, candidates *candidateSet) (ids [][]byte) {
	if candidates == nil || p.selector.IDs != nil {
		return changes.listWrittenIDs(p.selector.IDs)
	}
	for row := range candidates.rows.IterateRows() {
		if row.InsertionOffset > p.maxInsertionOffset {
			break // The rows are in insertion order, so addMatches would discard the remaining ones too.
		}
		ids = append(ids, row.ID)
	}
	return ids
}

// estimateLookupBytes estimates the largest result of listLookupIDs.
func estimateLookupBytes(changes changeSet, candidates *candidateSet) int {
	if candidates == nil {
		return changes.estimateListBytes()
	}
	return len(candidates.rows) + sliceHeaderBytes*candidates.rows.CountRows()
}
