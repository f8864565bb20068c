package index

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// checkTiedSearch compares a search with the exact one under several filters, and bounds the vectors that it reads.
func checkTiedSearch(t *testing.T, data *dataset, part Part, query Query, maxFetchedCount int) {
	t.Helper()
	fetchedCount, fetch := 0, part.Fetch
	part.Fetch = func(ctx context.Context, rows []uint32, destination []float32) error {
		fetchedCount += len(rows)
		return fetch(ctx, rows, destination)
	}
	filtered := slices.Repeat([]Part{part}, 5)
	filtered[1].AllowedBitmap, filtered[2].AllowedRows = convertToBitmap(data.chooseRows(0.5)), data.chooseRows(0.1)
	filtered[3].IsExcluded = func(row uint32) bool { return int(row) < data.rowCount/16 || row%3 == 0 }
	filtered[4].AllowedRows, filtered[4].IsExcluded = filtered[2].AllowedRows, filtered[3].IsExcluded
	for index, part := range filtered {
		exact := query
		exact.Exact = true
		expected := searchParts(t, nil, exact, part)
		fetchedCount = 0
		if results := searchParts(t, nil, query, part); !slices.Equal(results, expected) || fetchedCount > maxFetchedCount {
			t.Errorf("filter=%d: fetched_count=%d results=%+v, expected at most %d and %+v", index, fetchedCount, results, maxFetchedCount, expected)
		}
	}
}

func TestZeroQueryReadsFewVectors(t *testing.T) {
	for _, name := range []string{"uniform", "clustered"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newDataset(name, minPartitionedRowCount, 64, 0)
			part, query := data.buildPart(t, BuildInput{RotationSeed: 1}), Query{Vector: make([]float32, data.dimension), Count: 10}
			checkTiedSearch(t, data, part, query, 50)
			// This filter allows too few of the listed rows.
			part.IsExcluded = func(row uint32) bool { return slices.Contains(part.Index.shortestRows[5:], row) }
			results := searchParts(t, nil, query, part)
			query.Exact = true
			if expected := searchParts(t, nil, query, part); !slices.Equal(results, expected) {
				t.Errorf("results=%+v, expected %+v", results, expected)
			}
		})
	}
}

func TestQueryNearManyCopiesReadsFewVectors(t *testing.T) {
	for _, name := range []string{"uniform", "clustered"} {
		for _, space := range allSpaces {
			t.Run(fmt.Sprintf("%s/%s", name, spaceNames[space]), func(t *testing.T) {
				t.Parallel()
				data := newDataset(name, minPartitionedRowCount, 64, 3)
				for row := uint32(0); int(row)+2 < data.rowCount; row += 8 {
					copy(data.getVector(row), data.queries[0])
					copy(data.getVector(row+1), data.queries[1])
					clear(data.getVector(row + 2))
				}
				part, nearby := data.buildPart(t, BuildInput{Space: space, RotationSeed: 1}), slices.Clone(data.queries[1])
				addScaled(nearby, data.queries[2], 0.1)
				for _, values := range [][]float32{data.queries[0], nearby, data.queries[2]} {
					checkTiedSearch(t, data, part, Query{Space: space, Vector: values, Count: 10}, 400)
				}
			})
		}
	}
}

func TestSearchReturnsAllCopiesThatItsResultHolds(t *testing.T) {
	data := newDataset("uniform", MinIndexedRowCount, 32, 1)
	for row := uint32(0); int(row) < data.rowCount; row += 8 {
		copy(data.getVector(row), data.queries[0])
	}
	part := data.buildPart(t, BuildInput{Space: collection.SpaceCosine})
	for _, count := range []int{1, 511, 512, 513} {
		checkTiedSearch(t, data, part, Query{Space: collection.SpaceCosine, Vector: data.queries[0], Count: count}, data.rowCount)
	}
}

// The fixture has every section of format version 4. It is never rewritten.
func TestSeededFixture(t *testing.T) {
	data := newDataset("uniform", 700, minNarrowDimension, 20)
	for row := uint32(0); row < 2*minCopyGroupSize; row += 2 {
		copy(data.getVector(row), data.queries[0])
	}
	serialized, err := os.ReadFile("testdata/v4-seeded.index")
	if err != nil {
		t.Fatal(err)
	}
	part, _ := data.openWithRecordFile(t, serialized)
	if x := part.Index; x.rotationSeed == 0 || x.similarRowCount != minCopyGroupSize {
		t.Errorf("rotation_seed=%d similar_row_count=%d, expected a seed and %d", x.rotationSeed, x.similarRowCount, minCopyGroupSize)
	}
	for _, values := range data.queries {
		checkTiedSearch(t, data, part, Query{Vector: values, Count: 1}, minCopyGroupSize/2)
	}
	// The rounding of the dataset's norms depends on the instruction set, so the exact order may differ from the stored one.
	const shortestRow = 661
	results := searchParts(t, nil, Query{Vector: make([]float32, data.dimension), Count: 1}, part)
	if first := part.Index.shortestRows[:2]; first[0] != shortestRow || !slices.Contains(first, results[0].Row) {
		t.Errorf("shortest_rows=%v results=%+v, expected row=%d first, and one of them as the result", first, results, shortestRow)
	}
}
