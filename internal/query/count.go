package query

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/view"
)

// These estimate the time and the memory to merge or sort one byte of encoded value counts.
const (
	valueCountByteCost     = 30 * time.Nanosecond
	valueCountMemoryFactor = 10
)

// CountRequest asks for the number of selected records.
type CountRequest struct {
	Collection collection.Reference
	Selector
	// GroupKey, if not nil, is the metadata key by whose values the records are also counted.
	GroupKey []byte
}

// CountResult is the answer to a CountRequest.
type CountResult struct {
	RecordCount int
	// Groups is in descending row count, and then in the order of filter.CompareScalars.
	Groups []table.ValueCount
	Tier   Tier
}

// CountMatches returns exact counts at one offset of the collection.
func (s *Service) CountMatches(ctx context.Context, request *CountRequest) (CountResult, error) {
	op := operation{kind: kindCount, key: view.Key{Collection: request.Collection}, Selector: request.Selector}
	if request.GroupKey != nil {
		op.kind, op.groupKey = kindCountValues, request.GroupKey
	}
	answered, err := s.serveRead(ctx, &op)
	result := CountResult{RecordCount: answered.count, Tier: answered.tier}
	if err != nil || request.GroupKey == nil {
		return result, err
	}
	err = overload.RunStep(ctx, time.Duration(answered.getSizeBytes())*valueCountByteCost, func() {
		result.Groups = table.SortValueCounts(answered.lists[0])
	})
	for _, group := range result.Groups {
		result.RecordCount += group.RowCount
	}
	return result, err
}

// countValues answers an operation of kindCountValues from all partitions.
func (s *scatter) countValues(ctx context.Context, op *operation) (answer, error) {
	answers, err := s.gatherAnswers(ctx, op)
	if err != nil {
		return answer{}, err
	}
	results, sizeBytes := make([][]byte, len(answers)), sumAnswerBytes(answers)
	for index := range answers {
		results[index] = answers[index].lists[0]
	}
	err = overload.GetRequest(ctx).ReserveMemory(ctx, min(valueCountMemoryFactor*sizeBytes, table.MaxValueCounterBytes))
	if err != nil {
		return answer{}, err
	}
	var merged []byte
	stepErr := overload.RunStep(ctx, time.Duration(sizeBytes)*valueCountByteCost, func() {
		merged, err = table.MergeValueCounts(results)
	})
	return s.createAnswer([]table.Rows{merged}, 0, cmp.Or(stepErr, err))
}
