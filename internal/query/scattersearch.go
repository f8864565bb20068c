package query

import (
	"context"
	"math"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
)

// computeNodeLimit returns a row count that partitionCount partitions rarely contribute to a result of limit rows.
// Hashing spreads the rows binomially: for 10 rows and 1 of 16 partitions it is 5, which 0.3% of the results reach.
func computeNodeLimit(limit, partitionCount int, partitionBits uint8) int {
	mean := computeMeanShare(limit, partitionCount, partitionBits)
	return min(limit, max(index.SmallResultCount, int(math.Ceil(mean+3.5*math.Sqrt(mean)+1.5))))
}

// shareLimit reduces the search op to what partitionCount partitions contribute.
func (op *operation) shareLimit(partitionCount int, partitionBits uint8) {
	meanCount := computeMeanShare(op.Limit, partitionCount, partitionBits)
	op.Limit = computeNodeLimit(op.Limit, partitionCount, partitionBits)
	op.MergeHints.KeptShare = float32(meanCount / float64(max(op.Limit, 1)))
}

func computeMeanShare(limit, partitionCount int, partitionBits uint8) float64 {
	return float64(limit) * float64(partitionCount) / float64(int(1)<<partitionBits)
}

// getLastRow returns row number limit, counted from 1, or a row at the distance +Inf if rows is shorter.
func getLastRow(rows table.Rows, limit int) table.Row {
	for row := range rows.IterateRows() {
		limit--
		if limit == 0 {
			return row
		}
	}
	return table.Row{Distance: float32(math.Inf(1))}
}

// searchPartitions returns the lists of the search op.
func (s *scatter) searchPartitions(ctx context.Context, op *operation) ([]table.Rows, error) {
	lists, err := s.searchByReportedDistances(ctx, op)
	if err != nil {
		return nil, err
	}
	return lists, s.addMissedCopies(ctx, op, lists)
}

// searchByReportedDistances asks each node for little more than its share of the result, because a returned row costs about five
// random reads of the disk cache. It asks again for all rows of the lists of which a node may hold more than it returned.
func (s *scatter) searchByReportedDistances(ctx context.Context, op *operation) ([]table.Rows, error) {
	if op.IDs != nil {
		answers, err := s.gatherAnswers(ctx, op)
		return mergeAnswers(ctx, op, answers, 0, err)
	}
	shared, class := *op, searchClass{op.key.Collection.ID, op.Limit, len(op.Filter) > 0}
	shared.isLimitShared = true
	if len(op.Vectors) == 1 { // A prediction can be wrong for all vectors of a batch, whose repetition could miss the deadline.
		shared.MergeHints.DistanceLimit, shared.MergeHints.HasDistanceLimit = s.distances.predictLimit(class)
	}
	answers, err := s.gatherAnswers(ctx, &shared)
	lists, err := mergeAnswers(ctx, op, answers, 0, err)
	if err != nil {
		return nil, err
	}
	repeated := *op
	repeated.Vectors = nil
	var listIndexes []int
	for listIndex, rows := range lists {
		if !s.isComplete(rows, listIndex, answers, &shared) {
			listIndexes, repeated.Vectors = append(listIndexes, listIndex), append(repeated.Vectors, op.Vectors[listIndex])
		}
	}
	if len(listIndexes) > 0 {
		answers, err := s.gatherAnswers(ctx, &repeated)
		completeLists, err := mergeAnswers(ctx, &repeated, answers, 0, err)
		if err != nil {
			return nil, err
		}
		for index, listIndex := range listIndexes {
			lists[listIndex] = completeLists[index]
		}
	}
	for _, rows := range lists {
		s.distances.recordDistance(class, getLastRow(rows, op.Limit).Distance)
	}
	return lists, nil
}

// isComplete reports whether no row that the nodes have omitted can precede the last of rows, the merged list at listIndex.
func (s *scatter) isComplete(rows table.Rows, listIndex int, answers []nodeAnswer, op *operation) bool {
	lastRow := getLastRow(rows, op.Limit)
	if op.MergeHints.HasDistanceLimit && !(lastRow.Distance < op.MergeHints.DistanceLimit) {
		return false
	}
	for index := range answers {
		nodeLimit := computeNodeLimit(op.Limit, answers[index].partitionCount, s.partitionBits)
		nodeLastRow := getLastRow(answers[index].Lists[listIndex], nodeLimit)
		if table.CompareByDistance(&nodeLastRow, &lastRow) < 0 {
			return false
		}
	}
	return true
}
