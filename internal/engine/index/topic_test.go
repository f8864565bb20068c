package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// drawGroupMember returns vectors around one of groupCount centers from firstGroup on. Two of a group have about innerCosine.
func drawGroupMember(firstGroup, groupCount uint64, innerCosine float64) drawFunc {
	return func(random *rand.Rand, progress float64, values []float32) {
		drawUnitVector(rand.New(rand.NewPCG(11, firstGroup+random.Uint64N(groupCount))), progress, values)
		addGaussian(random, values, math.Sqrt(1/innerCosine-1))
		scaleToNorm(values, 1)
	}
}

// All queries of a workload may be about one topic, so the mean over other topics does not help it.
func TestEveryQueryTopicHasItsRecallAmongSimilarRows(t *testing.T) {
	const rowCount, topicCount, queryCount = 6000, 150, 4
	for _, test := range []struct {
		dimension   int
		groupCount  uint64
		innerCosine float64
	}{{384, 50, 0.99}, {128, 300, 0.999}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			vectors := generateVectors(drawGroupMember(0, test.groupCount, test.innerCosine), rowCount, test.dimension, 1, false)
			data := &dataset{dimension: test.dimension, rowCount: rowCount, vectors: vectors}
			part, scenarios := data.buildIndexPart(t, collection.SpaceL2), []recallScenario{{"k10", 10, data.chooseRows(1)}}
			for topic := range uint64(topicCount) {
				queries := generateVectors(drawGroupMember(test.groupCount+topic, 1, test.innerCosine), queryCount, test.dimension, topic, true)
				data.queries = slices.Collect(slices.Chunk(queries, test.dimension))
				if recall := data.measureRecall(t, collection.SpaceL2, scenarios, part)[0][0]; recall < 0.9 {
					t.Errorf("topic=%d: recall=%.2f, expected at least 0.9", topic, recall)
				}
			}
		})
	}
}

// Each topic is the one of 30,000 or 60,000 that has the lowest recall at a narrower margin. The first needs over 4 deviations,
// and the second, whose nearest group has a clipped 4-bit code, over 6.
func TestTopicsWithTheLargestCodeErrorsFindAllNeighbors(t *testing.T) {
	const rowCount, space = 6000, collection.SpaceCosine
	for _, test := range []struct {
		dimension int
		topic     uint64
	}{{384, 28931}, {128, 5467}, {32, 25427}} {
		vectors := generateVectors(drawGroupMember(0, 300, 0.999), rowCount, test.dimension, 1, false)
		data := &dataset{dimension: test.dimension, rowCount: rowCount, vectors: vectors, queries: [][]float32{make([]float32, test.dimension)}}
		drawUnitVector(rand.New(rand.NewPCG(12, test.topic)), 0, data.queries[0])
		scenarios := []recallScenario{{"k10", 10, data.chooseRows(1)}}
		if recall := data.measureRecall(t, space, scenarios, data.buildIndexPart(t, space))[0][0]; recall < 1 {
			t.Errorf("%+v: recall=%.2f, expected 1", test, recall)
		}
	}
}

func TestZeroPaddedVectorsFindAllNeighbors(t *testing.T) {
	const rowCount, queryCount, usedDimension, space = 1500, 100, 384, collection.SpaceL2
	for _, test := range []struct{ dimension, startIndex int }{{4096, 0}, {3072, 2048}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			padVector := func(draw drawFunc) drawFunc {
				return func(random *rand.Rand, progress float64, values []float32) {
					draw(random, progress, values[test.startIndex:][:usedDimension])
				}
			}
			vectors := generateVectors(padVector(drawGroupMember(0, 75, 0.9999)), rowCount, test.dimension, 1, false)
			queries := generateVectors(padVector(drawUnitVector), queryCount, test.dimension, 2, true)
			data := &dataset{dimension: test.dimension, rowCount: rowCount, vectors: vectors, queries: slices.Collect(slices.Chunk(queries, test.dimension))}
			scenarios := []recallScenario{{"k10", 10, data.chooseRows(1)}}
			if recall := data.measureRecall(t, space, scenarios, data.buildIndexPart(t, space))[0][0]; recall < 1 {
				t.Errorf("recall=%.4f, expected 1", recall)
			}
		})
	}
}

func TestMarginsFollowTheDifferenceFromACentroid(t *testing.T) {
	const dimension, usedDimension = 4096, 384
	random, q := rand.New(rand.NewPCG(1, 2)), newQuantizer(collection.SpaceL2, 1, 1, make([]float32, dimension), 0)
	category, centroid := make([]float32, dimension), make([]float32, dimension)
	addGaussian(random, category, 3)
	newRowEncoder(q).transformRow(centroid, category)
	computeTerms := func(itemDimension int) centroidTerms {
		item, values := make([]float32, itemDimension), slices.Clone(category)
		drawUnitVector(random, 0, item)
		for index, value := range item {
			values[index] += value
		}
		var query codeQuery
		query.prepareQuery(q, values, false, false)
		return query.computeCentroidTerms(centroid)
	}
	concentrated, dense := computeTerms(usedDimension), computeTerms(dimension)
	signRatio, nibbleRatio := concentrated.signMargin/dense.signMargin, concentrated.nibbleMargin/dense.nibbleMargin
	if signRatio < 2.5 || nibbleRatio < 1.05*signRatio {
		t.Errorf("sign_ratio=%.2f nibble_ratio=%.2f, expected about 2.83, and a tenth more for clipped components", signRatio, nibbleRatio)
	}
}
