package index

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

var topicCountFlag = flag.Int("index.topics", 20_000, "topics per case and space of BenchmarkTopics")

// buildPart completes input with the rows of d.
func (d *dataset) buildPart(t testing.TB, input BuildInput) Part {
	t.Helper()
	input.Dimension, input.RowCount, input.Fetch = d.dimension, d.rowCount, d.fetchVectors
	var output bytes.Buffer
	if _, err := Build(t.Context(), input, &output); err != nil {
		t.Fatal(err)
	}
	part, _ := d.openWithRecordFile(t, output.Bytes())
	return part
}

// splitIntoParts indexes partCount equal ranges of d, each with its own rotation. The first earlierCount have format version 3.
func (d *dataset) splitIntoParts(t testing.TB, space collection.Space, partCount, earlierCount int) []Part {
	parts, rowCount := make([]Part, partCount), d.rowCount/partCount
	for index := range parts {
		subset := &dataset{dimension: d.dimension, rowCount: rowCount, vectors: d.vectors[index*rowCount*d.dimension:]}
		parts[index] = subset.buildPart(t, BuildInput{Space: space, RotationSeed: uint32(index + 1), UsesThirdFormat: index < earlierCount})
	}
	return parts
}

// topicCase describes rows in groups, which are spread over the parts at random, as by a hash of their IDs.
type topicCase struct {
	name                                 string
	partCount, earlierCount, groupSize   int
	innerCosine                          float64
	dimension, usedDimension             int
	hasFilter, hasRandomNorms, isRelated bool
}

var topicCases = []topicCase{
	{name: "uniform", partCount: 2, groupSize: 1, innerCosine: 1, dimension: 384},
	{name: "random_norms", partCount: 2, groupSize: 3, innerCosine: 0.999, dimension: 384, hasRandomNorms: true},
	{name: "groups_in_one_part", partCount: 1, groupSize: 20, innerCosine: 0.999, dimension: 384},
	{name: "groups_in_8_parts", partCount: 8, groupSize: 3, innerCosine: 0.999, dimension: 384},
	{name: "groups_in_32_parts", partCount: 32, groupSize: 10, innerCosine: 0.999, dimension: 384},
	{name: "mixed_formats", partCount: 16, earlierCount: 8, groupSize: 10, innerCosine: 0.999, dimension: 384},
	{name: "filtered", partCount: 8, groupSize: 5, innerCosine: 0.99, dimension: 384, hasFilter: true},
	{name: "small_loose_groups", partCount: 1, groupSize: 5, innerCosine: 0.9, dimension: 384},
	{name: "large_loose_groups", partCount: 1, groupSize: 50, innerCosine: 0.75, dimension: 384},
	{name: "related_query", partCount: 32, groupSize: 10, innerCosine: 0.999, dimension: 384, isRelated: true},
	{name: "128_dimensions", partCount: 8, groupSize: 20, innerCosine: 0.999, dimension: 128},
	{name: "zero_padded", partCount: 8, groupSize: 20, innerCosine: 0.9999, dimension: 4096, usedDimension: 384},
}

// countMissedRows returns how many rows of its top 10 each topic misses with narrow margins. A topic is one query, which is
// the worst case of a cluster of similar ones. The threshold is exact from the start, and a short result is not repeated.
func (c *topicCase) countMissedRows(t testing.TB, space collection.Space, topicCount int) []int {
	const rowCount = 6400
	usedDimension := c.dimension
	if c.usedDimension > 0 {
		usedDimension, topicCount = c.usedDimension, topicCount/10
	}
	centers, random := generateVectors(drawUnitVector, rowCount/c.groupSize+1, usedDimension, 5, false), rand.New(rand.NewPCG(4, uint64(space)))
	data := &dataset{dimension: c.dimension, rowCount: rowCount, vectors: make([]float32, rowCount*c.dimension)}
	for index, row := range random.Perm(rowCount) {
		values := data.getVector(uint32(row))[:usedDimension]
		copy(values, centers[index/c.groupSize*usedDimension:])
		addGaussian(random, values, math.Sqrt(1/c.innerCosine-1))
		if scaleToNorm(values, 1); c.hasRandomNorms {
			scaleToNorm(values, math.Exp(0.1*rand.New(rand.NewPCG(6, uint64(index/c.groupSize))).NormFloat64()))
		}
	}
	parts := data.splitIntoParts(t, space, c.partCount, c.earlierCount)
	for index := 0; c.hasFilter && index < len(parts); index++ {
		parts[index].AllowedBitmap = convertToBitmap(data.chooseRows(0.5))
		parts[index].IsExcluded = func(row uint32) bool { return row%16 == 0 }
	}
	missedCounts := make([]int, topicCount)
	runInParallel(topicCount, func(topic int) {
		values := make([]float32, c.dimension)
		drawUnitVector(rand.New(rand.NewPCG(12+uint64(space), uint64(topic))), 0, values[:usedDimension])
		if c.isRelated { // The cosine to one group is 0.45.
			addScaled(values, centers[topic%(rowCount/c.groupSize)*usedDimension:][:usedDimension], 0.5)
		}
		missedCounts[topic] = countNarrowMisses(t, Query{Space: space, Vector: values, Count: 10}, parts)
	})
	return missedCounts
}

