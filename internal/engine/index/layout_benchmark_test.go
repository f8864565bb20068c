//go:build linux

package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// layoutFilterShare is the share of one user in a collection of 20 million rows.
const layoutFilterShare = 0.0001

// buildLayout returns one part for each of rowShares, and a first part with the remaining rows.
func (d *dataset) buildLayout(b *testing.B, rowShares []float64) (parts, filteredParts []Part) {
	subsets, remaining := make([]dataset, 1+len(rowShares)), d.vectors
	for index, share := range rowShares {
		rowCount := int(share * float64(d.rowCount))
		subsets[1+index] = dataset{dimension: d.dimension, rowCount: rowCount, vectors: remaining[:rowCount*d.dimension]}
		remaining = remaining[rowCount*d.dimension:]
	}
	subsets[0] = dataset{dimension: d.dimension, rowCount: len(remaining) / d.dimension, vectors: remaining}
	parts, filteredParts = make([]Part, len(subsets)), make([]Part, len(subsets))
	runInParallel(len(parts), func(index int) {
		if subsets[index].rowCount < MinIndexedRowCount {
			parts[index] = subsets[index].buildSetPart(collection.SpaceL2)
		} else {
			parts[index] = subsets[index].buildIndexPart(b, collection.SpaceL2)
		}
		filteredParts[index] = parts[index]
		filteredParts[index].AllowedRows = subsets[index].chooseRows(layoutFilterShare)
	})
	return parts, filteredParts
}

// segmentLayouts are a partition after a bulk load, after a merge of all segments, and after later writes with tiered
// merges or with at most three segments.
var segmentLayouts = []struct {
	name      string
	rowShares []float64
}{
	{"loaded", []float64{0.12, 0.12, 0.12, 0.12, 0.12, 0.12, 0.12, 0.006, 0.006, 0.006}},
	{"one", nil},
	{"tiered", []float64{0.04, 0.012, 0.012, 0.002, 0.002, 0.002}},
	{"three", []float64{0.06, 0.01}},
}

// BenchmarkSegmentLayouts reports the CPU time per top-10 query on the same rows in each of segmentLayouts, which
// alternate for each query.
func BenchmarkSegmentLayouts(b *testing.B) {
	for _, name := range benchmarkDistributionNames {
		b.Run(name, func(b *testing.B) {
			data := loadBenchmarkDataset(b, name, 500)
			allParts, filteredParts := make([][]Part, len(segmentLayouts)), make([][]Part, len(segmentLayouts))
			for index, layout := range segmentLayouts {
				allParts[index], filteredParts[index] = data.buildLayout(b, layout.rowShares)
			}
			b.Run("allowed=1", func(b *testing.B) { measureLayouts(b, data, allParts) })
			b.Run(fmt.Sprint("allowed=", layoutFilterShare), func(b *testing.B) { measureLayouts(b, data, filteredParts) })
		})
	}
}

func measureLayouts(b *testing.B, data *dataset, parts [][]Part) {
	cpuTimes := make([]time.Duration, len(parts))
	for queryIndex := 0; b.Loop(); queryIndex++ {
		query := Query{Space: collection.SpaceL2, Vector: data.queries[queryIndex%len(data.queries)], Count: 10}
		for index := range parts {
			startCPUTime := getProcessCPUTime(b)
			searchParts(b, nil, query, parts[index]...)
			cpuTimes[index] += getProcessCPUTime(b) - startCPUTime
		}
	}
	for index, layout := range segmentLayouts {
		b.ReportMetric(float64(cpuTimes[index].Microseconds())/float64(b.N), layout.name+"-cpu-us/query")
	}
}
