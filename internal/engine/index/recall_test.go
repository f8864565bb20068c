package index

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

const minRecall = 0.95

var (
	rowCountFlag   = flag.Int("index.rows", 100_000, "row count of BenchmarkRecall, BenchmarkBuild and BenchmarkSearch")
	dimensionFlag  = flag.Int("index.dimension", 384, "dimension of the benchmarks")
	vectorFileFlag = flag.String("index.vectors", "", "file of little-endian float32 rows, for the benchmarks' distribution named file")
	queryFileFlag  = flag.String("index.queries", "", "file of queries for -index.vectors (default: its last rows)")
)

// recallScenario is a result count and a filter.
type recallScenario struct {
	name        string
	count       int
	allowedRows []uint32
}

func (d *dataset) getRecallScenarios(space collection.Space) []recallScenario {
	allRows := d.chooseRows(1)
	// The correlated filter allows the tenth of the rows that is nearest to row 0.
	distances := d.computeAllDistances(space, d.getVector(0))
	maxDistance := slices.Sorted(slices.Values(distances))[d.rowCount/10]
	return []recallScenario{
		{"k10", 10, allRows}, {"k1", 1, allRows}, {"k300", 300, allRows},
		{"50%", 10, d.chooseRows(0.5)}, {"10%", 10, d.chooseRows(0.1)}, {"1%", 10, d.chooseRows(0.01)}, {"0.01%", 10, d.chooseRows(0.0001)},
		{"correlated", 10, slices.DeleteFunc(slices.Clone(allRows), func(row uint32) bool { return distances[row] > maxDistance })},
	}
}

// measureRecall returns the mean recall of each part in each scenario.
func (d *dataset) measureRecall(t testing.TB, space collection.Space, scenarios []recallScenario, parts ...Part) [][]float64 {
	bitmaps := make([][]uint64, len(scenarios))
	for index, scenario := range scenarios {
		bitmaps[index] = convertToBitmap(scenario.allowedRows)
	}
	queryRecalls := make([][]float64, len(d.queries))
	runInParallel(len(d.queries), func(queryIndex int) {
		distances := d.computeAllDistances(space, d.queries[queryIndex])
		for _, part := range parts {
			for index, scenario := range scenarios {
				if part.AllowedBitmap, part.AllowedRows = bitmaps[index], nil; queryIndex%4 == 0 {
					part.AllowedBitmap, part.AllowedRows = nil, scenario.allowedRows
				}
				results := searchParts(t, nil, Query{Space: space, Vector: d.queries[queryIndex], Count: scenario.count}, part)
				queryRecalls[queryIndex] = append(queryRecalls[queryIndex], checkResults(t, results, scenario.count, distances, scenario.allowedRows))
			}
		}
	})
	means := make([]float64, len(parts)*len(scenarios))
	for _, recalls := range queryRecalls {
		for index, recall := range recalls {
			means[index] += recall / float64(len(d.queries))
		}
	}
	return slices.Collect(slices.Chunk(means, len(scenarios)))
}

// TestRecall is the small seeded form of BenchmarkRecall.
func TestRecall(t *testing.T) {
	for index, name := range distributionNames {
		space, dimension := allSpaces[index%3], []int{128, 100, 64, 3}[index%4]
		t.Run(fmt.Sprintf("%s/%s/%d", name, spaceNames[space], dimension), func(t *testing.T) {
			t.Parallel()
			data := newDataset(name, minPartitionedRowCount+77, dimension, 20)
			scenarios := slices.DeleteFunc(data.getRecallScenarios(space), func(scenario recallScenario) bool { return scenario.count == 1 })
			for partIndex, recalls := range data.measureRecall(t, space, scenarios, data.buildIndexPart(t, space), data.buildSetPart(space)) {
				if slices.Min(recalls) < minRecall {
					t.Errorf("part %d: recall by scenario %.3f, expected at least %.2f", partIndex, recalls, minRecall)
				}
			}
		})
	}
}

// loadBenchmarkDataset generates the named distribution, or reads the vector file, whose last rows become the queries.
func loadBenchmarkDataset(b *testing.B, name string, queryCount int) *dataset {
	dimension := *dimensionFlag
	if name != "file" {
		return newDataset(name, *rowCountFlag, dimension, queryCount)
	}
	if *vectorFileFlag == "" {
		b.Skip("-index.vectors is not set")
	}
	readVectors := func(path string) []float32 {
		contents, err := os.ReadFile(path)
		if err != nil {
			b.Fatal(err)
		}
		return wire.CastFromBytes[float32](contents)
	}
	vectors := readVectors(*vectorFileFlag)
	rowCount, queries := min(len(vectors)/dimension-queryCount, *rowCountFlag), vectors
	if *queryFileFlag != "" {
		queries = readVectors(*queryFileFlag)
	}
	queries = queries[len(queries)-queryCount*dimension:]
	return &dataset{dimension, rowCount, vectors[:rowCount*dimension], slices.Collect(slices.Chunk(queries, dimension))}
}

// BenchmarkRecall prints the recall of an Index and of a Set for every distribution, space and
// scenario. Run it with -benchtime 1x.
func BenchmarkRecall(b *testing.B) {
	for _, name := range append(distributionNames, "file") {
		b.Run(name, func(b *testing.B) {
			data := loadBenchmarkDataset(b, name, 200)
			for _, space := range allSpaces {
				indexPart, scenarios := data.buildIndexPart(b, space), data.getRecallScenarios(space)
				var report strings.Builder
				for partIndex, recalls := range data.measureRecall(b, space, scenarios, indexPart, data.buildSetPart(space)) {
					fmt.Fprintf(&report, "%-16s %-6s %-5s", name, spaceNames[space], []string{"index", "set"}[partIndex])
					for index, recall := range recalls {
						fmt.Fprintf(&report, " %s=%.3f", scenarios[index].name, recall)
						if recall < minRecall && scenarios[index].count > 1 {
							b.Errorf("%s part %d, %s: recall=%.3f is below %.2f", spaceNames[space], partIndex, scenarios[index].name, recall, minRecall)
						}
					}
					if partIndex == 0 {
						fmt.Fprintf(&report, " lists=%d probed=%.3f", indexPart.Index.listCount, float64(indexPart.Index.probeRowCounts[0])/float64(data.rowCount))
					}
					report.WriteByte('\n')
				}
				fmt.Print(report.String())
			}
		})
	}
}
