package index

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestSmallSetsAreSearchedExactly(t *testing.T) {
	for index, name := range distributionNames {
		rowCount, dimension := []int{1, 60, 128, 700}[index%4], []int{384, 41, 1, 100, 1030}[index%5]
		data := newDataset(name, rowCount, dimension, 5)
		for _, space := range allSpaces {
			scenarios := data.getRecallScenarios(space)
			aliased := Part{Set: NewSetFromVectors(space, dimension, data.vectors), RowCount: rowCount}
			for _, recalls := range data.measureRecall(t, space, scenarios, data.buildSetPart(space), aliased) {
				if slices.Min(recalls) < 1-1e-9 {
					t.Errorf("%s space=%s: recall by scenario %.3f, expected 1", name, spaceNames[space], recalls)
				}
			}
		}
	}
}

func TestQueryForStoredVectorReturnsIt(t *testing.T) {
	// Groups of 400 distinct rows, far closer to each other than the codes can resolve.
	data := newDataset("clustered", minPartitionedRowCount, 64, 0)
	random := rand.New(rand.NewPCG(1, 1))
	for row := range uint32(data.rowCount / 2) {
		copy(data.getVector(2*row+1), data.getVector(row%20*2))
		addGaussian(random, data.getVector(2*row+1), 1e-4)
	}
	for _, space := range []collection.Space{collection.SpaceL2, collection.SpaceCosine} {
		indexPart, setPart := data.buildIndexPart(t, space), data.buildSetPart(space)
		if indexPart.Index.listCount == 1 {
			t.Fatal("clustered data has no IVF lists")
		}
		for row := uint32(0); int(row) < data.rowCount; row += 61 {
			for _, part := range []Part{indexPart, setPart} {
				if results := searchParts(t, nil, Query{Space: space, Vector: data.getVector(row), Count: 1}, part); results[0] != (Result{Row: row}) {
					t.Fatalf("space=%s row=%d index=%t: result=%+v", spaceNames[space], row, part.Index != nil, results[0])
				}
			}
		}
	}
}

func TestExtremeAndDegenerateVectors(t *testing.T) {
	norms := []float64{0, 1e-42, 1e-20, 1e-9, 1e9, 1e20, 3e38}
	variants := map[string]func(row int, values []float32){
		"outliers": func(row int, values []float32) {
			if row%20 == 0 {
				scaleToNorm(values, norms[row/20%len(norms)])
			}
		},
		"tiny":      func(_ int, values []float32) { scaleToNorm(values, 1e-17) },
		"huge":      func(_ int, values []float32) { scaleToNorm(values, 1e18) },
		"offset":    func(_ int, values []float32) { values[0] += 1e4 },
		"identical": func(_ int, values []float32) { clear(values); values[0] = 1 },
		"zero":      func(_ int, values []float32) { clear(values) },
	}
	for name, modify := range variants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, rowCount := range []int{300, MinIndexedRowCount + 1} {
				data := newDataset("uniform", rowCount, 40, 4)
				for row := range rowCount {
					modify(row, data.getVector(uint32(row)))
				}
				for index := range norms {
					data.queries = append(data.queries, data.getVector(uint32(20*index)))
				}
				for _, space := range allSpaces {
					scenarios := []recallScenario{{"all", 10, data.chooseRows(1)}, {"5%", 10, data.chooseRows(0.05)}}
					for partIndex, recalls := range data.measureRecall(t, space, scenarios, data.buildIndexPart(t, space), data.buildSetPart(space)) {
						if slices.Min(recalls) < minRecall {
							t.Errorf("row_count=%d space=%s part %d: recall by scenario %.3f", rowCount, spaceNames[space], partIndex, recalls)
						}
					}
				}
			}
		})
	}
}

func TestSearchMergesParts(t *testing.T) {
	const space = collection.SpaceL2
	data := newDataset("uniform", 12_000, 48, 3)
	boundaries := []int{0, 5000, 5001, 5300, 11_950, 12_000}
	var parts []Part
	for index, start := range boundaries[:len(boundaries)-1] {
		end := boundaries[index+1]
		subset := &dataset{dimension: data.dimension, rowCount: end - start, vectors: data.vectors[start*data.dimension : end*data.dimension]}
		if index < 2 {
			parts = append(parts, subset.buildIndexPart(t, space))
		} else {
			parts = append(parts, subset.buildSetPart(space))
		}
	}
	parts = append(parts, Part{Set: parts[3].Set}, Part{Set: parts[3].Set, RowCount: 10, AllowedRows: []uint32{10, 11}})
	for _, count := range []int{0, 1, 10, 1000, 10_000, math.MaxInt} {
		for index, values := range data.queries {
			query := Query{Space: space, Vector: values, Count: count, Exact: index == 0}
			results := searchParts(t, nil, query, parts...)
			for index := range results {
				results[index].Row += uint32(boundaries[results[index].PartIndex])
			}
			recall := checkResults(t, results, count, data.computeAllDistances(space, values), data.chooseRows(1))
			if recall < minRecall || query.Exact && recall < 1 {
				t.Errorf("count=%d exact=%t: recall=%.3f", count, query.Exact, recall)
			}
		}
	}
}

