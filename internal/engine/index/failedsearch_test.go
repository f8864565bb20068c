package index

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

func TestFailedSearchNeitherScansNorPrunes(t *testing.T) {
	data := newDataset("uniform", MinIndexedRowCount-1, 64, 1)
	part := Part{Set: NewSetFromVectors(collection.SpaceL2, data.dimension, data.vectors), RowCount: data.rowCount}
	query := Query{Vector: data.queries[0], Count: 1}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cancelingPart := part
	cancelingPart.IsExcluded = func(uint32) bool {
		cancel()
		return false
	}

	var state search
	err := state.collectCandidates(ctx, nil, query, []Part{cancelingPart, part}, infinity)
	isPruned := !slices.ContainsFunc(state.candidates.rows, func(row scoredRow) bool { return row.distance > state.candidates.getThreshold() })
	if !errors.Is(err, context.Canceled) || isPruned {
		t.Errorf("canceled during the scan: error=%v is_pruned=%v, expected context.Canceled and false", err, isPruned)
	}

	err = state.collectCandidates(ctx, nil, query, []Part{part}, infinity)
	if !errors.Is(err, context.Canceled) || len(state.candidates.rows) > 0 {
		t.Errorf("canceled before the scan: error=%v candidate_count=%d, expected context.Canceled and 0", err, len(state.candidates.rows))
	}
}
