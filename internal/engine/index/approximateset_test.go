package index

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// buildApproximateParts divides the dataset into Sets of rowCount rows. Every second one is appended row by row.
func (d *dataset) buildApproximateParts(t *testing.T, space collection.Space, rowCount int) (parts []Part) {
	for vectors := range slices.Chunk(d.vectors, rowCount*d.dimension) {
		initialLength := len(parts) % 2 * len(vectors)
		set := NewSetFromVectors(space, d.dimension, vectors[:initialLength])
		set.AllowApproximation()
		for values := range slices.Chunk(vectors[initialLength:], d.dimension) {
			set.Append(values)
		}
		if storage := set.storage.Load(); storage.byteRecords != nil || storage.tiles == nil {
			t.Fatalf("a Set of row_count=%d has int8 codes, or no 1-bit codes", set.GetRowCount())
		}
		parts = append(parts, Part{Set: set, RowCount: set.GetRowCount()})
	}
	return parts
}

func TestApproximateSetsKeepTheirRecall(t *testing.T) {
	const partCount, partRowCount = 7, minApproximateRowCount + 100
	for index, name := range distributionNames {
		space, data := allSpaces[index%3], newDataset(name, partCount*partRowCount, 100, 20)
		parts, recall := data.buildApproximateParts(t, space, partRowCount), 0.0
		for _, values := range data.queries {
			results := searchParts(t, nil, Query{Space: space, Vector: values, Count: 10}, parts...)
			for index := range results {
				results[index].Row += uint32(results[index].PartIndex * partRowCount)
			}
			recall += checkResults(t, results, 10, data.computeAllDistances(space, values), data.chooseRows(1)) / float64(len(data.queries))
		}
		if recall < 0.99 {
			t.Errorf("%s/%s: recall=%.3f, expected at least 0.99", name, spaceNames[space], recall)
		}
	}
}

func TestApproximateSetsOfASmallSearchAreScannedExactly(t *testing.T) {
	data := newDataset("uniform", MinIndexedRowCount, 64, 1)
	parts := data.buildApproximateParts(t, collection.SpaceL2, MinIndexedRowCount/2)
	for _, expectedCount := range []int{2, 0} {
		state := new(search)
		if err := state.collectCandidates(t.Context(), nil, Query{Vector: data.queries[0], Count: 10}, parts, infinity); err != nil {
			t.Fatal(err)
		}
		if len(state.scans) != expectedCount {
			t.Errorf("stored_count=%d: scan_count=%d of 1-bit codes, expected %d", state.storedCount, len(state.scans), expectedCount)
		}
		parts[1].RowCount--
	}
}
