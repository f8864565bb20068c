package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// generateTopics returns rowCount unit vectors around 100 topics whose radii range from 0.1 to 1.5.
func generateTopics(random *rand.Rand, rowCount, dimension int) *dataset {
	root, topics := gaussianCluster{make([]float32, dimension), 1}, make([]gaussianCluster, 100)
	for index := range topics {
		topics[index] = root.drawSubcluster(random, 0.1*math.Pow(15, float64(index)/99))
	}
	data := generateMixture(random, rowCount, topics...)
	for values := range slices.Chunk(data.vectors, dimension) {
		scaleToNorm(values, 1)
	}
	return data
}

// The mean of several rows is nearest to the short centroids of wide lists, but its nearest rows are in narrow lists.
func TestRecallOfAveragedQueries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	data := generateTopics(random, 20_000, 256)
	queries := &dataset{dimension: data.dimension, vectors: make([]float32, 40*data.dimension)}
	for values := range slices.Chunk(queries.vectors, data.dimension) {
		for range 8 {
			addScaled(values, data.getVector(random.Uint32N(uint32(data.rowCount))), 1.0/8)
		}
	}
	for _, space := range allSpaces {
		part := data.buildIndexPart(t, space)
		if recall := compareWithExactSearch(t, space, queries, 10, part); !part.Index.HasLists() || recall < minRecall {
			t.Errorf("space=%s: has_lists=%t recall=%.3f", spaceNames[space], part.Index.HasLists(), recall)
		}
	}
}

func TestEveryProbeReadsAnUnencodedRow(t *testing.T) {
	const space, longRow = collection.SpaceInnerProduct, 1002
	data := newDataset("clustered", 2*minPartitionedRowCount, 128, 50)
	scaleToNorm(data.getVector(longRow), 100*maxTransformedNorm)
	part := data.buildIndexPart(t, space)
	if !part.Index.HasLists() {
		t.Fatalf("the index has no lists: row=%d must be outside the training sample", longRow)
	}
	for index, values := range data.queries {
		results := searchParts(t, nil, Query{Space: space, Vector: values, Count: 10}, part)
		if vector.ComputeDotProduct(values, data.getVector(longRow)) > 0 && results[0].Row != longRow {
			t.Fatalf("query %d: first result=%+v, expected row=%d", index, results[0], longRow)
		}
	}
}

func TestNoListIsSkippedAtTheDistanceOfOneOfItsRows(t *testing.T) {
	for _, dimension := range []int{3, 130} {
		data := newDataset("shifted_queries", minPartitionedRowCount, dimension, 4)
		clear(data.getVector(7))
		for _, space := range allSpaces {
			x := data.buildIndexPart(t, space).Index
			if !x.HasLists() {
				t.Fatalf("space=%s dimension=%d: the index has no lists", spaceNames[space], dimension)
			}
			for _, values := range append(data.queries, data.getVector(0)) {
				var query codeQuery
				query.prepareQuery(x.quantizer, values, false, false)
				for row := range uint32(data.rowCount) {
					listIndex, distance := x.findList(x.getPosition(row)), vector.ComputeRankingDistance(space, values, data.getVector(row))
					if query.canSkipList(query.scoreCentroid(x.getCentroid(listIndex)), x.listRadii[listIndex], distance) {
						t.Fatalf("space=%s dimension=%d: list_index=%d is skipped at distance=%g of its row=%d", spaceNames[space], dimension, listIndex, distance, row)
					}
				}
			}
		}
	}
}
