package query

import (
	"context"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/table"
)

// Each row that a partition returns costs about six random reads of its disk cache, and the coordinator drops
// most of them. A search therefore asks for few rows without their fields, and then gets the fields of the
// rows that it keeps (journal/bulk-load-latency.md).

// minTwoRoundBits is the partitioning from which the saved reads outweigh the second round trip.
const minTwoRoundBits = 2

// computePartitionLimit returns a row count that rarely any partition contributes to a result of limit rows.
// Hashing spreads them binomially: for 10 rows in 16 partitions it is 5, which 0.3% of the results reach.
func computePartitionLimit(limit int, partitionBits uint8) int {
	mean := float64(limit) / float64(int(1)<<partitionBits)
	return min(limit, int(math.Ceil(mean+3.5*math.Sqrt(mean)+1.5)))
}

// searchInTwoRounds answers the search op.
func (s *scatter) searchInTwoRounds(ctx context.Context, op *operation) (answer, error) {
	search := *op
	search.include, search.limit = 0, computePartitionLimit(op.limit, s.partitionBits)
	lists, isComplete, err := s.findNearestRows(ctx, &search, op.limit)
	if err == nil && !isComplete {
		search.limit = op.limit
		lists, _, err = s.findNearestRows(ctx, &search, op.limit)
	}
	if err == nil && op.include != 0 {
		err = s.addFields(ctx, op, lists)
	}
	return answer{tier: s.tier, lists: lists}, err
}

// findNearestRows merges the partitions' answers to search into lists of at most limit rows. They are
// incomplete if one holds all rows of a full answer, because that partition's next row may belong to it too.
func (s *scatter) findNearestRows(ctx context.Context, search *operation, limit int) (merged []table.Rows, isComplete bool, err error) {
	answers, err := s.gatherAnswers(ctx, search)
	if err != nil {
		return nil, false, err
	}
	merged, isComplete = make([]table.Rows, len(search.vectors)), true
	lists := make([]table.Rows, len(answers))
	for listIndex := range merged {
		for prefix := range answers {
			lists[prefix] = answers[prefix].lists[listIndex]
		}
		merged[listIndex] = table.MergeByDistance(lists, limit)
		rowCounts := make([]int, len(answers))
		for row := range merged[listIndex].IterateRows() {
			rowCounts[s.findPrefix(row.ID)]++
		}
		isComplete = isComplete && (search.limit == limit || slices.Max(rowCounts) < search.limit)
	}
	return merged, isComplete, nil
}

// addFields replaces lists with rows that have the fields of op.include, read at the same offset.
func (s *scatter) addFields(ctx context.Context, op *operation, lists []table.Rows) error {
	get := operation{kind: kindGet, key: op.key, include: op.include, limit: NoLimit}
	for _, list := range lists {
		for row := range list.IterateRows() {
			get.IDs = append(get.IDs, row.ID)
		}
	}
	if get.IDs == nil {
		return nil
	}
	answers, err := s.gatherAnswers(ctx, &get)
	if err != nil {
		return err
	}
	rowsByID, sizeBytes := make(map[string]table.Row, len(get.IDs)), 0
	for prefix := range answers {
		for row := range answers[prefix].lists[0].IterateRows() {
			rowsByID[string(row.ID)] = row
		}
	}
	for listIndex, list := range lists {
		var completed table.Rows
		for nearest := range list.IterateRows() {
			row, isFound := rowsByID[string(nearest.ID)]
			if !isFound {
				return errcode.Errorf(errcode.Internal, "id=%q is missing at head_offset=%d", nearest.ID, s.snapshot.HeadOffset)
			}
			row.Distance = nearest.Distance
			if completed = table.AppendRow(completed, &row); sizeBytes+len(completed) > MaxResultBytes {
				return errcode.Errorf(errcode.TooLarge, "result exceeds the limit of %d bytes", MaxResultBytes)
			}
		}
		lists[listIndex], sizeBytes = completed, sizeBytes+len(completed)
	}
	return nil
}
