package deletion

import (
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
)

// canCombineFilter reports whether selectCandidates accepts p. A delete with IDs looks up only those anyway.
func (p *pendingDelete) canCombineFilter() bool {
	return p.isFilterCheap && p.selector.IDs == nil && len(p.selector.Filter) <= maxCombinedFilterBytes
}

// selectCandidates returns changes with only those IDs marked as written that match the filter of some member. One read
// then looks up all written IDs, instead of one per member. It returns changes itself if that saves little, or fails.
func selectCandidates(ctx context.Context, members []*pendingDelete, changes changeSet) changeSet {
	if len(members) < 2 {
		return changes
	}
	ids := changes.listWrittenIDs(nil)
	if (len(members)-1)*len(ids) < minSavedLookupCount {
		return changes
	}
	var err error
	filters := make([]*filter.Filter, len(members))
	for index, member := range members {
		if filters[index], err = filter.Decode(member.selector.Filter); err != nil {
			return changes
		}
	}
	var rows table.Rows
	selector := Selector{IDs: ids, Filter: filter.AppendFilter(nil, filter.NewOr(filters...))}
	overload.GetRequest(ctx).RunWithMemoryPriority(func() {
		rows, err = members[0].reader.ListMatches(ctx, members[0].reference, selector, table.NoLimit)
	})
	if err != nil {
		return changes
	}
	candidates := make(changeSet, len(changes))
	for id := range changes {
		candidates[id] = false
	}
	for row := range rows.IterateRows() {
		candidates[string(row.ID)] = true
	}
	return candidates
}
