package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRedundancyFollowsThePartOfTheComponentsThatDiffers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct {
		dimension, usedDimension int
		expected                 float64
	}{{4096, 4096, 1}, {1536, 1536, 1}, {4096, 384, 8}, {4096, 1024, 5.6}, {3072, 384, 6}, {1024, 512, 2}, {512, 64, 1}} {
		left, right := make([]float32, test.dimension), make([]float32, test.dimension)
		for index := range left {
			if left[index] = float32(random.NormFloat64()); index >= test.usedDimension {
				right[index] = left[index]
			}
		}
		rotation := NewRotation(test.dimension, 0)
		rotation.Rotate(left, slices.Clone(left))
		rotation.Rotate(right, slices.Clone(right))
		if ratio := EstimateRedundancy(left, right) / test.expected; ratio < 0.85 || ratio > 1.2 {
			t.Errorf("%+v: redundancy=%.2f", test, ratio*test.expected)
		}
	}
}

// Rows in the first window have 8 times the variance for that half of the query's squared norm.
func TestRedundancyCoversRowsThatAreMoreConcentratedThanTheQuery(t *testing.T) {
	const dimension, expected = 4096, 4.5
	random, query := rand.New(rand.NewPCG(1, 2)), make([]float32, dimension)
	for index := range query {
		if query[index] = float32(random.NormFloat64()); index < twoRoundDimension {
			query[index] *= 2.65
		}
	}
	NewRotation(dimension, 0).Rotate(query, slices.Clone(query))
	if redundancy := EstimateRedundancy(query, nil); redundancy < 0.85*expected {
		t.Errorf("redundancy=%.2f, expected about %.1f", redundancy, expected)
	}
}
