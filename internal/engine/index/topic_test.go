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
