package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
)

// Each row that a node ranks exactly costs about five random reads of its disk cache, and the coordinator drops most
// of them. A search over many nodes therefore first gets estimates, which need only the codes in memory, and then
// reranks the best of all nodes and gets their fields (journal/query-partitions.md).

const (
	// maxSingleRoundRowCount is the number of rows from all nodes up to which a second round costs more than it saves.
	maxSingleRoundRowCount = 40
	// Candidates stay without a rerank only if each belongs to the result with at most maxMissedProbability, and all
	// together are expected to hold at most maxMissedShare of it. The probabilities disregard that good estimates are
	// more often too good than too bad, and so exceed the true ones several times.
	maxMissedProbability, maxMissedShare = 0.1, 0.03
	// estimateBiasShare is the share of its margin by which the last estimate of a result is too good, on rows without structure.
	estimateBiasShare = 0.13
)

// computeNodeLimit returns a row count that partitionCount partitions rarely contribute to a result of limit rows.
// Hashing spreads the rows binomially: for 10 rows and 1 of 16 partitions it is 5, which 0.3% of the results reach.
func computeNodeLimit(limit, partitionCount int, partitionBits uint8) int {
	mean := float64(limit) * float64(partitionCount) / float64(int(1)<<partitionBits)
	return min(limit, max(index.SmallResultCount, int(math.Ceil(mean+3.5*math.Sqrt(mean)+1.5))))
}

// candidateList holds the candidates of one vector that have not been reranked.
type candidateList struct {
	candidates []table.Candidate
	// omittedDistance is a lower bound on the distance of every row that no node has reported.
	omittedDistance float64
}

// computeNearerProbability returns the probability that candidate is nearer than distance, or 0 beyond its margin.
func computeNearerProbability(candidate table.Candidate, distance float64) float64 {
	excess := float64(candidate.Distance) - distance
	if excess >= float64(candidate.Margin) {
		return 0
	}
	return math.Erfc(excess/(float64(candidate.Margin)/index.MarginDeviationCount*math.Sqrt2)) / 2
}

// findNthBound returns the count-th smallest Distance + marginShare*Margin, or +Inf if there are fewer candidates.
func findNthBound(candidates []table.Candidate, count int, marginShare float64) float64 {
	if len(candidates) < count {
		return math.Inf(1)
	}
	bounds := make([]float64, len(candidates))
	for index, candidate := range candidates {
		bounds[index] = float64(candidate.Distance) + marginShare*float64(candidate.Margin)
	}
	slices.Sort(bounds)
	return bounds[count-1]
}

func (s *scatter) mergeCandidates(answers []nodeAnswer, listIndex, limit int) candidateList {
	list := candidateList{omittedDistance: math.Inf(1)}
	for index := range answers {
		candidates := answers[index].candidates[listIndex]
		nodeLimit := computeNodeLimit(limit, answers[index].partitionCount, s.partitionBits)
		list.omittedDistance = min(list.omittedDistance, findNthBound(candidates, nodeLimit, 1))
		list.candidates = append(list.candidates, candidates...)
	}
	return list
}

// takeBestIDs returns the candidates to rerank first. The error of the limit-th estimate falls with the root of limit.
func (l *candidateList) takeBestIDs(limit int) [][]byte {
	return l.takeLikelyIDs(math.Nextafter(findNthBound(l.candidates, limit, estimateBiasShare+0.5/math.Sqrt(float64(limit))), math.Inf(1)), limit)
}

// takeLikelyIDs removes and returns the candidates to rerank for a result of limit rows that ends at lastDistance.
func (l *candidateList) takeLikelyIDs(lastDistance float64, limit int) (ids [][]byte) {
	slices.SortFunc(l.candidates, func(a, b table.Candidate) int {
		return cmp.Compare(computeNearerProbability(a, lastDistance), computeNearerProbability(b, lastDistance))
	})
	keptCount := 0
	for missedCount := 0.0; keptCount < len(l.candidates); keptCount++ {
		probability := computeNearerProbability(l.candidates[keptCount], lastDistance)
		if missedCount += probability; probability > maxMissedProbability || missedCount > maxMissedShare*float64(limit) {
			break
		}
	}
	for _, candidate := range l.candidates[keptCount:] {
		ids = append(ids, candidate.ID)
	}
	l.candidates = l.candidates[:keptCount]
	return ids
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

// searchInRounds returns the lists of the search op, or nil if a node may hold more of one than it reported.
func (s *scatter) searchInRounds(ctx context.Context, op *operation) ([]table.Rows, error) {
	round := *op
	round.kind = kindFindCandidates
	estimates, err := s.gatherAnswers(ctx, &round)
	if err != nil {
		return nil, err
	}
	lists := make([]candidateList, len(op.vectors))
	round.kind, round.IDs, round.candidateIDs = kindRerank, nil, make([][][]byte, len(lists))
	for listIndex := range lists {
		lists[listIndex] = s.mergeCandidates(estimates, listIndex, op.limit)
		round.candidateIDs[listIndex] = lists[listIndex].takeBestIDs(op.limit)
	}
	var answers []nodeAnswer
	for {
		reranked, err := s.gatherAnswers(ctx, &round)
		if err != nil {
			return nil, err
		}
		answers = append(answers, reranked...)
		results, isFinal, isComplete := mergeLists(op, answers, 0), true, true
		for listIndex := range lists {
			lastDistance := getLastDistance(results[listIndex], op.limit)
			round.candidateIDs[listIndex] = lists[listIndex].takeLikelyIDs(lastDistance, op.limit)
			isFinal = isFinal && round.candidateIDs[listIndex] == nil
			isComplete = isComplete && lastDistance <= lists[listIndex].omittedDistance
		}
		if isFinal && isComplete {
			return results, nil
		} else if isFinal {
			return nil, nil
		}
	}
}