func TestSearchErrors(t *testing.T) {
	data := newDataset("uniform", 500, 8, 1)
	part, query := data.buildIndexPart(t, collection.SpaceL2), Query{Vector: data.queries[0], Count: 3}
	for _, invalid := range []Query{{Vector: query.Vector[1:], Count: 3}, {Space: collection.SpaceCosine, Vector: query.Vector, Count: 3}} {
		if _, err := (*Searcher)(nil).Search(t.Context(), invalid, []Part{part}, nil); errcode.GetCode(err) != errcode.InvalidArgument {
			t.Errorf("query=%+v: error=%v, expected InvalidArgument", invalid, err)
		}
	}
	fetchError := errors.New("fetch failed")
	part.Fetch = func(context.Context, []uint32, []float32) error { return fetchError }
	if results, err := (*Searcher)(nil).Search(t.Context(), query, []Part{part}, nil); !errors.Is(err, fetchError) || len(results) > 0 {
		t.Errorf("Search: results=%v error=%v, expected the fetch error", results, err)
	}
	if _, err := Build(t.Context(), BuildInput{Dimension: 8, RowCount: 500, Fetch: part.Fetch}, nil); !errors.Is(err, fetchError) {
		t.Errorf("Build: error=%v, expected the fetch error", err)
	}
}

func TestSetIsSearchedWhileItGrows(t *testing.T) {
	data := newDataset("uniform", MinIndexedRowCount+2*tileRowCount+5, 40, 0)
	for _, aliasedRowCount := range []int{0, 131} {
		set := NewSetFromVectors(collection.SpaceL2, data.dimension, data.vectors[:aliasedRowCount*data.dimension])
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() {
				for rowCount := 0; rowCount < data.rowCount; {
					if rowCount = set.GetRowCount(); rowCount == 0 {
						continue
					}
					row := uint32(rowCount - 1)
					results := searchParts(t, nil, Query{Vector: data.getVector(row), Count: 1}, Part{Set: set, RowCount: rowCount})
					if len(results) != 1 || results[0].Row != row || set.GetMemorySize() < int64(4*rowCount*data.dimension) {
						t.Errorf("row=%d: results=%v memory_size=%d", row, results, set.GetMemorySize())
						return
					}
				}
			})
		}
		for row := uint32(aliasedRowCount); int(row) < data.rowCount; row++ {
			set.Append(data.getVector(row))
		}
		readers.Wait()
		for row := range uint32(data.rowCount) {
			if !slices.Equal(set.GetVector(row), data.getVector(row)) {
				t.Fatalf("row=%d differs from the appended vector", row)
			}
		}
	}
}

func TestMemorySizes(t *testing.T) {
	if size := newDataset("uniform", 10, 384, 0).buildSetPart(collection.SpaceL2).Set.GetMemorySize(); size > 13*4*384 {
		t.Errorf("a set of 10 rows takes %d bytes", size)
	}
	for listCount, maxBytesPerRow := range map[uint32]float64{1: 253, maxListCount: 262} {
		header := indexHeader{Dimension: 384, RowCount: 1_000_000, ListCount: listCount}
		if bytesPerRow := float64(header.getSectionOffsets()[sectionCount]) / 1e6; bytesPerRow > maxBytesPerRow {
			t.Errorf("list_count=%d: an index takes %.1f bytes per row", listCount, bytesPerRow)
		}
	}
}

func TestCalibrationChoosesListsOnlyWhereTheyPrune(t *testing.T) {
	for name, expectsLists := range map[string]bool{"uniform": false, "duplicates": false, "clustered": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newDataset(name, minPartitionedRowCount, 128, 0)
			if x := data.buildIndexPart(t, collection.SpaceCosine).Index; x.listCount > 1 != expectsLists {
				t.Errorf("list_count=%d probe_row_counts=%v", x.listCount, x.probeRowCounts)
			}
		})
	}
}

func ExampleSearcher_Search() {
	set := NewSet(collection.SpaceL2, 2)
	for _, values := range [][]float32{{0, 0}, {3, 4}, {1, 1}} {
		set.Append(values)
	}
	searcher := NewSearcher(SearcherConfig{})
	defer searcher.Close()
	parts := []Part{{Set: set, RowCount: set.GetRowCount(), AllowedRows: []uint32{1, 2}}}
	fmt.Println(searcher.Search(context.Background(), Query{Space: collection.SpaceL2, Vector: []float32{0, 0}, Count: 10}, parts, nil))
	// Output: [{0 2 2 2 0} {0 1 25 25 0}] <nil>
}
