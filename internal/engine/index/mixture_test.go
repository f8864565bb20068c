package index

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
)

// promisedRecall is the recall that every collection must reach, whatever its vectors are.
const promisedRecall = 0.9

var seedCountFlag = flag.Int("index.seeds", 24, "seed count of the property tests")

// gaussianCluster is a normal distribution. radius is the expected distance of a vector from center.
type gaussianCluster struct {
	center []float32
	radius float64
}

func (c gaussianCluster) drawSubcluster(random *rand.Rand, radius float64) gaussianCluster {
	center := slices.Clone(c.center)
	addGaussian(random, center, c.radius)
	return gaussianCluster{center, radius}
}

// generateMixture returns rowCount vectors, each from a random one of clusters.
func generateMixture(random *rand.Rand, rowCount int, clusters ...gaussianCluster) *dataset {
	dimension := len(clusters[0].center)
	draw := func(random *rand.Rand, _ float64, values []float32) {
		cluster := clusters[random.IntN(len(clusters))]
		copy(values, cluster.center)
		addGaussian(random, values, cluster.radius)
	}
	return &dataset{dimension: dimension, rowCount: rowCount, vectors: generateVectors(draw, rowCount, dimension, random.Uint64(), false)}
}

// compareWithExactSearch returns the mean recall@count of the rows of queries over parts.
func compareWithExactSearch(t *testing.T, space collection.Space, queries *dataset, count int, parts ...Part) float64 {
	t.Helper()
	foundCount, expectedCount := 0, 0
	for values := range slices.Chunk(queries.vectors, queries.dimension) {
		results := searchParts(t, nil, Query{Space: space, Vector: values, Count: count}, parts...)
		exact := searchParts(t, nil, Query{Space: space, Vector: values, Count: count, Exact: true}, parts...)
		if len(results) != len(exact) || space != collection.SpaceInnerProduct && exact[0].Distance == 0 && results[0].Distance != 0 {
			t.Fatalf("results=%v, expected %v", results, exact)
		}
		expectedCount += len(exact)
		for index, result := range results {
			if slices.Contains(results[:index], result) {
				t.Fatalf("result=%+v is repeated", result)
			}
			if result.Distance <= exact[len(exact)-1].Distance {
				foundCount++
			}
		}
	}
	return float64(foundCount) / float64(expectedCount)
}

// The codes of the first part cannot rank the rows within a cluster, which outnumber maxCandidateCount. The
// second part lies inside one cluster, so its bounds are narrow.
func TestWideBoundsDoNotDisplaceRowsOfAnotherPart(t *testing.T) {
	for index, radius := range []float64{0.1, 0.03, 0.01} {
		t.Run(fmt.Sprint(radius), func(t *testing.T) {
			t.Parallel()
			random, space, root := rand.New(rand.NewPCG(1, 1)), allSpaces[index%2], gaussianCluster{make([]float32, 128), 1}
			near, far := root.drawSubcluster(random, radius), root.drawSubcluster(random, radius)
			wide := generateMixture(random, 90_000, near, far).buildIndexPart(t, space)
			for _, cluster := range []gaussianCluster{near, near.drawSubcluster(random, radius)} {
				added, queries := generateMixture(random, 10_000, cluster), generateMixture(random, 5, cluster)
				for _, narrow := range []Part{added.buildIndexPart(t, space), added.buildSetPart(space)} {
					if recall := compareWithExactSearch(t, space, queries, 10, wide, narrow); recall < minRecall {
						t.Errorf("is_index=%t: recall=%.3f", narrow.Index != nil, recall)
					}
				}
			}
		})
	}
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// Each part draws from a few nodes of one tree of nested clusters, so the parts overlap and differ in precision.
func TestRecallOfRandomMixtures(t *testing.T) {
	// The nearest rows of this seed differ by less than the rounding of a cosine distance.
	const firstSeed = 124
	for seed := uint64(firstSeed); seed < firstSeed+uint64(*seedCountFlag); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			space, dimension := chooseValue(random, allSpaces...), chooseValue(random, 3, 17, 40, 64, 130)
			clusters := []gaussianCluster{{make([]float32, dimension), chooseValue(random, 1e-3, 1, 1e3)}}
			for range 1 + random.IntN(5) {
				parent := chooseValue(random, clusters...)
				clusters = append(clusters, parent.drawSubcluster(random, parent.radius*chooseValue(random, 0.002, 0.01, 0.04, 0.15, 0.5)))
			}
			parts := make([]Part, 2+random.IntN(4))
			for index := range parts {
				chosen := make([]gaussianCluster, 1+random.IntN(3))
				for index := range chosen {
					chosen[index] = chooseValue(random, clusters[min(1, random.IntN(4)):]...)
				}
				data := generateMixture(random, chooseValue(random, 30, 700, 5000, 17_000, 40_000), chosen...)
				if data.rowCount >= MinIndexedRowCount && random.IntN(3) > 0 {
					parts[index] = data.buildIndexPart(t, space)
				} else {
					parts[index] = data.buildSetPart(space)
				}
				parts[index].AllowedBitmap = convertToBitmap(data.chooseRows(chooseValue(random, 1, 1, 0.9, 0.3)))
			}
			for index, cluster := range clusters {
				count := chooseValue(random, 10, 10, 50)
				if recall := compareWithExactSearch(t, space, generateMixture(random, 20, cluster), count, parts...); recall < promisedRecall {
					t.Errorf("space=%s dimension=%d count=%d, queries from cluster %d: recall=%.3f", spaceNames[space], dimension, count, index, recall)
				}
			}
		})
	}
}

