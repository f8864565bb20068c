package query

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/overload"
)

// searchPartitions returns the lists of the search op. During a rolling upgrade, nodes of release 52382ff send no
// ranking distances. If the rounded ones cannot order their rows, it asks again for the rows with their vectors.
func (s *scatter) searchPartitions(ctx context.Context, op *operation) ([]table.Rows, error) {
	lists, err := s.searchByReportedDistances(ctx, op)
	if err != nil {
		return nil, err
	}
	if !s.hasRoundedDistances {
		return lists, s.addMissedCopies(ctx, op, lists)
	}
	var listIndexes []int
	for listIndex, rows := range lists {
		if vector.HasLostPrecision(s.state.Space, float64(getLastRow(rows, rows.CountRows()).Distance)) {
			listIndexes = append(listIndexes, listIndex)
		}
	}
	for len(listIndexes) > 0 && err == nil {
		withVectors := *op
		withVectors.Include, withVectors.Vectors = op.Include|IncludeVector, nil
		for vectorBytes := 0; len(withVectors.Vectors) < len(listIndexes) && vectorBytes < rankingRoundBytes; {
			listIndex := listIndexes[len(withVectors.Vectors)]
			withVectors.Vectors = append(withVectors.Vectors, op.Vectors[listIndex])
			vectorBytes += 4 * len(op.Vectors[listIndex]) * lists[listIndex].CountRows()
		}
		var answers []nodeAnswer
		answers, err = s.gatherAnswers(ctx, &withVectors)
		for index := 0; index < len(withVectors.Vectors) && err == nil; index++ {
			err = overload.RunStep(ctx, time.Duration(sumAnswerBytes(answers)/len(withVectors.Vectors))*resultByteCost, func() {
				lists[listIndexes[index]] = s.mergeByVectors(op, withVectors.Vectors[index], answers, index)
			})
		}
		listIndexes = listIndexes[len(withVectors.Vectors):]
	}
	return lists, err
}

// rankingRoundBytes ends a round of lists whose vectors are read, because those count against MaxResultBytes.
const rankingRoundBytes = 8 << 20

// mergeByVectors returns the list of op for query, from answers that include vectors.
func (s *scatter) mergeByVectors(op *operation, query []float32, answers []nodeAnswer, listIndex int) (merged table.Rows) {
	var rows []*table.Row
	for index := range answers {
		for row := range answers[index].Lists[listIndex].IterateRows() {
			row.RankingDistance = vector.ComputeRankingDistance(s.state.Space, query, row.Vector)
			row.Distance, row.HasRankingDistance = vector.RoundRankingDistance(s.state.Space, row.RankingDistance), true
			if op.Include&IncludeVector == 0 {
				row.Vector = nil
			}
			rows = append(rows, &row)
		}
	}
	slices.SortFunc(rows, table.CompareByDistance)
	for _, row := range rows[:min(len(rows), op.Limit)] {
		merged = table.AppendRow(merged, row)
	}
	return merged
}

// lacksRankingDistances reports whether a list of a search has rows with only rounded distances.
func lacksRankingDistances(rows table.Rows) bool {
	return len(rows) > 0 && !getLastRow(rows, 1).HasRankingDistance
}
