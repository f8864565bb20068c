package query

import (
	"context"
	"math"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
)

// A node returns its mean share of a result, plus limitDeviationCount standard deviations, plus limitOffset rows.
const limitDeviationCount, limitOffset = 3.5, 1.5

// computeNodeLimit returns a row count that partitionCount partitions rarely contribute to a result of limit rows.
// Hashing spreads the rows binomially: for 10 rows and 1 of 16 partitions it is 5, which 0.3% of the results reach.
func computeNodeLimit(limit, partitionCount int, partitionBits uint8) int {
	mean := float64(limit) * float64(partitionCount) / float64(int(1)<<partitionBits)
	return min(limit, max(index.SmallResultCount, int(math.Ceil(mean+limitDeviationCount*math.Sqrt(mean)+limitOffset))))
}

// estimateKeptShare returns the share of a node's nodeLimit rows that the coordinator keeps on average, or slightly more. It
// inverts computeNodeLimit. Without partitions it returns 1.
func estimateKeptShare(nodeLimit, partitionCount int, partitionBits uint8) float64 {
	if partitionCount == 0 {
		return 1
	}
	limit := float64(max(nodeLimit, index.SmallResultCount))
	deviation := (math.Sqrt(limitDeviationCount*limitDeviationCount+4*(limit-limitOffset)) - limitDeviationCount) / 2
	return max(deviation*deviation/limit, float64(partitionCount)/float64(int(1)<<partitionBits))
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

// searchPartitions asks each node for little more than its share of the result, because a returned row costs about five
// random reads of the disk cache. It asks again for all rows if a node may hold more of the result than it returned.
func (s *scatter) searchPartitions(ctx context.Context, op *operation) ([]table.Rows, error) {
	shared := *op
	shared.isLimitShared = op.IDs == nil
	answers, err := s.gatherAnswers(ctx, &shared)
	lists := mergeLists(op, answers, 0)
	if err != nil || !shared.isLimitShared || s.isComplete(lists, answers, op.limit) {
		return lists, err
	}
	answers, err = s.gatherAnswers(ctx, op)
	return mergeLists(op, answers, 0), err
}

// isComplete reports whether no row that the nodes have omitted can be nearer than the last of its list.
func (s *scatter) isComplete(lists []table.Rows, answers []nodeAnswer, limit int) bool {
	for listIndex, rows := range lists {
		lastDistance := getLastDistance(rows, limit)
		for index := range answers {
			if getLastDistance(answers[index].lists[listIndex], computeNodeLimit(limit, answers[index].partitionCount, s.partitionBits)) < lastDistance {
				return false
			}
		}
	}
	return true
}