// countNarrowMisses compares the narrow margins with an exact search, unless they find the result of the wide ones.
func countNarrowMisses(t testing.TB, query Query, parts []Part) (missedCount int) {
	lastDistance, narrow := searchParts(t, nil, query, parts...)[query.Count-1].RankingDistance, query
	limit := vector.RoundRankingDistance(query.Space, lastDistance)
	narrow.DistanceLimit, narrow.HasDistanceLimit, narrow.allowsNarrowMargins = math.Nextafter32(limit, math.MaxFloat32), true, true
	results := searchParts(t, nil, narrow, parts...)
	if len(results) == query.Count && results[query.Count-1].RankingDistance == lastDistance {
		return 0
	}
	query.Exact = true
	for _, expected := range searchParts(t, nil, query, parts...) {
		if !slices.ContainsFunc(results, func(found Result) bool { return found.PartIndex == expected.PartIndex && found.Row == expected.Row }) {
			missedCount++
		}
	}
	return missedCount
}

// summarizeMisses also fails t unless every topic has a recall of 0.9, and their mean is 0.99.
func summarizeMisses(t testing.TB, missedCounts []int) string {
	missedCount, lowTopicCount := 0, 0
	for _, count := range missedCounts {
		if missedCount += count; count > 1 {
			lowTopicCount++
		}
	}
	recall := 1 - float64(missedCount)/float64(10*len(missedCounts))
	summary := fmt.Sprintf("topic_count=%d recall=%.5f below_0.9=%d lowest=%.1f",
		len(missedCounts), recall, lowTopicCount, 1-float64(slices.Max(missedCounts))/10)
	if lowTopicCount > 0 || recall < 0.99 {
		t.Error(summary)
	}
	return summary
}

// TestNarrowMarginsKeepTheRecallOfEveryTopic is the small form of BenchmarkTopics.
func TestNarrowMarginsKeepTheRecallOfEveryTopic(t *testing.T) {
	for index, test := range topicCases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			summarizeMisses(t, test.countMissedRows(t, allSpaces[index%3], 100))
		})
	}
}

// BenchmarkTopics prints the recall of many single topics. Run it with -benchtime 1x.
func BenchmarkTopics(b *testing.B) {
	for _, space := range allSpaces {
		for _, test := range topicCases {
			b.Run(test.name+"/"+spaceNames[space], func(b *testing.B) {
				fmt.Println(b.Name(), summarizeMisses(b, test.countMissedRows(b, space, *topicCountFlag)))
			})
		}
		for _, name := range []string{"clustered", "weakly_clustered", "shifted_queries", "file"} {
			b.Run("lists/"+name+"/"+spaceNames[space], func(b *testing.B) {
				data := loadBenchmarkDataset(b, name, *topicCountFlag)
				parts, missedCounts := data.splitIntoParts(b, space, 1, 0), make([]int, len(data.queries))
				runInParallel(len(missedCounts), func(topic int) {
					missedCounts[topic] = countNarrowMisses(b, Query{Space: space, Vector: data.queries[topic], Count: 10}, parts)
				})
				x := parts[0].Index
				fmt.Println(b.Name(), summarizeMisses(b, missedCounts), "lists", x.listCount, "similar_rows", x.similarRowCount)
			})
		}
	}
}

func countRecordReads(parts []Part) (readCount int64) {
	for _, part := range parts {
		readCount += part.Index.storage.Records.(*countingFile).readCount.Swap(0)
	}
	return readCount
}

func TestOnlyLargeSearchesOfSeededIndexesHaveNarrowMargins(t *testing.T) {
	const partCount, space = 16, collection.SpaceCosine
	data := newDataset("uniform", minNarrowRowCount/partCount, minNarrowDimension, 4)
	countReads := func(part Part, partCount int) int64 {
		for _, values := range data.queries {
			// The limit keeps the threshold independent of the number of parts.
			hints := MergeHints{DistanceLimit: 0.65, HasDistanceLimit: true}
			searchParts(t, nil, Query{Space: space, Vector: values, Count: 1000, MergeHints: hints}, slices.Repeat([]Part{part}, partCount)...)
		}
		return countRecordReads([]Part{part}) / int64(partCount)
	}
	seeded, earlier := data.splitIntoParts(t, space, 1, 0)[0], data.splitIntoParts(t, space, 1, 1)[0]
	narrowCount, smallCount, earlierCount := countReads(seeded, partCount), countReads(seeded, partCount-1), countReads(earlier, partCount)
	if 2*narrowCount > min(smallCount, earlierCount) {
		t.Errorf("read_count=%d, expected under half of that of a smaller search (%d) and of format version 3 (%d)", narrowCount, smallCount, earlierCount)
	}
}