func TestRecallOfMixedMagnitudes(t *testing.T) {
	scales := []float64{0, 1e-45, 1e-38, 1e-30, 1e-19, 1e-15, 1e-7, 1, 1, 1e7, 1e12, 1e15, 1e19, 1e30, 1e39}
	for seed := range uint64(*seedCountFlag) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			space, dimension, isDiscrete := chooseValue(random, allSpaces...), chooseValue(random, 1, 2, 3, 17, 40, 65), random.IntN(3) == 0
			commonScale, otherScale := chooseValue(random, scales...), chooseValue(random, scales...)
			generateRows := func(rowCount int, otherShare float64) *dataset {
				draw := func(random *rand.Rand, _ float64, values []float32) {
					scale := commonScale
					if random.Float64() < otherShare {
						scale = otherScale
					}
					for index := range values {
						value := random.NormFloat64()
						if isDiscrete {
							value = float64(random.IntN(2))
						}
						values[index] = float32(max(-math.MaxFloat32, min(value*scale, math.MaxFloat32)))
					}
				}
				return &dataset{dimension: dimension, rowCount: rowCount, vectors: generateVectors(draw, rowCount, dimension, random.Uint64(), false)}
			}
			data, queries := generateRows(chooseValue(random, 300, 5000, 17_000), chooseValue(random, 0.0003, 0.01, 0.5)), generateRows(10, 0.5)
			queries.vectors = append(queries.vectors, data.vectors[:10*dimension]...)
			for _, part := range []Part{data.buildSetPart(space), data.buildIndexPart(t, space)} {
				if recall := compareWithExactSearch(t, space, queries, 10, part); recall < promisedRecall {
					t.Errorf("space=%s dimension=%d scales=%g,%g is_index=%t: recall=%.3f", spaceNames[space], dimension, commonScale, otherScale, part.Index != nil, recall)
				}
			}
		})
	}
}

// The excluded rows are the fifth that is nearest to the queries, as after the deletion of a topic.
func TestListsOfExcludedRowsDoNotEndTheProbe(t *testing.T) {
	const space = collection.SpaceL2
	data := newDataset("drifting", 4*minPartitionedRowCount, 128, 20)
	part, recall := data.buildIndexPart(t, space), 0.0
	for _, values := range data.queries {
		distances := data.computeAllDistances(space, values)
		minDistance := slices.Sorted(slices.Values(distances[:1000]))[200]
		part.IsExcluded = func(row uint32) bool { return distances[row] < minDistance }
		recall += compareWithExactSearch(t, space, &dataset{dimension: data.dimension, vectors: values}, 10, part) / float64(len(data.queries))
	}
	if !part.Index.HasLists() || recall < promisedRecall {
		t.Errorf("has_lists=%t recall=%.3f", part.Index.HasLists(), recall)
	}
}

// Each segment probes only for its share of the result.
func TestRecallOfManyResultsFromSeveralSegmentsWithLists(t *testing.T) {
	const space, partCount, dimension = collection.SpaceL2, 4, 64
	data, parts := newDataset("subspace", partCount*minPartitionedRowCount, dimension, 10), []Part{}
	for vectors := range slices.Chunk(data.vectors, minPartitionedRowCount*dimension) {
		parts = append(parts, (&dataset{dimension: dimension, rowCount: minPartitionedRowCount, vectors: vectors}).buildIndexPart(t, space))
	}
	for _, count := range []int{50, 2000} {
		recall := compareWithExactSearch(t, space, &dataset{dimension: dimension, vectors: slices.Concat(data.queries...)}, count, parts...)
		if !parts[0].Index.HasLists() || recall < minRecall {
			t.Errorf("count=%d: has_lists=%t recall=%.3f", count, parts[0].Index.HasLists(), recall)
		}
	}
}

// The queries are far from a tight cluster, whose rows then have nearly one distance but differing errors.
func TestFailedUpperBoundsDoNotHideAnotherPart(t *testing.T) {
	const space = collection.SpaceL2
	random, root := rand.New(rand.NewPCG(1, 1)), gaussianCluster{make([]float32, 64), 1}
	first, second := root.drawSubcluster(random, 0.01), root.drawSubcluster(random, 0.01)
	parts := []Part{
		generateMixture(random, 8000, first, second).buildIndexPart(t, space),
		generateMixture(random, 5000, first).buildIndexPart(t, space), generateMixture(random, 5000, second).buildIndexPart(t, space),
	}
	if recall := compareWithExactSearch(t, space, generateMixture(random, 200, root), 10, parts...); recall < 0.98 {
		t.Errorf("recall=%.3f", recall)
	}
}
