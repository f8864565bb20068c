package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
)

// computeNodeLimit returns a row count that partitionCount partitions rarely contribute to a result of limit rows.
// Hashing spreads the rows binomially: for 10 rows and 1 of 16 partitions it is 5, which 0.3% of the results reach.
func computeNodeLimit(limit, partitionCount int, partitionBits uint8) int {
	mean := computeMeanShare(limit, partitionCount, partitionBits)
	return min(limit, max(index.SmallResultCount, int(math.Ceil(mean+3.5*math.Sqrt(mean)+1.5))))
}

// shareLimit reduces the search op to what partitionCount partitions contribute.
func (op *operation) shareLimit(partitionCount int, partitionBits uint8) {
	meanCount := computeMeanShare(op.limit, partitionCount, partitionBits)
	op.limit = computeNodeLimit(op.limit, partitionCount, partitionBits)
	op.mergeHints.KeptShare = float32(meanCount / float64(max(op.limit, 1)))
}

func computeMeanShare(limit, partitionCount int, partitionBits uint8) float64 {
	return float64(limit) * float64(partitionCount) / float64(int(1)<<partitionBits)
}

// getLastDistance returns the distance of row limit, or +Inf if rows is shorter.
func getLastDistance(rows table.Rows, limit int) float64 {
	for row := range rows.IterateRows() {
		if limit--; limit == 0 {
			return float64(row.Distance)
		}
	}
	return math.Inf(1)
}

// searchPartitions returns the lists of the search op. If the reported distances cannot order the rows of different
// nodes, it asks again for the rows with their vectors.
func (s *scatter) searchPartitions(ctx context.Context, op *operation) ([]table.Rows, error) {
	lists, err := s.searchByReportedDistances(ctx, op)
	if err != nil {
		return nil, err
	}
	var listIndexes []int
	for listIndex, rows := range lists {
		if vector.HasLostPrecision(s.state.Space, getLastDistance(rows, rows.CountRows())) {
			listIndexes = append(listIndexes, listIndex)
		}
	}
	for len(listIndexes) > 0 && err == nil {
		withVectors := *op
		withVectors.include, withVectors.vectors = op.include|IncludeVector, nil
		for vectorBytes := 0; len(withVectors.vectors) < len(listIndexes) && vectorBytes < rankingRoundBytes; {
			listIndex := listIndexes[len(withVectors.vectors)]
			withVectors.vectors = append(withVectors.vectors, op.vectors[listIndex])
			vectorBytes += 4 * len(op.vectors[listIndex]) * lists[listIndex].CountRows()
		}
		var answers []nodeAnswer
		answers, err = s.gatherAnswers(ctx, &withVectors)
		for index := 0; index < len(withVectors.vectors) && err == nil; index++ {
			err = overload.RunStep(ctx, time.Duration(sumAnswerBytes(answers)/len(withVectors.vectors))*resultByteCost, func() {
				lists[listIndexes[index]] = s.mergeByVectors(op, withVectors.vectors[index], answers, index)
			})
		}
		listIndexes = listIndexes[len(withVectors.vectors):]
	}
	return lists, err
}

// rankingRoundBytes ends a round of lists whose vectors are read, because those count against MaxResultBytes.
const rankingRoundBytes = 8 << 20

// mergeByVectors returns the list of op for query, from answers that include vectors.
func (s *scatter) mergeByVectors(op *operation, query []float32, answers []nodeAnswer, listIndex int) (merged table.Rows) {
	type rankedRow struct {
		row      *table.Row
		distance float64
	}
	var rows []rankedRow
	for index := range answers {
		for row := range answers[index].lists[listIndex].IterateRows() {
			rows = append(rows, rankedRow{&row, vector.ComputeRankingDistance(s.state.Space, query, row.Vector)})
		}
	}
	slices.SortStableFunc(rows, func(left, right rankedRow) int { return cmp.Compare(left.distance, right.distance) })
	for _, ranked := range rows[:min(len(rows), op.limit)] {
		if ranked.row.Distance = vector.RoundRankingDistance(s.state.Space, ranked.distance); op.include&IncludeVector == 0 {
			ranked.row.Vector = nil
		}
		merged = table.AppendRow(merged, ranked.row)
	}
	return merged
}

// searchByReportedDistances asks each node for little more than its share of the result, because a returned row costs about five
// random reads of the disk cache. It asks again for all rows of the lists of which a node may hold more than it returned.
func (s *scatter) searchByReportedDistances(ctx context.Context, op *operation) ([]table.Rows, error) {
	if op.IDs != nil {
		answers, err := s.gatherAnswers(ctx, op)
		return mergeAnswers(ctx, op, answers, 0, err)
	}
	shared, class := *op, searchClass{op.key.Collection.ID, op.limit, len(op.Filter) > 0}
	shared.isLimitShared = true
	if len(op.vectors) == 1 { // A prediction can be wrong for all vectors of a batch, whose repetition could miss the deadline.
		shared.mergeHints.DistanceLimit, shared.mergeHints.HasDistanceLimit = s.distances.predictLimit(class)
	}
	answers, err := s.gatherAnswers(ctx, &shared)
	lists, err := mergeAnswers(ctx, op, answers, 0, err)
	if err != nil {
		return nil, err
	}
	repeated := *op
	repeated.vectors = nil
	var listIndexes []int
	for listIndex, rows := range lists {
		if !s.isComplete(rows, listIndex, answers, &shared) {
			listIndexes, repeated.vectors = append(listIndexes, listIndex), append(repeated.vectors, op.vectors[listIndex])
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
		s.distances.recordDistance(class, float32(getLastDistance(rows, op.limit)))
	}
	return lists, nil
}

// isComplete reports whether no row that the nodes have omitted can be nearer than the last of rows, the merged list at listIndex.
func (s *scatter) isComplete(rows table.Rows, listIndex int, answers []nodeAnswer, op *operation) bool {
	lastDistance := getLastDistance(rows, op.limit)
	if op.mergeHints.HasDistanceLimit && !(lastDistance < float64(op.mergeHints.DistanceLimit)) {
		return false
	}
	for index := range answers {
		if getLastDistance(answers[index].lists[listIndex], computeNodeLimit(op.limit, answers[index].partitionCount, s.partitionBits)) < lastDistance {
			return false
		}
	}
	return true
}
