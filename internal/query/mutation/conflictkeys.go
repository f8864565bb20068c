package mutation

import (
	"context"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// A conjunction depends on the records that match one of its equalities. listConflictKeys tries the first
// maxTriedEqualityCount for one with at most maxDependentRecordCount records.
const maxTriedEqualityCount, maxDependentRecordCount = 3, shardproto.MaxConditionKeyCount / 2

func appendIDKeys(keys []shardproto.ConflictKey, ids [][]byte) []shardproto.ConflictKey {
	for _, id := range ids {
		keys = append(keys, shardproto.HashRecordID(id))
	}
	return keys
}

func listIDs(rows table.Rows) [][]byte {
	ids := make([][]byte, 0, rows.CountRows())
	for row := range rows.IterateRows() {
		ids = append(ids, row.ID)
	}
	return ids
}

// listConflictKeys returns keys of which every write writes one if it changes matchIDs, the first matches of selector.
// It returns nil if it finds none.
//
// If the filter implies an equality, such a write either sets that value, or names a record that has it.
func listConflictKeys(
	ctx context.Context, reader Reader, reference collection.Reference, selector Selector, matchIDs [][]byte,
) ([]shardproto.ConflictKey, error) {
	if selector.IDs != nil {
		return appendIDKeys(nil, selector.IDs), nil
	}
	if len(matchIDs) > maxDependentRecordCount || !isFilterCheap(selector.Filter) && len(selector.Filter) > maxCombinedFilterBytes {
		return nil, nil
	}
	root, err := decodeFilter(ctx, selector.Filter)
	if err != nil {
		return nil, err
	}
	equalities := appendImpliedEqualities(nil, root)
	for _, equality := range equalities[:min(len(equalities), maxTriedEqualityCount)] {
		var dependentIDs [][]byte
		if equality != root {
			dependent := Selector{Filter: filter.AppendFilter(nil, equality)}
			rows, err := reader.ListMatches(ctx, reference, dependent, maxDependentRecordCount+1)
			if err != nil {
				return nil, err
			}
			dependentIDs = listIDs(rows)
		}
		if len(dependentIDs) <= maxDependentRecordCount {
			// The second read may see a later state, in which a match has lost the value or is deleted.
			keys := appendIDKeys(appendIDKeys(nil, matchIDs), dependentIDs)
			for _, value := range equality.Values {
				keys = append(keys, shardproto.HashField(equality.Key, value))
			}
			return keys, nil
		}
	}
	return nil, nil
}

func appendImpliedEqualities(equalities []*filter.Filter, f *filter.Filter) []*filter.Filter {
	f.VisitImpliedEqualities(func(leaf *filter.Filter) bool {
		if len(leaf.Values) <= maxDependentRecordCount {
			equalities = append(equalities, leaf)
		}
		return true
	})
	return equalities
}
