package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// drawCopies returns rowCount rows, each a copy of one of the first distinctCount rows of d.
func (d *dataset) drawCopies(seed uint64, rowCount, distinctCount int) *dataset {
	random, copies := rand.New(rand.NewPCG(seed, 0)), &dataset{dimension: d.dimension, rowCount: rowCount}
	for range rowCount {
		copies.vectors = append(copies.vectors, d.getVector(uint32(random.IntN(distinctCount)))...)
	}
	return copies
}

// The tail has two later copies of each vector. Its exact scan gives the segment's scan a threshold without slack, and
// that scan then misses the nearest vector in one of these queries.
func TestSearchReturnsTheEarliestCopiesOfAVector(t *testing.T) {
	const distinctCount = 9
	for _, space := range allSpaces {
		t.Run(spaceNames[space], func(t *testing.T) {
			t.Parallel()
			data := newDataset("uniform", MinIndexedRowCount, 256, 10_000)
			tail := dataset{dimension: data.dimension, rowCount: 2 * distinctCount}
			tail.vectors = slices.Repeat(data.vectors[:distinctCount*data.dimension], 2)
			parts := []Part{data.buildIndexPart(t, space), tail.buildSetPart(space)}
			parts[0].AllowedBitmap = []uint64{1<<distinctCount - 1}
			for queryIndex, values := range data.queries {
				if result := searchParts(t, nil, Query{Space: space, Vector: values, Count: 1}, parts...)[0]; result.PartIndex != 0 {
					t.Errorf("query_index=%d: result=%+v has an earlier copy in part 0", queryIndex, result)
				}
			}
		})
	}
}

func TestCopyLookupReturnsExactlyTheFirstCopies(t *testing.T) {
	const count = 6
	for _, test := range []struct {
		distribution        string
		rowCount, dimension int
	}{
		{"unnormalized", 300, 48}, {"unnormalized", MinIndexedRowCount, 48}, {"drifting", MinIndexedRowCount, 48},
		{"sparse", MinIndexedRowCount, 48}, {"unit_cube", MinIndexedRowCount, 3},
		{"clustered", minPartitionedRowCount, 48}, {"uniform", minPartitionedRowCount, 128},
	} {
		distinct := newDataset(test.distribution, test.rowCount/2, test.dimension, 1)
		if test.distribution == "sparse" {
			clear(distinct.vectors[:100*test.dimension])
		}
		data := distinct.drawCopies(1, test.rowCount, distinct.rowCount)
		for _, space := range allSpaces {
			for _, part := range []Part{data.buildSetPart(space), data.buildIndexPart(t, space)} {
				for _, share := range []float64{1, 0.02} {
					part.AllowedRows = data.chooseRows(share)
					for _, original := range part.AllowedRows[:min(20, len(part.AllowedRows))] {
						query := Query{Space: space, Vector: data.getVector(original), Count: count, MergeHints: CopyLookupHints}
						expected := slices.DeleteFunc(slices.Clone(part.AllowedRows), func(row uint32) bool {
							return !slices.Equal(data.getVector(row), query.Vector)
						})
						results := searchParts(t, nil, query, part)
						if !slices.EqualFunc(results, expected[:min(count, len(expected))], func(result Result, row uint32) bool {
							return result.Row == row && result.Mark == MarkCopy
						}) {
							t.Fatalf("%+v space=%s share=%g: results=%v, expected rows %v", test, spaceNames[space], share, results, expected)
						}
					}
				}
			}
		}
	}
}

// The nearest row has one later copy, so the search sees no tie if it misses that row. Both are at the threshold.
func TestSearchReturnsTheEarlierOfTwoCopies(t *testing.T) {
	const space = collection.SpaceCosine
	data := newDataset("uniform", minPartitionedRowCount, 128, 3000)
	part := data.buildUnpartitionedPart(t, space)
	for queryIndex, values := range data.queries {
		query := Query{Space: space, Vector: values, Count: 20}
		nearest := searchParts(t, nil, query, part)[0]
		tail := dataset{dimension: data.dimension, rowCount: 1, vectors: data.getVector(nearest.Row)}
		query.Count = 1
		if result := searchParts(t, nil, query, part, tail.buildSetPart(space))[0]; result.PartIndex != 0 {
			t.Errorf("query_index=%d: result=%+v is a later copy of row=%d", queryIndex, result, nearest.Row)
		}
	}
}
