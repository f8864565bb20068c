package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

var allSpaces = []collection.Space{collection.SpaceL2, collection.SpaceCosine, collection.SpaceInnerProduct}

// runWithInstructionSets calls function once with each instruction set of this CPU, portable first.
func runWithInstructionSets(function func(name string)) {
	detected := activeInstructionSet
	defer func() { activeInstructionSet = detected }()
	for set := range detected + 1 {
		if set == neon && detected != neon {
			continue
		}
		activeInstructionSet = set
		function([]string{"portable", "neon", "avx2", "avx512"}[set])
	}
}

// generateValues returns Gaussian values at an odd address.
func generateValues(random *rand.Rand, count int) []float32 {
	values := wire.CastFromBytes[float32](make([]byte, 4*count+1)[1:])
	for index := range values {
		values[index] = float32(random.NormFloat64())
	}
	return values
}

// computeDistanceInFloat64 returns a ranking distance by the textbook formulas.
func computeDistanceInFloat64(space collection.Space, a, b []float32) float64 {
	var ab, aa, bb, squaredDistance float64
	for index := range a {
		x, y := float64(a[index]), float64(b[index])
		ab, aa, bb, squaredDistance = ab+x*y, aa+x*x, bb+y*y, squaredDistance+(x-y)*(x-y)
	}
	return [...]float64{squaredDistance, 1 - ab/math.Sqrt(aa*bb), -ab}[space]
}

func TestRankingDistanceIsIdenticalOnAllInstructionSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for dimension := 1; dimension < 2000; dimension += 1 + dimension/100*37 {
		a, b := generateValues(random, dimension), generateValues(random, dimension)
		for _, space := range allSpaces {
			expected := ComputeRankingDistance(space, a, b)
			runWithInstructionSets(func(name string) {
				if actual := ComputeRankingDistance(space, a, b); actual != expected {
					t.Errorf("%s: space=%d dimension=%d: distance=%v, expected %v", name, space, dimension, actual, expected)
				}
			})
		}
	}
}

func TestIntegerMultiplesOfAVectorHaveEqualCosineDistances(t *testing.T) {
	query := NewRankingQuery(collection.SpaceCosine, []float32{3, 1, 2})
	expected := query.ComputeDistance([]float32{1, 2, 5})
	for factor := float32(2); factor < 1000; factor++ {
		if actual := query.ComputeDistance([]float32{factor, 2 * factor, 5 * factor}); actual != expected {
			t.Fatalf("factor=%v: distance=%v, expected %v", factor, actual, expected)
		}
	}
}

func TestComputeDistanceMatchesFloat64(t *testing.T) {
	runWithInstructionSets(func(name string) {
		random := rand.New(rand.NewPCG(1, 1))
		for dimension := 1; dimension < 9000; dimension += 1 + dimension/150*37 {
			a, b := generateValues(random, dimension), generateValues(random, dimension)
			for _, space := range allSpaces {
				actual, expected := ComputeDistance(space, a, b), RoundRankingDistance(space, computeDistanceInFloat64(space, a, b))
				if math.Abs(float64(actual-expected)) > 1e-6*(math.Abs(float64(expected))+math.Sqrt(float64(dimension))) {
					t.Fatalf("%s space=%d dimension=%d: distance=%g, expected %g", name, space, dimension, actual, expected)
				}
				if distance := ComputeDistance(space, a, a); distance != 0 && space != collection.SpaceInnerProduct {
					t.Fatalf("%s space=%d dimension=%d: distance to itself=%g", name, space, dimension, distance)
				}
			}
		}
	})
}

func TestComputeDistanceOfExtremeValues(t *testing.T) {
	const large = math.MaxFloat32
	cases := []struct {
		a, b     [2]float32
		expected [3]float32 // l2, cosine, inner product
	}{
		{[2]float32{0, 0}, [2]float32{0, 0}, [3]float32{0, 1, 1}},
		{[2]float32{0, 0}, [2]float32{3, 4}, [3]float32{25, 1, 1}},
		{[2]float32{large, 0}, [2]float32{-large, 0}, [3]float32{large, 2, large}},
		{[2]float32{large, large}, [2]float32{large, -large}, [3]float32{large, 1, 1}},
		{[2]float32{large, large}, [2]float32{large, large}, [3]float32{0, 0, -large}},
		{[2]float32{1e-40, 0}, [2]float32{-1e-40, 0}, [3]float32{math.SmallestNonzeroFloat32, 2, 1}},
		{[2]float32{1, 0}, [2]float32{1, 0x1p-20}, [3]float32{0x1p-40, 0x1p-41, 0}},
	}
	runWithInstructionSets(func(name string) {
		for _, testCase := range cases {
			for _, dimension := range []int{2, 32, 33} {
				a, b := make([]float32, dimension), make([]float32, dimension)
				copy(a, testCase.a[:])
				copy(b, testCase.b[:])
				for _, space := range allSpaces {
					if actual := ComputeDistance(space, a, b); actual != testCase.expected[space] {
						t.Errorf("%s space=%d dimension=%d %v: distance=%g", name, space, dimension, testCase, actual)
					}
				}
			}
		}
	})
}

func BenchmarkComputeDistance(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	x, y := generateValues(random, 384), generateValues(random, 384)
	runWithInstructionSets(func(name string) {
		for _, space := range allSpaces {
			b.Run(fmt.Sprintf("%s/space=%d", name, space), func(b *testing.B) {
				for b.Loop() {
					ComputeDistance(space, x, y)
				}
			})
		}
	})
}