// These are the topics of TestTopicsWithTheLargestCodeErrorsFindAllNeighbors, which only the wide margin finds. With a
// low similarRowCount, the 1-bit kernel runs with the narrow one.
func TestSimilarRowsKeepTheWideMargin(t *testing.T) {
	const groupedRowCount, space = 6000, collection.SpaceCosine
	for _, test := range []struct {
		dimension int
		topic     uint64
	}{{384, 28931}, {128, 5467}} {
		vectors := generateVectors(drawGroupMember(0, 300, 0.999), groupedRowCount, test.dimension, 1, false)
		data := &dataset{dimension: test.dimension, rowCount: groupedRowCount, vectors: vectors}
		query := Query{Space: space, Vector: make([]float32, test.dimension), Count: 10}
		drawUnitVector(rand.New(rand.NewPCG(12, test.topic)), 0, query.Vector)
		part := data.buildPart(t, BuildInput{Space: space})
		for _, part.Index.similarRowCount = range []int{part.Index.similarRowCount, 1} {
			if missedCount := countNarrowMisses(t, query, []Part{part}); missedCount > 0 {
				t.Errorf("%+v: similar_row_count=%d missed_count=%d", test, part.Index.similarRowCount, missedCount)
			}
		}
	}
}

func TestBuildMarksOnlySimilarRows(t *testing.T) {
	for _, dimension := range []int{128, 384, 1000} {
		data, random := newDataset("uniform", 5000, dimension, 0), rand.New(rand.NewPCG(1, 1))
		for row := uint32(0); row < 1000; row++ {
			copy(data.getVector(row+4000), data.getVector(row))
			addGaussian(random, data.getVector(row), 0.045*float64(row%2))
		}
		x := data.buildPart(t, BuildInput{RotationSeed: 7}).Index
		for row := range uint32(data.rowCount) {
			if expected := row < 1000 || row >= 4000; x.isSimilar(row) != expected {
				t.Fatalf("dimension=%d row=%d: is_similar=%t", dimension, row, !expected)
			}
		}
	}
}

// With one rotation, the same vector would have the same error in every index.
func TestRotationSeedsGiveIndependentErrors(t *testing.T) {
	data, space := newDataset("uniform", 4000, 384, 1), collection.SpaceCosine
	var errors [3][]float64
	for seed := range errors {
		var codes FlatCodes
		data.buildPart(t, BuildInput{Space: space, RotationSeed: uint32(seed), FlatCodes: &codes})
		scorer := NewFlatScorer(space, codes.Quantizer, data.queries[0])
		for row := range data.rowCount {
			lower, estimate := scorer.BoundDistance(codes.Records[row*scorer.recordSize:][:scorer.recordSize])
			distance := vector.ComputeRankingDistance(space, data.queries[0], data.getVector(uint32(row)))
			if lower > distance {
				t.Fatalf("seed=%d row=%d: lower_bound=%g exceeds distance=%g", seed, row, lower, distance)
			}
			errors[seed] = append(errors[seed], estimate-(estimate-lower)/(marginDeviationCount+1)-distance)
		}
	}
	for seed, left := range errors {
		var product, squaredNorm float64
		for row, right := range errors[(seed+1)%len(errors)] {
			product, squaredNorm = product+left[row]*right, squaredNorm+right*right
		}
		if correlation := product / squaredNorm; math.Abs(correlation) > 0.06 {
			t.Errorf("seed=%d: correlation=%.3f with the errors of the next seed", seed, correlation)
		}
	}
}

func TestNarrowMarginsFindEveryStoredVector(t *testing.T) {
	for index, name := range []string{"uniform", "clustered", "unnormalized", "drifting"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, space := newDataset(name, minPartitionedRowCount, minNarrowDimension, 0), allSpaces[index%2]
			parts := data.splitIntoParts(t, space, 1, 0)
			for _, row := range data.chooseRows(0.02) {
				query := Query{Space: space, Vector: data.getVector(row), Count: 10, allowsNarrowMargins: true}
				query.DistanceLimit, query.HasDistanceLimit = math.SmallestNonzeroFloat32, true
				if results := searchParts(t, nil, query, parts...); len(results) != 1 || results[0].Row != row {
					t.Fatalf("row=%d: results=%+v", row, results)
				}
			}
		})
	}
}
