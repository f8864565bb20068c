package index

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/vector"
)

func TestFindCandidatesReadsNoVectorUnlessOneMayEqualTheQuery(t *testing.T) {
	const space, count = collection.SpaceCosine, 10
	data := newDataset("uniform", 2*MinIndexedRowCount, 64, 20)
	part, fetchedCount := data.buildIndexPart(t, space), 0
	part.Fetch = func(ctx context.Context, rows []uint32, destination []float32) error {
		fetchedCount += len(rows)
		return data.fetchVectors(ctx, rows, destination)
	}
	candidateCount, outsideCount := 0, 0
	for _, values := range data.queries {
		query := Query{Space: space, Vector: values, Count: count}
		results := searchParts(t, nil, query, part)
		fetchedCount = 0
		candidates, err := (*Searcher)(nil).FindCandidates(t.Context(), query, []Part{part}, nil)
		if err != nil || fetchedCount > 0 {
			t.Fatalf("FindCandidates read %d vectors, error=%v", fetchedCount, err)
		}
		for _, result := range results {
			if !slices.ContainsFunc(candidates, func(candidate Result) bool { return candidate.Row == result.Row }) {
				t.Errorf("row=%d of the result is not a candidate", result.Row)
			}
		}
		for _, candidate := range candidates {
			if candidateCount++; math.Abs(float64(candidate.Distance-vector.ComputeDistance(space, values, data.getVector(candidate.Row)))) > float64(candidate.Margin) {
				outsideCount++
			}
		}
	}
	if outsideCount > candidateCount/20 {
		t.Errorf("%d of %d distances are outside their margin", outsideCount, candidateCount)
	}
	candidates, err := (*Searcher)(nil).FindCandidates(t.Context(), Query{Space: space, Vector: data.getVector(7), Count: count}, []Part{part}, nil)
	if err != nil || len(candidates) != count || candidates[0] != (Result{Row: 7}) {
		t.Errorf("candidates=%+v for a stored vector, error=%v; expected its exact result", candidates, err)
	}
}

// A selective filter leaves a few rows in each of many segments.
func TestFewRowsPerIndexAreNotAllRead(t *testing.T) {
	const space, partCount = collection.SpaceL2, 100
	data := newDataset("uniform", MinIndexedRowCount, 64, 1)
	parts, fetchedCount := slices.Repeat([]Part{data.buildIndexPart(t, space)}, partCount), 0
	for index := range parts {
		parts[index].AllowedRows = data.chooseRows(1)[20*index:][:20]
		parts[index].Fetch = func(ctx context.Context, rows []uint32, destination []float32) error {
			fetchedCount += len(rows)
			return data.fetchVectors(ctx, rows, destination)
		}
	}
	results := searchParts(t, nil, Query{Space: space, Vector: data.queries[0], Count: 10}, parts...)
	if recall := checkResults(t, results, 10, data.computeAllDistances(space, data.queries[0]), data.chooseRows(1)[:20*partCount]); recall < 1 || fetchedCount > 50 {
		t.Errorf("recall=%.2f after reading %d of %d vectors", recall, fetchedCount, 20*partCount)
	}
}

func TestSignMarginWidensWhileFewRowsAreRefined(t *testing.T) {
	for _, test := range []struct {
		count, allowedCount, refinedCount int
		expected                          float64
	}{
		{10, 1_000_000, 15_000, largeSignDeviationCount}, {10, 1_000_000, 100, maxSignDeviationCount},
		{10, 100_000, 15_000, signDeviationCount}, {1, 1_000_000, 15_000, maxSignDeviationCount},
	} {
		scan := codeScan{scanTarget: scanTarget{search: new(search)}}
		scan.search.margin.reset(&Query{Vector: make([]float32, 384), Count: test.count}, test.allowedCount)
		if scan.search.margin.recordUnit(test.allowedCount, test.refinedCount); scan.getSignDeviationCount() != test.expected {
			t.Errorf("%+v: margin=%g deviations", test, scan.getSignDeviationCount())
		}
	}
}

func TestDuplicatesWidenTheSignMargin(t *testing.T) {
	for name, expected := range map[string]bool{"uniform": false, "duplicates": true} {
		data, state := newDataset(name, 2*MinIndexedRowCount, 128, 10), new(search)
		parts := []Part{data.buildIndexPart(t, collection.SpaceL2)}
		for _, values := range data.queries {
			if err := state.collectCandidates(t.Context(), nil, Query{Vector: values, Count: 10}, parts, infinity); err != nil {
				t.Fatal(err)
			}
			if deviationCount := state.scans[0].getSignDeviationCount(); state.candidates.hasDuplicates.Load() != expected || expected && deviationCount < duplicateSignDeviationCount {
				t.Errorf("%s: has_duplicates=%t, margin=%g deviations", name, state.candidates.hasDuplicates.Load(), deviationCount)
			}
		}
	}
}
