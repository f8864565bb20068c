package index

import (
	"context"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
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
	if recall := checkResults(t, results, 10, data.computeAllDistances(space, data.queries[0]), data.chooseRows(1)[:20*partCount]); recall < 1 || fetchedCount > 150 {
		t.Errorf("recall=%.2f after reading %d of %d vectors", recall, fetchedCount, 20*partCount)
	}
}
