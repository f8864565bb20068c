package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The nearest rows of a query share one residual direction, and lie in unrelated topics. No centroid predicts them,
// and the rows of one other topic are the next nearest. A search that ends after the nearest lists misses them.
func TestRecallOfRowsPlantedInUnrelatedTopics(t *testing.T) {
	const rowCount, dimension, topicCount, queryCount, resultCount = minPartitionedRowCount, 384, 100, 20, 10
	const residualNorm = 0.7
	random := rand.New(rand.NewPCG(1, 1))
	centers := slices.Collect(slices.Chunk(generateVectors(drawUnitVector, topicCount, dimension, 1, false), dimension))
	directions := generateVectors(drawUnitVector, queryCount, dimension, 2, false)
	data := &dataset{dimension: dimension, rowCount: rowCount, vectors: make([]float32, rowCount*dimension)}
	for index, row := range random.Perm(rowCount) {
		values, noiseNorm := data.vectors[row*dimension:][:dimension], residualNorm
		copy(values, chooseValue(random, centers...))
		if queryIndex := index / resultCount; queryIndex < queryCount {
			noiseNorm /= math.Sqrt2
			addScaled(values, directions[queryIndex*dimension:][:dimension], noiseNorm)
		}
		addGaussian(random, values, noiseNorm)
		scaleToNorm(values, 1)
	}
	for _, space := range allSpaces {
		t.Run(spaceNames[space], func(t *testing.T) {
			t.Parallel()
			part, random := data.buildIndexPart(t, space), rand.New(rand.NewPCG(1, 2))
			for _, topicWeight := range []float64{0, 0.25, 0.35} {
				queries := &dataset{dimension: dimension, vectors: slices.Clone(directions)}
				for values := range slices.Chunk(queries.vectors, dimension) {
					addScaled(values, chooseValue(random, centers...), topicWeight)
					scaleToNorm(values, 1)
				}
				recall := compareWithExactSearch(t, space, queries, resultCount, part)
				if !part.Index.HasLists() || recall < minRecall {
					t.Errorf("topic_weight=%g: has_lists=%t recall=%.3f", topicWeight, part.Index.HasLists(), recall)
				}
			}
		})
	}
}
