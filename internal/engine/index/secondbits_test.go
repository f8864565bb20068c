package index

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

var getUniformDataset = sync.OnceValue(func() *dataset { return newDataset("uniform", minPartitionedRowCount+77, 256, 20) })

func (d *dataset) buildUnpartitionedPart(t *testing.T, space collection.Space) Part {
	t.Helper()
	part := d.buildIndexPart(t, space)
	if part.Index.HasLists() {
		t.Fatalf("%s: the index has lists", spaceNames[space])
	}
	return part
}

func TestSecondBitRecall(t *testing.T) {
	for _, space := range allSpaces {
		t.Run(spaceNames[space], func(t *testing.T) {
			t.Parallel()
			data := *getUniformDataset()
			part, scenarios := data.buildUnpartitionedPart(t, space), data.getRecallScenarios(space)
			for _, queryNorm := range []float64{1, 0.02, 50} {
				data.queries = slices.Collect(slices.Chunk(slices.Concat(data.queries...), data.dimension))
				for _, values := range data.queries {
					scaleToNorm(values, queryNorm)
				}
				if recalls := data.measureRecall(t, space, scenarios, part)[0]; slices.Min(recalls) < minRecall {
					t.Errorf("query_norm=%g: recall by scenario %.3f, expected at least %.2f", queryNorm, recalls, minRecall)
				}
				scenarios = scenarios[:1]
			}
			for row := uint32(data.rowCount - 1); row > 1000; row -= 1000 {
				if results := searchParts(t, nil, Query{Space: space, Vector: data.getVector(row), Count: 1}, part); results[0].Row != row {
					t.Errorf("a query for row=%d returned %v", row, results)
				}
			}
		})
	}
}

func TestRecallOfQueriesAlongWhichRowsVaryLittle(t *testing.T) {
	const narrowComponentCount = 4
	data := newDataset("uniform", minPartitionedRowCount, 128, 20)
	for values := range slices.Chunk(data.vectors, data.dimension) {
		addScaled(values, values[:narrowComponentCount], -0.7)
		scaleToNorm(values, 1)
	}
	for _, values := range data.queries {
		clear(values[narrowComponentCount:])
	}
	scenarios := []recallScenario{{"k10", 10, data.chooseRows(1)}}
	if recall := data.measureRecall(t, collection.SpaceCosine, scenarios, data.buildUnpartitionedPart(t, collection.SpaceCosine))[0][0]; recall < minRecall {
		t.Errorf("recall=%.3f, expected at least %.2f", recall, minRecall)
	}
}

func TestUnitsCoverEveryRowOnce(t *testing.T) {
	data := getUniformDataset()
	fetch := func(_ context.Context, rows []uint32, destination []float32) error {
		for index, row := range rows {
			copy(destination[index*data.dimension:], data.getVector(row%uint32(data.rowCount)))
		}
		return nil
	}
	const rowCount = 2*unitRowCount + 1001
	var output bytes.Buffer
	_, buildError := Build(t.Context(), BuildInput{Dimension: data.dimension, RowCount: rowCount, Fetch: fetch}, &output)
	x, err := Open(output.Bytes())
	if err != nil || x.HasLists() {
		t.Fatalf("no index without lists: build_error=%v open_error=%v", buildError, err)
	}
	searcher := NewSearcher(SearcherConfig{WorkerCount: 2})
	defer searcher.Close()
	part, isReturned := Part{Index: x, Fetch: fetch}, map[Result]bool{}
	for _, result := range searchParts(t, searcher, Query{Vector: data.queries[0], Count: 2*rowCount + 1}, part, part) {
		if isReturned[result] {
			t.Fatalf("%+v is returned twice", result)
		}
		isReturned[result] = true
	}
	if len(isReturned) != 2*rowCount {
		t.Errorf("result_count=%d, expected %d", len(isReturned), 2*rowCount)
	}
}

// The race detector fails this test if a unit writes to the state of its scan.
func TestUnitsOfOneScanRunConcurrently(t *testing.T) {
	data, state := getUniformDataset(), new(search)
	parts := []Part{data.buildUnpartitionedPart(t, collection.SpaceL2)}
	if err := state.collectCandidates(t.Context(), nil, Query{Vector: data.getVector(7), Count: 1}, parts, 0); err != nil {
		t.Fatal(err)
	}
	runInParallel(2, func(int) { scanUnit(state.scans, 0, new(scanScratch)) })
	if rows := state.pending.rows; len(rows) != 3 || rows[1] != rows[0] || rows[2] != rows[0] {
		t.Errorf("pending_rows=%v, expected the query's row three times", rows)
	}
}

func TestDistanceLimitOmitsResultsAndTheirFetches(t *testing.T) {
	data := getUniformDataset()
	part, fetchedCount := data.buildUnpartitionedPart(t, collection.SpaceL2), 0
	part.Fetch = func(ctx context.Context, rows []uint32, destination []float32) error {
		fetchedCount += len(rows)
		return data.fetchVectors(ctx, rows, destination)
	}
	query := Query{Vector: data.queries[0], Count: 40}
	expected := searchParts(t, nil, query, part)
	maxFetchedCount := min(fetchedCount/4, 55) // The constant keeps the bound from growing with the search without a limit.
	query.MergeHints, fetchedCount = MergeHints{DistanceLimit: expected[3].Distance, HasDistanceLimit: true}, 0
	if results := searchParts(t, nil, query, part); !slices.Equal(results, expected[:3]) || fetchedCount >= maxFetchedCount {
		t.Errorf("results=%v after fetched_count=%d, expected %v after fewer than %d", results, fetchedCount, expected[:3], maxFetchedCount)
	}
}
