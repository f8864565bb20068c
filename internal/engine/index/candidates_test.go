package index

import (
	"context"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/collection"
)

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
